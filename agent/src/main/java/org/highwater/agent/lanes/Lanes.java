package org.highwater.agent.lanes;

/**
 * Loops that pick some items from a list. The JIT compiler turns the packet path's arithmetic into
 * vector instructions by itself, but not these, so {@link VectorLanes} has them in the Vector API.
 * The plain loops here define what they do.
 *
 * <p>Every array needs {@link #PADDING} places beyond its last item, which may be overwritten.
 */
public final class Lanes {
  /** The ints in the widest vector that is used. */
  public static final int PADDING = 16;

  /** The bits of a test below its cut. See {@link #expand}. */
  public static final int BELOW_CUT = (1 << 22) - 1;

  static final int ROW = 0xff;

  /**
   * The property makes these loops up to nine times as fast. It is off by default, because they are
   * seventy times slower where the optimising compiler is not used, as in unit tests. Set it, with
   * {@code --add-modules=jdk.incubator.vector}, for any other process that counts: switch.options
   * does. journal/vector-loops.md has the figures.
   */
  static final boolean VECTORS = Boolean.getBoolean("highwater.vectors") && VectorLanes.areFast();

  /** So many items take no longer than one. */
  public static final int WIDTH = VECTORS ? VectorLanes.width() : 1;

  private Lanes() {}

  /**
   * Copies the items that are not negative to the start of {@code out}, and returns their count.
   */
  public static int keepNonNegative(int[] items, int from, int to, int[] out) {
    return keep(items, from, to, 0, -1, 0, out, 0);
  }

  /**
   * Appends {@code item & mask | tag} for each item that is at least {@code least}.
   *
   * @param out may be {@code items}, if {@code at} is not beyond {@code from}
   * @return the new end of {@code out}
   */
  public static int keep(
      int[] items, int from, int to, int least, int mask, int tag, int[] out, int at) {
    if (VECTORS) {
      return VectorLanes.keep(items, from, to, least, mask, tag, out, at);
    }
    int end = at;
    for (int i = from; i < to; i++) {
      int item = items[i];
      out[end] = (item & mask) | tag;
      end += (int) ((least - 1L - item) >>> 63);
    }
    return end;
  }

  /**
   * Holds each hit, {@code list << 8 | row}, against the tests of its list. A test is {@code cut <<
   * 22 | slot << 8 | shift}, and is not negative. It passes if the row's levels, shifted left by so
   * much, reach its cut, and {@code slot << 8 | row} is then appended.
   *
   * @param starts where each list begins in {@code tests}, and where the last one ends
   * @return the new end of {@code out}
   */
  public static int expand(
      int[] hits, int from, int to, int[] starts, int[] tests, int[] levels, int[] out, int at) {
    if (VECTORS) {
      return VectorLanes.expand(hits, from, to, starts, tests, levels, out, at);
    }
    int end = at;
    for (int i = from; i < to; i++) {
      int row = hits[i] & ROW;
      int level = levels[row];
      int list = hits[i] >>> 8;
      for (int place = starts[list], last = starts[list + 1]; place < last; place++) {
        int test = tests[place];
        out[end] = (test & BELOW_CUT & ~ROW) | row;
        end += (test - (level << test | BELOW_CUT)) >>> 31;
      }
    }
    return end;
  }
}
