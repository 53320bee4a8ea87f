package org.highwater.state.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * For each key, the kth smallest of its lower ends and of its upper ends in n points. A point that
 * does not list a key gives it 0 and the point's {@code unlistedUpper}.
 *
 * <p>Points come with all their keys, but each key's values are kept on a page of memory of their
 * own. So points are gathered in a block that fits the cache, and handed to each key together.
 */
final class KeyPercentiles {
  /** Of lower ends, and of upper ends. Together they take 1 MB. */
  private static final int BLOCK_VALUES = 1 << 16;

  private final int rank;
  private final double[] unlistedUppers;
  private final List<OrderStatistic> lowers = new ArrayList<>();
  private final List<OrderStatistic> uppers = new ArrayList<>();

  /** A row for each point from {@link #blockStart} on, with room for {@link #width} keys. */
  private double[] lowerBlock = {};

  private double[] upperBlock = {};
  private int width;
  private int rows;
  private int blockStart;
  private int points;

  /**
   * @param rank k, from 1
   */
  KeyPercentiles(int rank, int count) {
    this.rank = rank;
    unlistedUppers = new double[count];
  }

  /**
   * Begins the next point.
   *
   * @param keys how many this point and those before it list. They are numbered from 0
   */
  void point(double unlistedUpper, int keys) {
    if (points - blockStart == rows || keys > width) {
      handOver();
    }
    if (keys > width || rows == 0) {
      width = keys + keys / 8 + 1;
      rows = Math.max(1, BLOCK_VALUES / width);
      lowerBlock = new double[rows * width];
      upperBlock = new double[rows * width];
    }
    int row = (points - blockStart) * width;
    Arrays.fill(lowerBlock, row, row + width, 0);
    Arrays.fill(upperBlock, row, row + width, unlistedUpper);
    unlistedUppers[points++] = unlistedUpper;
    while (lowers.size() < keys) {
      OrderStatistic lower = new OrderStatistic(rank, unlistedUppers.length);
      OrderStatistic upper = new OrderStatistic(rank, unlistedUppers.length);
      for (int point = 0; point < blockStart; point++) {
        lower.add(0);
        upper.add(unlistedUppers[point]);
      }
      lowers.add(lower);
      uppers.add(upper);
    }
  }

  int keys() {
    return lowers.size();
  }

  /** The point that was begun last lists this key. */
  void list(int key, double lower, double upper) {
    int at = (points - 1 - blockStart) * width + key;
    lowerBlock[at] = lower;
    upperBlock[at] = upper;
  }

  /** Call these two once all n points are given. */
  double lower(int key) {
    handOver();
    return lowers.get(key).value();
  }

  double upper(int key) {
    handOver();
    return uppers.get(key).value();
  }

  private void handOver() {
    int count = points - blockStart;
    for (int key = 0; count > 0 && key < lowers.size(); key++) {
      lowers.get(key).addAll(lowerBlock, key, width, count);
      uppers.get(key).addAll(upperBlock, key, width, count);
    }
    blockStart = points;
  }
}
