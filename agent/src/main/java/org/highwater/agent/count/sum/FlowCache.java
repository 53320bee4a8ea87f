package org.highwater.agent.count.sum;

import java.util.SplittableRandom;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/**
 * Records that wait for their sampling thresholds, added up by flow. A flow key with one value is a
 * counter.
 */
final class FlowCache {
  /** A flow's one value holds its bytes in so many bits, and its packets above them. */
  private static final int BYTE_BITS = 38;

  private static final long BYTES = (1L << BYTE_BITS) - 1;

  private final SumTable v4;
  private final SumTable v6;
  private final byte[] v6Rows = new byte[RecordBatch.CAPACITY];
  private final RecordBatch flows = new RecordBatch();

  private boolean byInterface;

  FlowCache(SplittableRandom random) {
    v4 = new SumTable(1, random);
    v6 = new SumTable(4, random);
  }

  /**
   * @param keepInterfaces whether the input interface is from now on part of a flow's key
   */
  void clear(boolean keepInterfaces) {
    byInterface = keepInterfaces;
    dropAll();
  }

  /** Forgets the flows, once they have been counted. */
  void dropAll() {
    v4.reset(0, byInterface ? 1 : 0);
    v6.reset(0, byInterface ? 1 : 0);
  }

  int size() {
    return v4.size() + v6.size();
  }

  /** Whether no value can overflow by the next batch, which is in the totals already. */
  boolean canAddUp(TrafficTotals totals) {
    return totals.bytes >>> BYTE_BITS == 0 && totals.packets >>> (63 - BYTE_BITS) == 0;
  }

  void add(RecordBatch batch, int from, int to) {
    int count = to - from;
    int v6Count = 0;
    for (int i = 0; i < count; i++) {
      int row = from + i;
      long addresses = batch.srcLow[row] << 32 | batch.dstLow[row];
      long tag = batch.header[row] & ~Header.V6;
      if (byInterface) {
        v4.stageV4(i - v6Count, tag, addresses, batch.inIf[row], value(batch, row));
      } else {
        v4.stageV4(i - v6Count, tag, addresses, value(batch, row));
      }
      v6Rows[v6Count] = (byte) row;
      v6Count += Header.family(batch.header[row]);
    }
    v4.apply(count - v6Count, null);
    for (int i = 0; i < v6Count; i++) {
      int row = v6Rows[i] & 0xff;
      v6.stageV6(
          i,
          batch.header[row] & ~Header.V6,
          batch.srcHigh[row],
          batch.srcLow[row],
          batch.dstHigh[row],
          batch.dstLow[row],
          value(batch, row));
      if (byInterface) {
        v6.stageExtra(i, 0, batch.inIf[row]);
      }
    }
    v6.apply(v6Count, null);
  }

  private static long value(RecordBatch batch, int row) {
    return batch.packets[row] << BYTE_BITS | batch.bytes[row];
  }

  /** A batch of the flows, each as one record. */
  RecordBatch flowsFrom(int first) {
    flows.size = 0;
    for (int flow = first; flow < size() && !flows.isFull(); flow++) {
      if (flow < v4.size()) {
        long addresses = v4.word(flow, 1);
        append(0, addresses >>> 32, 0, addresses & 0xffff_ffffL, v4.word(flow, 0), v4.value(flow));
      } else {
        int at = flow - v4.size();
        long header = v6.word(at, 0) | Header.V6;
        append(
            v6.word(at, 1), v6.word(at, 2), v6.word(at, 3), v6.word(at, 4), header, v6.value(at));
      }
      if (byInterface) {
        flows.setLastInIf(flow < v4.size() ? v4.extra(flow, 0) : v6.extra(flow - v4.size(), 0));
      }
    }
    return flows;
  }

  private void append(
      long srcHigh, long srcLow, long dstHigh, long dstLow, long header, long value) {
    long bytes = value & BYTES;
    flows.add(0, srcHigh, srcLow, dstHigh, dstLow, header, value >>> BYTE_BITS, bytes);
  }
}
