package org.highwater.agent.classify;

import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Filter;

/** The high byte of TCP's flags. With the low one it would make 65,536 intervals. */
final class HighFlagsIndex implements FieldIndex {
  private static final int VALUES = 256;

  private final int[][] edges;

  HighFlagsIndex(List<Filter> filters) {
    edges = filters.stream().map(HighFlagsIndex::edgesOf).toArray(int[][]::new);
  }

  static boolean isTestedBy(Filter filter) {
    return (filter.flagMask() | filter.flagValue()) >>> 8 != 0;
  }

  private static int[] edgesOf(Filter filter) {
    return FieldIndex.edges(
        IntStream.range(0, VALUES)
            .filter(value -> (value & filter.flagMask() >>> 8) == filter.flagValue() >>> 8)
            .mapToLong(value -> FieldIndex.run(value, value + 1)));
  }

  @Override
  public int intervals() {
    return VALUES;
  }

  @Override
  public int[] edgesOf(int filter) {
    return edges[filter];
  }

  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    for (int row = from; row < to; row++) {
      numbers[row] = Header.tcpFlags(batch.header[row]) >>> 8;
    }
  }
}
