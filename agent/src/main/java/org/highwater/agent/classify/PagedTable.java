package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A step function, read without a branch. Each page of 256 keys is stored only as finely as its
 * steps need, which keeps the table in the nearest cache: a flat one of ports alone is 128 kB.
 */
final class PagedTable {
  private static final int PAGE_BITS = 8;
  private static final int PAGE = 1 << PAGE_BITS;

  /** Where the page's values begin, times 32, plus how many low bits of the key they ignore. */
  private final int[] pages;

  private final int[] values;

  /**
   * @param starts rising from 0, and below {@code keys}: where each of the steps begins
   */
  PagedTable(int keys, int[] starts, int[] steps) {
    pages = new int[keys / PAGE];
    IntStream.Builder all = IntStream.builder();
    Arrays.stream(steps).forEach(all);
    int size = steps.length;
    int step = 0;
    for (int page = 0; page < pages.length; page++) {
      int first = page * PAGE;
      step = stepAt(starts, step, first);
      int edges = PAGE;
      for (int at = step + 1; at < starts.length && starts[at] < first + PAGE; at++) {
        edges |= starts[at];
      }
      int ignored = Integer.numberOfTrailingZeros(edges);
      pages[page] = (ignored == PAGE_BITS ? step : size) << 5 | ignored;
      for (int key = first; ignored < PAGE_BITS && key < first + PAGE; key += 1 << ignored) {
        step = stepAt(starts, step, key);
        all.add(steps[step]);
        size++;
      }
    }
    values = all.build().toArray();
  }

  private static int stepAt(int[] starts, int earlier, int key) {
    int step = earlier;
    while (step + 1 < starts.length && starts[step + 1] <= key) {
      step++;
    }
    return step;
  }

  /** Of the key, only the bits below the table's size count. */
  int get(int key) {
    int page = pages[key >>> PAGE_BITS & pages.length - 1];
    return values[(page >>> 5) + ((key & PAGE - 1) >>> page)];
  }
}
