package org.highwater.agent.count.sum;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.highwater.core.flow.CacheLinePadding;
import org.highwater.core.flow.Hashing;

/**
 * Where eviction passes absorb one measurement's light keys: cells of a few bits with no keys,
 * about eight to a counter. It is Estan and Varghese's multistage filter with conservative update,
 * but behind the table instead of before it, so that only a key without an entry touches it.
 *
 * <p>Each key has two cells, and all that it has lost is at most the lower of them. Nothing is
 * absorbed that would lift that above the <em>maximum undercount</em>, which is thus the slack.
 * Misra and Gries need a counter for each maximum undercount's worth of light traffic; this needs
 * about a third of one.
 */
final class CountMinFilter extends CacheLinePadding {
  /**
   * Cells for each maximum undercount's worth of light traffic. With fewer, light keys find theirs
   * full. Counters were flat from 1.6 to 2.2 (journal/light-keys.md).
   */
  private static final double SPARSENESS = 1.9;

  /** A change of size blurs neighbouring cells, so it should be rare. Chosen by judgement. */
  private static final double GROWTH = 1.3;

  /**
   * The unit is fine enough for a cell to take so many counts, however large they usually are.
   * Chosen by judgement.
   */
  private static final int MIN_COUNTS = 16;

  /** The usual count is a moving mean over about so many. Chosen by judgement. */
  private static final int MEAN_OVER = 128;

  /** A cell must fit one read of an int, wherever in a byte it begins. */
  private static final int MAX_BITS = 16;

  /** At 8 bits each, these are about all of a switch's counters. */
  private static final int MAX_CELLS = 1 << 19;

  /**
   * Cells that use this part of their room are clogged. In steady traffic they use about 0.7. At
   * 0.7 a busy switch of {@code kestrel} sends 4% more, and at 0.9 some bursts go unnoticed.
   */
  private static final double CLOGGED_PART = 0.85;

  /** Cells fill evenly, so a few tell how full all are. */
  private static final int SAMPLED_CELLS = 32;

  /** Its fields. */
  private static final int OWN_COUNTERS = 4;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** Ends with enough padding for any cell to be read as an int. */
  private byte[] packed = {};

  private int cells;
  private byte bits;

  /** Cells count in units of 2 to the power of this. */
  private byte shift;

  private long maxUndercount;

  /** The mean cell when the cells were last found clogged; 0 if they never were. */
  private long baseline;

  /** All that has been absorbed since then, as rounded up. */
  private float absorbed;

  /** A moving mean of the counts absorbed. */
  private float usualCount;

  int counters() {
    return cells == 0 ? 0 : OWN_COUNTERS + packed.length / Long.BYTES;
  }

  /** The most that any key has lost here. */
  long maxUndercount() {
    return maxUndercount;
  }

  /**
   * Gets ready to take some light entries, up to about this maximum undercount.
   *
   * @param allowed no less than the maximum undercount so far
   * @param light the entries' counts together
   * @return false if those counters are too few, and nothing may be absorbed
   */
  boolean raiseMaxUndercount(long allowed, long light, int entries, int mostCounters) {
    @SuppressWarnings({"NarrowCalculation", "LongFloatConversion"}) // Whole counts, rounded down.
    long mean = (long) Math.min(allowed / MIN_COUNTS, cells == 0 ? light / entries : usualCount);
    usualCount = mean;
    double wanted = cellsWanted(allowed, light, entries);
    boolean sized = wanted <= cells && cells - Long.SIZE <= wanted * GROWTH * GROWTH;
    boolean fine = shift == 0 || mean >= 1L << shift || bits >= MAX_BITS;
    boolean overflows = allowed >> shift >= 1L << bits;
    if (!sized || !fine || overflows) {
      // Counts are rounded up to units, so a finer unit saves cells and a coarser one bits.
      int newShift = Math.max(lengthOf(mean / 4), lengthOf(allowed) - MAX_BITS);
      int newBits = lengthOf(unitsIn(allowed, newShift));
      long room = ((long) (mostCounters - OWN_COUNTERS) * Long.SIZE - Integer.SIZE) / newBits;
      long newCells =
          Math.min(room, sized ? cells : (long) Math.min(MAX_CELLS, GROWTH * wanted + 1));
      if (newCells <= 0) {
        return false;
      }
      repack((int) newCells, newBits, newShift);
    }
    maxUndercount = Math.max(maxUndercount, allowed >> shift << shift);
    return true;
  }

  /**
   * New cells are as full as those that they replace, so more cells help only with the room that is
   * left above them. That matters once the maximum undercount has run ahead of the light traffic,
   * as after a heavy key's burst: the few cells of that time are then full to the top.
   */
  private double cellsWanted(long allowed, long light, int entries) {
    long meanCell = meanCell();
    if (meanCell - baseline > CLOGGED_PART * (allowed - baseline)) {
      baseline = meanCell;
      absorbed = 0;
    }
    double room = Math.max(1, allowed - baseline);
    return SPARSENESS * (absorbed / room + Math.min(entries, light / room));
  }

  private long meanCell() {
    int sampled = Math.min(cells, SAMPLED_CELLS);
    long units = 0;
    for (int cell = 0; cell < sampled; cell++) {
      units += read(cell * cells / sampled);
    }
    return (long) Math.scalb((double) units / Math.max(1, sampled), shift);
  }

  /** Rounded up. */
  private static long unitsIn(long amount, int shift) {
    return ((amount - 1) >> shift) + 1;
  }

  private static int lengthOf(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Each new cell takes the highest of the old ones whose keys it may get, rounded up. */
  private void repack(int newCells, int newBits, int newShift) {
    int words = (newCells * newBits + Integer.SIZE - 1) / Long.SIZE + 1;
    byte[] next = new byte[words * Long.BYTES];
    for (int cell = 0; cell < newCells && cells > 0; cell++) {
      long lost = 0;
      int last = (int) (((cell + 1L) * cells - 1) / newCells);
      for (int from = (int) ((long) cell * cells / newCells); from <= last; from++) {
        lost = Math.max(lost, (long) read(from) << shift);
      }
      int at = cell * newBits;
      int units = (int) unitsIn(Math.min(maxUndercount, lost), newShift);
      INTS.set(next, at >>> 3, (int) INTS.get(next, at >>> 3) | units << (at & 7));
    }
    packed = next;
    cells = newCells;
    bits = (byte) newBits;
    shift = (byte) newShift;
  }

  /** Takes the whole count if the key's cells have room for it, and returns what is left. */
  long absorb(long keyHash, long count) {
    byte[] bytes = packed;
    int width = bits;
    int mask = (1 << width) - 1;
    long units = unitsIn(count, shift);
    int first = Hashing.index(keyHash, cells) * width;
    int second = Hashing.index(keyHash << 32, cells) * width;
    int firstWord = (int) INTS.get(bytes, first >>> 3);
    int inFirst = firstWord >>> (first & 7) & mask;
    int inSecond = (int) INTS.get(bytes, second >>> 3) >>> (second & 7) & mask;
    long lost = Math.min(inFirst, inSecond) + units;
    if (lost > maxUndercount >> shift) {
      return count;
    }
    INTS.set(bytes, first >>> 3, firstWord + (atLeastZero((int) lost - inFirst) << (first & 7)));
    // Read again, as the two cells may share bytes, or be one.
    int secondWord = (int) INTS.get(bytes, second >>> 3);
    int lack = atLeastZero((int) lost - (secondWord >>> (second & 7) & mask));
    INTS.set(bytes, second >>> 3, secondWord + (lack << (second & 7)));
    absorbed += (float) (units << shift);
    usualCount += (count - usualCount) / MEAN_OVER;
    return 0;
  }

  private static int atLeastZero(int value) {
    return value & ~(value >> 31);
  }

  private int read(int cell) {
    int at = cell * bits;
    return (int) INTS.get(packed, at >>> 3) >>> (at & 7) & (1 << bits) - 1;
  }
}
