package org.highwater.aggregation.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.answer.Answer;
import org.highwater.core.plan.Envelope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The n-th of 15,000 keys has n bytes, and many queries would list nearly all of them. */
class KeyFloodTest {
  private static final int KEYS = 15_000;
  private static final Envelope AMPLE = new Envelope(2e8, 2e8);

  private final SharedMeasurement epoch = new SharedMeasurement();

  @Test
  void theEpochsKeysAreLimitedAndEveryBoundIsTrue() {
    epoch.add(100, KEYS);
    epoch.add(KEYS - 499, 0);
    for (int i = 0; i < 30; i++) {
      epoch.add(100, 40);
    }

    List<Answer> answers = epoch.merge(KEYS, 1, 1);

    assertThat(answers.stream().mapToInt(answer -> answer.keys().size()).sum())
        .isBetween(199_000, 200_000);
    assertThat(answers.get(0).status()).as("within its reservation").isEqualTo(Answer.Status.OK);
    assertThat(answers.get(1).status()).as("within its share").isEqualTo(Answer.Status.OK);
    for (Answer cut : answers.subList(2, answers.size())) {
      assertThat(cut.status()).isEqualTo(Answer.Status.DEGRADED);
      assertThat(cut.reason()).contains("listed keys", Integer.toString(cut.keys().size()));
      assertThat(cut.keys()).hasSameSizeAs(answers.get(2).keys());
      double largestUnlisted = KEYS - cut.keys().size();
      assertThat(cut.keys().get(cut.keys().size() - 1).lower()).isEqualTo(largestUnlisted + 1);
      assertThat(largestUnlisted).isLessThanOrEqualTo((1 + cut.epsilon()) * cut.threshold());
    }
  }

  @Test
  void whileThereAreKeysToSpareNoReservationIsNeeded() {
    for (int i = 0; i < 3; i++) {
      epoch.add(100, 0);
    }

    assertThat(epoch.merge(KEYS, 1, 1)).allMatch(answer -> answer.status() == Answer.Status.OK);
  }

  @Test
  void aQueryThatReservedNothingIsOkInsideItsEnvelopeWhateverItsNeighboursList() {
    addOneInsideItsEnvelopeAndThirtyBeyond();

    assertThatOnlyTheFirstIsOk(epoch.merge(KEYS, 1, 1));
  }

  @Test
  void aQueryThatReservedNothingIsOkInsideItsEnvelopeInTheLastResort() {
    addOneInsideItsEnvelopeAndThirtyBeyond();

    assertThatOnlyTheFirstIsOk(epoch.mergeAlone(KEYS));
  }

  private void addOneInsideItsEnvelopeAndThirtyBeyond() {
    Envelope small = epoch.envelope;
    epoch.envelope = AMPLE;
    epoch.add(6_000, 0);
    epoch.envelope = small;
    for (int i = 0; i < 30; i++) {
      epoch.add(100, 0);
    }
  }

  private static void assertThatOnlyTheFirstIsOk(List<Answer> answers) {
    assertThat(answers.get(0).status()).isEqualTo(Answer.Status.OK);
    assertThat(answers.subList(1, answers.size()))
        .allMatch(answer -> answer.status() == Answer.Status.DEGRADED);
  }

  @Test
  void envelopesDoNotLiftTheLimitForEver() {
    epoch.envelope = AMPLE;
    for (int i = 0; i < 40; i++) {
      epoch.add(100, 0);
    }

    assertThat(epoch.merge(KEYS, 1, 1).stream().mapToInt(answer -> answer.keys().size()).sum())
        .isBetween(399_000, 400_000);
  }

  @Test
  void keysThatTieStillFillAQuerysShare() {
    for (int i = 0; i < 20; i++) {
      epoch.add(100, 40);
    }

    for (Answer cut : epoch.merge(KEYS, key -> 150, 1)) {
      assertThat(cut.keys()).hasSize(10_000);
      assertThat(cut.status()).isEqualTo(Answer.Status.DEGRADED);
      assertThat(cut.epsilon()).isBetween(0.5, 0.51);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatIsFillingTakesAwayOnlySpareKeys(boolean alone) {
    epoch.envelope = new Envelope(1e5, 1e5);
    addOneInsideItsEnvelopeAndThirtyBeyond();
    epoch.add(KEYS - 499, 500);
    epoch.keysOnDisk = 3_000;

    List<Answer> answers = alone ? epoch.mergeAlone(KEYS) : epoch.merge(KEYS, 1, 1);

    assertThatOnlyTheFirstIsOk(answers.subList(0, 31));
    assertThat(answers.get(31).status()).as("within its reservation").isEqualTo(Answer.Status.OK);
    assertThat(answers.stream().skip(1).mapToInt(answer -> answer.keys().size()).sum())
        .isBetween(2_900, 3_000);
  }

  @Test
  void withNoKeyToSpareTheBoundIsStillTrue() {
    epoch.add(100, 0);
    epoch.keysOnDisk = 1;
    epoch.add(KEYS - 499, 500);

    Answer cut = epoch.mergeAlone(KEYS).get(0);

    assertThat(cut.keys()).isEmpty();
    assertThat(cut.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat((1 + cut.epsilon()) * cut.threshold()).isGreaterThanOrEqualTo(KEYS);
  }

  @Test
  void theLastResortKeepsTheLimitToo() {
    epoch.add(100, KEYS);
    for (int i = 0; i < 30; i++) {
      epoch.add(100, 40);
    }

    List<Answer> answers = epoch.mergeAlone(KEYS);

    assertThat(answers.stream().mapToInt(answer -> answer.keys().size()).sum())
        .isBetween(199_000, 200_000);
    assertThat(answers.get(0).status()).isEqualTo(Answer.Status.OK);
    assertThat(answers.get(1).status()).isEqualTo(Answer.Status.DEGRADED);
  }
}
