package org.highwater.aggregation.rows;

import org.jspecify.annotations.Nullable;

/** A counting sort of rows by their keys' buckets, in arrays that each thread keeps: 3 MB. */
final class HashSort {
  /** The most that it sorts at once, which keeps it near a core's second-level cache. */
  static final int MAX_WORDS = 1 << 17;

  private static final ThreadLocal<HashSort> OF_THREAD = ThreadLocal.withInitial(HashSort::new);

  /** Where a caller may put the rows. */
  final long[] input = new long[MAX_WORDS];

  /** Has the rows after {@link #sort}. */
  final long[] output = new long[MAX_WORDS];

  private final int[] bucketOfRow = new int[MAX_WORDS];

  private final Positions hasher = new Positions();

  private HashSort() {}

  static HashSort ofThread() {
    return OF_THREAD.get();
  }

  /**
   * Returns the word at which each bucket begins, and that at which the last one ends.
   *
   * @param totals if given, it is added to on the way, which spares hashing the keys again
   */
  int[] sort(
      RowFormat format,
      long seed,
      long[] rows,
      int length,
      Buckets buckets,
      @Nullable BucketTotals totals) {
    int stride = format.stride;
    int count = length / stride;
    int[] starts = new int[buckets.count() + 1];
    hasher.find(format, seed, rows, count, bucketOfRow);
    if (totals != null) {
      totals.add(format, rows, bucketOfRow, count);
    }
    measure(buckets, count, stride, starts);
    for (int bucket = 0; bucket < buckets.count(); bucket++) {
      starts[bucket + 1] += starts[bucket];
    }
    // Each bucket's entry begins at its end, and moves down as its rows are copied.
    switch (stride) {
      case 1 -> scatterOneWord(rows, count, starts);
      case 2 -> scatterTwoWords(rows, count, starts);
      default -> scatter(rows, count, stride, starts);
    }
    return starts;
  }

  /** Turns each row's position into its bucket, and adds up the words of each bucket. */
  private void measure(Buckets buckets, int count, int stride, int[] words) {
    for (int row = 0; row < count; row++) {
      int bucket = buckets.of(bucketOfRow[row]);
      bucketOfRow[row] = bucket;
      words[bucket] += stride;
    }
  }

  private void scatterOneWord(long[] rows, int count, int[] ends) {
    for (int row = count - 1; row >= 0; row--) {
      output[--ends[bucketOfRow[row]]] = rows[row];
    }
  }

  private void scatterTwoWords(long[] rows, int count, int[] ends) {
    for (int row = count - 1; row >= 0; row--) {
      int to = ends[bucketOfRow[row]] - 2;
      ends[bucketOfRow[row]] = to;
      output[to] = rows[2 * row];
      output[to + 1] = rows[2 * row + 1];
    }
  }

  private void scatter(long[] rows, int count, int stride, int[] ends) {
    for (int row = count - 1; row >= 0; row--) {
      ends[bucketOfRow[row]] -= stride;
      System.arraycopy(rows, row * stride, output, ends[bucketOfRow[row]], stride);
    }
  }
}
