package org.highwater.agent.count;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.core.flow.Hashing;

/**
 * Where sweeps pour light keys' counts: for each sum measurement, one-byte cells with no keys, and
 * so eight to a counter. It is Estan and Varghese's multistage filter with conservative update, but
 * behind the table instead of before it, so that a record never touches it.
 *
 * <p>Each key has two cells, and all that it has lost is at most the lower of them. Nothing is
 * poured that would lift that above the measurement's <em>depth</em>, which is thus its slack.
 * Misra and Gries need a counter for each depth's worth of light traffic; this needs about a
 * quarter of one.
 */
final class Sieve {
  private static final int CELL_VALUES = 256;

  /** Cells for each depth's worth of light traffic. With fewer, light keys find theirs full. */
  private static final double SPARSENESS = 1.9;

  /** A change of size blurs neighbouring cells, so it should be rare. */
  private static final double GROWTH = 1.3;

  private static final byte[] NONE = {};

  private final SplittableRandom random;
  private byte[][] cells = {};

  /** Cells count in units of 2 to the power of this. */
  private byte[] shifts;

  /** The depth in those units. */
  private byte[] brims;

  private boolean[] atRandom;
  private float[] poured;
  private int counters;

  Sieve(SplittableRandom random) {
    this.random = random;
  }

  void open(int slots) {
    cells = new byte[slots][];
    Arrays.fill(cells, NONE);
    shifts = new byte[slots];
    brims = new byte[slots];
    atRandom = new boolean[slots];
    poured = new float[slots];
    counters = 0;
  }

  int counters() {
    return counters;
  }

  int counters(int slot) {
    return cells[slot].length / Long.BYTES;
  }

  /** The most that any key has lost here. */
  long depth(int slot) {
    return (brims[slot] & 0xffL) << shifts[slot];
  }

  /** What cells count in at this depth. */
  static long unitAt(long depth) {
    return Math.max(1, 2 * Long.highestOneBit(depth / CELL_VALUES));
  }

  /** How many counters the slot should have, to take this much more at this depth. */
  int countersFor(int slot, long light, long depth) {
    double wanted = SPARSENESS * ((double) poured[slot] + light) / depth / Long.BYTES;
    int held = counters(slot);
    boolean fits = wanted <= held && held - 1 <= wanted * GROWTH * GROWTH;
    return fits ? held : (int) Math.ceil(Math.min(1 << 16, GROWTH * wanted));
  }

  /** Each new cell takes the highest of the old ones whose keys it may get. */
  void resize(int slot, int newCounters) {
    byte[] old = cells[slot];
    byte[] next = new byte[newCounters * Long.BYTES];
    for (int cell = 0; cell < next.length && old.length > 0; cell++) {
      int last = (int) (((cell + 1L) * old.length - 1) / next.length);
      for (int from = (int) ((long) cell * old.length / next.length); from <= last; from++) {
        next[cell] = (byte) Math.max(next[cell] & 0xff, old[from] & 0xff);
      }
    }
    counters += newCounters - counters(slot);
    cells[slot] = next;
    if (newCounters == 0) {
      // What keys have lost is forgotten, so any further depth is paid for anew.
      shifts[slot] = 0;
      brims[slot] = 0;
      poured[slot] = 0;
    }
  }

  /**
   * Lets a slot that has cells be poured into up to about this depth, which is no less than before.
   *
   * @param rounding whether counts are rounded to units at random, or else upwards
   */
  void deepen(int slot, long depth, boolean rounding) {
    int shift = Long.numberOfTrailingZeros(unitAt(depth));
    int more = Math.min(Byte.SIZE, shift - shifts[slot]);
    byte[] own = cells[slot];
    for (int cell = 0; more > 0 && cell < own.length; cell++) {
      own[cell] = (byte) ((own[cell] & 0xff) + (1 << more) - 1 >> more);
    }
    shifts[slot] = (byte) shift;
    brims[slot] = (byte) (depth >> shift);
    atRandom[slot] = rounding;
  }

  /** Until it is deepened again. Each sweep that rounds at random has to be paid for. */
  void roundUpwards() {
    Arrays.fill(atRandom, false);
  }

  /** Takes the whole count, if the key's cells have room for it. */
  boolean pour(int slot, long keyHash, long count) {
    int shift = shifts[slot];
    long units = (count - 1 >> shift) + 1;
    byte[] own = cells[slot];
    int first = Hashing.index(keyHash, own.length);
    int second = Hashing.index(keyHash << 32, own.length);
    int inFirst = own[first] & 0xff;
    int inSecond = own[second] & 0xff;
    int lost = Math.min(inFirst, inSecond);
    if (lost + units > (brims[slot] & 0xff)) {
      return false;
    }
    if (atRandom[slot]) {
      units = count + (random.nextLong() & (1L << shift) - 1) >> shift;
    }
    own[first] = (byte) Math.max(inFirst, lost + units);
    own[second] = (byte) Math.max(inSecond, lost + units);
    poured[slot] += (float) (units << shift);
    return true;
  }
}
