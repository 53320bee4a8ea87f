package org.highwater.agent.count.table;

import java.util.SplittableRandom;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/**
 * Records that wait for their sampling thresholds, added up by flow. A flow key with one value is a
 * counter.
 */
public final class FlowCache {
  /** A flow's one value holds its bytes in so many bits, and its packets above them. */
  private static final int BYTE_BITS = 38;

  private static final long BYTES = (1L << BYTE_BITS) - 1;

  private final SumTable v4;
  private final SumTable v6;
  private final Lookups lookups = new Lookups();
  private final RecordBatch flows = new RecordBatch();

  private boolean byInterface;

  public FlowCache(SplittableRandom random) {
    v4 = new SumTable(1, random);
    v6 = new SumTable(4, random);
  }

  /**
   * @param keepInterfaces whether the input interface is from now on part of a flow's key
   */
  public void clear(boolean keepInterfaces) {
    byInterface = keepInterfaces;
    dropAll();
  }

  /** Forgets the flows, once they have been counted. */
  public void dropAll() {
    v4.reset(0, byInterface ? 1 : 0);
    v6.reset(0, byInterface ? 1 : 0);
  }

  public int size() {
    return v4.size() + v6.size();
  }

  /** Whether no value can overflow by the next batch, which is in the totals already. */
  public boolean canAddUp(TrafficTotals totals) {
    return totals.bytes >>> BYTE_BITS == 0 && totals.packets >>> (63 - BYTE_BITS) == 0;
  }

  public void add(RecordBatch batch, int from, int to) {
    StagedKeys staged = StagedKeys.ofThisThread();
    int v6Count = 0;
    for (int row = from; row < to; row++) {
      staged.items[row - from - v6Count] = row;
      staged.deferred[v6Count] = row;
      v6Count += Header.family(batch.header[row]);
    }
    add(v4, batch, staged, to - from - v6Count);
    System.arraycopy(staged.deferred, 0, staged.items, 0, v6Count);
    add(v6, batch, staged, v6Count);
  }

  private void add(SumTable table, RecordBatch batch, StagedKeys staged, int count) {
    table.reindex();
    table.begin(lookups);
    for (int key = 0; key < count; key++) {
      int row = staged.items[key];
      staged.weights[key] = batch.packets[row] << BYTE_BITS | batch.bytes[row];
      putKey(batch, row, staged.words, lookups.index.words * key);
    }
    SumTable.lookUp(staged, count, lookups);
    table.addFound(lookups);
    table.addMissed(
        lookups,
        0,
        lookups.missed,
        (row, words, at) -> putKey(batch, row, words, at),
        (slot, keyHash, value) -> value);
  }

  private void putKey(RecordBatch batch, int row, long[] words, int from) {
    int at = from;
    words[at++] = batch.header[row] & ~Header.V6;
    if (Header.isV6(batch.header[row])) {
      words[at++] = batch.srcHigh[row];
      words[at++] = batch.srcLow[row];
      words[at++] = batch.dstHigh[row];
      words[at++] = batch.dstLow[row];
    } else {
      words[at++] = batch.srcLow[row] << 32 | batch.dstLow[row];
    }
    if (byInterface) {
      words[at] = batch.inIf[row];
    }
  }

  /** A batch of the flows, each as one record. */
  public RecordBatch flowsFrom(int first) {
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
