package org.highwater.aggregation.rows;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.highwater.wire.frame.Summary;
import org.jspecify.annotations.Nullable;

/**
 * A thread's new rows and declarations of one measurement. A block or a pack has some tens of rows
 * for it, which are too few to be worth a lock that other threads take.
 */
final class RowBuffers {
  /** A buffer is emptied at this size, while it is still in the core's cache. */
  static final int FULL_WORDS = 1 << 14;

  /** There is a buffer for each shape, and this one for declarations. */
  private static final int DECLARATIONS = RowFormat.SHAPES;

  private final long[][] buffers = new long[DECLARATIONS + 1][0];
  private final int[] sizes = new int[DECLARATIONS + 1];

  /**
   * Null while it is closed, so that no thread keeps an old epoch's rows from the garbage
   * collector.
   */
  private @Nullable MeasurementRows target;

  private boolean hadRoom = true;

  void open(MeasurementRows measurement) {
    target = measurement;
  }

  /**
   * Adds so many rows, and returns where in {@link #wordsOf} the caller has to write them. They may
   * have {@link #FULL_WORDS} less than {@link HashSort#MAX_WORDS}.
   */
  int extend(RowFormat format, int rows) {
    int at = reserve(format.shape, rows * format.stride);
    sizes[format.shape] += rows * format.stride;
    return at;
  }

  long[] wordsOf(RowFormat format) {
    return buffers[format.shape];
  }

  /** Adds a block's declaration, and returns how many words that took. */
  int declareBlock(int sender, int level, @Nullable Summary summary) {
    if (level == 0 && summary == null) {
      return 0;
    }
    int at = reserve(DECLARATIONS, DeclaredErrors.MAX_WORDS);
    int written = DeclaredErrors.write(buffers[DECLARATIONS], at, sender, level, summary);
    sizes[DECLARATIONS] += written;
    return written;
  }

  /** Adds the declaration of a pack's pairs, which takes one word. */
  void declarePack(int sender, int level, int pairs) {
    int at = reserve(DECLARATIONS, 1);
    buffers[DECLARATIONS][at] = DeclaredErrors.ofPack(sender, level, pairs);
    sizes[DECLARATIONS]++;
  }

  /** Makes room in a buffer, and returns where that begins. */
  private int reserve(int buffer, int words) {
    if (sizes[buffer] >= FULL_WORDS) {
      flush(buffer);
    }
    if (buffers[buffer].length - sizes[buffer] < words) {
      buffers[buffer] =
          Arrays.copyOf(buffers[buffer], Math.max(2 * sizes[buffer], sizes[buffer] + words));
    }
    return sizes[buffer];
  }

  private void flush(int buffer) {
    MeasurementRows to = requireNonNull(target);
    hadRoom =
        hadRoom
            && (buffer == DECLARATIONS
                ? to.declared().append(buffers[buffer], sizes[buffer])
                : to.append(buffer, buffers[buffer], sizes[buffer]));
    sizes[buffer] = 0;
  }

  /**
   * Hands over the last rows. Returns false if the pool has had no room for some since it was
   * opened.
   */
  boolean close() {
    for (int buffer = 0; buffer < sizes.length; buffer++) {
      if (sizes[buffer] > 0) {
        flush(buffer);
      }
    }
    boolean keptAll = hadRoom;
    hadRoom = true;
    target = null;
    return keptAll;
  }

  /** The size of its arrays. */
  long capacityWords() {
    long words = 0;
    for (long[] buffer : buffers) {
      words += buffer.length;
    }
    return words;
  }
}
