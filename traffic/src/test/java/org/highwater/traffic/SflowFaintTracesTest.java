package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.highwater.core.flow.InputLoss;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of an sFlow agent that show in just one field. */
class SflowFaintTracesTest extends DrivenSflowCollector {
  // Offsets in a sample.
  private static final int NUMBER = 8;
  private static final int RATE = 16;
  private static final int POOL = 20;
  private static final int FRAME_LENGTH = 52;
  private static final int IP_LENGTH = 66;

  private void add(int field, int amount) {
    agent.unsent.stream()
        .map(ByteBuffer::wrap)
        .forEach(each -> each.putInt(field, each.getInt(field) + amount));
  }

  @ParameterizedTest
  @ValueSource(ints = {130, 400})
  void thePoolShowsASamplerThatIsFinerThanItStates(int statedRate) {
    run(
        "",
        100,
        4,
        ms -> {
          agent.enter(1, 1_000);
          add(RATE, statedRate - 100);
        });

    assertThat(missing(4)).hasSize(4);
    assertThat(collector.problem(3)).contains("the rate that it states");
  }

  private void loseUnnumberedBurst(int rate) {
    run(
        "",
        rate,
        3,
        ms -> {
          agent.enter(1, 10L * rate);
          add(POOL, ms < 12_000 ? 0 : 60 * rate);
        });
    assertThat(missing(3)).isEmpty();
  }

  @Test
  void aBurstOfLossesThatOnlyThePoolShowsIsInTheBound() {
    loseUnnumberedBurst(1);
    assertThat(collector.countedLoss(2).dropped().packets()).isEqualTo(60);
    assertThat(collector.countedLoss(3)).isEqualTo(InputLoss.NONE);

    loseUnnumberedBurst(100);
    assertThat(collector.sampling(2).lostPackets()).isBetween(6_000L, 7_000L);
    assertThat(collector.sampling(3).lostPackets()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"50, 0", "1000, 0", "1000, 1000", "5000, 0"})
  void aPoolThatIsReadNowAndThenShowsNoFaultUnderChangingTraffic(int everyMs, int aheadMs) {
    long[] pools = new long[2_000];
    for (int step = 1; step < pools.length; step++) {
      pools[step] = pools[step - 1] + (step / 70 % 2 == 0 ? 300 : 3_000);
    }
    run(
        "",
        100,
        12,
        ms -> {
          int step = (int) ms / STEP_MS;
          agent.enter(1, pools[step + 1] - pools[step]);
          int pool = (int) pools[(int) (ms / everyMs * everyMs + aheadMs) / STEP_MS];
          agent.unsent.forEach(each -> ByteBuffer.wrap(each).putInt(POOL, pool));
        });

    assertThat(missing(12)).isEmpty();
  }

  private void makeLastJumbo() {
    ByteBuffer.wrap(agent.unsent.getLast())
        .putInt(FRAME_LENGTH, 9_004)
        .putShort(IP_LENGTH, (short) 9_000);
  }

  private void assertLostSamplesMayBeJumbos() {
    assertThat(missing(3)).isEmpty();
    assertThat(collector.sampling(2).lostPackets()).isPositive();
    assertThat(collector.sampling(2).jumboBytes())
        .isGreaterThanOrEqualTo(9_000 * collector.sampling(2).lostPackets());
  }

  @Test
  void aJumboSampleWithoutAnInputIsInTheBoundWithItsLength() {
    run(
        "1 2",
        100,
        3,
        ms -> {
          agent.enter(1, 2_000);
          int before = agent.unsent.size();
          while (agent.unsent.size() == before) {
            agent.sample(2, 0, 9, 1);
          }
          makeLastJumbo();
        });

    assertLostSamplesMayBeJumbos();
  }

  @Test
  void whatAnAgentWithJumboPacketsDropsMayAllBeJumbo() {
    run(
        "",
        100,
        3,
        ms -> {
          agent.enter(1, 2_000);
          add(NUMBER, (int) ms / 500);
          if (ms == 1_000) {
            makeLastJumbo();
          }
        });

    assertLostSamplesMayBeJumbos();
  }

  @Test
  void aRunOfLossesBeyondOneDatagramMayAllBeJumbo() {
    run(
        "",
        100,
        3,
        ms -> {
          agent.enter(1, 2_000);
          add(NUMBER, ms < 12_000 ? 0 : 118);
        });

    assertThat(collector.sampling(2).jumboBytes()).isEqualTo(100L * 100 * 9_216);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 0", "5, 36"})
  void aFewDatagramsInARowAreLostByChance(int datagrams, long jumbos) {
    run(
        "",
        100,
        3,
        ms -> {
          agent.enter(1, 2_000);
          for (int each = 0; ms == 12_000 && each < datagrams; each++) {
            agent.unsent.clear();
            agent.poll(1);
            assertThat(agent.flush(ms)).hasSize(1);
          }
        });

    assertThat(collector.sampling(2).jumboBytes()).isEqualTo(jumbos * 100 * 9_216);
  }

  @Test
  void anIdleSpellDoesNotClearADeadSamplerUntilItHasLastedAMinute() {
    run(
        "1 2",
        100,
        18,
        ms -> {
          agent.enter(1, 1_000);
          agent.count(2, ms < 12_000 ? 1_000 : 0);
          pollEverySecond(ms, 1, 2);
        });

    assertThat(missing(18)).contains(2L, 5L, 8L, 12L).doesNotContain(17L, 18L);
  }

  /** A queue stands still from 18.9 s to 20.1 s, and then passes so many datagrams in a step. */
  @ParameterizedTest
  @CsvSource({"50, 2", "50, 4", "200, 1", "200, 100"})
  void uptimesShowDatagramsThatAQueueHeldOverAClose(int everyMs, int drained) {
    Queue<byte[]> queue = new ArrayDeque<>();
    run(
        "",
        1,
        6,
        ms -> {
          agent.enter(1, ms % everyMs == 0 ? 5 : 0);
          queue.addAll(agent.flush(ms));
          for (int each = 0;
              each < drained && !queue.isEmpty() && (ms < 18_900 || ms >= 20_100);
              each++) {
            send(ms, queue.remove());
          }
        });

    assertThat(missing(6)).containsExactly(3L, 4L);
  }

  @Test
  void datagramsThatAlwaysWaitForABatchArePlacedByTheirUptimes() {
    Queue<byte[]> queue = new ArrayDeque<>();
    run(
        "",
        1,
        6,
        ms -> {
          agent.enter(1, ms / 5_000 == 4 ? 6 : 1);
          queue.addAll(agent.flush(ms));
          while (ms % 1_000 == 100 && !queue.isEmpty()) {
            send(ms, queue.remove());
          }
        });

    assertThat(missing(6)).doesNotContain(3L, 4L, 5L, 6L);
    assertThat(packetsIn(4)).isEqualTo(600);
    assertThat(packetsIn(5)).isEqualTo(100);
  }

  /** Once an epoch a sender forges an IP length. A length of 0 stands for the frame's. */
  @ParameterizedTest
  @CsvSource({"64, 65535", "64, 1400", "9000, 0"})
  void aForgedLengthCostsOneSampleAndNoEpoch(int frameBytes, int ipBytes) {
    run(
        "",
        100,
        4,
        ms -> {
          agent.enter(1, 2_000);
          if (ms % 5_000 == 2_000) {
            ByteBuffer.wrap(agent.unsent.getLast())
                .putInt(FRAME_LENGTH, frameBytes)
                .putShort(IP_LENGTH, (short) ipBytes);
          }
        });

    assertThat(missing(4)).isEmpty();
    assertThat(collector.sampling(2).lostPackets()).isBetween(100L, 2_000L);
    assertThat(given).allMatch(row -> row.bytes() < 64 * row.packets());
  }
}
