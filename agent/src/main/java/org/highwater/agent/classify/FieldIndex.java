package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.core.flow.RecordBatch;

/**
 * Cuts one field's values into numbered <em>intervals</em>, in each of which every filter either
 * holds or fails.
 */
interface FieldIndex {
  int intervals();

  /** The intervals, rising, at which the filter begins to hold and ceases to, in turn. */
  int[] edgesOf(int filter);

  /**
   * Writes each record's interval.
   *
   * @param rest working space
   */
  void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest);

  /**
   * Recognizes records that this field cannot tell from an example, as many as it can.
   *
   * @param interval the example's
   * @param others the intervals in which some filter decides otherwise than there
   */
  default List<Likeness> wideLikeness(RecordBatch batch, int row, int interval, BitSet others) {
    return narrowLikeness(batch, row, interval);
  }

  /** The same in the least time, for records that hardly differ from the example in this field. */
  default List<Likeness> narrowLikeness(RecordBatch batch, int row, int interval) {
    return List.of(new Likeness.SameInterval(this, interval));
  }

  /** The intervals in which any of so many filters decides otherwise than in this one. */
  default BitSet unlike(int interval, int filters) {
    BitSet others = new BitSet(intervals());
    for (int filter = 0; filter < filters; filter++) {
      int[] edges = edgesOf(filter);
      // The stretch before the first edge fails, and from there they hold and fail in turn.
      for (int end = isInside(edges, interval) ? 0 : 1; end <= edges.length; end += 2) {
        others.set(end == 0 ? 0 : edges[end - 1], end < edges.length ? edges[end] : intervals());
      }
    }
    return others;
  }

  /** The intervals {@code [first, end)}. */
  static long run(int first, int end) {
    return (long) first << 32 | end;
  }

  /** The edges of a filter that holds in these runs, which may overlap. */
  static int[] edges(LongStream runs) {
    long[] sorted = runs.sorted().toArray();
    int[] edges = new int[2 * sorted.length];
    int count = 0;
    for (long run : sorted) {
      if (count > 0 && run >>> 32 <= edges[count - 1]) {
        edges[count - 1] = Math.max(edges[count - 1], (int) run);
      } else {
        edges[count++] = (int) (run >>> 32);
        edges[count++] = (int) run;
      }
    }
    return Arrays.copyOf(edges, count);
  }

  /** The edges of a filter that leaves the field free. */
  static int[] everywhere() {
    return new int[] {0};
  }

  /** The edges of a filter that holds within the first edges, but not within the second. */
  static int[] without(int[] holding, int[] leftOut) {
    if (leftOut.length == 0) {
      return holding;
    }
    IntStream.Builder edges = IntStream.builder();
    boolean held = false;
    for (int edge :
        IntStream.concat(IntStream.of(holding), IntStream.of(leftOut))
            .sorted()
            .distinct()
            .toArray()) {
      if (held != (isInside(holding, edge) && !isInside(leftOut, edge))) {
        edges.add(edge);
        held = !held;
      }
    }
    return edges.build().toArray();
  }

  private static boolean isInside(int[] edges, int interval) {
    int found = Arrays.binarySearch(edges, interval);
    return (found < 0 ? ~found : found + 1) % 2 == 1;
  }
}
