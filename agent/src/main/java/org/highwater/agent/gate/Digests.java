package org.highwater.agent.gate;

import java.util.Arrays;
import org.highwater.agent.lanes.Lanes;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/**
 * Packs a batch into words, and back, with nothing lost. This class owns that layout. An IPv4
 * packet takes a <em>digest</em> of two words, and an IPv6 packet three more.
 *
 * <pre>
 * 1 word         the rows, and above them which optional columns follow
 * 1 word         the first row's time
 * 4 words        a bit for each row of IPv6
 * a word a row   source &lt;&lt; 32 | destination; for IPv6 the low half of the source
 * a word a row   bytes &lt;&lt; 48 | the low 48 bits of the header
 * 3 words each   the rest of the addresses of IPv6
 * optional       times; whole headers, packets and bytes; interfaces and routing fields
 * </pre>
 *
 * <p>One thread at a time uses it.
 */
final class Digests {
  private static final int ROWS = RecordBatch.CAPACITY;
  private static final int TIME = 1;
  private static final int V6_ROWS = 2;
  private static final int HEAD_WORDS = V6_ROWS + ROWS / Long.SIZE;

  /** With IPv6 alone, and all the optional columns. */
  static final int MOST_WORDS = HEAD_WORDS + (2 + 3 + 1 + 3 + 3) * ROWS;

  private static final long TIMES = 1L << 32;
  private static final long WEIGHTS = 1L << 33;
  private static final long ROUTING = 1L << 34;
  private static final int LENGTH_SHIFT = 48;
  private static final long SHORT_HEADER = (1L << LENGTH_SHIFT) - 1;
  private static final long LOW_HALF = 0xffff_ffffL;

  private final long[] column = new long[ROWS];
  private final int[] v6Rows = new int[ROWS + Lanes.PADDING];

  /**
   * @param keepsTimes false to give all rows the first one's time
   * @return the end of what it wrote
   */
  int pack(RecordBatch batch, boolean keepsTimes, long[] words, int from) {
    int size = batch.size;
    long head = size;
    words[from + TIME] = batch.timeMs[0];
    joinAll(batch.srcLow, Integer.SIZE, batch.dstLow, size, column);
    int at = put(column, size, words, from + HEAD_WORDS);
    joinAll(batch.bytes, LENGTH_SHIFT, batch.header, size, column);
    at = packV6(batch, words, from, put(column, size, words, at));
    if (keepsTimes && differAll(batch.timeMs, batch.timeMs[0], size) != 0) {
      head |= TIMES;
      at = put(batch.timeMs, size, words, at);
    }
    if (differAll(batch.packets, 1, size) != 0
        || differAll(batch.bytes, 0, size) >>> (Long.SIZE - LENGTH_SHIFT) != 0
        || (differAll(batch.header, 0, size) & ~Header.V6 & ~SHORT_HEADER) != 0) {
      head |= WEIGHTS;
      at = put(batch.header, size, words, at);
      at = put(batch.packets, size, words, at);
      at = put(batch.bytes, size, words, at);
    }
    if (batch.showsInterfaceOrRouting()) {
      head |= ROUTING;
      for (int row = 0; row < size; row++) {
        words[at++] = join(batch.inIf[row], batch.outIf[row]);
        words[at++] = join(batch.srcAs[row], batch.dstAs[row]);
        words[at++] = batch.routingShown[row];
      }
    }
    words[from] = head;
    return at;
  }

  private int packV6(RecordBatch batch, long[] words, int head, int from) {
    Arrays.fill(words, head + V6_ROWS, head + HEAD_WORDS, 0);
    int at = from;
    for (int i = 0, count = Lanes.listV6(batch.header, 0, batch.size, v6Rows); i < count; i++) {
      int row = v6Rows[i];
      words[head + V6_ROWS + row / Long.SIZE] |= 1L << row;
      words[head + HEAD_WORDS + row] = batch.srcLow[row];
      words[at++] = batch.srcHigh[row];
      words[at++] = batch.dstHigh[row];
      words[at++] = batch.dstLow[row];
    }
    return at;
  }

  /** Replaces the batch's records, and returns the end of what it read. */
  static int unpack(long[] words, int from, RecordBatch batch) {
    long head = words[from];
    int size = (int) head;
    batch.size = size;
    int at = get(words, from + HEAD_WORDS, size, batch.dstLow);
    at = get(words, at, size, batch.header);
    splitAll(batch.dstLow, Integer.SIZE, size, batch.srcLow);
    splitAll(batch.header, LENGTH_SHIFT, size, batch.bytes);
    at = unpackV6(words, from, at, batch);
    if ((head & TIMES) != 0) {
      at = get(words, at, size, batch.timeMs);
    } else {
      Arrays.fill(batch.timeMs, words[from + TIME]);
    }
    if ((head & WEIGHTS) != 0) {
      at = get(words, at, size, batch.header);
      at = get(words, at, size, batch.packets);
      at = get(words, at, size, batch.bytes);
    } else if (differAll(batch.packets, 1, size) != 0) {
      // A write would take the column out of other cores' caches, so it is compared first.
      Arrays.fill(batch.packets, 1);
    }
    if ((head & ROUTING) != 0) {
      for (int row = 0; row < size; row++, at += 3) {
        batch.inIf[row] = (int) (words[at] >>> Integer.SIZE);
        batch.outIf[row] = (int) words[at];
        batch.srcAs[row] = (int) (words[at + 1] >>> Integer.SIZE);
        batch.dstAs[row] = (int) words[at + 1];
        batch.routingShown[row] = (byte) words[at + 2];
      }
    } else if (batch.showsInterfaceOrRouting()) {
      Arrays.fill(batch.inIf, 0);
      Arrays.fill(batch.routingShown, (byte) 0);
    }
    return at;
  }

  private static int unpackV6(long[] words, int head, int from, RecordBatch batch) {
    Arrays.fill(batch.srcHigh, 0);
    Arrays.fill(batch.dstHigh, 0);
    int at = from;
    for (int first = 0; first < ROWS; first += Long.SIZE) {
      for (long rest = words[head + V6_ROWS + first / Long.SIZE]; rest != 0; rest &= rest - 1) {
        int row = first + Long.numberOfTrailingZeros(rest);
        batch.header[row] |= Header.V6;
        batch.srcLow[row] = words[head + HEAD_WORDS + row];
        batch.srcHigh[row] = words[at++];
        batch.dstHigh[row] = words[at++];
        batch.dstLow[row] = words[at++];
      }
    }
    return at;
  }

  private static long join(int upper, int lower) {
    return (long) upper << Integer.SIZE | (lower & LOW_HALF);
  }

  private static void joinAll(long[] uppers, int bits, long[] lowers, int size, long[] both) {
    long mask = (1L << bits) - 1;
    for (int row = 0; row < size; row++) {
      both[row] = uppers[row] << bits | (lowers[row] & mask);
    }
  }

  private static void splitAll(long[] both, int bits, int size, long[] uppers) {
    long mask = (1L << bits) - 1;
    for (int row = 0; row < size; row++) {
      long word = both[row];
      uppers[row] = word >>> bits;
      both[row] = word & mask;
    }
  }

  /** The bits in which any value differs from the usual one. */
  private static long differAll(long[] values, long usual, int size) {
    long bits = 0;
    for (int row = 0; row < size; row++) {
      bits |= values[row] ^ usual;
    }
    return bits;
  }

  private static int put(long[] values, int size, long[] words, int at) {
    System.arraycopy(values, 0, words, at, size);
    return at + size;
  }

  private static int get(long[] words, int at, int size, long[] values) {
    System.arraycopy(words, at, values, 0, size);
    return at + size;
  }
}
