package org.highwater.agent.lanes;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static org.highwater.agent.lanes.Lanes.BELOW_CUT;
import static org.highwater.agent.lanes.Lanes.ROW;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** The loops of {@link Lanes}, a vector at a time. */
final class VectorLanes {
  private static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_PREFERRED.length() > Lanes.PADDING
          ? IntVector.SPECIES_512
          : IntVector.SPECIES_PREFERRED;

  private static final int[] PLACES = IntStream.range(0, Lanes.PADDING).toArray();

  private static final int WARM_UP_CALLS = 50_000;

  private VectorLanes() {}

  /**
   * SSE and NEON cannot compress a vector, and the JDK's stand-in is 15 times a plain loop's time.
   */
  static boolean areFast() {
    return INTS.vectorBitSize() >= 256;
  }

  /** Takes every branch, often enough to be compiled and long enough for that to end. */
  static void warmUp() {
    int[] starts = {0, 3, 9, 40};
    int[] items = IntStream.range(0, 256 + Lanes.PADDING).map(i -> i % 3 << 8).toArray();
    int[] out = new int[items.length];
    for (int call = 0; call < WARM_UP_CALLS; call++) {
      keep(items, 0, call % 257, 1, -1, 0, out, 0);
      expand(items, 0, call % 16, starts, items, items, out, 0);
    }
  }

  static int width() {
    return INTS.length();
  }

  static int keep(int[] items, int from, int to, int least, int mask, int tag, int[] out, int at) {
    int end = at;
    for (int i = from; i < to; i += INTS.length()) {
      IntVector some = IntVector.fromArray(INTS, items, i);
      VectorMask<Integer> passing =
          some.compare(GE, least).and(IntVector.fromArray(INTS, PLACES, 0).lt(to - i));
      some.and(mask).or(tag).compress(passing).intoArray(out, end);
      end += passing.trueCount();
    }
    return end;
  }

  static int expand(
      int[] hits, int from, int to, int[] starts, int[] tests, int[] levels, int[] out, int at) {
    int end = at;
    for (int i = from; i < to; i++) {
      int row = hits[i] & ROW;
      int place = starts[hits[i] >>> 8];
      int last = starts[(hits[i] >>> 8) + 1];
      do {
        IntVector some = IntVector.fromArray(INTS, tests, place);
        VectorMask<Integer> passing =
            IntVector.broadcast(INTS, levels[row])
                .lanewise(LSHL, some)
                .or(BELOW_CUT)
                .compare(GE, some)
                .and(IntVector.fromArray(INTS, PLACES, 0).lt(last - place));
        some.and(BELOW_CUT & ~ROW).or(row).compress(passing).intoArray(out, end);
        end += passing.trueCount();
        // Not a counted loop, whose preamble would cost more than its usual single turn.
        place = Math.min(last, place + INTS.length());
      } while (place != last);
    }
    return end;
  }
}
