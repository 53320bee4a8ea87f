package org.highwater.state.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.highwater.core.answer.StoredKey;

/**
 * For each key, the kth smallest of its lower ends and of its upper ends in n points. A point that
 * does not list a key gives it 0 and the point's {@code unlistedUpper}.
 *
 * <p>The order of the points does not matter, so several threads may each give a {@link Part} of
 * them. They share each key's values, so more threads take little more memory.
 */
final class KeyPercentiles {
  /** Of lower ends, and of upper ends. Together they take 1 MB. */
  private static final int BLOCK_VALUES = 1 << 16;

  private final int rank;
  private final int count;
  private final long mostKeys;
  private final Map<String, Ends> byText = new LinkedHashMap<>();
  private final List<Part> parts = new ArrayList<>();

  /** A key, as an answer shows it, with its kth smallest ends. */
  record Interval(List<Object> key, double lower, double upper) {}

  private final class Ends {
    final int index = byText.size();
    final OrderStatistic lower = new OrderStatistic(rank, count);
    final OrderStatistic upper = new OrderStatistic(rank, count);

    synchronized void add(double[] lowers, double[] uppers, int first, int stride, int rows) {
      lower.addAll(lowers, first, stride, rows);
      upper.addAll(uppers, first, stride, rows);
    }
  }

  /**
   * @param rank k, from 1
   */
  KeyPercentiles(int rank, int count, long mostKeys) {
    this.rank = rank;
    this.count = count;
    this.mostKeys = mostKeys;
  }

  /**
   * @param texts gives each key's {@link StoredKey} by the part's own number for it
   */
  synchronized Part part(int points, IntFunction<String> texts) {
    parts.add(new Part(points, texts));
    return parts.getLast();
  }

  private synchronized Ends endsOf(String text) {
    if (byText.size() >= mostKeys && !byText.containsKey(text)) {
      throw new SeriesReader.TooMuchException(
          "this range has too many different keys for a percentile: give key, or a shorter range");
    }
    return byText.computeIfAbsent(text, _ -> new Ends());
  }

  /** Those with the highest upper ends first. Call it once all n points are given. */
  synchronized List<Interval> keys(int top) {
    parts.forEach(Part::finish);
    return byText.entrySet().stream()
        .sorted(
            Comparator.<Map.Entry<String, Ends>>comparingDouble(key -> key.getValue().upper.value())
                .reversed()
                .thenComparing(Map.Entry::getKey))
        .limit(top)
        .map(
            key ->
                new Interval(
                    StoredKey.read(key.getKey()),
                    key.getValue().lower.value(),
                    key.getValue().upper.value()))
        .toList();
  }

  /**
   * Points come with all their keys, but each key's values are kept on a page of memory of their
   * own. So points are gathered in a block that fits the cache, and handed to each key together.
   */
  final class Part {
    private final IntFunction<String> texts;
    private final double[] unlistedUppers;
    private final double[] zeros;
    private final List<Ends> byNumber = new ArrayList<>();

    /** A row for each point from {@link #blockStart} on, with room for {@link #width} keys. */
    private double[] lowerBlock = {};

    private double[] upperBlock = {};
    private int width;
    private int rows;
    private int row;
    private int blockStart;
    private int points;

    private Part(int points, IntFunction<String> texts) {
      this.texts = texts;
      unlistedUppers = new double[points];
      zeros = new double[points];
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
      row = (points - blockStart) * width;
      Arrays.fill(lowerBlock, row, row + width, 0);
      Arrays.fill(upperBlock, row, row + width, unlistedUpper);
      unlistedUppers[points++] = unlistedUpper;
      while (byNumber.size() < keys) {
        byNumber.add(endsOf(texts.apply(byNumber.size())));
        byNumber.getLast().add(zeros, unlistedUppers, 0, 1, blockStart);
      }
    }

    int keys() {
      return byNumber.size();
    }

    /** The point that was begun last lists this key. */
    void list(int key, double lower, double upper) {
      lowerBlock[row + key] = lower;
      upperBlock[row + key] = upper;
    }

    private void handOver() {
      for (int key = 0; key < byNumber.size(); key++) {
        byNumber.get(key).add(lowerBlock, upperBlock, key, width, points - blockStart);
      }
      blockStart = points;
    }

    /** Hands over the last block, and all points to the keys that only other parts list. */
    private void finish() {
      handOver();
      BitSet isKnown = new BitSet();
      byNumber.forEach(ends -> isKnown.set(ends.index));
      byText.values().stream()
          .filter(ends -> !isKnown.get(ends.index))
          .forEach(ends -> ends.add(zeros, unlistedUppers, 0, 1, points));
    }
  }
}
