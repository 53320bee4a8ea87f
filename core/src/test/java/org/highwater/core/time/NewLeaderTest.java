package org.highwater.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The arithmetic behind what FailoverBench measures: see journal/log-elections.md. */
class NewLeaderTest {
  private static final int EPOCH_BYTES = 2_400_000;

  /** Ten segments, by RFC 6928. */
  private static final int INITIAL_WINDOW_BYTES = 14_480;

  @Test
  @ExpectedToFail(
      value = "K-16: a commit is allowed no time for the slow start of a new leader's links",
      withExceptions = AssertionError.class)
  void aCommitHasTheTimeToSendAnEpochsAnswersOnLinksThatHaveCarriedLittle() {
    TimeBudget budget = TimeBudget.DEFAULT;
    int roundTrips = 0;
    for (long sent = 0; sent < EPOCH_BYTES; roundTrips++) {
      sent += (long) INITIAL_WINDOW_BYTES << roundTrips;
    }

    assertThat(budget.commitMs()).isGreaterThanOrEqualTo(roundTrips * budget.roundTripMs());
  }
}
