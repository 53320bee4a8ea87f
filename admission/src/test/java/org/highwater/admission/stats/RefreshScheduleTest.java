package org.highwater.admission.stats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;
import java.util.function.LongToIntFunction;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.TrafficStats;
import org.junit.jupiter.api.Test;

class RefreshScheduleTest {
  @Test
  void aCheapRefreshIsMadeEachEpoch() {
    assertThat(refreshes(100, now -> 1)).containsExactly(0L, 5_000L, 10_000L, 15_000L);
  }

  @Test
  void anExpensiveOneIsMadeEveryThird() {
    assertThat(refreshes(2_000, now -> 1)).containsExactly(0L, 15_000L);
  }

  @Test
  void aChangeOfTrafficDoesNotWait() {
    assertThat(refreshes(1_000, now -> now < 6_300 ? 1 : 2)).containsExactly(0L, 6_300L);
  }

  @Test
  void onlyABriefRefreshRunsInsideAStormsFirstMerge() {
    LongToDoubleFunction storm = now -> now < 7_700 ? 1 : 3;
    LongPredicate merging = now -> now >= 7_000 && now < 8_200;

    assertThat(refreshes(1_000, storm, now -> 1, merging)).containsExactly(0L, 8_200L);
    assertThat(refreshes(0, storm, now -> 1, merging)).contains(7_700L);
  }

  private static List<Long> refreshes(long takesMs, LongToDoubleFunction weight) {
    return refreshes(takesMs, weight, now -> 1);
  }

  private static List<Long> refreshes(
      long takesMs, LongToDoubleFunction weight, LongToIntFunction rate) {
    return refreshes(takesMs, weight, rate, now -> false);
  }

  private static List<Long> refreshes(
      long takesMs, LongToDoubleFunction weight, LongToIntFunction rate, LongPredicate merging) {
    RefreshSchedule schedule = new RefreshSchedule();
    List<Long> starts = new ArrayList<>();
    for (long now = 0; now < 20_000; now += 100) {
      schedule.noteSampling(List.of(stats(1, 1), stats(2, rate.applyAsInt(now))));
      double[] weights = {1, weight.applyAsDouble(now)};
      if (schedule.isDue(now / 5_000, weights, merging.test(now), now)) {
        starts.add(now);
        schedule.refreshed(weights, now, now + takesMs);
        now += takesMs;
      }
    }
    return starts;
  }

  /** A switch that begins to sample leaves the weight as it was. */
  @Test
  void aNewSamplingRateIsReadAfterASlowRefreshToo() {
    assertThat(refreshes(400, now -> 1, now -> now < 4_000 ? 1 : 1_024))
        .containsExactly(0L, 4_000L, 15_000L);
  }

  @Test
  void aRateThatHardlyRisesOrFallsWaitsItsTurn() {
    assertThat(refreshes(2_000, now -> 1, now -> now < 4_000 ? 1_000 : now < 9_000 ? 1_100 : 10))
        .containsExactly(0L, 15_000L);
  }

  @Test
  void aRateThatKeepsRisingTakesAtMostAQuarterOfACore() {
    assertThat(refreshes(1_000, now -> 1, now -> 2 << (now / 1_000))).hasSize(5);
  }

  @Test
  void aRateThatWaversAddsOneRefreshToEachRoutineOne() {
    assertThat(refreshes(400, now -> 1, now -> now / 500 % 2 == 0 ? 1 : 1_024))
        .containsExactly(0L, 1_600L, 15_000L, 16_600L);
  }

  private static TrafficStats stats(long epoch, int rate) {
    TrafficStats.Input input = new TrafficStats.Input(new InputSampling(rate, 0, 0, 0), 0, 0, 0);
    return new TrafficStats(
        0, epoch, 1, 0, 0, 0, List.of(), List.of(), List.of(), 0, 0, 0, 0, 0, 0, 0, input, 0,
        false);
  }
}
