package org.highwater.wire.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads what {@link ByteSink} wrote, and throws {@link BadFrameException} past the end. */
public final class ByteSource {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int position;
  private int end;

  public ByteSource(byte[] bytes) {
    reset(bytes, 0, bytes.length);
  }

  public ByteSource reset(byte[] other, int from, int to) {
    bytes = other;
    position = from;
    end = to;
    return this;
  }

  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  /** Moves on by {@code count} bytes, and returns where they began. */
  public int skip(int count) {
    if (count > end - position) {
      throw new BadFrameException("cut short at byte " + position);
    }
    position += count;
    return position - count;
  }

  public int oneByte() {
    return bytes[skip(1)] & 0xff;
  }

  /** A number of 0 to 8 bytes. */
  public long fixed(int count) {
    return fixedAt(bytes, skip(count), count);
  }

  public static long fixedAt(byte[] bytes, int at, int count) {
    if (at + 8 <= bytes.length) {
      long word = (long) LONGS.get(bytes, at);
      return count == 8 ? word : word & ~(-1L << (8 * count));
    }
    long value = 0;
    for (int i = count - 1; i >= 0; i--) {
      value = value << 8 | (bytes[at + i] & 0xff);
    }
    return value;
  }

  /** Never negative. */
  public long varint() {
    if (position + 8 > bytes.length) {
      return varintByBytes();
    }
    // Without a branch on the length, which cannot be predicted.
    long word = (long) LONGS.get(bytes, position);
    long stops = ~word & 0x80808080L;
    if (stops == 0) {
      return varintByBytes();
    }
    skip((Long.numberOfTrailingZeros(stops) + 1) >>> 3);
    word &= stops ^ stops - 1;
    return (word & 0x7f)
        | (word >>> 1 & 0x7f << 7)
        | (word >>> 2 & 0x7f << 14)
        | (word >>> 3 & 0x7f << 21);
  }

  /** As {@link #varint}, but faster where many numbers take over four bytes. */
  public long wideVarint() {
    long word = position + 8 > bytes.length ? -1 : (long) LONGS.get(bytes, position);
    long stops = ~word & 0x8080808080808080L;
    if (stops == 0) {
      return varintByBytes();
    }
    skip((Long.numberOfTrailingZeros(stops) + 1) >>> 3);
    word &= stops ^ stops - 1;
    word = (word & 0x007f007f007f007fL) | (word >>> 1 & 0x3f803f803f803f80L);
    word = (word & 0x00003fff00003fffL) | (word >>> 2 & 0x0fffc0000fffc000L);
    return (word & 0xfffffffL) | (word >>> 4 & 0xfffffffL << 28);
  }

  private long varintByBytes() {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      byte next = bytes[skip(1)];
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new BadFrameException("number too large at byte " + position);
  }

  public int varintUpTo(int limit) {
    long value = varint();
    if (value > limit) {
      throw new BadFrameException(value + " is over its limit of " + limit);
    }
    return (int) value;
  }
}
