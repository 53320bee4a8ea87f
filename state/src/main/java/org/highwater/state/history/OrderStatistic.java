package org.highwater.state.history;

import java.util.Arrays;

/**
 * Finds the kth smallest of n values that come one by one. It keeps a binary heap of only those
 * between that one and the nearer end, so a 95th percentile takes a twentieth of the memory.
 */
final class OrderStatistic {
  /** 1 if it keeps the largest values, and -1 if the smallest, which it then negates. */
  private final double sign;

  private final double[] heap;

  /** The heap's root, which most values need only be compared with. */
  private double least = Double.NEGATIVE_INFINITY;

  /**
   * @param rank k, from 1
   */
  OrderStatistic(int rank, int count) {
    heap = new double[kept(rank, count)];
    sign = heap.length == rank ? -1 : 1;
    Arrays.fill(heap, least);
  }

  static int kept(int rank, int count) {
    return Math.min(rank, count - rank + 1);
  }

  void add(double value) {
    double signed = sign * value;
    if (signed <= least) {
      return;
    }
    int at = 0;
    for (int child = 1; child < heap.length; child = 2 * at + 1) {
      child += child + 1 < heap.length && heap[child + 1] < heap[child] ? 1 : 0;
      if (heap[child] >= signed) {
        break;
      }
      heap[at] = heap[child];
      at = child;
    }
    heap[at] = signed;
    least = heap[0];
  }

  /** Call it once all n values are added. */
  double value() {
    return sign * least;
  }
}
