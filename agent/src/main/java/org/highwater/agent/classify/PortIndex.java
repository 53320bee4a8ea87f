package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Range;

/** The filters' ranges cut the ports into intervals. */
final class PortIndex implements FieldIndex {
  private static final int PORTS = 1 << 16;
  private static final int PAGE_BITS = 6;
  private static final int PAGE = 1 << PAGE_BITS;

  private final int[][] edges;
  private final int[] starts;

  /**
   * Where each page begins in the table. Equal pages are stored once, to stay in the nearest cache.
   */
  private final char[] pages = new char[PORTS / PAGE];

  private final char[] table;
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
    char[] all = new char[Math.min(PORTS, 2 * PAGE * starts.length)];
    int size = 0;
    for (int first = 0, interval = -1; first < PORTS; first += PAGE) {
      boolean likeTheLast =
          first > 0
              && starts[interval] <= first - PAGE
              && (interval + 1 == starts.length || starts[interval + 1] >= first + PAGE);
      for (int port = first; !likeTheLast && port < first + PAGE; port++) {
        interval += cuts.get(port) ? 1 : 0;
        all[size++] = (char) interval;
      }
      pages[first / PAGE] = (char) (size - PAGE);
    }
    table = Arrays.copyOf(all, size);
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
  public List<Likeness> narrowLikeness(RecordBatch batch, int row, int interval) {
    return List.of(Likeness.ofHeader((PORTS - 1L) << shift, batch.header[row]));
  }

  @Override
  public List<Likeness> wideLikeness(RecordBatch batch, int row, int interval, BitSet others) {
    BitSet ports = new BitSet(PORTS);
    others.stream()
        .forEach(at -> ports.set(starts[at], at + 1 < starts.length ? starts[at + 1] : PORTS));
    return List.of(new Likeness.OutsideSet(Likeness.HEADERS, shift, ports));
  }

  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    long[] headers = batch.header;
    for (int row = from; row < to; row++) {
      int port = (int) (headers[row] >>> shift);
      numbers[row] = table[pages[port >>> PAGE_BITS & pages.length - 1] + (port & PAGE - 1)];
    }
  }
}
