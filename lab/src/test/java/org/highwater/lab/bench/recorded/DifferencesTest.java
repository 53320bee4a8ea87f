package org.highwater.lab.bench.recorded;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.junit.jupiter.api.Test;

class DifferencesTest {
  private static final ListedKey LARGE = key("a", 500);
  private static final ListedKey SMALL = key("b", 130);
  private static final Answer REFERENCE = answer("0-3", 10_000, 0.1, LARGE, SMALL);

  @Test
  void theLastDigitsMayDiffer() {
    assertThat(faults(answer("0-3", 10_000, 0.1, key("a", 500.000001), SMALL))).isEmpty();
  }

  @Test
  void anotherEstimateTotalOrSetOfContributorsIsAFault() {
    assertThat(faults(answer("0-3", 10_000, 0.1, key("a", 501), SMALL))).hasSize(1);
    assertThat(faults(answer("0-3", 10_001, 0.1, LARGE, SMALL))).hasSize(1);
    assertThat(faults(answer("0-4", 10_000, 0.1, LARGE, SMALL))).hasSize(1);
  }

  @Test
  void aKeyTooManyOrTooFewIsAFault() {
    assertThat(faults(answer("0-3", 10_000, 0.1, LARGE))).hasSize(1);
    assertThat(faults(answer("0-3", 10_000, 0.1, LARGE, SMALL, key("c", 101)))).hasSize(1);
  }

  @Test
  void aBoundThatTheReportsDoNotSupportIsAFault() {
    assertThat(faults(answer("0-3", 10_000, 0.09, LARGE, SMALL))).hasSize(1);
  }

  @Test
  void onlyTheSmallestKeysMayBeLeftOutAndOnlyUnderABoundThatAllowsForThem() {
    assertThat(faults(answer("0-3", 10_000, 0.5, LARGE))).isEmpty();
    assertThat(faults(answer("0-3", 10_000, 0.15, LARGE))).hasSize(1);
    assertThat(faults(answer("0-3", 10_000, 9, SMALL))).hasSize(1);
  }

  @Test
  void eitherOfTwoTiedKeysMayBeLastButOnlyUnderABoundThatAllowsForTheOther() {
    assertThat(faultsWithLastKey(key("c", 130), 0.5)).isEmpty();
    assertThat(faultsWithLastKey(key("c", 130), 0.35)).hasSize(2);
    assertThat(faultsWithLastKey(key("c", 129), 0.5)).hasSize(2);
  }

  private static List<String> faultsWithLastKey(ListedKey last, double epsilon) {
    return Differences.between(
        answer("0-3", 10_000, epsilon, LARGE, last),
        answer("0-3", 10_000, epsilon, LARGE, SMALL),
        false);
  }

  @Test
  void aRandomizedCountMayDifferOnlyWithinTheBounds() {
    assertThat(
            Differences.between(
                answer("0-3", 10_000, 0.1, key("a", 515), SMALL, key("c", 105)), REFERENCE, true))
        .isEmpty();
    assertThat(
            Differences.between(answer("0-3", 10_000, 0.1, key("a", 525), SMALL), REFERENCE, true))
        .hasSize(1);
    assertThat(Differences.between(answer("0-3", 10_000, 0.1, LARGE), REFERENCE, true)).hasSize(1);
  }

  private static List<String> faults(Answer streamed) {
    return Differences.between(streamed, REFERENCE, false);
  }

  private static ListedKey key(String name, double estimate) {
    return new ListedKey(List.of(name), estimate, estimate - 10, estimate + 10);
  }

  private static Answer answer(String contributors, long total, double epsilon, ListedKey... keys) {
    return new Answer(
        1,
        3,
        0,
        Answer.Status.OK,
        null,
        0,
        false,
        DeviceSet.parse(contributors),
        DeviceSet.EMPTY,
        total,
        100,
        epsilon,
        1e-6,
        List.of(keys));
  }
}
