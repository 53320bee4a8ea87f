package org.highwater.agent.count.sum;

import java.util.function.IntUnaryOperator;

/** Numbers of tokens, packed into words at 4 or 8 bits each. All begin at 0. */
final class TokenArray {
  private final long[] words;
  private final int bits;
  private final int size;

  TokenArray(int words, int bits) {
    this.words = new long[words];
    this.bits = bits;
    size = words * (Long.SIZE / bits);
  }

  int words() {
    return words.length;
  }

  int bits() {
    return bits;
  }

  int size() {
    return size;
  }

  /** The most tokens that a bucket holds. */
  int capacity() {
    return (1 << bits) - 1;
  }

  int get(int bucket) {
    int at = bucket * bits;
    return (int) (words[at >>> 6] >>> at) & capacity();
  }

  /**
   * Leaves at most so many tokens. Whether it had more is as good as random, so nothing branches.
   */
  void lower(int bucket, int most) {
    int at = bucket * bits;
    int excess = get(bucket) - most;
    words[at >>> 6] -= (long) (excess & ~(excess >> 31)) << at;
  }

  /** Adds to every bucket, up to the capacity. */
  void addToAll(long tokens) {
    // Every other bucket is done at once, and carries into the gap beside it.
    long ones = bits == Byte.SIZE ? 0x0001_0001_0001_0001L : 0x0101_0101_0101_0101L;
    long evens = ones * capacity();
    long more = ones * Math.min(tokens, capacity());
    long[] all = words;
    for (int i = 0; i < all.length; i++) {
      all[i] = addToEvens(all[i], more, evens) | addToEvens(all[i] >>> bits, more, evens) << bits;
    }
  }

  private long addToEvens(long word, long more, long evens) {
    long sums = (word & evens) + more;
    long carries = sums & ~evens;
    return (sums | (carries - (carries >>> bits))) & evens;
  }

  /** Lowers each bucket to a function of its tokens. */
  void lowerAll(IntUnaryOperator kept) {
    for (int bucket = 0; bucket < size; bucket++) {
      lower(bucket, kept.applyAsInt(get(bucket)));
    }
  }

  /**
   * Divides the same range of hashes anew. Each bucket gets the fewest tokens of those it overlaps.
   *
   * @param newBits no fewer than these have
   */
  TokenArray resized(int newWords, int newBits) {
    if (newWords == words.length && newBits == bits) {
      return this;
    }
    TokenArray next = new TokenArray(newWords, newBits);
    int from = 0;
    for (int bucket = 0; bucket < next.size; bucket++) {
      long end = (bucket + 1L) * size;
      int fewest = get(from);
      while ((from + 1L) * next.size < end) {
        fewest = Math.min(fewest, get(++from));
      }
      from += (from + 1L) * next.size == end ? 1 : 0;
      int at = bucket * newBits;
      next.words[at >>> 6] |= (long) fewest << at;
    }
    return next;
  }
}
