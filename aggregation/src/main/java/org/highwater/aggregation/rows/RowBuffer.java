package org.highwater.aggregation.rows;

import java.util.Arrays;

/**
 * A thread's new rows of one measurement and shape, or its new declarations. A block has about 30
 * rows, which is too few to be worth a lock that other threads take.
 */
final class RowBuffer {
  long[] words = {};
  int size;

  /** Returns {@link #words}, with room for so many more. */
  long[] reserve(int more) {
    if (words.length - size < more) {
      words = Arrays.copyOf(words, Math.max(2 * words.length, size + more));
    }
    return words;
  }
}
