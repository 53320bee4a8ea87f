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
        cutDown();
      }
    }
  }

  /** Call it once all n values are added. */
  double value() {
    if (size > kept || edge == Double.POSITIVE_INFINITY) {
      cutDown();
    }
    return sign * edge;
  }

  private void cutDown() {
    int wanted = kept - 1;
    for (int low = 0, high = size - 1; low < high; ) {
      double pivot = values[(low + high) >>> 1];
      int left = low;
      int right = high;
      while (left <= right) {
        while (values[left] < pivot) {
          left++;
        }
        while (values[right] > pivot) {
          right--;
        }
        if (left <= right) {
          double moved = values[left];
          values[left++] = values[right];
          values[right--] = moved;
        }
      }
      low = right < wanted ? left : low;
      high = wanted < left ? right : high;
    }
    edge = values[wanted];
    size = kept;
  }
}
