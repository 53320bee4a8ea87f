package org.highwater.core.list;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Prefix;
import org.jspecify.annotations.Nullable;

/**
 * Finds the label number of an address's longest matching prefix. Immutable.
 *
 * <p>The prefixes cut each family's addresses into at most twice as many intervals, each with one
 * label, and a look-up is a binary search over their starts. For IPv4 a table by the leading bits
 * first narrows the search, as in DXR (Zec, Rizzo and Mikuc, 2012). An IPv4 prefix takes 16 bytes
 * and that table at most 256 kB. An IPv6 prefix takes 24 bytes, or 40 if any is longer than /64.
 */
public final class LabelTable {
  /** The number of an address that no prefix contains. */
  public static final int NONE = 0;

  /** At most 65,536 entries of 4 bytes, so that the first table stays in a core's cache. */
  private static final int MAX_LEADING_BITS = 16;

  private final V4Intervals v4;
  private final V6Intervals v6;

  private LabelTable(V4Intervals v4, V6Intervals v6) {
    this.v4 = v4;
    this.v6 = v6;
  }

  /**
   * Writes the label numbers of many records' sources or destinations. The IPv6 searches go in
   * step, so that their cache misses overlap.
   *
   * @param listed working space
   */
  public void labelsOf(
      RecordBatch batch, int from, int to, boolean source, int[] numbers, int[] listed) {
    long[] highs = source ? batch.srcHigh : batch.dstHigh;
    long[] lows = source ? batch.srcLow : batch.dstLow;
    int count = 0;
    for (int row = from; row < to; row++) {
      int family = Header.family(batch.header[row]);
      numbers[row] = v4.labelOf((int) lows[row] & family - 1);
      listed[count] = row;
      count += family;
    }
    v6.labelsOf(highs, lows, listed, count, numbers);
  }

  /** Of a record's source or destination. */
  public int labelOf(RecordBatch batch, int row, boolean source) {
    long[] highs = source ? batch.srcHigh : batch.dstHigh;
    long[] lows = source ? batch.srcLow : batch.dstLow;
    return labelOf(Header.isV6(batch.header[row]), highs[row], lows[row]);
  }

  /** The address is given as in a {@link Prefix}. */
  public int labelOf(boolean isV6, long high, long low) {
    return isV6 ? v6.labelOf(high, low) : v4.labelOf((int) low);
  }

  /** Gives the numbers in both tables wherever an interval of either starts. */
  void compareWith(LabelTable other, BiConsumer<Integer, Integer> hereAndThere) {
    for (LabelTable each : List.of(this, other)) {
      for (int at = 0; at < each.v4.size; at++) {
        int start = (int) (each.v4.entries[at] >>> 31);
        hereAndThere.accept(v4.labelOf(start), other.v4.labelOf(start));
      }
      for (int at = 0; at < each.v6.size; at++) {
        long high = each.v6.highs[at];
        long low = each.v6.lowAt(at);
        hereAndThere.accept(v6.labelOf(high, low), other.v6.labelOf(high, low));
      }
    }
  }

  /** Takes prefixes in {@link Prefix#WIDEST_FIRST_BY_ADDRESS} order. */
  static final class Builder {
    private record Enclosing(Prefix prefix, int label) {}

    private final V4Intervals v4;
    private final V6Intervals v6;

    /** The prefixes that contain the last one, with that one on top. */
    private final ArrayDeque<Enclosing> open = new ArrayDeque<>();

    Builder(int v4Prefixes, int v6Prefixes) {
      v4 = new V4Intervals(v4Prefixes);
      v6 = new V6Intervals(v6Prefixes);
    }

    void add(Prefix prefix, int label) {
      while (!open.isEmpty()
          && !open.peek().prefix.contains(prefix.v6(), prefix.high(), prefix.low())) {
        closeInnermost();
      }
      (prefix.v6() ? v6 : v4).begin(highOf(prefix), prefix.v6() ? prefix.low() : 0, label);
      open.push(new Enclosing(prefix, label));
    }

    /** The addresses after it go back to the label of the prefix around it. */
    private void closeInnermost() {
      Prefix prefix = open.pop().prefix;
      long low = ((prefix.v6() ? prefix.low() : 0) | ~Prefix.lowMask(true, prefix.length())) + 1;
      long high = (highOf(prefix) | ~Prefix.highMask(true, prefix.length())) + (low == 0 ? 1 : 0);
      boolean endsTheFamily = (high | low) == 0;
      if (!endsTheFamily) {
        (prefix.v6() ? v6 : v4).begin(high, low, open.isEmpty() ? NONE : open.peek().label);
      }
    }

    /** An IPv4 address is taken as the leading bits of a 128-bit one. */
    private static long highOf(Prefix prefix) {
      return prefix.v6() ? prefix.high() : prefix.low() << 32;
    }

    LabelTable build() {
      while (!open.isEmpty()) {
        closeInnermost();
      }
      v4.index();
      return new LabelTable(v4, v6);
    }
  }

  /**
   * One family's intervals. There is room for the most that there can be, so that a switch never
   * holds a second copy.
   */
  private interface Intervals {
    /** Starts the next one, which replaces the last if that starts at the same address. */
    void begin(long high, long low, int label);
  }

  private static final class V4Intervals implements Intervals {
    /** Each {@code start << 31 | label}. */
    private final long[] entries;

    private int size = 1;

    /** The interval that each value of the leading bits begins in, and last the final interval. */
    @SuppressWarnings("NullAway.Init")
    private int[] first;

    private int shift;

    V4Intervals(int prefixes) {
      entries = new long[2 * prefixes + 1];
    }

    @Override
    public void begin(long high, long low, int label) {
      long start = high >>> 32;
      size -= entries[size - 1] >>> 31 == start ? 1 : 0;
      if (size == 0 || labelAt(size - 1) != label) {
        entries[size++] = start << 31 | label;
      }
    }

    void index() {
      int bits = Math.min(MAX_LEADING_BITS, 4 + Integer.SIZE - Integer.numberOfLeadingZeros(size));
      shift = Integer.SIZE - bits;
      first = new int[(1 << bits) + 1];
      for (int lead = 0, at = 0; lead < first.length; lead++) {
        while (at + 1 < size && entries[at + 1] >>> 31 <= (long) lead << shift) {
          at++;
        }
        first[lead] = at;
      }
    }

    int labelOf(int address) {
      int lead = address >>> shift;
      long highest = Integer.toUnsignedLong(address) << 31 | Integer.MAX_VALUE;
      int at = first[lead];
      for (int left = first[lead + 1] - at + 1; left > 1; left -= left / 2) {
        at += left / 2 & ~(int) ((highest - entries[at + left / 2]) >> 63);
      }
      return labelAt(at);
    }

    private int labelAt(int at) {
      return (int) entries[at] & Integer.MAX_VALUE;
    }
  }

  private static final class V6Intervals implements Intervals {
    private final long[] highs;

    /** Null while all are 0, as they are unless a prefix is longer than 64 bits. */
    private long @Nullable [] lows;

    private final int[] labels;
    private int size = 1;

    V6Intervals(int prefixes) {
      highs = new long[2 * prefixes + 1];
      labels = new int[highs.length];
    }

    @Override
    public void begin(long high, long low, int label) {
      size -= highs[size - 1] == high && lowAt(size - 1) == low ? 1 : 0;
      if (size == 0 || labels[size - 1] != label) {
        lows = lows == null && low != 0 ? new long[highs.length] : lows;
        if (lows != null) {
          lows[size] = low;
        }
        highs[size] = high;
        labels[size++] = label;
      }
    }

    int labelOf(long high, long low) {
      int at = 0;
      for (int left = size; left > 1; left -= left / 2) {
        at = advanced(at, left / 2, high);
      }
      return labelNear(at, high, low);
    }

    void labelsOf(long[] upper, long[] lower, int[] rows, int count, int[] numbers) {
      for (int i = 0; i < count; i++) {
        numbers[rows[i]] = 0;
      }
      for (int left = size; left > 1; left -= left / 2) {
        for (int i = 0; i < count; i++) {
          numbers[rows[i]] = advanced(numbers[rows[i]], left / 2, upper[rows[i]]);
        }
      }
      for (int i = 0; i < count; i++) {
        numbers[rows[i]] = labelNear(numbers[rows[i]], upper[rows[i]], lower[rows[i]]);
      }
    }

    /**
     * One step of a search by the upper half. It takes the borrow of an unsigned subtraction for a
     * branch.
     */
    private int advanced(int at, int step, long high) {
      long start = highs[at + step];
      return at + (step & ~(int) (((~high & start) | (~(high ^ start) & high - start)) >> 63));
    }

    /**
     * @param at the last interval whose start's upper half is not above the address's
     */
    private int labelNear(int at, long high, long low) {
      return labels[lows != null && highs[at] == high ? lastNotAbove(high, low, at) : at];
    }

    private int lastNotAbove(long high, long low, int last) {
      int at = 0;
      for (int left = last + 1; left > 1; left -= left / 2) {
        int probe = at + left / 2;
        at =
            highs[probe] != high || Long.compareUnsigned(requireNonNull(lows)[probe], low) <= 0
                ? probe
                : at;
      }
      return at;
    }

    private long lowAt(int at) {
      return lows == null ? 0 : lows[at];
    }
  }
}
