package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.agent.lanes.Lanes;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Prefix;

/**
 * The filters' prefixes cut each family of addresses into intervals. IPv4's come first.
 *
 * <p>An address has a 32-bit key, which never falls as addresses rise: its family, and then the top
 * 31 bits of an IPv4 address, or its place in the stretch of IPv6 that the prefixes cover. An
 * {@link AddressTrie} settles most records by that key, and the others are searched.
 */
final class AddressIndex implements FieldIndex {
  private static final int KEY_BITS = Integer.SIZE - 1;
  private static final long V4 = 0xffff_ffffL;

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
  private final int v4Intervals;

  /** Where each interval begins, as the halves of a {@link Point}. */
  private final long[] startHighs;

  private final long[] startLows;

  /** The stretch of IPv6 that keys tell apart, in the top 62 bits of an address. */
  private final long v6Base;

  private final int v6Shift;
  private final AddressTrie trie;

  AddressIndex(List<Filter> filters, Field address) {
    source = address == Field.SRC_IP;
    List<List<Prefix>> constraints =
        filters.stream()
            .flatMap(each -> Stream.of(each.prefixes(address), each.not().prefixes(address)))
            .toList();
    Point[] v4 = starts(constraints, false);
    Point[] v6 = starts(constraints, true);
    edges = new int[filters.size()][];
    for (int filter = 0; filter < edges.length; filter++) {
      List<Prefix> wanted = filters.get(filter).prefixes(address);
      edges[filter] =
          FieldIndex.without(
              wanted.isEmpty() ? FieldIndex.everywhere() : edgesOf(wanted, v4, v6),
              edgesOf(filters.get(filter).not().prefixes(address), v4, v6));
    }
    v4Intervals = v4.length;
    startHighs = Stream.concat(Stream.of(v4), Stream.of(v6)).mapToLong(Point::high).toArray();
    startLows = Stream.concat(Stream.of(v4), Stream.of(v6)).mapToLong(Point::low).toArray();
    long lowest = (v6[Math.min(1, v6.length - 1)].high ^ Long.MIN_VALUE) >>> 2;
    long highest = (v6[v6.length - 1].high ^ Long.MIN_VALUE) >>> 2;
    v6Shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(highest - lowest) + 1 - KEY_BITS);
    // On a node's boundary, so that prefixes keep their alignment.
    v6Base = lowest - 1 & -1L << (v6Shift + Short.SIZE);
    trie = new AddressTrie(IntStream.range(0, intervals()).mapToLong(this::placeOf).toArray());
  }

  /** Where an interval begins, as the trie takes it. */
  private long placeOf(int interval) {
    long high = startHighs[interval] ^ Long.MIN_VALUE;
    long low = startLows[interval] ^ Long.MIN_VALUE;
    if (interval < v4Intervals) {
      return low;
    }
    int key = v6Key(high, v6Base, v6Shift);
    boolean within = low != 0 || (high != 0 && v6Key(high - 1, v6Base, v6Shift) == key);
    return 2 * Integer.toUnsignedLong(key) + (within ? 1 : 0);
  }

  private static int v6Key(long high, long base, int shift) {
    long offset = (high >>> 2) - base;
    long place = offset >>> shift;
    long beyond = -(place >>> KEY_BITS) >>> Integer.SIZE;
    return (int) ((place | beyond) & (offset >>> 63) - 1) | Integer.MIN_VALUE;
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
    return FieldIndex.edges(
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
    return startHighs.length;
  }

  @Override
  public int[] edgesOf(int filter) {
    return edges[filter];
  }

  /**
   * Forged addresses are spread over all blocks of 16 bits, most of which no filter names. An
   * example in a block that filters divide is recognized by a prefix.
   */
  @Override
  public List<Likeness> wideLikeness(RecordBatch batch, int row, int interval, BitSet others) {
    boolean v6 = Header.isV6(batch.header[row]);
    Function<RecordBatch, long[]> column = v6 ? this::highs : this::lows;
    int shift = (v6 ? Long.SIZE : Integer.SIZE) - Character.SIZE;
    BitSet blocks = blocksOf(others, v6, shift);
    return blocks.get((int) (column.apply(batch)[row] >>> shift))
        ? narrowLikeness(batch, row, interval)
        : List.of(new Likeness.OutsideSet(column, shift, blocks));
  }

  private long[] highs(RecordBatch batch) {
    return source ? batch.srcHigh : batch.dstHigh;
  }

  private long[] lows(RecordBatch batch) {
    return source ? batch.srcLow : batch.dstLow;
  }

  /** The widest prefix around the example that lies within its interval. */
  @Override
  public List<Likeness> narrowLikeness(RecordBatch batch, int row, int interval) {
    boolean v6 = Header.isV6(batch.header[row]);
    long high = highs(batch)[row];
    long low = lows(batch)[row];
    int end = v6 ? intervals() : v4Intervals;
    for (int length = 0; ; length++) {
      long highMask = Prefix.highMask(v6, length);
      long lowMask = Prefix.lowMask(v6, length);
      Point first = Point.of(high & highMask, low & lowMask);
      Point last =
          v6 ? Point.of(high | ~highMask, low | ~lowMask) : Point.of(0, low | (~lowMask & V4));
      if (beginsBy(interval, first.high, first.low)
          && (interval + 1 == end || !beginsBy(interval + 1, last.high, last.low))) {
        return Stream.of(
                new Likeness.SameBits(this::highs, highMask, high),
                new Likeness.SameBits(this::lows, lowMask, low))
            .filter(same -> same.mask() != 0)
            .map(Likeness.class::cast)
            .toList();
      }
    }
  }

  /** The blocks of one family that any of these intervals reaches into. */
  private BitSet blocksOf(BitSet some, boolean v6, int shift) {
    BitSet blocks = new BitSet(Likeness.OutsideSet.VALUES);
    long[] starts = v6 ? startHighs : startLows;
    int end = v6 ? intervals() : v4Intervals;
    for (int at = some.nextSetBit(v6 ? v4Intervals : 0);
        at >= 0 && at < end;
        at = some.nextSetBit(at + 1)) {
      int until = Likeness.OutsideSet.VALUES;
      if (at + 1 < end) {
        long next = starts[at + 1] ^ Long.MIN_VALUE;
        boolean divides = next << -shift != 0 || (v6 && startLows[at + 1] != Long.MIN_VALUE);
        until = (int) (next >>> shift) + (divides ? 1 : 0);
      }
      blocks.set((int) ((starts[at] ^ Long.MIN_VALUE) >>> shift), until);
    }
    return blocks;
  }

  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    long[] highs = highs(batch);
    long[] lows = lows(batch);
    putV6Keys(highs, v6Base, v6Shift, from, to, numbers);
    putV4Keys(batch.header, lows, from, to, numbers);
    trie.lookUp(numbers, from, to);
    for (int i = 0, count = listUnsettled(numbers, from, to, rest); i < count; i++) {
      int row = rest[i];
      int end = Header.isV6(batch.header[row]) ? intervals() : v4Intervals;
      numbers[row] =
          search(highs[row] ^ Long.MIN_VALUE, lows[row] ^ Long.MIN_VALUE, ~numbers[row], end);
    }
  }

  private static void putV6Keys(long[] highs, long base, int shift, int from, int to, int[] keys) {
    for (int row = from; row < to; row++) {
      keys[row] = v6Key(highs[row], base, shift);
    }
  }

  private static void putV4Keys(long[] headers, long[] lows, int from, int to, int[] keys) {
    for (int row = from; row < to; row++) {
      int key = (int) lows[row] >>> 1;
      keys[row] = key ^ ((key ^ keys[row]) & -Header.family(headers[row]));
    }
  }

  private static int listUnsettled(int[] leaves, int from, int to, int[] rows) {
    for (int row = from; row < to; row++) {
      rows[row] = ~leaves[row] >> 31 | row;
    }
    return Lanes.keepNonNegative(rows, from, to, rows);
  }

  /** It gallops first, since a leaf usually holds only a few intervals. */
  private int search(long high, long low, int first, int end) {
    int at = first;
    int step = 1;
    while (at + step < end && beginsBy(at + step, high, low)) {
      at += step;
      step *= 2;
    }
    for (step /= 2; step > 0; step /= 2) {
      at += at + step < end && beginsBy(at + step, high, low) ? step : 0;
    }
    return at;
  }

  private boolean beginsBy(int interval, long high, long low) {
    return startHighs[interval] < high
        || (startHighs[interval] == high && startLows[interval] <= low);
  }
}
