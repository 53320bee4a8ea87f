package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Prefix;

/** The row for any address: the filters' prefixes cut each family into intervals. */
final class AddressIndex implements FieldIndex {
  private static final int HOST_BITS = 8;
  private static final int NETWORKS = 1 << (32 - HOST_BITS);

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

  private final FilterSets rows = new FilterSets();
  private final boolean source;
  private final long[] v4Starts;
  private final int[] v4Rows;

  /** For each /24: its row if it lies in one interval, or else ~ its first interval. */
  private final PagedTable v4Networks;

  private final long[] v6Highs;
  private final long[] v6Lows;
  private final int[] v6Rows;
  private final V6Search v6Search;

  AddressIndex(List<List<Prefix>> constraints, boolean source) {
    this.source = source;
    Point[] v4 = starts(constraints, false);
    v4Starts = Arrays.stream(v4).mapToLong(point -> point.low ^ Long.MIN_VALUE).toArray();
    v4Rows = rows.numbersOf(rowsOf(constraints, false, v4));
    int[] networks =
        Arrays.stream(v4Starts)
            .flatMap(start -> LongStream.of(start, start + (1 << HOST_BITS) - 1))
            .mapToInt(address -> (int) (address >>> HOST_BITS))
            .filter(network -> network < NETWORKS)
            .sorted()
            .distinct()
            .toArray();
    v4Networks =
        new PagedTable(NETWORKS, networks, Arrays.stream(networks).map(this::ofNetwork).toArray());
    Point[] v6 = starts(constraints, true);
    v6Highs = Arrays.stream(v6).mapToLong(Point::high).toArray();
    v6Lows = Arrays.stream(v6).mapToLong(Point::low).toArray();
    v6Rows = rows.numbersOf(rowsOf(constraints, true, v6));
    v6Search = new V6Search(v6Highs);
  }

  private int ofNetwork(int network) {
    long first = (long) network << HOST_BITS;
    int found = Arrays.binarySearch(v4Starts, first);
    int at = found < 0 ? ~found - 1 : found;
    boolean split = at + 1 < v4Starts.length && v4Starts[at + 1] < first + (1 << HOST_BITS);
    return split ? ~at : v4Rows[at];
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

  private static BitSet[] rowsOf(List<List<Prefix>> constraints, boolean v6, Point[] starts) {
    BitSet[] rows = FilterSets.free(constraints, starts.length);
    for (int filter = 0; filter < constraints.size(); filter++) {
      for (Prefix prefix : constraints.get(filter)) {
        if (prefix.v6() == v6) {
          int first = Arrays.binarySearch(starts, Point.of(prefix.high(), prefix.low()));
          int end = Arrays.binarySearch(starts, after(prefix));
          for (int at = first; at < (end == 0 ? starts.length : end); at++) {
            rows[at].set(filter);
          }
        }
      }
    }
    return rows;
  }

  @Override
  public FilterSets rows() {
    return rows;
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
        numbers[row] = rowOfV4(lows[row], ~numbers[row]);
      }
    }
    searchV6(highs, lows, rest, v6, numbers);
  }

  private int rowOfV4(long address, int firstInterval) {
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
    return v4Rows[at];
  }

  private void searchV6(long[] highs, long[] lows, int[] listed, int count, int[] numbers) {
    v6Search.find(highs, listed, count, numbers);
    for (int i = 0; i < count; i++) {
      int row = listed[i];
      long high = highs[row] ^ Long.MIN_VALUE;
      long low = lows[row] ^ Long.MIN_VALUE;
      int at = numbers[row];
      while (v6Highs[at] > high || (v6Highs[at] == high && v6Lows[at] > low)) {
        at--;
      }
      numbers[row] = v6Rows[at];
    }
  }
}
