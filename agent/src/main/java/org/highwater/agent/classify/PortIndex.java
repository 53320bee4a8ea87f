package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Range;

/** The filters' ranges cut the ports into intervals. */
final class PortIndex implements FieldIndex {
  private static final int PORTS = 1 << 16;

  private final int[][] edges;
  private final int[] starts;
  private final char[] table = new char[PORTS];
  private final int shift;

  /**
   * @param shift of the port in a header
   */
  PortIndex(List<List<Range>> constraints, int shift) {
    this.shift = shift;
    BitSet cuts = new BitSet();
    cuts.set(0);
    for (List<Range> ranges : constraints) {
      for (Range range : ranges) {
        cuts.set(range.low());
        cuts.set((range.high() + 1) % PORTS);
      }
    }
    starts = cuts.stream().toArray();
    edges = constraints.stream().map(this::edgesOf).toArray(int[][]::new);
    for (int at = 0; at < starts.length; at++) {
      Arrays.fill(table, starts[at], at + 1 < starts.length ? starts[at + 1] : PORTS, (char) at);
    }
  }

  private int[] edgesOf(List<Range> ranges) {
    return ranges.isEmpty()
        ? FieldIndex.everywhere()
        : FieldIndex.edges(
            ranges.stream()
                .mapToLong(
                    range ->
                        FieldIndex.run(intervalAt(range.low()), intervalAt(range.high() + 1))));
  }

  private int intervalAt(int start) {
    return start == PORTS ? starts.length : Arrays.binarySearch(starts, start);
  }

  @Override
  public int intervals() {
    return starts.length;
  }

  @Override
  public int[] edgesOf(int filter) {
    return edges[filter];
  }

  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    for (int row = from; row < to; row++) {
      numbers[row] = table[(char) (batch.header[row] >>> shift)];
    }
  }
}
