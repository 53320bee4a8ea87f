package org.highwater.admission.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;

class RefreshScheduleTest {
  @Test
  void aCheapStudyIsMadeEachEpoch() {
    assertThat(studies(100, now -> 1)).containsExactly(0L, 5_000L, 10_000L, 15_000L);
  }

  @Test
  void aDearOneIsMadeEveryThird() {
    assertThat(studies(2_000, now -> 1)).containsExactly(0L, 15_000L);
  }

  @Test
  void aChangeOfTrafficDoesNotWait() {
    assertThat(studies(1_000, now -> now < 6_300 ? 1 : 2)).containsExactly(0L, 6_300L);
  }

  private static List<Long> studies(long takesMs, LongToDoubleFunction weight) {
    RefreshSchedule schedule = new RefreshSchedule();
    List<Long> starts = new ArrayList<>();
    for (long now = 0; now < 20_000; now += 100) {
      if (schedule.isDue(now / 5_000, weight.applyAsDouble(now), now)) {
        starts.add(now);
        schedule.studied(weight.applyAsDouble(now), now, now + takesMs);
        now += takesMs;
      }
    }
    return starts;
  }
}
