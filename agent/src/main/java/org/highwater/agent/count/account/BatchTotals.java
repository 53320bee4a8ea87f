package org.highwater.agent.count.account;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.highwater.core.flow.RecordBatch;

/** The whole traffic of some rows of a batch. */
public final class BatchTotals {
  private static final long[] ONES =
      LongStream.generate(() -> 1).limit(RecordBatch.CAPACITY).toArray();

  public int records;
  public long bytes;
  public long packets;

  /** Every bit that is set in any record's bytes or packets. */
  long weightBits;

  boolean singlePackets;

  public void addUp(RecordBatch batch, int from, int to) {
    singlePackets = Arrays.equals(batch.packets, from, to, ONES, from, to);
    records = to - from;
    bytes = add(batch.bytes, from, to);
    packets = singlePackets ? records : add(batch.packets, from, to);
    long packetBits = singlePackets ? 1 : addBits(batch.packets, from, to);
    weightBits = packetBits | addBits(batch.bytes, from, to);
  }

  /** Whether every record's bytes and packets fit so many bits. */
  public boolean hasWeightsOfAtMost(int bits) {
    return weightBits >>> bits == 0;
  }

  private static long add(long[] column, int from, int to) {
    long sum = 0;
    for (int row = from; row < to; row++) {
      sum += column[row];
    }
    return sum;
  }

  private static long addBits(long[] column, int from, int to) {
    long bits = 0;
    for (int row = from; row < to; row++) {
      bits |= column[row];
    }
    return bits;
  }
}
