package org.highwater.aggregation.rows;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.highwater.aggregation.store.Arena;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.time.Epochs;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.junit.jupiter.api.Test;

class DecoderTest {
  private static final long NOW = 1_000;
  private static final int CHUNKS = 32;

  private final ChunkPool pool = new ChunkPool((long) CHUNKS * ChunkPool.CHUNK_BYTES);
  private final ReportStore store = new ReportStore(pool, () -> NOW, new SimpleMeterRegistry());
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Decoder decoder =
      new Decoder(
          store,
          pool,
          new Workers(tasks::add, 4, tasks::add),
          () -> Epochs.startMs(NOW),
          new SimpleMeterRegistry());

  @Test
  void aBacklogsEpochsAreDecodedSideBySideWhileThereIsRoom() {
    List<EpochRows> merges = List.of(merge(NOW - 20), merge(NOW - 30));

    work();

    assertThat(merges).allMatch(DecoderTest::isDecoded);
  }

  @Test
  void beyondHalfOfThePoolOnlyThePresentAndTheOldestMergeGetRows() {
    Arena others = new Arena(pool);
    while (!pool.isHalfFull()) {
      others.take();
    }
    EpochRows later = merge(NOW - 20);
    EpochRows oldest = merge(NOW - 30);
    EpochRows present = merge(NOW - 1);

    work();
    assertThat(List.of(oldest, present)).allMatch(DecoderTest::isDecoded);
    assertThat(isDecoded(later)).isFalse();

    oldest.endMerge(false);
    work();
    assertThat(isDecoded(later)).isTrue();
  }

  private EpochRows merge(long epoch) {
    store.setFirstEpoch(0);
    FrameBuilder frames = new FrameBuilder((_, frame, _) -> store.add(7, 1, frame, true));
    frames.open(epoch);
    frames.seal(new EpochTrailer(1, 1, 0, 0, 1));
    EpochRows rows = decoder.acquire(epoch, Catalog.EMPTY.plan());
    rows.queueFirst(List.of(reportIn(rows)));
    return rows;
  }

  private void work() {
    decoder.startTasks();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private static Contribution reportIn(EpochRows rows) {
    return requireNonNull(rows.frames().wholeContribution(7));
  }

  private static boolean isDecoded(EpochRows rows) {
    return rows.isDecoded(reportIn(rows));
  }
}
