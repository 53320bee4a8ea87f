package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Range;

/** The row for any port: the filters' ranges cut the ports into intervals. */
final class PortIndex implements FieldIndex {
  private static final int PORTS = 1 << 16;

  private final FilterSets rows = new FilterSets();
  private final PagedTable table;
  private final int shift;

  /**
   * @param shift of the port in a header
   */
  PortIndex(List<List<Range>> constraints, int shift) {
    this.shift = shift;
    BitSet edges = new BitSet();
    edges.set(0);
    for (List<Range> ranges : constraints) {
      for (Range range : ranges) {
        edges.set(range.low());
        edges.set((range.high() + 1) % PORTS);
      }
    }
    int[] starts = edges.stream().toArray();
    BitSet[] ofInterval = FilterSets.free(constraints, starts.length);
    for (int filter = 0; filter < constraints.size(); filter++) {
      for (Range range : constraints.get(filter)) {
        int at = Arrays.binarySearch(starts, range.low());
        for (; at < starts.length && starts[at] <= range.high(); at++) {
          ofInterval[at].set(filter);
        }
      }
    }
    table = new PagedTable(PORTS, starts, rows.numbersOf(ofInterval));
  }

  @Override
  public FilterSets rows() {
    return rows;
  }

  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    for (int row = from; row < to; row++) {
      numbers[row] = table.get((int) (batch.header[row] >>> shift));
    }
  }
}
