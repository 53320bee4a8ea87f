package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One field as some filters see it: their own edges cut its intervals into segments. Finding them
 * takes time in proportion to those edges, whatever else is in the plan.
 *
 * @param starts each segment's first interval
 * @param numbers by segment, the number of the set of filters that hold there
 */
record Segments(int[] starts, int[] numbers, FilterSets sets, int intervals) {
  /** Null if there are more sets than that. */
  static @Nullable Segments of(int[] filters, FieldIndex index, int mostSets) {
    LongStream.Builder all = LongStream.builder();
    for (int own = 0; own < filters.length; own++) {
      for (int edge : index.edgesOf(filters[own])) {
        all.add((long) edge << 32 | own);
      }
    }
    long[] edges = all.build().toArray();
    Arrays.sort(edges);
    int[] starts = new int[Math.min(edges.length + 1, index.intervals())];
    int[] numbers = new int[starts.length];
    FilterSets sets = new FilterSets();
    long[] holding = FilterSets.noneOf(filters);
    int count = 0;
    for (int at = 0, start = 0; start < index.intervals(); count++) {
      for (; at < edges.length && edges[at] >>> 32 == start; at++) {
        holding[(int) edges[at] / Long.SIZE] ^= 1L << (int) edges[at];
      }
      starts[count] = start;
      numbers[count] = sets.numberOf(holding);
      if (sets.size() > mostSets) {
        return null;
      }
      start = at < edges.length ? (int) (edges[at] >>> 32) : index.intervals();
    }
    return new Segments(Arrays.copyOf(starts, count), numbers, sets, index.intervals());
  }

  /** For each interval, the number of its set. */
  int[] byInterval() {
    int[] all = new int[intervals];
    for (int at = 0; at < starts.length; at++) {
      Arrays.fill(
          all, starts[at], at + 1 < starts.length ? starts[at + 1] : intervals, numbers[at]);
    }
    return all;
  }
}
