package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.recovery.RaftMembers;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The voter a waits, and c calls it from an address that was replaced. */
class LaterHistoriesTest {
  private static final long OWN = 7;
  private static final long LATER = 8;
  private static final RaftMembers FILE =
      new RaftMembers(Map.of("a", "a:1", "b", "b:1", "c", "old:1"), Map.of(), Map.of());
  private static final NodeStatus A = status("a", Stage.WAITING, OWN);
  private static final NodeStatus B = status("b", Stage.WAITING, OWN);
  private static final StatusPoll STANDSTILL = poll(OWN, Map.of(), A, B);

  private final LaterHistories later = new LaterHistories(FILE);

  @Test
  void aClusterAtAStandstillJoinsIt() {
    assertThat(dials("old:1", LATER, STANDSTILL)).isTrue();
    StatusPoll answered = poll(LATER, Map.of(), A, B, status("c", Stage.RECOVERED, LATER));
    assertThat(later.allows(answered, OWN)).isTrue();
  }

  @Test
  void aVoterWhoseHostHasNoProcessIsNotAtWork() {
    assertThat(dials("old:1", LATER, poll(OWN, Map.of("b", Absence.REFUSING), A))).isTrue();
  }

  @Test
  void itIsNotDialledWhileTheOthersMayBeAtWork() {
    assertThat(dials("old:1", LATER, poll(OWN, Map.of("b", Absence.OUT_OF_REACH), A))).isFalse();
    assertThat(dials("old:1", LATER, poll(OWN, Map.of(), A, status("b", Stage.RECOVERED, OWN))))
        .isFalse();
  }

  @Test
  @ExpectedToFail("L-40: voters that are gone look like a majority at work behind a cut")
  void aRestoreIsJoinedThoughTheOtherVotersAreSilent() {
    Map<String, Absence> gone = Map.of("b", Absence.OUT_OF_REACH, "c", Absence.OUT_OF_REACH);
    assertThat(dials("old:1", LATER, poll(OWN, gone, A))).isTrue();
  }

  @Test
  void itIsNotDialledWithoutALaterHistoryAtTheAddressInTheFile() {
    assertThat(dials("old:1", OWN, STANDSTILL)).isFalse();
    assertThat(dials("other:1", LATER, STANDSTILL)).isFalse();
    assertThat(later.describe(OWN)).contains("other:1");
  }

  @Test
  void itNeverAnswersForItsSuccessor() {
    assertDeclined(poll(OWN, Map.of(), A, B, status("c", Stage.WAITING, OWN)));
  }

  @Test
  void norDoesOneOfAnotherCluster() {
    assertDeclined(poll(OWN, Map.of(), A, B, status("c", Stage.RECOVERED, LATER)));
  }

  @Test
  void oneThatIsDistrustedDoesNotHideItsSuccessor() {
    assertDeclined(poll(OWN, Map.of("c", Absence.DISTRUSTED), A, B));
  }

  private void assertDeclined(StatusPoll answered) {
    assertThat(dials("old:1", LATER, STANDSTILL)).isTrue();
    assertThat(later.allows(answered, OWN)).isFalse();
    assertThat(dials("old:1", LATER, STANDSTILL)).isFalse();
    assertThat(later.allows(answered, OWN)).as("from its successor").isTrue();
  }

  private boolean dials(String address, long history, StatusPoll poll) {
    later.onRefused("c", address, history);
    later.onWaiting(poll, OWN);
    return later.addresses().containsKey("c");
  }

  private static StatusPoll poll(long history, Map<String, Absence> absent, NodeStatus... present) {
    Map<String, NodeStatus> byName =
        Stream.of(present).collect(Collectors.toMap(NodeStatus::name, status -> status));
    return new StatusPoll(byName, absent, history, Lineage.NONE, List.of());
  }

  private static NodeStatus status(String name, Stage stage, long history) {
    return new NodeStatus(
        name,
        stage,
        false,
        history,
        1,
        new LogPosition(1, 1),
        FILE,
        false,
        false,
        List.of(),
        Lineage.NONE,
        Set.of(),
        -1,
        Set.of(),
        Set.of(),
        VoterNames.NONE);
  }
}
