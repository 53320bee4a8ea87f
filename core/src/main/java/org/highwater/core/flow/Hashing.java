package org.highwater.core.flow;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Keyed hashes. What traffic chooses goes through {@link #term} wherever a collision would change
 * an answer, as its chance is then proven. The folded products, as in wyhash, are for table indexes
 * and for words that are random already: {@code (a, b)} and {@code (-a, -b)} fold alike, and
 * traffic can bring that about without knowing a secret.
 */
public final class Hashing {
  private static final long ODD_A = 0x9e3779b97f4a7c15L;
  private static final long ODD_B = 0xd6e8feb86659fd93L;

  private Hashing() {}

  /**
   * The upper half of the word times a 128-bit secret (Dietzfelbinger's multiply-shift). Added up
   * over the words of an input, each with a secret of its own, two different inputs give the same
   * sum with a chance of at most 2⁻⁶³. A word of 0 adds nothing.
   */
  public static long term(long word, long secretHigh, long secretLow) {
    return word * secretHigh + Math.multiplyHigh(word, secretLow);
  }

  /**
   * Stands in for {@link #term} where one word is all that differs: as a keyed bijection it has no
   * collisions, and it needs no wide product. A word of 0 gives 0.
   */
  public static long permute(long word, long secretA, long secretB) {
    long product = word * (secretA | 1);
    return (product ^ product >>> 32) * (secretB | 1);
  }

  /** A bijection (Stafford's Mix13), which hides that a sum of terms is linear in its input. */
  public static long scramble(long sum) {
    long hash = (sum ^ sum >>> 30) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ hash >>> 27) * 0x94d049bb133111ebL;
    return hash ^ hash >>> 31;
  }

  /** A draw from the stream that SplittableRandom makes of a seed, by its place from 1. */
  public static long draw(long seed, long place) {
    return scramble(seed + drawStep(place));
  }

  /** What a draw's place adds to its seed. */
  public static long drawStep(long place) {
    return place * ODD_A;
  }

  /**
   * Takes one more word into a hash that has no secret. It is a bijection of either argument, so no
   * word makes it forget those before.
   */
  public static long chain(long hash, long word) {
    return scramble(scramble(hash + ODD_A) + word);
  }

  /**
   * Each argument must already be XORed with a secret of its own, since a 0 in either erases the
   * other. Without secrets, use {@link #chain}.
   */
  public static long mix(long a, long b) {
    return fold(fold(a, b) ^ ODD_A, ODD_B);
  }

  /** One round: enough for a table's index, not for sampling. */
  public static long fold(long a, long b) {
    return a * b ^ Math.multiplyHigh(a, b);
  }

  /** An index in {@code [0, size)} from the hash's upper half. */
  public static int index(long hash, int size) {
    return (int) (((hash >>> 32) * size) >>> 32);
  }

  /** The first 64 bits of SHA-256. Unlike the others here it is cryptographic, and slow. */
  public static long digest(byte[] input) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(input)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
