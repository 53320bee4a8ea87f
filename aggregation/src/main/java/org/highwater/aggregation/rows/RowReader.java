package org.highwater.aggregation.rows;

/**
 * Is handed rows in batches that fit the first-level cache, gathered from wherever they lie. Used
 * by one thread.
 */
public abstract class RowReader {
  /** No batch is longer. */
  protected static final int BATCH_WORDS = 1 << 10;

  private static final ThreadLocal<long[]> BATCH =
      ThreadLocal.withInitial(() -> new long[BATCH_WORDS]);

  private final long[] batch = BATCH.get();
  private int size;

  /** Takes the rows in the array's first so many words. It must not use another reader. */
  protected abstract void read(RowFormat format, long[] words, int length);

  /** Adds the rows between two positions. {@link #flush} must follow before any other format. */
  final void gather(RowFormat format, Lane lane, int from, int to) {
    int full = BATCH_WORDS - BATCH_WORDS % format.stride;
    for (int at = from; at < to; ) {
      int part = Math.min(to - at, full - size);
      lane.read(at, batch, size, part);
      at += part;
      size += part;
      if (size == full) {
        flush(format);
      }
    }
  }

  final void flush(RowFormat format) {
    if (size > 0) {
      read(format, batch, size);
      size = 0;
    }
  }
}
