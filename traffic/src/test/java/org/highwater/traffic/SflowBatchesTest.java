package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ValueSource(ints = {1_500, 1_800, 2_000, 3_000})
  void soIsOneOfAnAgentThatHoldsSamplesForSeconds(int periodMs) {
    sendSteadyTraffic(1, 5, ms -> ms % periodMs == 100);

    for (long epoch = 6; epoch <= 9; epoch++) {
      assertThat(collector.isComplete(epoch)).as(collector.problem(epoch)).isTrue();
      assertInBound(epoch, 500);
    }
  }

  @Test
  @ExpectedToFail(
      value = "I-307: slow batches are counted when they arrive until their period has shown",
      withExceptions = AssertionError.class)
  void soAreItsFirstOnes() {
    sendSteadyTraffic(1, 5, ms -> ms % 3_000 == 100);

    if (collector.isComplete(1)) {
      assertInBound(1, 500);
    }
  }

  @Test
  void largeBatchesOfASamplerWidenItsBoundAndKeepItIn() {
    sendSteadyTraffic(10, 200, ms -> ms % 900 == 100);
    assertThat(missing(10)).isEmpty();
    assertThat(LongStream.rangeClosed(3, 10))
        .allMatch(epoch -> collector.sampling(epoch).lostPackets() > 3_000);
  }

  @Test
  @ExpectedToFail(
      value = "I-19: batches that keep step with the epochs are counted when they arrive",
      withExceptions = AssertionError.class)
  void trafficThatBeginsBetweenTwoBatchesIsInItsOwnEpoch() {
    run(
        "",
        1,
        6,
        ms -> {
          agent.enter(1, ms < 24_500 ? 5 : 50);
          holding = ms % 1_000 != 200;
        });
    if (collector.isComplete(4)) {
      assertInBound(4, 90 * 5 + 10 * 50);
    }
  }
}
