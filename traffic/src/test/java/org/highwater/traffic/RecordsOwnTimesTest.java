package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a record shows of its time decides its epoch. */
class RecordsOwnTimesTest extends ScriptedRouter {
  private static final String SAMPLED = "198.51.100.2";

  private void exportByClock(long aheadMs, Fields record) {
    send(
        nowMs,
        ByteBuffer.wrap(datagram(1, FLOWS, record))
            .putInt(4, (int) ((nowMs + aheadMs) / 1_000))
            .array());
  }

  @ParameterizedTest
  @CsvSource({"323, 800, 0, 0", "153, 2000, 0, 0", "323, 6000, 17000, 0", "323, 800, 0, 3599970"})
  void aPacketSampleBelongsToTheTimeThatItStates(int element, int heldMs, int delay, long aheadMs) {
    delayMs = delay;
    run(
        60,
        ms -> {
          long takenMs = ms - heldMs;
          for (int each = 0; takenMs > 0 && each < (Epochs.at(takenMs) == 5 ? 2 : 1); each++) {
            exportByClock(
                aheadMs, new Fields().with(element, takenMs + aheadMs).with(313, Frames.TCP_V4));
          }
        });

    assertThat(counted(4, SAMPLED)).isEqualTo(50);
    assertThat(counted(5, SAMPLED)).isEqualTo(100);
    assertThat(counted(6, SAMPLED)).isEqualTo(50);
  }

  @Test
  void theOtherDirectionOfABiflowMayHaveItsOwnTimes() {
    delayMs = 17_000;
    run(
        60,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1));
          if (ms == 28_050) {
            export(
                1,
                FLOWS + 1,
                packets(VICTIM, 80)
                    .from(20_000, 28_000)
                    .reverse(2, 900)
                    .reverse(1, 90_000)
                    .reverse(152, 27_100)
                    .reverse(153, 27_900));
          }
        });

    assertThat(counted(4, "198.51.100.1")).isZero();
    assertThat(counted(5, "198.51.100.1")).isEqualTo(900);
    assertThat(counted(4, VICTIM)).isEqualTo(50);
  }

  /** A correction of the clock, and the shift that a wrap of 32 bits gives. */
  @ParameterizedTest
  @ValueSource(ints = {1, -296})
  void wholeSecondsThatMoveToAnotherPointOfTheSecondAreStillCoarse(int shiftMs) {
    delayMs = 17_000;
    run(
        70,
        ms -> {
          long stampMs = ms / 1_000 * 1_000 - 1_000 + (ms > 10_000 ? shiftMs : 0);
          if (ms > 2_000) {
            export(
                1, FLOWS, packets(VICTIM, 10).from(stampMs - (ms == 42_050 ? 2_000 : 0), stampMs));
          }
        });

    assertBoundHolds(7, 500, 503);
    assertBoundHolds(8, 500, 497);
  }
}
