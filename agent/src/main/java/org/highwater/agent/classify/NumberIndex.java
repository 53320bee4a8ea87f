package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.WideRange;

/**
 * The filters' ranges cut a column of unsigned 32-bit numbers, such as interfaces, into intervals.
 */
final class NumberIndex implements FieldIndex {
  private final int[][] edges;
  private final long[] starts;
  private final Function<RecordBatch, int[]> column;

  NumberIndex(List<List<WideRange>> constraints, Function<RecordBatch, int[]> column) {
    this.column = column;
    LongStream cuts =
        constraints.stream()
            .flatMap(List::stream)
            .flatMapToLong(range -> LongStream.of(range.low(), range.high() + 1));
    starts = LongStream.concat(LongStream.of(0), cuts).sorted().distinct().toArray();
    edges = constraints.stream().map(this::edgesOf).toArray(int[][]::new);
  }

  private int[] edgesOf(List<WideRange> ranges) {
    return ranges.isEmpty()
        ? FieldIndex.everywhere()
        : FieldIndex.edges(
            ranges.stream()
                .mapToLong(
                    range ->
                        FieldIndex.run(
                            Arrays.binarySearch(starts, range.low()),
                            Arrays.binarySearch(starts, range.high() + 1))));
  }

  @Override
  public int intervals() {
    return starts.length;
  }

  @Override
  public int[] edgesOf(int filter) {
    return edges[filter];
  }

  /** A binary search without a branch on the record. */
  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    int[] values = column.apply(batch);
    for (int row = from; row < to; row++) {
      long index = Integer.toUnsignedLong(values[row]);
      int at = 0;
      for (int left = starts.length; left > 1; left -= left / 2) {
        at += left / 2 & ~(int) ((index - starts[at + left / 2]) >> 63);
      }
      numbers[row] = at;
    }
  }
}
