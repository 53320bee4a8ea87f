package org.highwater.agent.count.sum;

import java.util.SplittableRandom;
import org.highwater.agent.count.account.Totals;
import org.highwater.agent.select.Deferred;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;

/**
 * Lets an epoch's records wait, added up by flow, until the gates of sums have risen.
 *
 * <p>Gates follow the traffic that the network is known to have had, so an epoch begins with all of
 * them open, and a record would update every sum. It also begins with its counters free, so flows
 * wait in those. Unlike a gate that is forecast, this loses nothing if the traffic stops.
 *
 * <p>A light switch has room for all its flows, and they wait for all sums. Another's wait for the
 * sums without a filter, and are <em>thinned</em>: what weighs an m-th of the lowest gate is kept
 * with the chance 1/m, at m times its weight. Any number of such steps err no more than the last
 * gate alone (docs/accuracy.md), so they are free.
 */
public final class FlowTally {
  /** With fewer sums to stand in for, it would save no work. */
  private static final int LEAST_SUMS = 4;

  /** Each switch stops at some time in between, which spreads a fleet's work before the close. */
  private static final int EARLIEST_END_MS = Epochs.LENGTH_MS * 3 / 5;

  private static final int LATEST_END_MS = Epochs.LENGTH_MS * 7 / 8;

  /** A switch that had no more records in the last epoch is light. */
  private static final int FEW_RECORDS = 30_000;

  /** The rest of the counters is for its flows to be released into. */
  private static final double MOST_PART = 0.4;

  /** A flow's one value holds its bytes in so many bits, and its packets above them. */
  private static final int BYTE_BITS = 38;

  private static final long BYTES = (1L << BYTE_BITS) - 1;

  /** Thinning lifts nothing beyond these, so a batch cannot take a value from half full to full. */
  private static final long MOST_LIFTED_BYTES = 1L << 26;

  private static final long MOST_LIFTED_PACKETS = 1L << 14;

  /** A pass over all flows is made once the gates have risen so much since the last. */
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
  private final RecordBatch released = new RecordBatch();

  private boolean open;
  private boolean forAll;
  private int endMs;
  private int taken;

  /** What thinning may lift a flow's bytes and packets to. */
  private long mostBytes;

  private long mostPackets;
  private double thinnedAtBytes;
  private double thinnedAtPackets;

  /** What thinning has added to records, packed as a value is. */
  private long lifted;

  public FlowTally(SplittableRandom random) {
    this.random = random;
    v4 = new SumTable(1, random);
    v6 = new SumTable(4, random);
  }

  /** Returns the sums that it stands in for. */
  public Deferred open(int unfilteredSums, long recordsLastEpoch) {
    v4.clear();
    v6.clear();
    taken = 0;
    mostBytes = 0;
    mostPackets = 0;
    thinnedAtBytes = 1;
    thinnedAtPackets = 1;
    lifted = 0;
    endMs = random.nextInt(EARLIEST_END_MS, LATEST_END_MS);
    open = unfilteredSums >= LEAST_SUMS;
    forAll = recordsLastEpoch > 0 && recordsLastEpoch <= FEW_RECORDS;
    return !open ? Deferred.NONE : forAll ? Deferred.ALL : Deferred.UNFILTERED;
  }

  /** A flow key with one value is a counter. */
  public int counters() {
    return v4.size() + v6.size() - taken;
  }

  /** Lets it thin up to these gates, which must be no higher than any declared at the close. */
  public void follow(long bytesGate, long packetsGate) {
    mostBytes = forAll ? 0 : Math.min(MOST_LIFTED_BYTES, bytesGate);
    mostPackets = forAll ? 0 : Math.min(MOST_LIFTED_PACKETS, packetsGate);
  }

  /**
   * Whether it takes the next batch, for which it may give counters back. Once it has declined one,
   * it takes no more in this epoch.
   *
   * @param totals with that batch
   * @param shared the counters that it shares with the sums
   */
  public boolean accepts(Totals totals, int elapsedMs, int shared) {
    open &=
        elapsedMs < endMs
            && totals.bytes + (lifted & BYTES) >>> BYTE_BITS - 1 == 0
            && totals.packets + (lifted >>> BYTE_BITS) >>> 62 - BYTE_BITS == 0;
    double most = MOST_PART * shared - RecordBatch.CAPACITY;
    if (open && counters() > most && hasRisen()) {
      thinnedAtBytes = (double) mostBytes;
      thinnedAtPackets = (double) mostPackets;
      v4.keep(flow -> survives(v4, flow), null);
      v6.keep(flow -> survives(v6, flow), null);
    }
    open &= counters() <= most;
    return open;
  }

  private boolean hasRisen() {
    return Math.min(mostBytes, mostPackets) >= 2
        && Math.max(mostBytes / thinnedAtBytes, mostPackets / thinnedAtPackets) >= RISE_TO_THIN;
  }

  private boolean survives(SumTable table, int flow) {
    long value = thinned(table.count(flow), random.nextLong());
    table.setCount(flow, value);
    return value != 0;
  }

  /** 0, or a multiple of the value. Its mean is the value. */
  private long thinned(long value, long draw) {
    long most = Math.min(mostBytes / (value & BYTES | 1), mostPackets / (value >>> BYTE_BITS | 1));
    long times = Math.max(1, most);
    return times * value & Math.multiplyHigh(draw >>> 1, 2 * times) - 1 >> 63;
  }

  public void add(RecordBatch batch, int from, int to) {
    int count = listLucky(batch, from, to);
    int v6Count = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i] & 0xff;
      long addresses = batch.srcLow[row] << 32 | batch.dstLow[row];
      v4.stageV4(i - v6Count, tag(batch, row), addresses, values[row]);
      v6Rows[v6Count] = (byte) row;
      v6Count += Header.family(batch.header[row]);
    }
    v4.apply(count - v6Count, null, null);
    for (int i = 0; i < v6Count; i++) {
      int row = v6Rows[i] & 0xff;
      v6.stageV6(
          i,
          tag(batch, row),
          batch.srcHigh[row],
          batch.srcLow[row],
          batch.dstHigh[row],
          batch.dstLow[row],
          values[row]);
    }
    v6.apply(v6Count, null, null);
  }

  /** Thins the records, and lists those that are left. */
  private int listLucky(RecordBatch batch, int from, int to) {
    if (Math.min(mostBytes, mostPackets) < 2) {
      for (int row = from; row < to; row++) {
        values[row] = value(batch, row);
        rows[row - from] = (byte) row;
      }
      return to - from;
    }
    int hopeful = listHopeful(batch, from, to);
    int count = 0;
    for (int i = 0; i < hopeful; i++) {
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
  private int listHopeful(RecordBatch batch, int from, int to) {
    int count = 0;
    for (int row = from; row < to; row++) {
      values[row] = random.nextLong();
      long rough = values[row] >>> Long.SIZE - ROUGH_BITS;
      long bytes = batch.bytes[row] | 1;
      long packets = batch.packets[row] | 1;
      long byBytes = rough * (mostBytes - bytes) - (bytes << ROUGH_BITS);
      long byPackets = rough * (mostPackets - packets) - (packets << ROUGH_BITS);
      rows[count] = (byte) row;
      count += (int) ((byBytes | byPackets) >>> 63);
    }
    return count;
  }

  /** Only filters look at flags. */
  private long tag(RecordBatch batch, int row) {
    return batch.header[row] & ~Header.V6 & (forAll ? -1 : ~FLAGS);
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
    long bytes = value & BYTES;
    released.add(0, srcHigh, srcLow, dstHigh, dstLow, header, value >>> BYTE_BITS, bytes);
  }
}
