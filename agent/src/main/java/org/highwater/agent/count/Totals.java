package org.highwater.agent.count;

import org.highwater.agent.plan.SumSlot;
import org.highwater.core.flow.RecordBatch;

/** Exact traffic so far in the epoch: the switch's whole, and what passed each filter. */
final class Totals {
  private static final int STRIDE = 3;

  long records;
  long packets;
  long bytes;
  private long[] matched = {};

  void open(int filters) {
    records = 0;
    packets = 0;
    bytes = 0;
    matched = new long[STRIDE * filters];
  }

  /** Adds records to the whole, and to the filter that passes everything, which is the last. */
  void addAll(int count, long allBytes, long allPackets) {
    records += count;
    bytes += allBytes;
    packets += allPackets;
    matched[matched.length - STRIDE] = bytes;
    matched[matched.length - STRIDE + 1] = packets;
    matched[matched.length - STRIDE + 2] = records;
  }

  void add(RecordBatch batch, int[] hits, int count) {
    for (int i = 0; i < count; i++) {
      int at = STRIDE * (hits[i] >>> 8);
      matched[at] += batch.bytes[hits[i] & 0xff];
      matched[at + 1] += batch.packets[hits[i] & 0xff];
      matched[at + 2]++;
    }
  }

  long matched(SumSlot slot) {
    return matched[STRIDE * slot.filter() + (slot.countsBytes() ? 0 : 1)];
  }

  long whole(SumSlot slot) {
    return slot.countsBytes() ? bytes : packets;
  }

  long matchedRecords(int filter) {
    return matched[STRIDE * filter + 2];
  }
}
