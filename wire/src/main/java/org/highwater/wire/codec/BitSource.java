package org.highwater.wire.codec;

/** Reads what {@link BitSink} wrote, and throws {@link BadFrameException} past the end. */
public final class BitSource {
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
    if (count > Integer.SIZE) {
      return bits(count - Integer.SIZE) << Integer.SIZE | bits(Integer.SIZE);
    }
    if (count > end - position) {
      throw new BadFrameException("cut short at bit " + position);
    }
    int at = position >>> 3;
    long word = Long.reverseBytes(ByteSource.fixedAt(bytes, at, Math.min(8, bytes.length - at)));
    long value = word << (position & 7) >>> 1 >>> 63 - count;
    position += count;
    return value;
  }

  /** A value in {@code [0, limit)}, for a positive limit. */
  public long below(long limit) {

    int shorter = 63 - Long.numberOfLeadingZeros(limit);
    long shortCodes = (2L << shorter) - limit;
    long value = bits(shorter);
    return value < shortCodes ? value : (value << 1 | bits(1)) - shortCodes;
  }
}
