package org.highwater.wire.codec;

/** Reads what {@link BitSink} wrote, and throws {@link BadFrameException} past the end. */
public final class BitSource {
  /** What one word holds, wherever in its first byte it begins. */
  private static final int MAX_AT_ONCE = 57;

  private final byte[] bytes;
  private final int end;
  private int position;

  /** Takes all that remains of the source. */
  public BitSource(ByteSource source) {
    bytes = source.array();
    position = Byte.SIZE * source.skip(source.remaining());
    end = Byte.SIZE * source.position();
  }

  /** A number of 0 to 64 bits. */
  public long bits(int count) {
    if (count > MAX_AT_ONCE) {
      return bits(count - Integer.SIZE) << Integer.SIZE | bits(Integer.SIZE);
    }
    long value = peek(count);
    skip(count);
    return value;
  }

  private long peek(int count) {
    int at = position >>> 3;
    long word = Long.reverseBytes(ByteSource.fixedAt(bytes, at, Math.min(8, bytes.length - at)));
    return word << (position & 7) >>> 1 >>> (63 - count);
  }

  private void skip(int count) {
    if (count > end - position) {
      throw new BadFrameException("cut short at bit " + position);
    }
    position += count;
  }

  /** A value in {@code [0, limit)}, for a positive limit. */
  public long below(long limit) {
    int shorter = 63 - Long.numberOfLeadingZeros(limit);
    long shortCodes = (2L << shorter) - limit;
    if (shorter >= MAX_AT_ONCE) {
      long value = bits(shorter);
      return value < shortCodes ? value : (value << 1 | bits(1)) - shortCodes;
    }
    // Without a branch on the length, which cannot be predicted.
    long code = peek(shorter + 1);
    int isLong = (int) ((shortCodes - 1 - (code >>> 1)) >>> 63);
    skip(shorter + isLong);
    return (code >>> (1 - isLong)) - (shortCodes & -isLong);
  }
}
