package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ElectionBackoffTest {
  private final ElectionBackoff backoff = new ElectionBackoff();

  @Test
  void aFailoverWithASplitVoteIsNotSlowed() {
    backoff.onLeaderHeard(1, 0);
    backoff.onLeaderHeard(1, 60_000);
    backoff.onTerm(2, 60_200);
    backoff.onTerm(3, 60_400);

    assertThat(backoff.withholdsPreVote(60_400)).isFalse();
  }

  @Test
  void afterElectionsInARowAWinnerGetsASecondUntilThingsCalmDown() {
    for (int term = 1; term <= 9; term++) {
      backoff.onTerm(term, 300L * term);
    }
    backoff.onLeaderHeard(9, 3_000);
    assertThat(backoff.withholdsPreVote(3_999)).isTrue();
    assertThat(backoff.withholdsPreVote(4_000)).isFalse();

    backoff.onLeaderHeard(9, 33_000);
    assertThat(backoff.withholdsPreVote(33_000)).isFalse();
  }

  @Test
  void roundsGrowWhileTermsPassWithNoWinnerAndOnlyThen() {
    backoff.onLeaderHeard(7, 0);
    assertThat(LongStream.rangeClosed(7, 14).mapToInt(backoff::extraRoundMs))
        .containsExactly(0, 0, 0, 500, 1_000, 2_000, 4_000, 4_000);

    backoff.onLeaderHeard(14, 20_000);
    assertThat(backoff.extraRoundMs(14)).isZero();
    assertThat(backoff.extraRoundMs(15)).isZero();
  }

  @Test
  void aSlowDiskIsAllowedForFromTheFirstRoundUntilALeaderHasLasted() {
    backoff.onStart(2_000);
    assertThat(backoff.extraRoundMs(3)).isEqualTo(2_000);

    backoff.onLeaderHeard(4, 0);
    assertThat(backoff.withholdsPreVote(1_999)).isTrue();
    assertThat(backoff.withholdsPreVote(2_000)).isFalse();

    backoff.onLeaderHeard(4, 8_000);
    assertThat(backoff.extraRoundMs(4)).isZero();
    assertThat(backoff.withholdsPreVote(8_000)).isFalse();
  }

  @Test
  void aLeaderIsPatientOnlyWhileItSendsASnapshot() {
    backoff.onSnapshotBegun();
    backoff.onSnapshotBegun();
    backoff.onSnapshotEnded();
    assertThat(backoff.leadersPatienceMs()).isEqualTo(1_000);
    assertThat(backoff.withholdsPreVote(0)).isFalse();

    backoff.onSnapshotEnded();
    assertThat(backoff.leadersPatienceMs()).isZero();
  }

  @Test
  void theWinnerOfLongRoundsIsPatientUntilItHasLedForAWhile() {
    for (int term = 1; term <= 5; term++) {
      backoff.extraRoundMs(term);
    }
    backoff.onLeaderHeard(5, 0);
    assertThat(backoff.leadersPatienceMs()).isEqualTo(4_000);

    backoff.onLeaderHeard(5, 8_000);
    assertThat(backoff.leadersPatienceMs()).isZero();
  }
}
