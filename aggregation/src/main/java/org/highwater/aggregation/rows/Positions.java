package org.highwater.aggregation.rows;

import java.util.Arrays;
import org.highwater.core.flow.Hashing;

/**
 * Hashes the keys of many rows to their positions, which pick their partitions and buckets. It goes
 * a word at a time through all the rows, since short loops within a row cost more than the hash. A
 * collision costs time and nothing else. Used by one thread.
 */
final class Positions {
  private static final int BLOCK_ROWS = 512;

  private final long[] sums = new long[BLOCK_ROWS];

  /**
   * Sets the position of each of the array's first so many rows. A key has the same in every shape.
   * In a range of prefixes, so do all keys under one prefix of the shortest length.
   */
  void find(RowFormat format, long seed, long[] words, int rows, int[] positions) {
    long finisher = Hashing.draw(seed, 0) | 1;
    for (int first = 0; first < rows; first += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, rows - first);
      if (format.stride == 1) {
        setAdjacent(
            words, first, count, format.keyShift, format.placingBits[0], Hashing.draw(seed, 1) | 1);
      } else {
        Arrays.fill(sums, 0, count, 0);
        for (int word = 0; word < format.keyWords; word++) {
          add(
              words,
              first * format.stride + word,
              format.stride,
              count,
              word == 0 ? format.keyShift : 0,
              format.placingBits[word],
              Hashing.draw(seed, word + 1L) | 1);
        }
      }
      finish(count, finisher, positions, first);
    }
  }

  private void setAdjacent(
      long[] words, int from, int count, int shift, long mask, long multiplier) {
    for (int row = 0; row < count; row++) {
      sums[row] = ((words[from + row] >>> shift) & mask) * multiplier;
    }
  }

  private void add(
      long[] words, int from, int stride, int count, int shift, long mask, long multiplier) {
    for (int row = 0, at = from; row < count; row++, at += stride) {
      sums[row] += ((words[at] >>> shift) & mask) * multiplier;
    }
  }

  private void finish(int count, long multiplier, int[] positions, int first) {
    for (int row = 0; row < count; row++) {
      positions[first + row] =
          (int) (((sums[row] ^ (sums[row] >>> Integer.SIZE)) * multiplier) >>> Integer.SIZE);
    }
  }
}
