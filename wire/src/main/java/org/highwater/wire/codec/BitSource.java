package org.highwater.wire.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads what {@link BitSink} wrote. No read checks for the end, where it goes on with arbitrary
 * bits. So a caller bounds its loops by other means, and calls {@link #checkEnd} before it trusts
 * what it has read.
 */
public final class BitSource {
  /** What {@link #peek} holds, wherever in its first byte it begins. */
  public static final int PEEKED_BITS = 57;

  /** A power of two. */
  static final int CAPACITY = Messages.MAX_UPSTREAM_BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] bytes = new byte[CAPACITY + Long.BYTES];
  private int end;
  private int position;

  /** Starts on a copy of the source's next bytes. */
  public BitSource reset(ByteSource source, int length) {
    if (length > CAPACITY) {
      throw new BadFrameException(length + " bytes are more than a message has");
    }
    System.arraycopy(source.array(), source.skip(length), bytes, 0, length);
    position = 0;
    end = Byte.SIZE * length;
    return this;
  }

  /** Throws {@link BadFrameException} if it has been read past its end. */
  public void checkEnd() {
    if (position > end) {
      throw new BadFrameException("cut short at bit " + end);
    }
  }

  /** The next bits, from the word's highest down. */
  public long peek() {
    return (long) LONGS.get(bytes, position >>> 3 & CAPACITY - 1) << (position & 7);
  }

  public void skip(int count) {
    position += count;
  }

  /** A word's highest bits, for a count from 0 to 63. */
  public static long highest(long word, int count) {
    return word >>> 1 >>> ~count;
  }

  /** A number of 0 to 64 bits. */
  public long bits(int count) {
    return count <= PEEKED_BITS
        ? fewBits(count)
        : fewBits(count - Integer.SIZE) << Integer.SIZE | fewBits(Integer.SIZE);
  }

  private long fewBits(int count) {
    long value = highest(peek(), count);
    position += count;
    return value;
  }

  /** A value in {@code [0, limit)}, for a positive limit. */
  public long below(long limit) {
    int shorter = 63 - Long.numberOfLeadingZeros(limit);
    long shortCodes = (2L << shorter) - limit;
    if (shorter >= PEEKED_BITS) {
      long value = bits(shorter);
      return value < shortCodes ? value : (value << 1 | bits(1)) - shortCodes;
    }
    // Without a branch on the length, which cannot be predicted.
    long code = peek() >>> ~shorter;
    int isLong = (int) ((shortCodes - 1 - (code >>> 1)) >>> 63);
    position += shorter + isLong;
    return (code >>> (1 - isLong)) - (shortCodes & -isLong);
  }

  /** How many zeros come before the next one. */
  public int unary() {
    for (int start = position; ; position += PEEKED_BITS) {
      int zeros = Long.numberOfLeadingZeros(peek());
      if (zeros < PEEKED_BITS) {
        position += zeros + 1;
        return position - 1 - start;
      }
      checkEnd();
    }
  }

  /** A number that is not negative. */
  public long gamma() {
    int length = unary();
    if (length >= Long.SIZE) {
      throw new BadFrameException("number too large at bit " + position);
    }
    return length == 0 ? 0 : 1L << (length - 1) | bits(length - 1);
  }

  public int gammaUpTo(int limit) {
    long value = gamma();
    if (value > limit) {
      throw new BadFrameException(value + " is over its limit of " + limit);
    }
    return (int) value;
  }
}
