package org.highwater.agent.classify;

import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;

/**
 * A protocol and the low byte of its flags together, as only TCP has any. Each protocol without
 * flags is an interval, and after them comes each value of TCP's flags.
 */
final class ProtocolIndex implements FieldIndex {
  private static final int PROTOCOLS = 256;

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
    return FieldIndex.edges(
        IntStream.range(0, intervals())
            .filter(
                at ->
                    at < PROTOCOLS
                        ? holds(filter, at, 0)
                        : holds(filter, Header.TCP, at - PROTOCOLS + 1))
            .mapToLong(at -> FieldIndex.run(at, at + 1)));
  }

  private static boolean holds(Filter filter, int protocol, int flags) {
    boolean named = filter.proto().isEmpty();
    for (int i = 0; i < filter.proto().size() && !named; i++) {
      named = filter.proto().get(i).contains(protocol);
    }
    return named && (flags & filter.flagMask()) == (filter.flagValue() & 0xff);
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
