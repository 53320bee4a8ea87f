package org.highwater.agent.classify;

import java.util.List;
import java.util.stream.LongStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Range;

/**
 * A protocol and the low byte of its flags together, as only TCP has any. Each protocol without
 * flags is an interval, and after them comes each value of TCP's flags.
 */
final class ProtocolIndex implements FieldIndex {
  private static final int PROTOCOLS = 256;
  private static final List<Range> ANY_PROTOCOL = List.of(new Range(0, PROTOCOLS - 1));

  /** Only as many bits as some filter looks at. */
  private final int flagMask;

  private final int[][] edges;

  ProtocolIndex(List<Filter> filters) {
    int used = filters.stream().mapToInt(Filter::flagMask).reduce(1, (a, b) -> a | b) & 0xff;
    flagMask = 2 * Integer.highestOneBit(used) - 1;
    edges = filters.stream().map(this::edgesOf).toArray(int[][]::new);
  }

  static boolean isTestedBy(Filter filter) {
    return !filter.proto().isEmpty() || (filter.flagMask() | filter.flagValue()) != 0;
  }

  private int[] edgesOf(Filter filter) {
    if (!isTestedBy(filter)) {
      return FieldIndex.everywhere();
    }
    List<Range> protocols = filter.proto().isEmpty() ? ANY_PROTOCOL : filter.proto();
    int wantedFlags = filter.flagValue() & 0xff;
    LongStream.Builder runs = LongStream.builder();
    for (Range range : protocols) {
      if (wantedFlags == 0) {
        runs.add(FieldIndex.run(range.low(), range.high() + 1));
      }
      for (int flags = 1; range.contains(Header.TCP) && flags <= flagMask; flags++) {
        if ((flags & filter.flagMask()) == wantedFlags) {
          runs.add(FieldIndex.run(PROTOCOLS + flags - 1, PROTOCOLS + flags));
        }
      }
    }
    return FieldIndex.edges(runs.build());
  }

  @Override
  public int intervals() {
    return PROTOCOLS + flagMask;
  }

  @Override
  public int[] edgesOf(int filter) {
    return edges[filter];
  }

  @Override
  public List<Likeness> narrowLikeness(RecordBatch batch, int row, int interval) {
    long mask = Header.maskOf(Field.PROTO) | (long) flagMask << Header.FLAGS_SHIFT;
    return List.of(Likeness.ofHeader(mask, batch.header[row]));
  }

  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    long[] headers = batch.header;
    int mask = flagMask;
    for (int row = from; row < to; row++) {
      int flags = Header.tcpFlags(headers[row]) & mask;
      numbers[row] =
          Header.proto(headers[row]) + flags + (-flags >> 31 & (PROTOCOLS - 1 - Header.TCP));
    }
  }
}
