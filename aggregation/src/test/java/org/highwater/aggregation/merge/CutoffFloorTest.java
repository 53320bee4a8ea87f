package org.highwater.aggregation.merge;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.answer.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The n-th of 2,000 keys is reported with n bytes, and the threshold is 1,000. */
class CutoffFloorTest {
  private final SharedMeasurement epoch = new SharedMeasurement();

  @ParameterizedTest
  @ValueSource(longs = {1_600, 2_000, 50_000})
  void aSumWithAnErrorNearItsThresholdListsNoLightKeyAndItsBoundSaysSo(long slack) {
    epoch.slack = slack;
    epoch.add(1_000, 0);

    Answer answer = epoch.merge(2_000, 1, 1).get(0);

    assertThat(answer.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(answer.keys().getLast().lower()).isEqualTo(250);
    assertThat((1 + answer.epsilon()) * 1_000)
        .as("the most that an unlisted key can have")
        .isBetween(249.0 + slack, 250.0 + slack);
    assertThat((1 - answer.epsilon()) * 1_000).isLessThanOrEqualTo(250);
  }

  @Test
  void anAnswerThatIsOkKeepsItsLowCutoff() {
    epoch.slack = 1_600;
    epoch.add(1_000, 0, query -> query.withEpsilon(0.82));

    Answer answer = epoch.merge(2_000, 1, 1).get(0);

    assertThat(answer.status()).isEqualTo(Answer.Status.OK);
    assertThat(answer.keys().getLast().lower()).isEqualTo(200);
  }
}
