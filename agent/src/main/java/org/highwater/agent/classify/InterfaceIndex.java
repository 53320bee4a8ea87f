package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.InterfaceRange;

/** The row for any input interface: the filters' ranges cut the indexes into intervals. */
final class InterfaceIndex implements FieldIndex {
  private final FilterSets rows = new FilterSets();
  private final long[] starts;
  private final int[] rowOfInterval;

  InterfaceIndex(List<List<InterfaceRange>> constraints) {
    LongStream edges =
        constraints.stream()
            .flatMap(List::stream)
            .flatMapToLong(range -> LongStream.of(range.low(), range.high() + 1));
    starts = LongStream.concat(LongStream.of(0), edges).sorted().distinct().toArray();
    BitSet[] ofInterval = FilterSets.free(constraints, starts.length);
    for (int filter = 0; filter < constraints.size(); filter++) {
      for (InterfaceRange range : constraints.get(filter)) {
        for (int at = Arrays.binarySearch(starts, range.low()); starts[at] <= range.high(); at++) {
          ofInterval[at].set(filter);
        }
      }
    }
    rowOfInterval = rows.numbersOf(ofInterval);
  }

  @Override
  public FilterSets rows() {
    return rows;
  }

  /** A binary search without a branch on the record. */
  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    for (int row = from; row < to; row++) {
      long index = Integer.toUnsignedLong(batch.inIf[row]);
      int at = 0;
      for (int left = starts.length; left > 1; left -= left / 2) {
        at += left / 2 & ~(int) ((index - starts[at + left / 2]) >> 63);
      }
      numbers[row] = rowOfInterval[at];
    }
  }
}
