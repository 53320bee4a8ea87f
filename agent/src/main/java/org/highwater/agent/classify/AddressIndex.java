package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Prefix;

/** The filters' prefixes cut each family of addresses into intervals. IPv4's come first. */
final class AddressIndex implements FieldIndex {
  private static final int HOST_BITS = 8;
  private static final int NETWORKS = 1 << (32 - HOST_BITS);

  /**
   * With more intervals a block is a /20, not a /24. Each can take a page of the table, which is 1
   * kB for blocks of /24, and so the table stays within 8 MB.
   */
  private static final int MANY_INTERVALS = 8_192;

  /** Ordered as signed numbers, for which both halves have their top bit flipped. */
  private record Point(long high, long low) implements Comparable<Point> {
    static Point of(long high, long low) {
      return new Point(high ^ Long.MIN_VALUE, low ^ Long.MIN_VALUE);
    }

    @Override
    public int compareTo(Point other) {
      return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
    }
  }

  private final int[][] edges;
  private final boolean source;
  private final long[] v4Starts;

  /** For each /24: the interval that its block lies in, or else ~ the block's first interval. */
  private final PagedTable v4Networks;

  private final long[] v6Highs;
  private final long[] v6Lows;
  private final V6Search v6Search;

  AddressIndex(List<List<Prefix>> constraints, boolean source) {
    this.source = source;
    Point[] v4 = starts(constraints, false);
    v4Starts = Arrays.stream(v4).mapToLong(point -> point.low ^ Long.MIN_VALUE).toArray();
    long block = 1L << (v4.length > MANY_INTERVALS ? HOST_BITS + 4 : HOST_BITS);
    int[] networks =
        Arrays.stream(v4Starts)
            .flatMap(start -> LongStream.of(start, start + block - 1))
            .mapToInt(address -> (int) ((address & -block) >>> HOST_BITS))
            .filter(network -> network < NETWORKS)
            .sorted()
            .distinct()
            .toArray();
    v4Networks =
        new PagedTable(
            NETWORKS,
            networks,
            Arrays.stream(networks).map(network -> ofBlock(network, block)).toArray());
    Point[] v6 = starts(constraints, true);
    v6Highs = Arrays.stream(v6).mapToLong(Point::high).toArray();
    v6Lows = Arrays.stream(v6).mapToLong(Point::low).toArray();
    v6Search = new V6Search(v6Highs);
    edges = constraints.stream().map(prefixes -> edgesOf(prefixes, v4, v6)).toArray(int[][]::new);
  }

  private int ofBlock(int network, long addresses) {
    long first = (long) network << HOST_BITS;
    int found = Arrays.binarySearch(v4Starts, first);
    int at = found < 0 ? ~found - 1 : found;
    boolean split = at + 1 < v4Starts.length && v4Starts[at + 1] < first + addresses;
    return split ? ~at : at;
  }

  private static Point[] starts(List<List<Prefix>> constraints, boolean v6) {
    Set<Point> starts = new TreeSet<>(List.of(Point.of(0, 0)));
    for (List<Prefix> prefixes : constraints) {
      for (Prefix prefix : prefixes) {
        if (prefix.v6() == v6) {
          starts.add(Point.of(prefix.high(), prefix.low()));
          starts.add(after(prefix));
        }
      }
    }
    return starts.toArray(Point[]::new);
  }

  /** The first address past the prefix. At the end of IPv6 it wraps to 0, which does no harm. */
  private static Point after(Prefix prefix) {
    if (!prefix.v6()) {
      return Point.of(0, prefix.low() + (1L << (32 - prefix.length())));
    }
    long low = (prefix.low() | ~Prefix.lowMask(true, prefix.length())) + 1;
    long high = prefix.high() | ~Prefix.highMask(true, prefix.length());
    return Point.of(low == 0 ? high + 1 : high, low);
  }

  private static int[] edgesOf(List<Prefix> prefixes, Point[] v4, Point[] v6) {
    return prefixes.isEmpty()
        ? FieldIndex.everywhere()
        : FieldIndex.edges(
            prefixes.stream()
                .mapToLong(each -> each.v6() ? run(each, v6, v4.length) : run(each, v4, 0)));
  }

  private static long run(Prefix prefix, Point[] starts, int firstOfFamily) {
    int first = Arrays.binarySearch(starts, Point.of(prefix.high(), prefix.low()));
    int end = Arrays.binarySearch(starts, after(prefix));
    return FieldIndex.run(firstOfFamily + first, firstOfFamily + (end == 0 ? starts.length : end));
  }

  @Override
  public int intervals() {
    return v4Starts.length + v6Highs.length;
  }

  @Override
  public int[] edgesOf(int filter) {
    return edges[filter];
  }

  /** The table settles most records; the others are listed in {@code rest}, and searched. */
  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    long[] headers = batch.header;
    long[] highs = source ? batch.srcHigh : batch.dstHigh;
    long[] lows = source ? batch.srcLow : batch.dstLow;
    int count = 0;
    for (int row = from; row < to; row++) {
      int number = v4Networks.get((int) lows[row] >>> HOST_BITS);
      numbers[row] = number;
      rest[count] = row;
      count += number >>> 31 | Header.family(headers[row]);
    }
    int v6 = 0;
    for (int i = 0; i < count; i++) {
      int row = rest[i];
      if (Header.isV6(headers[row])) {
        rest[v6++] = row;
      } else {
        numbers[row] = intervalOfV4(lows[row], ~numbers[row]);
      }
    }
    searchV6(highs, lows, rest, v6, numbers);
  }

  private int intervalOfV4(long address, int firstInterval) {
    // Gallop first: a /24 usually holds only a few intervals.
    int at = firstInterval;
    int step = 1;
    while (at + step < v4Starts.length && v4Starts[at + step] <= address) {
      at += step;
      step *= 2;
    }
    for (step /= 2; step > 0; step /= 2) {
      at += at + step < v4Starts.length && v4Starts[at + step] <= address ? step : 0;
    }
    return at;
  }

  private void searchV6(long[] highs, long[] lows, int[] listed, int count, int[] numbers) {
    v6Search.find(highs, listed, count, numbers);
    for (int i = 0; i < count; i++) {
      int row = listed[i];
      long high = highs[row] ^ Long.MIN_VALUE;
      long low = lows[row] ^ Long.MIN_VALUE;
      numbers[row] = v4Starts.length + lastNotAbove(high, low, numbers[row]);
    }
  }

  /** Gallops back, since the place is usually right, but one network can hold thousands. */
  private int lastNotAbove(long high, long low, int place) {
    int at = place;
    int above = place + 1;
    for (int step = 1; isAbove(at, high, low); step *= 2) {
      above = at;
      at = Math.max(0, at - step);
    }
    while (above - at > 1) {
      int middle = (at + above) >>> 1;
      if (isAbove(middle, high, low)) {
        above = middle;
      } else {
        at = middle;
      }
    }
    return at;
  }

  private boolean isAbove(int at, long high, long low) {
    return v6Highs[at] > high || (v6Highs[at] == high && v6Lows[at] > low);
  }
}
