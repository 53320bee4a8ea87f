package org.highwater.agent.count;

import org.highwater.agent.plan.SumSlot;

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

  void add(int filter, long recordBytes, long recordPackets) {
    int at = STRIDE * filter;
    matched[at] += recordBytes;
    matched[at + 1] += recordPackets;
    matched[at + 2]++;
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
