package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.LongStream;
import org.highwater.core.flow.InputLoss;
import org.highwater.traffic.capture.Frame;
import org.highwater.traffic.capture.PcapngWriter;
import org.highwater.traffic.decode.Counter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A switch learns from the pcapng of {@code highwater capture} all that the capture knows. */
class RemoteCaptureTest extends DrivenPipe {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private long clockErrorMs;
  private boolean statesClock = true;
  private long trailMs = 50;
  private final PcapngWriter capture =
      new PcapngWriter(
          output,
          List.of("eth1", "eth2"),
          () -> statesClock ? Math.max(1, nowMs + clockErrorMs) : 0);

  private void accountUntil(long untilMs) throws Exception {
    for (long ms = nowMs; ms <= untilMs; ms += 500) {
      nowMs = ms;
      capture.accounted(Math.max(1, ms - trailMs + clockErrorMs));
      write(output.toByteArray());
      output.reset();
      awaitReader();
    }
  }

  @Test
  void aTrainComesAsItsPackets() throws Exception {
    accountUntil(6_000);
    Frame frame = new Frame();
    byte[] bytes = Frames.ethernet(Frames.TCP_V4, 0x0800);
    System.arraycopy(bytes, 0, frame.bytes, 0, bytes.length);
    frame.capturedBytes = bytes.length;
    frame.wireBytes = bytes.length;
    frame.timeMs = 5_990;
    capture.packets(frame, 3);
    accountUntil(11_000);
    readUntil(() -> isSealedWhole(1));
    assertThat(given).hasSize(3).containsOnly(Frames.tcpV4Row(5_990));
    assertThat(source.quality(1)).isEqualTo(InputQuality.EXACT);
  }

  @Test
  void eachLossWidensTheEpochThatItBelongsTo() throws Exception {
    accountUntil(8_000);
    capture.lost(0, Counter.CARD_DROPS, 7_950, 7_950, InputLoss.dropped(2, 3_000));
    capture.lost(1, Counter.CAPTURE_DROPS, 7_950, 7_950, InputLoss.dropped(3, 4_500));
    // The capture reads frames ahead of its accounts.
    capture.lost(1, Counter.CARD_MERGES, 11_000, 11_000, InputLoss.dropped(40, 60_000));
    accountUntil(21_000);
    readUntil(() -> isSealedWhole(1) && isSealedWhole(2) && isSealedWhole(3));
    assertThat(
            LongStream.of(1, 2, 3).map(epoch -> source.quality(epoch).loss().dropped().packets()))
        .containsExactly(5L, 40L, 0L);
  }

  @Test
  void anEpochWaitsWhileTheCaptureWaitsForItsDriver() throws Exception {
    accountUntil(10_500);
    nowMs = 11_500;
    assertThat(source.isSettled(1)).isFalse();

    capture.lost(0, Counter.CARD_DROPS, 11_400, 11_450, InputLoss.dropped(2, 3_000));
    accountUntil(12_500);
    readUntil(() -> isSealedWhole(1));
    assertThat(source.quality(1).loss().dropped().packets()).isEqualTo(2);
  }

  @Test
  void anEpochIsSettledAsSoonAsTheCaptureHasCountedItsLastFrame() throws Exception {
    accountUntil(10_000);
    nowMs = 10_070;
    capture.counted(9_999);
    accountUntil(10_070);
    assertThat(source.isSettled(1)).isFalse();

    nowMs = 10_080;
    capture.counted(10_000);
    accountUntil(10_080);
    readUntil(() -> isSealedWhole(1));
    assertThat(source.isSettled(1)).isTrue();
  }

  @Test
  void aGapSpoilsItsEpochsAndNoOthers() throws Exception {
    accountUntil(12_000);
    capture.gap(Counter.CARD_DOWN, 11_950, 16_000);
    accountUntil(26_000);
    readUntil(() -> isSealedWhole(4));
    assertThat(LongStream.of(1, 2, 3).mapToObj(this::isSealedWhole))
        .containsExactly(true, false, false);
  }

  @Test
  void aPacketThatReachesTheCaptureAfterItsCloseSpoilsItsEpoch() throws Exception {
    accountUntil(10_000);
    nowMs = 10_400;
    capture.accounted(10_350);
    capture.gap(Counter.RECORDS_LATE, 9_700, 10_000);
    accountUntil(21_000);
    readUntil(() -> isSealedWhole(3));
    assertThat(isSealedWhole(1)).isFalse();
  }

  @Test
  void theBytesOfDroppedPacketsThatAreLongerThanJumbosAreInTheBound() throws Exception {
    accountUntil(8_000);
    capture.lost(0, Counter.CAPTURE_DROPS, 7_950, 7_950, InputLoss.dropped(2, 120_000));
    accountUntil(11_000);
    readUntil(() -> isSealedWhole(1));
    assertThat(source.quality(1).loss().dropped().bytes()).isGreaterThanOrEqualTo(120_000);
  }

  @ParameterizedTest
  @CsvSource({"900, false", "250, true", "-250, true", "-2000, false", "-20000, false"})
  void aCaptureCountsOnlyIfItsHostsClockAgrees(long errorMs, boolean counts) throws Exception {
    clockErrorMs = errorMs;

    for (long ms = 1_000; ms <= 45_000; ms += 500) {
      accountUntil(ms);
      source.completeUntilMs(nowMs);
    }

    assertThat(isSealedWhole(1)).isEqualTo(counts);
  }

  @Test
  void aCaptureWhoseClockIsAlmostASecondBehindDoesNotCount() throws Exception {
    aCaptureCountsOnlyIfItsHostsClockAgrees(-900, false);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "-250, true", "-600, false", "900, false"})
  void statisticsThatWaitForADriverHideNoErrorOfTheClock(long errorMs, boolean counts)
      throws Exception {
    trailMs = 1_500;
    aCaptureCountsOnlyIfItsHostsClockAgrees(errorMs, counts);
  }

  @ParameterizedTest
  @CsvSource({"-250, true", "-2000, false"})
  void aCaptureThatStatesNoClockIsJudgedByItsStatistics(long errorMs, boolean counts)
      throws Exception {
    statesClock = false;
    trailMs = 500;
    aCaptureCountsOnlyIfItsHostsClockAgrees(errorMs, counts);
  }

  @Test
  void aBacklogIsNotTakenForAWrongClock() throws Exception {
    accountUntil(6_000);
    nowMs = 20_000;
    capture.accounted(12_000);
    accountUntil(20_000);

    assertThat(isSealedWhole(1)).isTrue();
  }
}
