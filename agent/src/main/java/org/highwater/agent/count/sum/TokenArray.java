package org.highwater.agent.count.sum;

import java.util.function.IntUnaryOperator;
import org.highwater.core.flow.Hashing;

/** Numbers of tokens, packed into words at 4 or 8 bits each. All begin at 0. */
final class TokenArray {
  static final int FEW_BITS = 4;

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
    return get(words, bits, bucket);
  }

  private static int get(long[] words, int bits, int bucket) {
    int at = bucket * bits;
    return (int) (words[at >>> 6] >>> at) & ((1 << bits) - 1);
  }

  /** A key's two buckets. */
  static int firstOf(long keyHash, int size) {
    return Hashing.index(keyHash, size);
  }

  static int secondOf(long keyHash, int size) {
    return Hashing.index(keyHash << 32, size);
  }

  /**
   * Leaves at most so many tokens. Whether it had more is as good as random, so nothing branches.
   */
  void lower(int bucket, int most) {
    subtract(words, bits, bucket, get(bucket) - most);
  }

  private static void subtract(long[] words, int bits, int bucket, int excess) {
    int at = bucket * bits;
    words[at >>> 6] -= (long) (excess & ~(excess >> 31)) << at;
  }

  /**
   * Takes tokens from the fuller of two buckets, and leaves the other no more. False if it lacks
   * them.
   */
  boolean take(int first, int second, int tokens) {
    return take(words, bits, first, second, tokens);
  }

  private static boolean take(long[] words, int bits, int first, int second, int tokens) {
    int inFirst = get(words, bits, first);
    int left = Math.max(inFirst, get(words, bits, second)) - tokens;
    if (left < 0) {
      return false;
    }
    subtract(words, bits, first, inFirst - left);
    // The two may be one bucket.
    subtract(words, bits, second, get(words, bits, second) - left);
    return true;
  }

  /**
   * Takes a token for each key, for as long as it has this weight and there is one, and returns
   * where it stopped. Its speed comes from a constant width, so it takes none from wider buckets.
   */
  int takeOneEach(long[] keyHashes, long[] weights, long weight, int from, int to) {
    long[] all = words;
    int buckets = size;
    int at = from;
    while (bits == FEW_BITS
        && at < to
        && weights[at] == weight
        && take(
            all, FEW_BITS, firstOf(keyHashes[at], buckets), secondOf(keyHashes[at], buckets), 1)) {
      at++;
    }
    return at;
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
