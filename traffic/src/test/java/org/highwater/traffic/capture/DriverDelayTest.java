package org.highwater.traffic.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DriverDelayTest {
  private static final int CLOSE_MS = 10_000;

  /**
   * A frame enters in each millisecond between these times, and the card is read every 100 ms.
   *
   * @param readByDriverMs when the driver last read the counts that it gives at a time
   * @return when the drops before the close are first taken to have been counted
   */
  private static long settledMs(long fromMs, long untilMs, LongUnaryOperator readByDriverMs) {
    DriverDelay delay = new DriverDelay();
    for (long ms = 30; ; ms += 100) {
      if (ms > fromMs) {
        delay.sawFrame(Math.min(ms, untilMs));
      }
      long received = Math.clamp(readByDriverMs.applyAsLong(ms), fromMs, untilMs) - fromMs;
      if (delay.countedUntilMs(received, /* countsDropsOnRequest= */ true, ms, ms) >= CLOSE_MS) {
        return ms;
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 99000, 1000", "0, 99000, 2000", "9950, 99000, 2000", "9950, 9990, 2000"})
  void aDriverThatCountsByATimerIsWaitedForBeforeItsFirstDrop(
      int fromMs, int untilMs, int timerMs) {
    long nextReadMs = CLOSE_MS - 200L + timerMs;
    assertThat(settledMs(fromMs, untilMs, ms -> (ms + 200) / timerMs * timerMs - 200))
        .isBetween(nextReadMs, nextReadMs + 100);
  }

  @ParameterizedTest
  @CsvSource({"0, 99000", "0, 9990", "99000, 99000"})
  void aDriverThatCountsAtOnceIsNotWaitedFor(int fromMs, int untilMs) {
    assertThat(settledMs(fromMs, untilMs, ms -> ms)).isLessThan(CLOSE_MS + 200);
  }

  @Test
  void aCardThatNeverCountsItsFramesIsNotWaitedFor() {
    assertThat(settledMs(0, 99_000, ms -> 0)).isLessThan(CLOSE_MS + 200);
  }

  @Test
  void aDriverThatMayCountItsDropsByATimerIsAwaitedThoughItCountsFramesAtOnce() {
    DriverDelay delay = new DriverDelay();
    long countedMs = 0;
    for (long ms = 30; ms < CLOSE_MS + 2_000; ms += 100) {
      delay.sawFrame(ms);
      countedMs = delay.countedUntilMs(ms, /* countsDropsOnRequest= */ false, ms, ms);
    }

    assertThat(countedMs).isBetween(CLOSE_MS - 100L, CLOSE_MS - 1L);
  }
}
