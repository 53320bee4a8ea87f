package org.highwater.aggregation.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.answer.Answer;
import org.junit.jupiter.api.Test;

/** The API refuses the first queries here. They stand for any fault in computing one answer. */
class UnanswerableQueryTest {
  private final SharedMeasurement epoch = new SharedMeasurement();

  @Test
  void aBoundThatIsNoNumberDegradesOnlyItsOwnQuery() {
    epoch.add(9.5e9, 10, query -> query.withDelta(0));
    epoch.add(9.5e9, 10);

    assertOnlyTheFirstHasNoBound(epoch.merge(0, 0, 16), 0);
  }

  @Test
  @SuppressWarnings("NullAway") // The null is the fault.
  void anExceptionDegradesOnlyItsOwnQuery() {
    // It is degraded, and the reason is written from the envelope.
    epoch.envelope = null;
    epoch.add(9.5e9, 10, query -> query.withEpsilon(-1));
    epoch.add(9.5e9, 10);

    assertOnlyTheFirstHasNoBound(epoch.merge(10, 1_000_000_000, 1), 1);
  }

  @Test
  void aThresholdThatNoTrafficCanReachIsMetWithNoKeys() {
    epoch.add(1e19, 10);
    epoch.add(Double.MAX_VALUE, 10);

    for (int samplingRate : new int[] {1, 16}) {
      for (Answer answer : epoch.merge(10, 1_000_000_000, samplingRate)) {
        assertThat(answer.status()).isEqualTo(Answer.Status.OK);
        assertThat(answer.keys()).isEmpty();
      }
    }
  }

  private static void assertOnlyTheFirstHasNoBound(List<Answer> answers, int keysOfSecond) {
    assertThat(answers.get(0).status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(answers.get(0).reason()).contains("could not be computed");
    assertThat(answers.get(0).epsilon()).isEqualTo(Double.MAX_VALUE);
    assertThat(answers.get(0).keys()).isEmpty();
    assertThat(answers.get(1).status()).isEqualTo(Answer.Status.OK);
    assertThat(answers.get(1).keys()).hasSize(keysOfSecond);
  }
}
