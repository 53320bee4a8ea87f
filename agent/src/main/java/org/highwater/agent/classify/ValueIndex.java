package org.highwater.agent.classify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Range;

/** The classifier's row for each value of a small field. */
final class ValueIndex {
  private final char[] classOfValue;
  private final int[] rowOfClass;

  private ValueIndex(char[] classOfValue, int[] rowOfClass) {
    this.classOfValue = classOfValue;
    this.rowOfClass = rowOfClass;
  }

  static ValueIndex ofRanges(List<List<Range>> constraints, int values, RowTable table) {
    BitSet starts = new BitSet();
    starts.set(0);
    for (List<Range> ranges : constraints) {
      for (Range range : ranges) {
        starts.set(range.low());
        starts.set(range.high() + 1);
      }
    }
    starts.set(values);
    char[] classOfValue = new char[values];
    int classes = 0;
    for (int start = 0, end; start < values; start = end) {
      end = starts.nextSetBit(start + 1);
      Arrays.fill(classOfValue, start, end, (char) classes++);
    }
    BitSet[] rows = RowTable.freeRows(constraints, classes);
    for (int filter = 0; filter < constraints.size(); filter++) {
      for (Range range : constraints.get(filter)) {
        for (int at = classOfValue[range.low()]; at <= classOfValue[range.high()]; at++) {
          rows[at].set(filter);
        }
      }
    }
    return new ValueIndex(classOfValue, table.offsetsOf(rows));
  }

  /** Looks only at as many low bits of the flags as some filter does. */
  static ValueIndex ofFlags(List<Filter> filters, RowTable table) {
    int used = filters.stream().mapToInt(Filter::flagMask).reduce(1, (a, b) -> a | b);
    char[] classOfValue = new char[2 * Integer.highestOneBit(used)];
    List<BitSet> rows = new ArrayList<>();
    for (int value = 0; value < classOfValue.length; value++) {
      if ((value & used) != value) {
        classOfValue[value] = classOfValue[value & used];
        continue;
      }
      BitSet row = new BitSet();
      for (int i = 0; i < filters.size(); i++) {
        row.set(i, (value & filters.get(i).flagMask()) == filters.get(i).flagValue());
      }
      classOfValue[value] = (char) rows.size();
      rows.add(row);
    }
    return new ValueIndex(classOfValue, table.offsetsOf(rows.toArray(BitSet[]::new)));
  }

  /** The field is at {@code shift} in each header. */
  void lookUp(long[] headers, int shift, int from, int to, int[] rows) {
    for (int row = from; row < to; row++) {
      rows[row] =
          rowOfClass[classOfValue[(int) (headers[row] >>> shift) & classOfValue.length - 1]];
    }
  }
}
