package org.highwater.aggregation.rows;

import org.highwater.aggregation.pages.Lane;

/**
 * Is handed rows in batches that fit the first-level cache, gathered from wherever they lie. Used
 * by one thread.
 */
public abstract class RowReader {
  /** No batch is longer. */
  protected static final int BATCH_WORDS = 1 << 10;

  /** What each thread keeps for its readers. */
  private static final class Scratch {
    final long[] words = new long[BATCH_WORDS];
    final int[] positions = new int[BATCH_WORDS];
    final Positions hasher = new Positions();
  }

  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  private final Scratch scratch = SCRATCH.get();
  private final long seed;
  private final long cut;
  private int size;

  /**
   * @param level of a distinct count. Rows above its cut may be left out
   */
  protected RowReader(MeasurementRows of, int level) {
    seed = of.seed;
    cut = of.sheddingCut(level);
  }

  /**
   * Takes the array's first so many rows, with their keys' positions. It must not use another
   * reader.
   */
  protected abstract void read(RowFormat format, long[] words, int[] positions, int rows);

  /** Adds the rows between two positions. {@link #flush} must follow before any other format. */
  final void gather(RowFormat format, Lane lane, int from, int to) {
    int full = BATCH_WORDS - BATCH_WORDS % format.stride;
    for (int at = from; at < to; ) {
      int part = Math.min(to - at, full - size);
      lane.read(at, scratch.words, size, part);
      at += part;
      size += part;
      if (size == full) {
        flush(format);
      }
    }
  }

  final void flush(RowFormat format) {
    size = format.moveToFront(scratch.words, size, cut);
    if (size > 0) {
      scratch.hasher.find(format, seed, scratch.words, size / format.stride, scratch.positions);
      read(format, scratch.words, scratch.positions, size / format.stride);
      size = 0;
    }
  }
}
