package org.highwater.agent.count.sum;

import java.util.SplittableRandom;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/**
 * Records that wait for their sampling thresholds, added up by flow. A flow key with one value is a
 * counter.
 *
 * <p>To wait longer they can be <em>thinned</em>: what weighs an m-th of the lowest sampling
 * threshold is kept with the chance 1/m, at m times its weight. Any number of such steps err no
 * more than the last sampling threshold alone (docs/accuracy.md), so they are free.
 */
final class FlowCache {
  /** A flow's one value holds its bytes in so many bits, and its packets above them. */
  private static final int BYTE_BITS = 38;

  private static final long BYTES = (1L << BYTE_BITS) - 1;

  /** Thinning lifts nothing beyond these, so a batch cannot take a value from half full to full. */
  private static final long MAX_LIFTED_BYTES = 1L << 26;

  private static final long MAX_LIFTED_PACKETS = 1L << 14;

  /**
   * A pass over all flows is made once the sampling thresholds have risen so much since the last.
   * That is two steps of a threshold.
   */
  private static final double RISE_TO_THIN = 1.4;

  /** The bits of a draw that rule most records out. */
  private static final int ROUGH_BITS = 24;

  private static final long FLAGS = 0xffffL << Header.FLAGS_SHIFT;

  private final SplittableRandom random;
  private final SumTable v4;
  private final SumTable v6;
  private final byte[] v6Rows = new byte[RecordBatch.CAPACITY];
  private final byte[] rows = new byte[RecordBatch.CAPACITY];
  private final long[] values = new long[RecordBatch.CAPACITY];
  private final RecordBatch flows = new RecordBatch();

  /** What thinning may lift a flow's bytes and packets to. */
  private long mostBytes;

  private long mostPackets;
  private double thinnedAtBytes;
  private double thinnedAtPackets;
  private boolean byInterface;

  /** What thinning has added to records, packed as a value is. */
  private long lifted;

  FlowCache(SplittableRandom random) {
    this.random = random;
    v4 = new SumTable(1, random);
    v6 = new SumTable(4, random);
  }

  /**
   * @param keepInterfaces whether the input interface is from now on part of a flow's key
   */
  void clear(boolean keepInterfaces) {
    byInterface = keepInterfaces;
    dropAll();
    follow(0, 0);
    thinnedAtBytes = 1;
    thinnedAtPackets = 1;
    lifted = 0;
  }

  /** Forgets the flows, once they have been counted. */
  void dropAll() {
    v4.reset(0, byInterface ? 1 : 0);
    v6.reset(0, byInterface ? 1 : 0);
  }

  int size() {
    return v4.size() + v6.size();
  }

  /**
   * Lets it thin up to these sampling thresholds, which must be no higher than any declared at the
   * close.
   */
  void follow(long bytesThreshold, long packetsThreshold) {
    mostBytes = Math.min(MAX_LIFTED_BYTES, bytesThreshold);
    mostPackets = Math.min(MAX_LIFTED_PACKETS, packetsThreshold);
  }

  /** Whether no value can overflow by the next batch, which is in the totals already. */
  boolean canAddUp(TrafficTotals totals) {
    return (totals.bytes + (lifted & BYTES)) >>> (BYTE_BITS - 1) == 0
        && (totals.packets + (lifted >>> BYTE_BITS)) >>> (62 - BYTE_BITS) == 0;
  }

  boolean isWorthThinning() {
    return Math.min(mostBytes, mostPackets) >= 2
        && Math.max(mostBytes / thinnedAtBytes, mostPackets / thinnedAtPackets) >= RISE_TO_THIN;
  }

  void thin() {
    thinnedAtBytes = (double) mostBytes;
    thinnedAtPackets = (double) mostPackets;
    thin(v4);
    thin(v6);
  }

  private void thin(SumTable table) {
    for (int flow = 0; flow < table.size(); flow++) {
      table.setValue(flow, thinned(table.value(flow), random.nextLong()));
    }
    table.dropZeros();
  }

  /** 0, or a multiple of the value. Its mean is the value. */
  private long thinned(long value, long draw) {
    long most =
        Math.min(mostBytes / ((value & BYTES) | 1), mostPackets / (value >>> BYTE_BITS | 1));
    long times = Math.max(1, most);
    return times * value & (Math.multiplyHigh(draw >>> 1, 2 * times) - 1) >> 63;
  }

  /**
   * @param unfiltered whether no filter will see them, so that they lose their flags and are
   *     thinned
   */
  void add(RecordBatch batch, int from, int to, boolean unfiltered) {
    long mask = unfiltered ? ~Header.V6 & ~FLAGS : ~Header.V6;
    int count = unfiltered ? listKept(batch, from, to) : listAll(batch, from, to);
    int v6Count = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i] & 0xff;
      long addresses = batch.srcLow[row] << 32 | batch.dstLow[row];
      long tag = batch.header[row] & mask;
      if (byInterface) {
        v4.stageV4(i - v6Count, tag, addresses, batch.inIf[row], values[row]);
      } else {
        v4.stageV4(i - v6Count, tag, addresses, values[row]);
      }
      v6Rows[v6Count] = (byte) row;
      v6Count += Header.family(batch.header[row]);
    }
    v4.apply(count - v6Count, null);
    for (int i = 0; i < v6Count; i++) {
      int row = v6Rows[i] & 0xff;
      v6.stageV6(
          i,
          batch.header[row] & mask,
          batch.srcHigh[row],
          batch.srcLow[row],
          batch.dstHigh[row],
          batch.dstLow[row],
          values[row]);
      if (byInterface) {
        v6.stageExtra(i, 0, batch.inIf[row]);
      }
    }
    v6.apply(v6Count, null);
  }

  private int listAll(RecordBatch batch, int from, int to) {
    for (int row = from; row < to; row++) {
      values[row] = value(batch, row);
      rows[row - from] = (byte) row;
    }
    return to - from;
  }

  /** Thins the records, and lists those that are left. */
  private int listKept(RecordBatch batch, int from, int to) {
    int candidates = listCandidates(batch, from, to);
    int count = 0;
    for (int i = 0; i < candidates; i++) {
      int row = rows[i] & 0xff;
      long value = value(batch, row);
      values[row] = thinned(value, values[row]);
      int kept = (int) (-values[row] >>> 63);
      lifted += values[row] - value & -kept;
      rows[count] = (byte) row;
      count += kept;
    }
    return count;
  }

  /**
   * Draws into {@link #values}, and spares most records the divisions: a draw u keeps a weight w
   * only if u (most / w - 1) is below 1.
   */
  private int listCandidates(RecordBatch batch, int from, int to) {
    int count = 0;
    for (int row = from; row < to; row++) {
      values[row] = random.nextLong();
      long rough = values[row] >>> (Long.SIZE - ROUGH_BITS);
      long bytes = batch.bytes[row] | 1;
      long packets = batch.packets[row] | 1;
      long byBytes = rough * (mostBytes - bytes) - (bytes << ROUGH_BITS);
      long byPackets = rough * (mostPackets - packets) - (packets << ROUGH_BITS);
      rows[count] = (byte) row;
      count += (int) ((byBytes | byPackets) >>> 63);
    }
    return count;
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
