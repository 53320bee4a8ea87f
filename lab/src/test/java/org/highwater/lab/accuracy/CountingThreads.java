package org.highwater.lab.accuracy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.agent.count.Meter;
import org.highwater.agent.count.sum.ParallelCounting;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.core.flow.RecordBatch;
import org.highwater.lab.accuracy.Pipeline.Row;

/** Real threads that count for a meter, some batches behind it, as a fast switch's helpers do. */
final class CountingThreads implements AutoCloseable {
  private static final int HELPERS = 3;

  private final Meter meter;
  private final ParallelCounting counting;
  private final RecordBatch[] ring = new RecordBatch[8];
  private final List<Thread> threads = new ArrayList<>();
  private int next;

  CountingThreads(Meter meter) {
    this.meter = meter;
    counting = meter.shareCounting(HELPERS);
    Arrays.setAll(ring, unused -> new RecordBatch());
    // The last helper is never scheduled, so the meter's own thread must stand in for it.
    for (int i = 0; i < HELPERS - 1; i++) {
      int helper = i;
      threads.add(new Thread(() -> help(helper)));
      threads.get(i).setDaemon(true);
      threads.get(i).start();
    }
  }

  private void help(int helper) {
    while (!Thread.currentThread().isInterrupted()) {
      if (!counting.help(helper)) {
        Thread.yield();
      }
    }
  }

  void measure(List<Row> rows) {
    Pipeline.inBatches(
        rows,
        batch -> {
          RecordBatch lasting = ring[next++ % ring.length];
          counting.finish(lasting);
          lasting.copyFrom(batch);
          meter.measure(lasting, 0, lasting.size, new SampledBatch());
        });
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
