package org.highwater.wire.codec;

/** Writes numbers of any width, from their highest bit down, for {@link BitSource} to read. */
public final class BitSink {
  private final ByteSink bytes = new ByteSink();
  private long pending;
  private int pendingBits;

  /** The value's lowest {@code count} bits, for a count from 0 to 64. */
  public void bits(long value, int count) {
    if (count > Integer.SIZE) {
      bits(value >>> Integer.SIZE, count - Integer.SIZE);
      count = Integer.SIZE;
    }
    pending = pending << count | (value & ~(-1L << count));
    pendingBits += count;
    if (pendingBits >= Integer.SIZE) {
      pendingBits -= Integer.SIZE;
      bytes.fixed(Integer.reverseBytes((int) (pending >>> pendingBits)), Integer.BYTES);
    }
  }

  /** A value in {@code [0, limit)}, in the truncated binary code. */
  public void below(long value, long limit) {
    int shorter = 63 - Long.numberOfLeadingZeros(limit);
    long shortCodes = (2L << shorter) - limit;
    if (value < shortCodes) {
      bits(value, shorter);
    } else {
      bits(value + shortCodes, shorter + 1);
    }
  }

  /** So many zeros, and a one. */
  public void unary(int zeros) {
    for (; zeros >= Integer.SIZE; zeros -= Integer.SIZE) {
      bits(0, Integer.SIZE);
    }
    bits(1, zeros + 1);
  }

  /** A number that is not negative: its length in unary, and its bits after the first (Elias). */
  public void gamma(long value) {
    int length = Long.SIZE - Long.numberOfLeadingZeros(value);
    if (length > Integer.SIZE) {
      unary(length);
      bits(value, length - 1);
    } else {
      // The same bits at once: the unary code ends with the number's first.
      bits(value | (value - 1) >>> 63, 2 * length | (length - 1) >>> 31);
    }
  }

  /** Appends its bits, and is then empty. */
  public void moveTo(BitSink sink) {
    for (int at = 0; at < bytes.size(); at += Integer.BYTES) {
      int word = (int) ByteSource.fixedAt(bytes.array(), at, Integer.BYTES);
      sink.bits(Integer.reverseBytes(word), Integer.SIZE);
    }
    sink.bits(pending, pendingBits);
    bytes.clear();
    pendingBits = 0;
  }

  /** How many bits it holds. */
  public int size() {
    return Byte.SIZE * bytes.size() + pendingBits;
  }

  /** Pads to a whole byte, and is then empty. */
  public void moveTo(ByteSink sink) {
    int rest = Integer.reverseBytes((int) (pending << (Integer.SIZE - pendingBits)));
    sink.append(bytes.fixed(rest, (pendingBits + 7) / 8));
    bytes.clear();
    pendingBits = 0;
  }
}
