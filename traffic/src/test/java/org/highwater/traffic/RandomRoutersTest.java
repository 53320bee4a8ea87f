package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.collector.CollectorSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded routers with random settings and faults, against an exact count of what they metered. */
class RandomRoutersTest extends ScriptedRouter {
  private static final int EPOCHS = 30;
  private static final int FAULT_MS = 20_050;

  /** Later seeds sample at random, and may use NetFlow v9. */
  private static final int STEADY_SEEDS = 16;

  private enum Fault {
    NONE,
    LOST_DATAGRAM,
    RESTART,
    RESTART_ON_ANOTHER_PORT
  }

  private final Map<Long, List<Fields>> due = new HashMap<>();
  private final long[] metered = new long[EPOCHS + 40];

  /**
   * A record's part of an epoch may be rounded, and have a packet more or less at each end. Random
   * samples may be five standard deviations off.
   */
  private final long[] slack = new long[metered.length];

  /** Steady flows to one address, many of which begin together. */
  private void meter(SplittableRandom random, int activeMs, int idleMs, boolean lazy) {
    for (int port = 1; port <= 40; port++) {
      long startMs = 1_000 + 7_001L * random.nextInt(20);
      long endMs = Math.min(250_000, startMs + random.nextInt(150_000));
      int gapMs = 1 + random.nextInt(20);
      for (long firstMs = startMs, ms = startMs; ms <= endMs; firstMs = ms) {
        for (; ms <= endMs && ms < firstMs + activeMs; ms += gapMs) {
          metered[(int) Epochs.at(ms)]++;
        }
        long lastMs = ms - gapMs;
        LongStream.rangeClosed(Epochs.at(firstMs), Epochs.at(lastMs))
            .forEach(epoch -> slack[(int) epoch] += 3);
        long leftMs =
            lazy && ms > endMs ? lastMs + idleMs : Math.min(firstMs + activeMs, lastMs + idleMs);
        due.computeIfAbsent(leftMs / 100 * 100 + 150, unused -> new ArrayList<>())
            .add(packets(VICTIM, (ms - firstMs) / gapMs).from(firstMs, lastMs).with(7, port));
      }
    }
  }

  /** A flood of sparse flows passes a random sampler and a cache. The count is of all packets. */
  private void sample(SplittableRandom random, int activeMs, int idleMs, int rate) {
    long[] packets = new long[metered.length];
    for (int port = 1; port <= 1_000; port++) {
      long startMs = 30_000L * random.nextInt(1, 4);
      List<Long> cached = new ArrayList<>();
      for (long ms = startMs + random.nextInt(50); ms < startMs + 45_000; ms += 50) {
        packets[(int) Epochs.at(ms)]++;
        if (random.nextInt(rate) == 0) {
          if (!cached.isEmpty() && ms >= expiryMs(cached, activeMs, idleMs)) {
            expire(cached, port, expiryMs(cached, activeMs, idleMs));
          }
          cached.add(ms);
        }
      }
      if (!cached.isEmpty()) {
        expire(cached, port, expiryMs(cached, activeMs, idleMs));
      }
    }
    Arrays.setAll(metered, epoch -> packets[epoch] / rate);
    Arrays.setAll(slack, epoch -> (long) (5 * Math.sqrt((double) metered[epoch])));
  }

  private static long expiryMs(List<Long> cached, int activeMs, int idleMs) {
    return Math.min(cached.getFirst() + activeMs, cached.getLast() + idleMs);
  }

  private void expire(List<Long> cached, int port, long leftMs) {
    due.computeIfAbsent(leftMs / 100 * 100 + 150, unused -> new ArrayList<>())
        .add(
            packets(VICTIM, cached.size()).from(cached.getFirst(), cached.getLast()).with(7, port));
    cached.clear();
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, STEADY_SEEDS + 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyEpochIsRightAndOnlyAFaultCostsAny(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int activeSeconds = List.of(10, 15, 30, 60).get(random.nextInt(4));
    int idleSeconds = List.of(5, 15).get(random.nextInt(2));
    int rate = (random.nextBoolean() && seed <= STEADY_SEEDS) ? 1 : 100;
    Fault fault = Fault.values()[seed % Fault.values().length];
    if (seed <= STEADY_SEEDS) {
      meter(random, 1_000 * activeSeconds, 1_000 * idleSeconds, random.nextBoolean());
    } else {
      netflow = random.nextBoolean();
      sample(random, 1_000 * activeSeconds, 1_000 * idleSeconds, rate);
    }
    streams = 1;
    samplingRate = 0;
    timeoutStated = false;
    delayMs = 17_000;
    longestDelayMs = CollectorSettings.MAX_DELAY_MS;
    bufferBytes = 8 << 20;

    // Each epoch is judged when it is finalized, as a switch does.
    long[] next = {1};
    run(
        5 * EPOCHS + 95,
        ms -> {
          boolean restarts =
              ms == FAULT_MS && (fault == Fault.RESTART || fault == Fault.RESTART_ON_ANOTHER_PORT);
          if (restarts) {
            restartNumbers();
            router =
                fault == Fault.RESTART ? ROUTER : new InetSocketAddress(ROUTER.getAddress(), 1);
          } else if (ms == FAULT_MS && fault == Fault.LOST_DATAGRAM) {
            metered[(int) Epochs.at(ms)] += 1_000;
            assertThat(datagram(1, FLOWS, flow(VICTIM, 1_000).with(7, 0))).isNotEmpty();
          }
          if (ms % 10_000 == 50) {
            export(
                1,
                OPTIONS,
                about(149, 1).with(34, rate).with(36, activeSeconds).with(37, idleSeconds));
          }
          export(1, FLOWS, flow(OTHER, 1).with(7, 0));
          due.getOrDefault(ms, List.of()).forEach(record -> export(1, FLOWS, record));
          for (; Epochs.closeMs(next[0]) <= collector.completeUntilMs(); next[0]++) {
            int epoch = (int) next[0];
            if (fault == Fault.NONE || epoch > Epochs.at(FAULT_MS) || collector.isComplete(epoch)) {
              assertThat(counted(epoch, VICTIM) / rate)
                  .as("epoch %d", epoch)
                  .isBetween(metered[epoch] - slack[epoch], metered[epoch] + slack[epoch]);
            }
          }
        });
    assertThat(next[0]).isGreaterThan(EPOCHS);
  }
}
