package org.highwater.state.history;

/**
 * Finds the kth smallest of n values that come one by one. It keeps only those between that one and
 * the nearer end, so a 95th percentile takes a small part of the memory. Values are appended, and a
 * full buffer is cut down by quickselect (Hoare, 1961), which misses the cache far less than a
 * heap.
 */
final class OrderStatistic {
  /** 1 if it keeps the smallest values, and -1 if the largest, which it then negates. */
  private final double sign;

  private final int kept;
  private final double[] values;
  private int size;

  /** At least {@link #kept} values so far were this or less, so no larger one matters. */
  private double edge = Double.POSITIVE_INFINITY;

  /**
   * @param rank k, from 1
   */
  OrderStatistic(int rank, int count) {
    kept = kept(rank, count);
    sign = kept == rank ? 1 : -1;
    values = new double[kept + kept / 2 + 1];
  }

  static int kept(int rank, int count) {
    return Math.min(rank, count - rank + 1);
  }

  void add(double value) {
    double signed = sign * value;
    if (signed < edge) {
      values[size++] = signed;
      if (size == values.length) {
        cutDown(size);
      }
    }
  }

  /** Adds so many values that lie a stride apart, without a branch that depends on them. */
  void addAll(double[] from, int first, int stride, int count) {
    int filled = size;
    for (int i = 0, at = first; i < count; i++, at += stride) {
      double signed = sign * from[at];
      values[filled] = signed;
      filled += isLess(signed, edge);
      if (filled == values.length) {
        cutDown(filled);
        filled = kept;
      }
    }
    size = filled;
  }

  /** 1 or 0, by the sign of the difference. At least one must be finite. */
  private static int isLess(double value, double than) {
    // Adding 0 turns a negative zero into a positive one.
    return (int) (Double.doubleToRawLongBits(value - than + 0.0) >>> 63);
  }

  /** Call it once all n values are added. */
  double value() {
    if (size > kept || edge == Double.POSITIVE_INFINITY) {
      cutDown(size);
    }
    return sign * edge;
  }

  private void cutDown(int filled) {
    int wanted = kept - 1;
    for (int low = 0, high = filled; high - low > 1; ) {
      double pivot = values[(low + high) >>> 1];
      int below = moveToFront(low, high, pivot);
      if (wanted < below) {
        high = below;
      } else if (below > low) {
        low = below;
      } else {
        // The pivot is the least. Passing all of its equals keeps ties from taking a round each.
        low = moveToFront(low, high, Math.nextUp(pivot));
        high = wanted < low ? low : high;
      }
    }
    edge = values[wanted];
    size = kept;
  }

  /** Lomuto's partition, without a branch. Returns where the values below the bound end. */
  private int moveToFront(int low, int high, double bound) {
    int below = low;
    for (int at = low; at < high; at++) {
      double value = values[at];
      values[at] = values[below];
      values[below] = value;
      below += isLess(value, bound);
    }
    return below;
  }
}
