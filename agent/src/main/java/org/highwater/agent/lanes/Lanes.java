package org.highwater.agent.lanes;

import java.util.concurrent.atomic.AtomicBoolean;
import org.highwater.core.flow.Header;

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
   * Vectors make these loops up to nine times as fast. They are off by default, because they are
   * seventy times slower without the optimising compiler, as in unit tests. Any other process that
   * counts should have {@code --add-modules=jdk.incubator.vector}, and set this to {@code true}; or
   * to {@code on-demand}, which saves 5 MB until {@link #demandVectors}. journal/vector-loops.md
   * has the figures.
   */
  private static final String MODE = System.getProperty("highwater.vectors", "false");

  private static final AtomicBoolean AWAITS_DEMAND = new AtomicBoolean(MODE.equals("on-demand"));
  private static volatile boolean vectors = MODE.equals("true") && VectorLanes.areFast();

  private Lanes() {}

  /** Returns at once. The loops change over when another thread has had the new ones compiled. */
  public static void demandVectors() {
    if (AWAITS_DEMAND.getAndSet(false)) {
      Thread.ofPlatform().daemon().name("vector-warm-up").start(Lanes::changeOver);
    }
  }

  /** Whether some link of this process has turned out fast, where vectors are on demand. */
  public static boolean wereVectorsDemanded() {
    return MODE.equals("on-demand") && !AWAITS_DEMAND.get();
  }

  private static void changeOver() {
    if (VectorLanes.areFast()) {
      VectorLanes.warmUp();
      vectors = true;
    }
  }

  /** So many items take no longer than one. */
  public static int width() {
    return vectors ? VectorLanes.width() : 1;
  }

  /**
   * Copies the items that are not negative to the start of {@code out}, and returns their count.
   */
  public static int keepNonNegative(int[] items, int from, int to, int[] out) {
    return keep(items, from, to, 0, -1, 0, out, 0);
  }

  /** Lists the rows of IPv6 among {@code [from, to)}, and returns their count. */
  public static int listV6(long[] headers, int from, int to, int[] rows) {
    for (int row = from; row < to; row++) {
      rows[row] = (Header.family(headers[row]) - 1) | row;
    }
    return keepNonNegative(rows, from, to, rows);
  }

  /**
   * Appends {@code item & mask | tag} for each item that is at least {@code least}.
   *
   * @param out may be {@code items}, if {@code at} is not beyond {@code from}
   * @return the new end of {@code out}
   */
  public static int keep(
      int[] items, int from, int to, int least, int mask, int tag, int[] out, int at) {
    if (vectors) {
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
    if (vectors) {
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
