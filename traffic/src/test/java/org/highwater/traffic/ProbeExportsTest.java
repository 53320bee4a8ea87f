package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.LongFunction;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.capture.MiscountedFrames.Kind;
import org.highwater.traffic.collector.CollectorSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** softflowd and pmacct count only if the switch watches their card. */
class ProbeExportsTest extends ScriptedRouter {
  private static final int EPOCH = 4;

  private Fields asPmacct(int port) {
    return new Fields()
        .from(nowMs, nowMs)
        .with(1, 100)
        .with(2, 1)
        .with(60, new byte[] {4})
        .with(10, 0)
        .with(14, 0)
        .with(61, new byte[1])
        .with(8, OTHER)
        .with(12, VICTIM)
        .with(7, port)
        .with(11, port)
        .with(4, 17);
  }

  private void exportOnePacket(String probe) {
    switch (probe) {
      case "softflowd" -> export(1, SOFTFLOWDS, asSoftflowd(0, 100));
      case "pmacct" -> export(1, SOFTFLOWDS, asPmacct(53));
      default ->
          send(
              nowMs,
              Octets.big()
                  .ints(2, 5, 1)
                  .ints(4, nowMs, nowMs / 1_000, nowMs % 1_000 * 1_000_000, nowMs / 100, 0)
                  .address(OTHER)
                  .address(VICTIM)
                  .ints(4, 0, 0, 1, 46, nowMs, nowMs, 0, 17 << 8, 0, 0)
                  .bytes());
    }
  }

  private void watch(String probe, LongFunction<Map<Kind, Long>> framesAt) {
    run(
        40,
        ms -> {
          exportOnePacket(probe);
          collector.miscounted(router, framesAt.apply(ms), ms);
        });
  }

  private long bytesIn(long epoch) {
    return given.stream()
        .filter(row -> Epochs.at(row.timeMs()) == epoch)
        .mapToLong(Row::bytes)
        .sum();
  }

  @ParameterizedTest
  @ValueSource(strings = {"softflowd", "pmacct", "either, over NetFlow v5"})
  void aProbeCountsOnlyWhileItsCardIsWatched(String probe) {
    run(40, ms -> exportOnePacket(probe));
    assertMissing(EPOCH, "frames_unwatched");
    assertThat(collector.problem(EPOCH)).contains("run the switch on their host");

    watch(probe, ms -> Map.of());
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50);
    assertThat(collector.countedLoss(EPOCH).dropped().packets()).isZero();
  }

  @Test
  void overNetflowV5PaddingIsInTheBoundToo() {
    probeIsWatched = true;
    run(40, ms -> exportOnePacket("v5"));

    assertThat(bytesIn(EPOCH)).isEqualTo(50 * 20);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.dropped(0, 50 * 26));
  }

  @Test
  void skippedFramesAreInTheBoundOfTheirEpoch() {
    maxPacketBytes = 1_500;
    watch("softflowd", ms -> ms == 22_050 ? Map.of(Kind.SKIPPED, 7L) : Map.of());

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.dropped(7, 10_500));
    assertThat(collector.countedLoss(EPOCH + 1)).isEqualTo(InputLoss.NONE);
  }

  @Test
  void bytesThatMayBeLabelsAreInTheBoundOfTheirEpoch() {
    watch(
        "softflowd",
        ms ->
            Epochs.at(ms) == EPOCH || Epochs.at(ms) == EPOCH - 1
                ? Map.of(Kind.LONGER, 1L)
                : Map.of());

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50);
    assertThat(bytesIn(EPOCH)).isEqualTo(50 * 84);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.dropped(0, 50 * 16));
    assertThat(bytesIn(EPOCH + 2)).isEqualTo(50 * 100);
  }

  @Test
  void moreOfThemCostTheEpoch() {
    watch("softflowd", ms -> ms == 22_050 ? Map.of(Kind.MUCH_LONGER, 1L) : Map.of());

    assertMissing(EPOCH, "frames_miscounted");
  }

  @Test
  void pmacctsFragmentsMayBeSkippedOrHaveAnyPorts() {
    watch("pmacct", ms -> ms == 22_050 ? Map.of(Kind.FRAGMENT, 7L) : Map.of());

    InputLoss loss = collector.countedLoss(EPOCH);
    assertThat(loss.dropped().packets()).isEqualTo(7);
    assertThat(loss.partlyRead().packets()).isEqualTo(7);
    assertThat(loss.unreadFields())
        .isEqualTo(UnknownFields.PORTS | UnknownFields.TCP_FLAGS | UnknownFields.GUESSED);
  }

  @Test
  void pmacctsPortsOfZeroAreUnread() {
    run(40, ms -> export(1, SOFTFLOWDS, asPmacct(0)));

    assertThat(collector.countedLoss(EPOCH).partlyRead().packets()).isEqualTo(50);
  }

  /** It exports every two minutes what it has been handed since, and is silent between. */
  @ParameterizedTest
  @CsvSource({"1, true", "9, false"})
  void theFewFramesOfAQuietLinkAreInTheBoundHoweverLateItsProbeIs(
      long framesALook, boolean contributes) {
    activeTimeoutMs = 10_000;
    delayMs = 17_000;
    longestDelayMs = CollectorSettings.MAX_DELAY_MS;
    run(
        400,
        ms -> {
          if (ms % 120_000 == 50) {
            export(
                1,
                FLOWS,
                packets(VICTIM, ms == 50 ? 1 : 1_200 * framesALook)
                    .from(Math.max(7, ms - 119_993), ms));
          }
          collector.miscounted(router, Map.of(Kind.ANY, framesALook), ms);
        });

    for (long epoch = 1; epoch < 60; epoch++) {
      assertThat(collector.isComplete(epoch))
          .as("epoch %d: %s", epoch, collector.problem(epoch))
          .isEqualTo(contributes);
      if (contributes) {
        long sum = counted(epoch, VICTIM);
        assertThat(50L).isBetween(sum - 1, sum + collector.countedLoss(epoch).dropped().packets());
      }
    }
  }
}
