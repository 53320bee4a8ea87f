package org.highwater.core.flow;

/**
 * A small fixed input buffer of traffic records, a column for each field. An IPv4 address is the
 * low 32 bits of its {@code Low} column, with all other bits 0.
 */
public final class RecordBatch {
  public static final int CAPACITY = 256;

  public final long[] timeMs = new long[CAPACITY];
  public final long[] srcHigh = new long[CAPACITY];
  public final long[] srcLow = new long[CAPACITY];
  public final long[] dstHigh = new long[CAPACITY];
  public final long[] dstLow = new long[CAPACITY];

  /** See {@link Header}. */
  public final long[] header = new long[CAPACITY];

  /** Never negative. */
  public final long[] packets = new long[CAPACITY];

  /** Never negative. */
  public final long[] bytes = new long[CAPACITY];

  public int size;

  public boolean isFull() {
    return size == CAPACITY;
  }

  public void add(
      long timeMs,
      long srcHigh,
      long srcLow,
      long dstHigh,
      long dstLow,
      long header,
      long packets,
      long bytes) {
    int row = size++;
    this.timeMs[row] = timeMs;
    this.srcHigh[row] = srcHigh;
    this.srcLow[row] = srcLow;
    this.dstHigh[row] = dstHigh;
    this.dstLow[row] = dstLow;
    this.header[row] = header;
    this.packets[row] = packets;
    this.bytes[row] = bytes;
  }
}
