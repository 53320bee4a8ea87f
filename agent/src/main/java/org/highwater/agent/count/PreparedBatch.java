package org.highwater.agent.count;

import org.highwater.agent.count.account.BatchTotals;
import org.highwater.agent.count.table.SumUpdates;
import org.highwater.agent.gate.GatedRows;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.agent.sample.SamplingRules;
import org.highwater.agent.stats.FlowSample;
import org.highwater.core.flow.RecordBatch;

/**
 * All that {@link Meter#prepare} works out about one batch without changing a counter. With it, the
 * switch's thread reads little of the batch itself. It holds nothing once the batch is measured.
 */
public final class PreparedBatch {
  private static final int LONGS_A_LINE = 8;

  private static final ThreadLocal<PreparedBatch> OF_THREAD =
      ThreadLocal.withInitial(PreparedBatch::new);

  public final SampledBatch selection = new SampledBatch();

  /** Written by whoever reads the batch from a gate's queue, before it is prepared. */
  public final GatedRows gated = new GatedRows();

  final SumUpdates updates = new SumUpdates();
  final BatchTotals totals = new BatchTotals();
  final FlowSample.Rows flows = new FlowSample.Rows();

  /** Keeps the compiler from dropping the reads that only fetch. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  /** For a batch that is counted at once, by the thread that prepares it. */
  static PreparedBatch ofThisThread() {
    return OF_THREAD.get();
  }

  /** What its lists hold, at 64 bits each. */
  public int counters() {
    return selection.counters() + updates.counters() + flows.counters();
  }

  /**
   * Brings what another core wrote into this one's cache. In loops so short, many lines are on
   * their way at once, where counting would wait for each in turn.
   */
  void fetch(RecordBatch batch) {
    long any = updates.fetch() + flows.fetch(batch);
    if (selection.pairCount >= RecordBatch.CAPACITY / LONGS_A_LINE / 2) {
      for (int row = 0; row < batch.size; row += LONGS_A_LINE) {
        any += batch.header[row] + batch.srcLow[row] + batch.dstLow[row];
      }
    }
    touched = any;
  }

  boolean holdsUnder(SamplingRules rules) {
    return selection.rules != null && selection.rules.holdUnder(rules);
  }
}
