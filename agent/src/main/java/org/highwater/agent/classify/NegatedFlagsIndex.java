package org.highwater.agent.classify;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Negations;

/**
 * The TCP flags by which filters leave records out. A negation cannot be split into one test for
 * each byte, as {@link ProtocolIndex} and {@link HighFlagsIndex} split the others. So each value of
 * the bits that any of them reads is an interval.
 */
final class NegatedFlagsIndex implements FieldIndex {
  private final int mask;
  private final int[][] edges;

  /**
   * @param tested picks the filters whose negation this index decides
   */
  NegatedFlagsIndex(List<Filter> filters, Predicate<Filter> tested) {
    mask =
        filters.stream()
            .filter(tested)
            .mapToInt(filter -> filter.not().flagMask())
            .reduce(0, (a, b) -> a | b);
    edges =
        filters.stream()
            .map(filter -> tested.test(filter) ? edgesOf(filter.not()) : FieldIndex.everywhere())
            .toArray(int[][]::new);
  }

  private int[] edgesOf(Negations not) {
    return FieldIndex.edges(
        IntStream.range(0, intervals())
            .filter(at -> !not.leavesOutFlags(Integer.expand(at, mask)))
            .mapToLong(at -> FieldIndex.run(at, at + 1)));
  }

  @Override
  public int intervals() {
    return 1 << Integer.bitCount(mask);
  }

  @Override
  public int[] edgesOf(int filter) {
    return edges[filter];
  }

  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    for (int row = from; row < to; row++) {
      numbers[row] = Integer.compress(Header.tcpFlags(batch.header[row]), mask);
    }
  }
}
