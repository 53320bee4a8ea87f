package org.highwater.aggregation.rows;

import org.highwater.core.flow.Hashing;

/**
 * A seeded hash of packed keys. It only picks partitions, buckets and table cells, so a collision
 * costs time and nothing else.
 */
public final class KeyHash {
  private static final long ODD = 0x9e3779b97f4a7c15L;

  private KeyHash() {}

  public static long of(long seed, long[] key, int from, int words) {
    long hash = Hashing.fold(key[from] ^ seed, ODD);
    for (int word = 1; word < words; word++) {
      hash = Hashing.fold(hash ^ key[from + word], ODD);
    }
    return hash * ODD;
  }

  /** The same, for a key of one word. */
  public static long of(long seed, long key) {
    return Hashing.fold(key ^ seed, ODD) * ODD;
  }
}
