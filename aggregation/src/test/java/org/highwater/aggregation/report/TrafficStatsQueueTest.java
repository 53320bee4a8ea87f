package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;

/** Statistics must not fill a narrow link. */
class TrafficStatsQueueTest {
  private static final int ANY_BYTES = Integer.MAX_VALUE;

  /** Each number of a row is that row's, in seven bytes. */
  private static final StatsMessage LARGE =
      StatsMessage.newBuilder()
          .setRecords(50_000)
          .addAllSample(LongStream.range(0, 512 * 7).mapToObj(at -> (1L << 42) + at / 7).toList())
          .build();

  private final TrafficStatsQueue queue = new TrafficStatsQueue();

  @Test
  void aFleetsMessagesLeaveInBatchesThatDoubleAsTheyAreAcknowledged() {
    for (int device = 1; device <= 20; device++) {
      queue.add(LARGE.toBuilder().setDevice(device).build());
    }

    assertThat(queue.take(ANY_BYTES, true, 0)).hasSize(1);
    assertThat(queue.take(ANY_BYTES, false, 500)).isEmpty();
    assertThat(queue.take(ANY_BYTES, true, 600)).hasSize(2);
    assertThat(queue.take(ANY_BYTES, true, 700)).hasSize(4);
    assertThat(queue.take(ANY_BYTES, false, 700 + TimeBudget.EXPIRY_MS)).isNotEmpty();
  }

  @Test
  void aLargeFleetKeepsItsWindowUntilABatchGoesUnacknowledged() {
    queue.setFleetSize(4_000);

    assertThat(batchesOfAnEpoch(0)).containsExactly(1, 2, 4, 8, 5);
    assertThat(batchesOfAnEpoch(5_000)).containsExactly(16, 4);
    assertThat(queue.take(ANY_BYTES, false, 9_000)).isEmpty();
    assertThat(batchesOfAnEpoch(10_000)).startsWith(1, 2);
  }

  @Test
  void aSmallFleetStartsSlowlyInEveryEpoch() {
    queue.setFleetSize(20);

    assertThat(batchesOfAnEpoch(0)).isEqualTo(batchesOfAnEpoch(5_000)).startsWith(1, 2);
  }

  private List<Integer> batchesOfAnEpoch(long nowMs) {
    for (int device = 1; device <= 20; device++) {
      queue.add(LARGE.toBuilder().setDevice(device).build());
    }
    return Stream.generate(() -> queue.take(ANY_BYTES, true, nowMs).size())
        .takeWhile(size -> size > 0)
        .toList();
  }

  @Test
  void aThinnedMessageKeepsItsTotalsAndWholeRowsFromAllOverItsSample() {
    StatsMessage thinned = TrafficStatsCodec.thin(LARGE, 128);

    assertThat(thinned.getRecords()).isEqualTo(LARGE.getRecords());
    assertThat(thinned.getSampleList())
        .isEqualTo(LongStream.range(0, 4 * 7).mapToObj(at -> (1L << 42) + at / 7 * 128).toList());
    assertThat(TrafficStatsCodec.thin(LARGE, 0)).isEqualTo(LARGE);
  }
}
