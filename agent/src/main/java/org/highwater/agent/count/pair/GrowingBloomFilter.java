package org.highwater.agent.count.pair;

import org.highwater.core.flow.Hashing;

/**
 * A Bloom filter with two probes, which can grow without forgetting. With a part f of its bits set,
 * it takes a new hash for one that it holds with the chance f².
 */
final class GrowingBloomFilter {
  private long[] words;
  private int ones;

  GrowingBloomFilter(int counters) {
    words = new long[counters];
  }

  boolean contains(long hash) {
    return holds(hash) != 0;
  }

  /** 1 or 0, for a caller that must not branch. */
  int holds(long hash) {
    int first = bitOf(hash);
    int second = bitOf(Hashing.draw(hash, 1));
    return (int) (words[first >>> 6] >>> first & words[second >>> 6] >>> second & 1);
  }

  void add(long hash) {
    set(bitOf(hash));
    set(bitOf(Hashing.draw(hash, 1)));
  }

  /** With k times the bits, a draw falls on one of the k that took the place of its old one. */
  private int bitOf(long draw) {
    return (int) Math.multiplyHigh(draw >>> 1, 2L * bits());
  }

  private void set(int bit) {
    ones += (int) (~words[bit >>> 6] >>> bit & 1);
    words[bit >>> 6] |= 1L << bit;
  }

  /** Repeats each bit so many times. It then contains just what it did, and fills more slowly. */
  void stretch(int times) {
    long[] old = words;
    words = new long[times * old.length];
    ones = 0;
    for (int word = 0; word < old.length; word++) {
      for (long rest = old[word]; rest != 0; rest &= rest - 1) {
        int from = times * (Long.SIZE * word + Long.numberOfTrailingZeros(rest));
        for (int bit = from; bit < from + times; bit++) {
          set(bit);
        }
      }
    }
  }

  int counters() {
    return words.length;
  }

  int bits() {
    return Long.SIZE * words.length;
  }

  int ones() {
    return ones;
  }
}
