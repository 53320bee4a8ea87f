package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent that sends by a timer has samples of two epochs in one batch. */
class SflowBatchesTest extends DrivenSflowCollector {
  private void sendSteadyTraffic(int rate, int packetsAStep, LongPredicate due) {
    run(
        "",
        rate,
        10,
        ms -> {
          agent.enter(1, packetsAStep);
          holding = !due.test(ms);
        });
  }

  private void assertInBound(long epoch, long packets) {
    long doubtful = collector.countedLoss(epoch).dropped().packets();
    assertThat(packets)
        .as("epoch %d", epoch)
        .isBetween(packetsIn(epoch), packetsIn(epoch) + doubtful);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 700, 900})
  void aBatchThatSpansACloseIsInBothBounds(int periodMs) {
    sendSteadyTraffic(1, 5, ms -> ms % periodMs == 100);
    assertThat(missing(10)).isEmpty();
    LongStream.rangeClosed(3, 10).forEach(epoch -> assertInBound(epoch, 500));
  }

  @ParameterizedTest
  @ValueSource(ints = {1_500, 1_800, 2_000, 3_000, 4_000, 5_000})
  void eachBatchOfAnAgentThatHoldsSamplesForSecondsIsInTheBounds(int periodMs) {
    sendSteadyTraffic(1, 5, ms -> ms % periodMs == 100);
    assertAllInBound();
  }

  private void assertAllInBound() {
    assertThat(missing(9)).isEmpty();
    LongStream.rangeClosed(1, 9).forEach(epoch -> assertInBound(epoch, 500));
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 3_000, 4_000})
  void countersBetweenTheBatchesSealNoEpochEarly(int periodMs) {
    List<byte[]> held = new ArrayList<>();
    run(
        "",
        1,
        10,
        ms -> {
          agent.enter(1, 5);
          held.addAll(agent.unsent);
          agent.unsent.clear();
          if (ms % periodMs == 600) {
            agent.unsent.addAll(held);
            held.clear();
          }
          pollEverySecond(ms, 2);
        });
    assertAllInBound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void batchesNeedNoPeriod(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Long> timesMs =
        Stream.iterate(0L, ms -> ms < 60_000, ms -> ms + STEP_MS * random.nextLong(6, 21)).toList();
    sendSteadyTraffic(1, 5, timesMs::contains);
    assertAllInBound();
  }

  /** Each batch begins 100 ms before a whole second. */
  @ParameterizedTest
  @ValueSource(ints = {150, 300})
  void aBatchMayTakeAWhileToSend(int takesMs) {
    List<byte[]> held = new ArrayList<>();
    int[] leaving = {0};
    run(
        "",
        1,
        7,
        ms -> {
          agent.enter(1, Epochs.at(ms) == 4 ? 50 : 5);
          held.addAll(agent.unsent);
          agent.unsent.clear();
          int sinceMs = (int) (ms + 100) % 1_000;
          leaving[0] = sinceMs == 0 ? held.size() : leaving[0];
          if (sinceMs <= takesMs) {
            List<byte[]> part = held.subList(0, leaving[0] / (1 + (takesMs - sinceMs) / STEP_MS));
            leaving[0] -= part.size();
            agent.unsent.addAll(part);
            part.clear();
          }
        });
    assertThat(missing(7)).isEmpty();
    LongStream.rangeClosed(1, 7).forEach(epoch -> assertInBound(epoch, epoch == 4 ? 5_000 : 500));
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 2_000})
  void aFloodsFirstBatchIsAwaitedThoughEarlierOnesWereSmall(int periodMs) {
    List<byte[]> held = new ArrayList<>();
    byte[] sample = Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4);
    run(
        "",
        100,
        6,
        ms -> {
          held.addAll(Collections.nCopies(ms >= 24_900 ? 100 : ms % 200 == 0 ? 1 : 0, sample));
          if (ms % periodMs == 25_800 % periodMs) {
            agent.unsent.addAll(held);
            held.clear();
          }
          pollEverySecond(ms, 2);
        });
    assertThat(missing(6)).isEmpty();
    assertThat(collector.sampling(3).lostPackets()).isZero();
    assertThat(100L * (25 + 200))
        .isBetween(packetsIn(4), packetsIn(4) + collector.sampling(4).lostPackets());
  }

  @Test
  void aFloodThatEndsTheBatchesJustAfterACloseIsCountedButForItsFirstMoment() {
    run(
        "",
        1,
        6,
        ms -> {
          agent.enter(1, ms < 25_100 ? 5 : 50);
          holding = ms < 25_100 && ms % 1_000 != 200;
        });
    assertThat(missing(6)).isEmpty();
    assertInBound(4, 500);
    assertInBound(5, 2 * 5 + 98 * 50);
    assertThat(packetsIn(5)).isEqualTo(97 * 50);
  }

  @Test
  void largeBatchesOfASamplerWidenItsBoundAndKeepItIn() {
    sendSteadyTraffic(10, 200, ms -> ms % 900 == 100);
    assertThat(missing(10)).isEmpty();
    assertThat(LongStream.rangeClosed(3, 10))
        .allMatch(epoch -> collector.sampling(epoch).lostPackets() > 3_000);
  }

  @Test
  void trafficThatBeginsBetweenTwoBatchesIsInItsOwnEpoch() {
    run(
        "",
        1,
        6,
        ms -> {
          agent.enter(1, ms < 24_500 ? 5 : 50);
          holding = ms % 1_000 != 200;
        });
    assertThat(missing(6)).isEmpty();
    assertInBound(4, 90 * 5 + 10 * 50);
    assertInBound(5, 100 * 50);
  }
}
