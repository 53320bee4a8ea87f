package org.highwater.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.consensus.recovery.LostTimeVerdict.END;
import static org.highwater.consensus.recovery.LostTimeVerdict.EXCUSE;
import static org.highwater.consensus.recovery.LostTimeVerdict.UNDECIDED;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.DiskCondition;
import org.highwater.consensus.seats.SeatTable;
import org.junit.jupiter.api.Test;

/** The suspect is b. The judge is the voter a or the non-voter x, which know entry 5 as saved. */
class LostTimeVerdictTest {
  private static final ClusterIdentity THREE = new ClusterIdentity(3, List.of("a", "b", "c"));

  @Test
  void aSuspectThatAMajorityAcceptsIsExcused() {
    assertThat(verdict("a", voter("b", 5, "c"), voter("c", 4, "b"))).isEqualTo(EXCUSE);
    assertThat(verdict("x", voter("b", 5, "c"), voter("c", 4, "b"))).isEqualTo(EXCUSE);
  }

  @Test
  void aMajorityThatLacksASavedEntryWasPutBackTogether() {
    assertThat(verdict("a", voter("b", 4, "c"), voter("c", 4, "b"))).isEqualTo(END);
    assertThat(verdict("x", voter("b", 4, "c"), voter("c", 4, "b"))).isEqualTo(END);
  }

  @Test
  void aVoterEndsASuspectThatHasNoMajorityWithoutIt() {
    assertThat(verdict("a", voter("b", 5, "a"))).isEqualTo(END);
    assertThat(verdict("a", voter("b", 5, "a", "c"), voter("c", 5, "a"))).isEqualTo(END);
    assertThat(verdict("a", voter("c", 5, "a"))).isEqualTo(END);
  }

  @Test
  void aVoterThatHasJustRebootedSpeaksForNobodysClock() {
    assertThat(verdict("a", voter("b", 5, "c"), status("c", Stage.CLAIMING, 5, "b")))
        .isEqualTo(END);
  }

  @Test
  void aVoterThatReachesTooFewEndsNoSuspectThatMayHaveAMajority() {
    assertThat(verdict("a")).isEqualTo(UNDECIDED);
    assertThat(verdict("a", voter("b", 5, "a", "c"))).isEqualTo(UNDECIDED);
  }

  @Test
  void aNonVoterDoesNotEndAVoterThatIsAloneForTheMoment() {
    assertThat(verdict("x", voter("b", 4))).isEqualTo(UNDECIDED);
  }

  private static LostTimeVerdict verdict(String judge, NodeStatus... replies) {
    return LostTimeVerdict.on("b", voter(judge, 5), List.of(replies));
  }

  private static NodeStatus voter(String name, int last, String... heard) {
    return status(name, Stage.CAUGHT_UP, last, heard);
  }

  private static NodeStatus status(String name, Stage stage, int last, String... heard) {
    LogPosition entry = new LogPosition(1, last);
    return new NodeStatus(
        SeatTable.first(THREE, name, DiskCondition.WHOLE, Map.of()),
        stage,
        new DiskContents(1, entry, RaftMembers.NONE),
        entry,
        true,
        Set.of(heard),
        false,
        null,
        null);
  }
}
