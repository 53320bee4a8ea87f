package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionBackoffTest {
  private final ElectionBackoff loyalty = new ElectionBackoff();

  @Test
  void aFailoverWithASplitVoteIsNotSlowed() {
    loyalty.heardLeader(1, 0);
    loyalty.heardLeader(1, 60_000);
    loyalty.sawTerm(2, 60_200);
    loyalty.sawTerm(3, 60_400);

    assertThat(loyalty.withholdsTrialVote(60_400)).isFalse();
  }

  @Test
  void afterElectionsInARowAWinnerGetsASecondUntilThingsCalmDown() {
    for (int term = 1; term <= 9; term++) {
      loyalty.sawTerm(term, 300L * term);
    }
    loyalty.heardLeader(9, 3_000);
    assertThat(loyalty.withholdsTrialVote(3_999)).isTrue();
    assertThat(loyalty.withholdsTrialVote(4_000)).isFalse();

    loyalty.heardLeader(9, 33_000);
    assertThat(loyalty.withholdsTrialVote(33_000)).isFalse();
  }
}
