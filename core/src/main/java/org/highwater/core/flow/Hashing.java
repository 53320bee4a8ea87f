package org.highwater.core.flow;

/**
 * The keyed mixer behind pair sampling and every hash table. It is a folded 128-bit product, as in
 * wyhash, but with a secret on both factors: library versions keep one factor's constant public,
 * which gives inputs that collide under every seed.
 */
public final class Hashing {
  private static final long ODD_A = 0x9e3779b97f4a7c15L;
  private static final long ODD_B = 0xd6e8feb86659fd93L;

  private Hashing() {}

  /** Each argument should already be XORed with a secret of its own. */
  public static long mix(long a, long b) {
    return fold(fold(a, b) ^ ODD_A, ODD_B);
  }

  /** One round: enough for a table's index, not for sampling. */
  public static long fold(long a, long b) {
    return a * b ^ Math.multiplyHigh(a, b);
  }

  /** An index in {@code [0, size)} from the hash's upper half. */
  public static int index(long hash, int size) {
    return (int) ((hash >>> 32) * size >>> 32);
  }
}
