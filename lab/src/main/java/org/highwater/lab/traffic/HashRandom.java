package org.highwater.lab.traffic;

/** Randomness without state: each draw is a hash of what it is for. */
final class HashRandom {
  static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private HashRandom() {}

  /** The finaliser of SplitMix64. */
  static long mix(long value) {
    long z = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
    z = (z ^ z >>> 27) * 0x94D049BB133111EBL;
    return z ^ z >>> 31;
  }

  /** A cheaper mix for the work done on every record: both halves of a product, as in wyrand. */
  static long fold(long value) {
    long other = value ^ 0xE7037ED1A0B428DBL;
    return Math.multiplyHigh(value, other) ^ value * other;
  }

  static long of(long seed, long purpose) {
    return mix(seed + (purpose + 1) * GOLDEN);
  }

  static long of(long seed, long purpose, long index) {
    return of(of(seed, purpose), index);
  }

  /** In [0, 1). */
  static double fraction(long draw) {
    return (draw >>> 11) * 0x1p-53;
  }
}
