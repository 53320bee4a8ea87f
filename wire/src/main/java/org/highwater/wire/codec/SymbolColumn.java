package org.highwater.wire.codec;

import java.util.Arrays;

/**
 * Collects one column of a packed format: symbols of several {@link HuffmanCode}s, and plain bits
 * between them. It is written once the codes are known.
 */
public final class SymbolColumn {
  /** About what a symbol takes once it is coded. */
  private static final int USUAL_SYMBOL_BITS = 3;

  private final HuffmanCode[] codes;

  /** A symbol, or up to 32 bits, above the code's number or the complement of the bits' count. */
  private long[] items = new long[1_024];

  private int size;
  private int roughBits;

  public SymbolColumn(int codeCount) {
    codes = new HuffmanCode[codeCount];
    Arrays.setAll(codes, code -> new HuffmanCode(0));
  }

  /** Starts anew, with symbols below the alphabet's size. */
  public void clear(int alphabet) {
    for (int code = 0; code < codes.length; code++) {
      codes[code] = codes[code].alphabet() < alphabet ? new HuffmanCode(alphabet) : codes[code];
      codes[code].clear();
    }
    size = 0;
    roughBits = 0;
  }

  public void symbol(int code, int symbol) {
    codes[code].count(symbol);
    roughBits += USUAL_SYMBOL_BITS;
    add(symbol, code);
  }

  /** The value's lowest {@code count} bits, for a count from 0 to 64. */
  public void bits(long value, int count) {
    roughBits += count;
    if (count > Integer.SIZE) {
      add(value >>> Integer.SIZE, ~(count - Integer.SIZE));
    }
    add(value, ~Math.min(count, Integer.SIZE));
  }

  /** A positive number: the count of its bits after the first 1 as a symbol, and then those. */
  public void number(int code, long number) {
    int length = 63 - Long.numberOfLeadingZeros(number);
    symbol(code, length);
    bits(number, length);
  }

  private void add(long value, int tag) {
    items = size == items.length ? Arrays.copyOf(items, 2 * size) : items;
    items[size++] = value << Integer.SIZE | Integer.toUnsignedLong(tag);
  }

  public int roughBits() {
    return roughBits;
  }

  /** Writes all the codes in their order, and then the items. */
  public void writeTo(BitSink bits) {
    for (HuffmanCode code : codes) {
      code.writeTo(bits);
    }
    for (int at = 0; at < size; at++) {
      int tag = (int) items[at];
      if (tag < 0) {
        bits.bits(items[at] >>> Integer.SIZE, ~tag);
      } else {
        codes[tag].write(bits, (int) (items[at] >>> Integer.SIZE));
      }
    }
  }
}
