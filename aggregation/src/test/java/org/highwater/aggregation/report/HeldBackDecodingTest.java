package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.highwater.aggregation.rows.Decoder;
import org.highwater.aggregation.rows.EpochRows;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeldBackDecodingTest {
  private long nowMs = Epochs.closeMs(FuzzTargets.EPOCH + 1);
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final ChunkPool pool = new ChunkPool(64 << 20);
  private final ReportStore store = new ReportStore(pool, () -> FuzzTargets.EPOCH, metrics);
  private final Queue<Runnable> given = new ArrayDeque<>();
  private final Workers workers = new Workers(given::add, 1, Runnable::run);
  private final Decoder decoder = new Decoder(store, pool, workers, () -> nowMs, metrics);
  private EpochRows rows;

  @BeforeEach
  void storeTwoSwitches() {
    store.setFirstEpoch(FuzzTargets.EPOCH);
    store.add(0, 1, FuzzTargets.HONEST_FRAME, true);
    store.add(1, 1, FuzzTargets.HONEST_FRAME, true);
    rows = decoder.acquire(FuzzTargets.EPOCH, FuzzTargets.PLAN);
  }

  /** One epoch plays both parts, since the clock is set back. */
  @Test
  void anOlderEpochsDecodingThatIsHeldBackDoesNotHoldUpTheLastClosedEpochs() {
    workers.limitOlderEpochs(1);
    workers.submit(Workers.Priority.OLDER_EPOCHS, () -> true, done -> {});
    rows.queueFirst(List.of(rows.frames().wholeContribution(0)));
    decoder.startTasks();
    assertThat(given).hasSize(1);

    nowMs -= Epochs.LENGTH_MS;
    rows.queueFirst(List.of(rows.frames().wholeContribution(1)));
    decoder.startTasks();

    assertThat(given).hasSize(2);
  }

  @Test
  void aFirstMergeThatOverrunsTheNextCloseIsNotHeldBack() {
    rows.keepUrgent();
    workers.limitOlderEpochs(1);
    workers.submit(Workers.Priority.OLDER_EPOCHS, () -> true, done -> {});
    workers.submit(Workers.Priority.OPEN_EPOCH, () -> true, done -> {});

    rows.queueFirst(List.of(rows.frames().wholeContribution(0)));
    decoder.startTasks();
    given.remove().run();

    assertThat(rows.isDecoded(rows.frames().wholeContribution(0))).isTrue();
    rows.endMerge(true);
    assertThat(rows.priority(Epochs.at(nowMs))).isEqualTo(Workers.Priority.OLDER_EPOCHS);
  }
}
