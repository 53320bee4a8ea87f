package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.collector.CollectorSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded routers whose only times are uptimes in whole seconds, against an exact count. */
class WholeSecondsByArrivalTest extends ScriptedRouter {
  private static final int SECONDS = 200;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyEpochIsWithinItsBound(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int scanMs = seed % 2 == 0 ? 100 : 1_000;
    long bootedMs = -UPTIME_AT_START_MS - random.nextLong(1_000);
    LongUnaryOperator uptime = ms -> (ms - bootedMs) / 1_000 * 1_000;
    byArrival = true;
    activeTimeoutMs = 15_000;
    delayMs = 17_000;
    longestDelayMs = CollectorSettings.MAX_DELAY_MS;
    bufferBytes = 8 << 20;

    long[] truth = new long[SECONDS];
    Map<Long, List<Fields>> due = new HashMap<>();
    for (long startMs = 0; startMs < 1_000L * SECONDS; startMs += random.nextInt(1, 400)) {
      long endMs = startMs + Math.min(activeTimeoutMs, random.nextInt(1, 20_000));
      LongStream.range(startMs, endMs).forEach(ms -> truth[(int) Epochs.at(ms)]++);
      long expiredMs = Math.min(startMs + activeTimeoutMs, endMs + 5_000);
      due.computeIfAbsent(
              Math.ceilDiv(expiredMs - 50, scanMs) * scanMs + 50, unused -> new ArrayList<>())
          .add(
              packets(VICTIM, endMs - startMs)
                  .with(7, startMs % 65_536)
                  .with(22, uptime.applyAsLong(startMs))
                  .with(21, uptime.applyAsLong(endMs)));
    }
    run(SECONDS, ms -> due.getOrDefault(ms, List.of()).forEach(each -> export(1, FLOWS, each)));

    for (int epoch = 4; epoch < 28; epoch++) {
      assertBoundHolds(epoch, truth[epoch]);
      assertThat(collector.countedLoss(epoch).dropped().packets()).isLessThan(truth[epoch] * 2 / 3);
    }
  }
}
