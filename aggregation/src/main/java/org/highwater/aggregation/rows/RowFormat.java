package org.highwater.aggregation.rows;

import java.util.Arrays;
import org.highwater.core.query.Prefix;

/**
 * The layout of one shape of a measurement's rows, in 64-bit words. A row is one decoded report: a
 * key, a value (the amount of a sum, or the coupon of a distinct count), and its <em>sender</em>,
 * which numbers the contribution that it came in. So any switch can be left out of an answer,
 * wherever sorting has put its rows.
 *
 * <pre>
 * NARROW   one word: an IPv4 key of up to 4 bytes, the value, and 12 bits of sender
 * V4       with such a key, a word for the key and the sender, and one for the value
 * V4, V6   otherwise the packed key, and a word with 40 bits of value and 24 of sender
 * + LONG   the packed key, a word for the value, and one for the sender
 * </pre>
 */
public final class RowFormat {
  static final int NARROW = 0;
  static final int V4 = 1;
  static final int V6 = 2;

  /** Is added to {@link #V4} or {@link #V6}. */
  static final int LONG = 2;

  static final int SHAPES = 5;

  /** The sender's bits in any row but a narrow one, and in a declaration. */
  static final int SENDER_BITS = 24;

  private static final int NARROW_SENDER_BITS = 12;

  /** The words of a row. */
  public final int stride;

  /** The words of its key, once that is taken out. */
  public final int keyWords;

  public final boolean v6;

  final int shape;
  final int keyBytes;

  final int keyShift;
  private final int valueAt;
  private final int valueShift;
  private final long valueMask;
  private final int senderAt;
  private final int senderMask;

  /** By word of the key, the bits that choose its position. */
  final long[] placingBits;

  RowFormat(int shape, int keyBytes) {
    this(shape, keyBytes, Byte.SIZE * keyBytes);
  }

  /**
   * @param placingLength keys that agree in so many of their first bits share a bucket
   */
  RowFormat(int shape, int keyBytes, int placingLength) {
    this.shape = shape;
    this.keyBytes = keyBytes;
    v6 = isV6(shape);
    keyWords = Schema.keyWords(keyBytes);
    placingBits = new long[keyWords];
    Arrays.setAll(
        placingBits,
        word -> Long.reverseBytes(Prefix.highMask(true, placingLength - Long.SIZE * word)));
    senderMask = (1 << (shape == NARROW ? NARROW_SENDER_BITS : SENDER_BITS)) - 1;
    if (shape == NARROW) {
      keyShift = Long.SIZE - Byte.SIZE * Math.clamp(keyBytes, 1, Integer.BYTES);
      valueAt = 0;
      senderAt = 0;
      valueShift = NARROW_SENDER_BITS;
      valueMask = (1L << (keyShift - valueShift)) - 1;
    } else {
      boolean shortKey = shape == V4 && keyBytes <= Integer.BYTES;
      keyShift = shortKey ? Integer.SIZE : 0;
      valueAt = keyWords;
      senderAt = shortKey ? 0 : shape > V6 ? keyWords + 1 : keyWords;
      valueShift = senderAt == valueAt ? SENDER_BITS : 0;
      valueMask = Long.MAX_VALUE & (-1L >>> valueShift);
    }
    stride = 1 + Math.max(valueAt, senderAt);
  }

  static boolean isV6(int shape) {
    return shape == V6 || shape == V6 + LONG;
  }

  /** The shape that has room for any row which does not {@link #fit} this one. */
  int widerShape() {
    return shape == NARROW ? V4 : shape + LONG;
  }

  boolean fit(long value, int sender) {
    return value <= valueMask && sender <= senderMask;
  }

  /** 0 if they {@link #fit}, and else 1. It has no branch. */
  int misfit(long value, int sender) {
    return (int) (((valueMask - value) | (senderMask - sender)) >>> 63);
  }

  /** Writes all of a row but its key's later words. */
  void write(long[] words, int at, long firstKeyWord, long value, int sender) {
    long first = firstKeyWord << keyShift;
    if (stride == 1) {
      words[at] = first | value << NARROW_SENDER_BITS | sender;
    } else {
      words[at + senderAt] = 0;
      words[at] = first;
      words[at + valueAt] = value << valueShift;
      words[at + senderAt] |= sender;
    }
  }

  /** Of the row that begins at {@code at}. The key's other words follow it as they are. */
  public long firstKeyWord(long[] words, int at) {
    return words[at] >>> keyShift;
  }

  /** Whether the two rows that begin there have the same key. */
  public boolean haveOneKey(long[] words, int at, int otherAt) {
    long difference = (words[at] ^ words[otherAt]) >>> keyShift;
    for (int word = 1; word != keyWords; word++) {
      difference |= words[at + word] ^ words[otherAt + word];
    }
    return difference == 0;
  }

  /** The hash of the row's key, which is the same in every shape. */
  public long hash(long seed, long[] words, int at) {
    return keyWords == 1
        ? KeyHash.of(seed, words[at] >>> keyShift)
        : KeyHash.of(seed, words, at, keyWords);
  }

  /**
   * Moves the rows whose values are below the cut to the front, and returns their length in words.
   * The others are kept, behind them.
   */
  int moveToFront(long[] words, int length, long cut) {
    if (cut > valueMask) {
      return length;
    }
    int front = 0;
    // As a rule all are below the cut, or hardly any.
    while (front < length && value(words, front) < cut) {
      front += stride;
    }
    for (int at = nextBelow(words, front, length, cut);
        at < length;
        at = nextBelow(words, at + stride, length, cut)) {
      for (int word = 0; word < stride; word++) {
        long other = words[front];
        words[front++] = words[at + word];
        words[at + word] = other;
      }
    }
    return front;
  }

  private int nextBelow(long[] words, int from, int length, long cut) {
    int at = from;
    while (at < length && value(words, at) >= cut) {
      at += stride;
    }
    return at;
  }

  public long value(long[] words, int at) {
    return (words[at + valueAt] >>> valueShift) & valueMask;
  }

  public int sender(long[] words, int at) {
    return (int) words[at + senderAt] & senderMask;
  }
}
