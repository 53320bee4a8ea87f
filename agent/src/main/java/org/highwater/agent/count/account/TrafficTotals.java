package org.highwater.agent.count.account;

import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SumSlot;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.core.flow.RecordBatch;

/**
 * Exact traffic so far in the epoch: the switch's whole, and each class's. What passed a filter is
 * added up from its classes when somebody asks.
 */
public final class TrafficTotals {
  private static final int BYTES = 0;
  private static final int PACKETS = 1;
  private static final int RECORDS = 2;
  private static final int STRIDE = 3;

  public long records;
  public long packets;
  public long bytes;

  @SuppressWarnings("NullAway.Init")
  private int[][] classesOfFilter;

  private long[] ofClass = {};

  public void open(CompiledPlan compiled) {
    records = 0;
    packets = 0;
    bytes = 0;
    classesOfFilter = compiled.classesOfFilter;
    ofClass = new long[STRIDE * compiled.classes];
  }

  /** Adds records to the whole, and to the class of all records, which is the last. */
  public void addAll(int count, long allBytes, long allPackets) {
    records += count;
    bytes += allBytes;
    packets += allPackets;
    ofClass[ofClass.length - STRIDE + BYTES] = bytes;
    ofClass[ofClass.length - STRIDE + PACKETS] = packets;
    ofClass[ofClass.length - STRIDE + RECORDS] = records;
  }

  public void add(RecordBatch batch, SampledBatch selection) {
    int[] hits = selection.hits;
    int count = selection.hitCount;
    long[] all = ofClass;
    for (int i = 0; i < count; i++) {
      int at = STRIDE * (hits[i] >>> 8);
      int row = hits[i] & 0xff;
      all[at + BYTES] += batch.bytes[row];
      all[at + PACKETS] += batch.packets[row];
      all[at + RECORDS]++;
    }
  }

  public long matched(SumSlot slot) {
    return ofFilter(slot.filter(), slot.countsBytes() ? BYTES : PACKETS);
  }

  public long whole(SumSlot slot) {
    return slot.countsBytes() ? bytes : packets;
  }

  public long matchedRecords(int filter) {
    return ofFilter(filter, RECORDS);
  }

  private long ofFilter(int filter, int what) {
    long sum = 0;
    for (int someClass : classesOfFilter[filter]) {
      sum += ofClass[STRIDE * someClass + what];
    }
    return sum;
  }
}
