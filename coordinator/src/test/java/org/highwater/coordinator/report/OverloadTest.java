package org.highwater.coordinator.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;

class OverloadTest {
  private final Overload overload = new Overload();

  @Test
  void aMissedDeadlineCountsUntilTheNextIsMet() {
    assertThat(isOnAt(10, 4_000, 10)).isFalse();
    assertThat(isOnAt(11, 2_900, 10)).isFalse();
    assertThat(isOnAt(11, 3_500, 10)).isTrue();
    assertThat(isOnAt(12, 3_500, 12)).isTrue();
    assertThat(isOnAt(13, 0, 12)).isFalse();
  }

  @Test
  void oneMissedWithoutAMajorityDoesNot() {
    isOnAt(5, 0, 5);

    assertThat(isOnAt(11, 3_500, 5)).isFalse();
  }

  private boolean isOnAt(long epoch, int elapsedMs, long firstOpenEpoch) {
    overload.observe(Epochs.startMs(epoch) + elapsedMs, firstOpenEpoch < epoch);
    return overload.isOn(Epochs.startMs(epoch) + elapsedMs);
  }
}
