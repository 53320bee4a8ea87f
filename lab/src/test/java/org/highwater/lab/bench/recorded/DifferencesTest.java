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
  void anAnswerThatSaysItRanOutOfRoomNeedsNoWiderBoundButStillOneThatAllowsForTheRest() {
    Answer wide = answer("0-3", 10_000, 3, LARGE, SMALL);

    assertThat(Differences.between(outOfRoom(2.99, LARGE), wide, false)).isEmpty();
    assertThat(Differences.between(outOfRoom(2.9, LARGE), wide, false)).hasSize(1);
    assertThat(Differences.between(answer("0-3", 10_000, 2.99, LARGE), wide, false)).hasSize(1);
    assertThat(Differences.between(outOfRoom(0.15, LARGE), wide, false)).hasSize(1);
    assertThat(Differences.between(outOfRoom(9, SMALL), wide, false)).hasSize(1);
  }

  @Test
  void aTieForTheLastPlaceMayGoEitherWayOnlyWhereRoomRanOut() {
    ListedKey twin = key("c", SMALL.estimate());
    Answer full = outOfRoom(3, LARGE, SMALL);

    assertThat(Differences.between(outOfRoom(3, LARGE, twin), full, false)).isEmpty();
    assertThat(Differences.between(outOfRoom(3, LARGE, key("c", 129)), full, false)).hasSize(2);
    assertThat(Differences.between(answer("0-3", 10_000, 3, LARGE), full, false)).hasSize(1);
    assertThat(Differences.between(answer("0-3", 10_000, 3, LARGE, twin), full, false)).hasSize(1);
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
    return answer(null, contributors, total, epsilon, keys);
  }

  private static Answer outOfRoom(double epsilon, ListedKey... keys) {
    String reason = "more than " + keys.length + " keys are above the threshold";
    return answer(reason, "0-3", 10_000, epsilon, keys);
  }

  private static Answer answer(
      String reason, String contributors, long total, double epsilon, ListedKey... keys) {
    return new Answer(
        1,
        3,
        0,
        reason == null ? Answer.Status.OK : Answer.Status.DEGRADED,
        reason,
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
