package org.highwater.agent.count.account;

import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SumSlot;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;

/**
 * The bytes of a router's samples that {@linkplain InputSampling#showsJumbo show a jumbo packet},
 * for each class of traffic. A seal has one figure for the whole switch, and these tell each sum
 * how much of that did not pass its filter. It takes one counter a class.
 */
public final class JumboTotals {
  private int[][] classesOfFilter = {};

  /** The last is the class of all records. Empty if nothing is counted in this epoch. */
  private long[] ofClass = {};

  /** Starts an epoch, and returns the counters that it takes: none, if it may not have enough. */
  public int open(CompiledPlan compiled, int spareCounters) {
    classesOfFilter = compiled.classesOfFilter;
    ofClass = new long[compiled.classes <= spareCounters ? compiled.classes : 0];
    return ofClass.length;
  }

  /** Adds rows {@code [from, to)}, whose classes are in the selection. */
  public void add(RecordBatch batch, int from, int to, SampledBatch selection) {
    long all = 0;
    for (int row = from; ofClass.length > 0 && row < to; row++) {
      all += jumboBytes(batch, row);
    }
    if (all > 0) {
      ofClass[ofClass.length - 1] += all;
      for (int i = 0; i < selection.hitCount; i++) {
        ofClass[selection.hits[i] >>> 8] += jumboBytes(batch, selection.hits[i] & 0xff);
      }
    }
  }

  private static long jumboBytes(RecordBatch batch, int row) {
    return InputSampling.showsJumbo(batch.packets[row], batch.bytes[row]) ? batch.bytes[row] : 0;
  }

  /** Those that did not pass a sum's filter. It is 0 for packets, whose size does not matter. */
  public long unmatched(SumSlot sum) {
    if (ofClass.length == 0 || !sum.countsBytes()) {
      return 0;
    }
    long bytes = ofClass[ofClass.length - 1];
    for (int someClass : classesOfFilter[sum.filter()]) {
      bytes -= ofClass[someClass];
    }
    return bytes;
  }
}
