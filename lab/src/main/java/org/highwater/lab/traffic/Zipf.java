package org.highwater.lab.traffic;

/**
 * Draws ranks with a chance that falls as a power of the rank, by interpolating in a table of the
 * inverse distribution function. The table fits the first-level cache and a draw has no branch.
 */
final class Zipf {
  private static final int CELLS = 1024;
  private static final int FRACTION_BITS = 10;

  private final int[] quantiles = new int[CELLS + 1];

  /** At most 2^20 ranks, and an exponent above 1. */
  Zipf(int ranks, double exponent) {
    double span = StrictMath.pow(ranks + 1, 1 - exponent) - 1;
    for (int cell = 0; cell <= CELLS; cell++) {
      double rank = StrictMath.pow(1 + span * cell / CELLS, 1 / (1 - exponent)) - 1;
      quantiles[cell] = (int) (rank * (1 << FRACTION_BITS));
    }
  }

  /** A rank from 0, given 26 random bits. Higher bits are ignored. */
  int rank(int bits) {
    int cell = bits >>> 16 & CELLS - 1;
    int low = quantiles[cell];
    return (low + (int) (((long) (quantiles[cell + 1] - low) * (bits & 0xffff)) >>> 16))
        >>> FRACTION_BITS;
  }

  /** For at most 256 ranks: a table that 12 random bits index, which saves the interpolation. */
  byte[] smallRanks() {
    byte[] ranks = new byte[1 << 12];
    for (int i = 0; i < ranks.length; i++) {
      ranks[i] = (byte) rank(i << 14);
    }
    return ranks;
  }
}
