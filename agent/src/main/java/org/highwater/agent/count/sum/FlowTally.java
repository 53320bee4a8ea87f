package org.highwater.agent.count.sum;

import java.util.SplittableRandom;
import org.highwater.agent.count.account.Totals;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;

/**
 * Adds up an epoch's first records by flow, on behalf of all sums without a filter.
 *
 * <p>Gates follow the traffic that the network is known to have had, so an epoch begins with all of
 * them open, and a record would update every such sum. It also begins with its counters free. Flows
 * wait in those, and meet the gates when they have risen: a light switch's wait for most of the
 * epoch. Unlike a gate that is forecast, this loses nothing if the traffic stops.
 */
public final class FlowTally {
  /** With fewer sums to stand in for, it would save no work. */
  private static final int LEAST_SUMS = 4;

  /** Each switch stops at some time in between, which spreads a fleet's work before the close. */
  private static final int EARLIEST_END_MS = Epochs.LENGTH_MS * 3 / 5;

  private static final int LATEST_END_MS = Epochs.LENGTH_MS * 7 / 8;

  /** A flow's one value holds its bytes in so many bits, and its packets above them. */
  private static final int BYTE_BITS = 38;

  private static final long NO_FLAGS = ~(0xffffL << Header.FLAGS_SHIFT);

  private final SplittableRandom random;
  private final SumTable v4;
  private final SumTable v6;
  private final byte[] v6Rows = new byte[RecordBatch.CAPACITY];
  private final int[] flows = new int[1];
  private final RecordBatch released = new RecordBatch();

  private boolean open;
  private int endMs;
  private int taken;

  public FlowTally(SplittableRandom random) {
    this.random = random;
    v4 = new SumTable(1, random);
    v6 = new SumTable(4, random);
  }

  public void open(int unfilteredSums) {
    v4.clear();
    v6.clear();
    flows[0] = 0;
    taken = 0;
    open = unfilteredSums >= LEAST_SUMS;
    endMs = random.nextInt(EARLIEST_END_MS, LATEST_END_MS);
  }

  public boolean isOpen() {
    return open;
  }

  /** A flow key with one value is a counter. */
  public int counters() {
    return flows[0] - taken;
  }

  /**
   * Whether it takes the next batch. Once it has declined one, it takes no more in this epoch.
   *
   * @param totals with that batch
   * @param room counters that nothing holds. It leaves as many as it has, to be released into
   */
  public boolean accepts(Totals totals, int elapsedMs, int room) {
    open &=
        elapsedMs < endMs
            && counters() + RecordBatch.CAPACITY <= room
            && totals.bytes >>> BYTE_BITS == 0
            && totals.packets >>> 63 - BYTE_BITS == 0;
    return open;
  }

  public void add(RecordBatch batch, int from, int to) {
    int v6Count = 0;
    for (int row = from; row < to; row++) {
      long addresses = batch.srcLow[row] << 32 | batch.dstLow[row];
      v4.stageV4(row - from - v6Count, tag(batch, row), addresses, value(batch, row));
      v6Rows[v6Count] = (byte) row;
      v6Count += Header.family(batch.header[row]);
    }
    v4.apply(to - from - v6Count, flows, null);
    for (int i = 0; i < v6Count; i++) {
      int row = v6Rows[i] & 0xff;
      v6.stageV6(
          i,
          tag(batch, row),
          batch.srcHigh[row],
          batch.srcLow[row],
          batch.dstHigh[row],
          batch.dstLow[row],
          value(batch, row));
    }
    v6.apply(v6Count, flows, null);
  }

  private static long tag(RecordBatch batch, int row) {
    return SumTable.tag(0, batch.header[row] & NO_FLAGS);
  }

  private static long value(RecordBatch batch, int row) {
    return batch.packets[row] << BYTE_BITS | batch.bytes[row];
  }

  /** Gives up some flows, each as one record. They come as they began, and so heavy ones early. */
  public RecordBatch release() {
    released.size = 0;
    for (; counters() > 0 && !released.isFull(); taken++) {
      if (taken < v4.size()) {
        long addresses = v4.word(taken, 1);
        append(
            0, addresses >>> 32, 0, addresses & 0xffff_ffffL, v4.word(taken, 0), v4.count(taken));
      } else {
        int at = taken - v4.size();
        long header = v6.word(at, 0) | Header.V6;
        append(
            v6.word(at, 1), v6.word(at, 2), v6.word(at, 3), v6.word(at, 4), header, v6.count(at));
      }
    }
    return released;
  }

  private void append(
      long srcHigh, long srcLow, long dstHigh, long dstLow, long header, long value) {
    long bytes = value & (1L << BYTE_BITS) - 1;
    released.add(0, srcHigh, srcLow, dstHigh, dstLow, header, value >>> BYTE_BITS, bytes);
  }
}
