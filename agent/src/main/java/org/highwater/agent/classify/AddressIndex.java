package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.highwater.core.flow.Header;
import org.highwater.core.query.Prefix;

/** The classifier's row for any address: the filters' prefixes cut each family into intervals. */
final class AddressIndex {
  private static final int V4_BUCKET_SHIFT = 16;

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

  private final long[] v4Starts;
  private final int[] v4Rows;

  /** For each /16: its row if it lies in one interval, or else ~ its first interval. */
  private final int[] v4Buckets = new int[1 << 32 - V4_BUCKET_SHIFT];

  private final long[] v6Highs;
  private final long[] v6Lows;
  private final int[] v6Rows;

  AddressIndex(List<List<Prefix>> constraints, RowTable table) {
    Point[] v4 = starts(constraints, false);
    v4Starts = Arrays.stream(v4).mapToLong(point -> point.low ^ Long.MIN_VALUE).toArray();
    v4Rows = table.offsetsOf(rows(constraints, false, v4));
    for (int at = 0; at < v4.length; at++) {
      // The buckets that begin inside this interval; the last of them may run past its end.
      long end = at + 1 < v4.length ? v4Starts[at + 1] : 1L << 32;
      int first = bucketFrom(v4Starts[at]);
      Arrays.fill(v4Buckets, first, bucketFrom(end), v4Rows[at]);
      if (first < bucketFrom(end) && end % (1 << V4_BUCKET_SHIFT) != 0) {
        v4Buckets[bucketFrom(end) - 1] = ~at;
      }
    }
    Point[] v6 = starts(constraints, true);
    v6Highs = Arrays.stream(v6).mapToLong(Point::high).toArray();
    v6Lows = Arrays.stream(v6).mapToLong(Point::low).toArray();
    v6Rows = table.offsetsOf(rows(constraints, true, v6));
  }

  /** The first bucket that begins at the address or after it. */
  private static int bucketFrom(long address) {
    return (int) (address + (1 << V4_BUCKET_SHIFT) - 1 >>> V4_BUCKET_SHIFT);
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
      return Point.of(0, prefix.low() + (1L << 32 - prefix.length()));
    }
    long low = (prefix.low() | ~Prefix.lowMask(true, prefix.length())) + 1;
    long high = prefix.high() | ~Prefix.highMask(true, prefix.length());
    return Point.of(low == 0 ? high + 1 : high, low);
  }

  private static BitSet[] rows(List<List<Prefix>> constraints, boolean v6, Point[] starts) {
    BitSet[] rows = RowTable.freeRows(constraints, starts.length);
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

  /** One table read settles most records; the others are listed in {@code rest}, and searched. */
  void lookUp(long[] headers, long[] highs, long[] lows, int from, int to, int[] rows, int[] rest) {
    int count = 0;
    for (int row = from; row < to; row++) {
      int bucket = v4Buckets[(int) lows[row] >>> V4_BUCKET_SHIFT];
      rows[row] = bucket;
      rest[count] = row;
      count += bucket >>> 31 | Header.family(headers[row]);
    }
    for (int i = 0; i < count; i++) {
      int row = rest[i];
      rows[row] =
          Header.isV6(headers[row])
              ? rowOfV6(highs[row], lows[row])
              : rowOfV4(lows[row], ~rows[row]);
    }
  }

  private int rowOfV4(long address, int firstInterval) {
    // Gallop first: a /16 usually holds only a few intervals.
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

  private int rowOfV6(long addressHigh, long addressLow) {
    long high = addressHigh ^ Long.MIN_VALUE;
    long low = addressLow ^ Long.MIN_VALUE;
    int at = 0;
    for (int span = v6Highs.length; span > 1; span -= span / 2) {
      int middle = at + span / 2;
      at = v6Highs[middle] <= high ? middle : at;
    }
    while (v6Highs[at] == high && v6Lows[at] > low) {
      at--;
    }
    return v6Rows[at];
  }
}
