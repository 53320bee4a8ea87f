package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.seats.Run;
import org.highwater.core.time.Clock;
import org.junit.jupiter.api.Test;

class VotePolicyTest {
  private static final LogPosition OLDER = new LogPosition(3, 10);
  private static final LogPosition NEWER = new LogPosition(3, 11);

  private static final List<Run> RUNS = List.of(Run.FIRST);

  private long nowMs = 1_000_000;
  private final Clock clock = Clock.of(() -> nowMs);

  @Test
  void aNodeThatMayHaveForgottenEntriesElectsNoOlderLog() throws IOException {
    VotePolicy votes = new VotePolicy("a", NEWER, clock);

    assertThatThrownBy(() -> votes.checkRequest("b", false, OLDER)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> votes.checkOwnRequest(true, 3, OLDER, RUNS))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(votes::checkTimeoutNow).isInstanceOf(IOException.class);
    votes.checkRequest("b", false, NEWER);

    votes.lowerMinLog(LogPosition.NONE);
    votes.checkRequest("b", false, OLDER);
    votes.checkTimeoutNow();
  }

  @Test
  void noVoteCountsOnceASeatHasChangedHandsInThatElection() throws IOException {
    VotePolicy votes = policy("a");
    List<Run> later = List.of(new Run(1, 2, false));
    VotePolicy.checkReply(votes.checkOwnRequest(false, 4, NEWER, RUNS), RUNS);

    List<Run> atStart = votes.checkOwnRequest(false, 4, NEWER, later);
    assertThatThrownBy(() -> VotePolicy.checkReply(atStart, later)).isInstanceOf(IOException.class);
    VotePolicy.checkReply(votes.checkOwnRequest(false, 5, NEWER, later), later);
    assertThatThrownBy(() -> votes.checkOwnRequest(false, 4, NEWER, later))
        .isInstanceOf(IOException.class);
  }

  @Test
  void ofTwoNodesThatStandTogetherExactlyOneWaits() throws IOException {
    assertThat(tieBreakMs("a", NEWER, "b", NEWER)).isZero();
    assertThat(tieBreakMs("b", NEWER, "a", NEWER)).isGreaterThan(40);

    assertThat(tieBreakMs("a", OLDER, "b", NEWER)).isGreaterThan(40);
    assertThat(tieBreakMs("b", NEWER, "a", OLDER)).isZero();
  }

  @Test
  void aCandidateOfAnEarlierRoundDelaysNobody() throws IOException {
    VotePolicy votes = policy("b");
    votes.checkRequest("a", true, NEWER);
    nowMs += 150;

    assertThat(votes.tieBreakMs(NEWER, nowMs)).isZero();
  }

  @Test
  void aLeaderThatResignsStandsAgainOnlyLater() throws IOException {
    VotePolicy votes = policy("a");
    votes.onResigned(3);

    nowMs += 1_999;
    assertThatThrownBy(() -> votes.checkOwnRequest(true, 3, NEWER, RUNS))
        .isInstanceOf(IOException.class);
    nowMs += 1;
    votes.checkOwnRequest(true, 3, NEWER, RUNS);
  }

  /** Both ask for pre-votes at the same moment, over a round trip of 40 ms. */
  private long tieBreakMs(String self, LogPosition own, String other, LogPosition others)
      throws IOException {
    VotePolicy votes = policy(self);
    long askedMs = nowMs;
    nowMs += 20;
    votes.checkRequest(other, true, others);
    nowMs += 20;
    return votes.tieBreakMs(own, askedMs);
  }

  private VotePolicy policy(String self) {
    return new VotePolicy(self, LogPosition.NONE, clock);
  }
}
