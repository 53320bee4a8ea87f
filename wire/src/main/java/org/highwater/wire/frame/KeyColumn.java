package org.highwater.wire.frame;

import java.util.Arrays;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.BitSink;
import org.highwater.wire.codec.BitSource;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.HuffmanTable;
import org.highwater.wire.codec.SymbolColumn;

/**
 * The keys of a {@link PairPack}, in <em>sections</em> of rising keys of one kind:
 *
 * <pre>
 * sections; for each, 8 bits of kind and the number of its keys
 * Huffman codes: four for gaps, and one each for shared bits, early masks and last masks
 * each key as its difference from the one before. A section begins from −1 or, if long, from 0
 * </pre>
 *
 * <p>A <em>short</em> key, of up to 4 bytes, is its gap: a symbol for the bits after the leading 1,
 * and then those. Keys lie close where their neighbours do, so the last two symbols choose the
 * code.
 *
 * <p>A <em>long</em> key is a symbol for the leading bits that it shares with the last. The next
 * bit differs, and the rest of that byte follows. Of the later bytes only those follow that differ,
 * as a mask for each word says.
 */
final class KeyColumn {
  private static final int MAX_SHORT_BYTES = 4;
  private static final int GAP_SYMBOLS = Byte.SIZE * MAX_SHORT_BYTES + 1;
  private static final int GAP_CODES = 4;

  // The codes of long keys. An IPv6 address's last word is its interface identifier.
  private static final int SHARED = 0;
  private static final int EARLY_MASK = 1;
  private static final int LAST_MASK = 2;
  private static final int LONG_CODES = 3;

  private static final int MAX_WORDS = UnpackedPairs.MAX_KEY_WORDS;
  private static final int LONG_SYMBOLS = Long.SIZE * MAX_WORDS;

  /** By a mask, the word with all bits of those bytes. */
  private static final long[] MASKED_BYTES = new long[1 << Long.BYTES];

  static {
    Arrays.setAll(MASKED_BYTES, mask -> 0xff * Long.expand(mask, 0x0101_0101_0101_0101L));
  }

  private KeyColumn() {}

  private static int gapCode(int lastTwoSymbols) {
    return Math.min(lastTwoSymbols >>> 3, GAP_CODES - 1);
  }

  private static int words(int kind) {
    return Math.ceilDiv(kind & PairPack.LENGTH, Long.BYTES);
  }

  /** Takes keys in any order, though only rising ones pack well. */
  static final class Writer {
    private final SymbolColumn column = new SymbolColumn(GAP_CODES + LONG_CODES);
    private final byte[] kinds = new byte[PairPack.MAX_REPORTS];
    private final char[] sizes = new char[PairPack.MAX_REPORTS];
    private int sections;

    /** The last key: a short one as a number, or a long one from its highest bit on. */
    private final long[] last = new long[MAX_WORDS];

    private int lastSymbol;
    private int lastTwoSymbols;

    void clear() {
      column.clear(LONG_SYMBOLS);
      sections = 0;
    }

    /**
     * @param start where the key's kind is, which its bytes follow
     */
    void add(byte[] bytes, int start) {
      int length = bytes[start] & PairPack.LENGTH;
      boolean isShort = length <= MAX_SHORT_BYTES;
      long key = isShort ? BitSource.highest(word(bytes, start, 0), Byte.SIZE * length) : 0;
      if (sections == 0 || kinds[sections - 1] != bytes[start] || (isShort && key <= last[0])) {
        kinds[sections] = bytes[start];
        sizes[sections++] = 0;
        Arrays.fill(last, isShort ? -1 : 0);
        lastSymbol = 0;
        lastTwoSymbols = 0;
      }
      sizes[sections - 1]++;
      if (isShort) {
        addShort(key);
      } else {
        addLong(bytes, start);
      }
    }

    private static long word(byte[] bytes, int start, int word) {
      int count = Math.min(Long.BYTES, (bytes[start] & PairPack.LENGTH) - Long.BYTES * word);
      return Long.reverseBytes(ByteSource.fixedAt(bytes, start + 1 + Long.BYTES * word, count));
    }

    private void addShort(long key) {
      int symbol = 63 - Long.numberOfLeadingZeros(key - last[0]);
      column.number(gapCode(lastTwoSymbols), key - last[0]);
      lastTwoSymbols = lastSymbol + symbol;
      lastSymbol = symbol;
      last[0] = key;
    }

    private void addLong(byte[] bytes, int start) {
      int words = words(bytes[start]);
      boolean sharing = true;
      for (int word = 0; word < words; word++) {
        long changed = last[word] ^ word(bytes, start, word);
        last[word] ^= changed;
        if (sharing && changed != 0) {
          sharing = false;
          int shared = Long.numberOfLeadingZeros(changed);
          int byteShift = ~shared & 56;
          column.symbol(GAP_CODES + SHARED, Long.SIZE * word + shared);
          column.bits(changed >>> byteShift, ~shared & 7);
          changed &= ~(0xffL << byteShift);
        }
        if (!sharing) {
          addMasked(word == words - 1 ? LAST_MASK : EARLY_MASK, changed);
        }
      }
      if (sharing) {
        column.symbol(GAP_CODES + SHARED, Byte.SIZE * (bytes[start] & PairPack.LENGTH));
      }
    }

    private void addMasked(int code, long changed) {
      int mask = 0;
      for (int at = 0; at < Long.BYTES; at++) {
        mask |= (int) (-(changed >>> (Byte.SIZE * at) & 0xff) >>> 63) << at;
      }
      column.symbol(GAP_CODES + code, mask);
      column.bits(Long.compress(changed, MASKED_BYTES[mask]), Byte.SIZE * Integer.bitCount(mask));
    }

    int roughBits() {
      return column.roughBits();
    }

    void writeTo(BitSink bits) {
      bits.gamma(sections);
      for (int section = 0; section < sections; section++) {
        bits.bits(kinds[section], Byte.SIZE);
        bits.gamma(sizes[section]);
      }
      column.writeTo(bits);
    }
  }

  /** Appends a pack's keys to those of its frame. */
  static final class Reader {
    private final HuffmanTable gaps = new HuffmanTable(GAP_CODES, GAP_SYMBOLS);
    private final HuffmanTable longs = new HuffmanTable(LONG_CODES, LONG_SYMBOLS);
    private final char[] sectionEnds = new char[PairPack.MAX_REPORTS];
    private final long[] key = new long[MAX_WORDS];

    void read(BitSource bits, UnpackedPairs pairs) {
      int from = pairs.keys;
      int sections = bits.gammaUpTo(PairPack.MAX_REPORTS);
      for (int section = 0; section < sections; section++) {
        byte kind = (byte) bits.bits(Byte.SIZE);
        int size = bits.gammaUpTo(PairPack.MAX_REPORTS - pairs.keys);
        if (size == 0) {
          throw new BadFrameException("a section without keys");
        }
        Arrays.fill(pairs.kinds, pairs.keys, pairs.keys + size, kind);
        pairs.keys += size;
        sectionEnds[section] = (char) pairs.keys;
      }
      pairs.tableEntries += gaps.read(bits, GAP_CODES, GAP_SYMBOLS);
      pairs.tableEntries += longs.read(bits, LONG_CODES, LONG_SYMBOLS);
      for (int section = 0; section < sections; from = sectionEnds[section++]) {
        int length = pairs.kinds[from] & PairPack.LENGTH;
        if (length <= MAX_SHORT_BYTES) {
          readShort(bits, pairs.keyWords, from, sectionEnds[section], length);
        } else {
          readLong(bits, pairs.keyWords, from, sectionEnds[section], length);
        }
        pairs.symbols += (sectionEnds[section] - from) * Math.max(1, words(length));
      }
    }

    private void readShort(BitSource bits, long[] keyWords, int from, int to, int length) {
      long number = -1;
      long mask = ~(-1L << (Byte.SIZE * length));
      for (int at = from, lastSymbol = 0, code = 0; at < to; at++) {
        long word = bits.peek();
        int entry = gaps.entry(code, word);
        int symbol = HuffmanTable.symbol(entry);
        number += 1L << symbol | BitSource.highest(word << HuffmanTable.length(entry), symbol);
        bits.skip(HuffmanTable.length(entry) + symbol);
        keyWords[at] = Long.reverseBytes(number << (-Byte.SIZE * length)) & mask;
        code = gapCode(lastSymbol + symbol);
        lastSymbol = symbol;
      }
      if (number > mask) {
        throw new BadFrameException("a key is longer than its kind");
      }
    }

    private void readLong(BitSource bits, long[] keyWords, int from, int to, int length) {
      int words = words(length);
      Arrays.fill(key, 0);
      for (int at = from; at < to; at++) {
        int shared = longs.next(SHARED, bits);
        if (shared < Byte.SIZE * length) {
          int rest = ~shared & 7;
          key[shared / Long.SIZE] ^= (1L << rest | bits.bits(rest)) << (~shared & 56);
          for (int word = shared / Long.SIZE; word < words; word++) {
            int mask = longs.next(word == words - 1 ? LAST_MASK : EARLY_MASK, bits) & 0xff;
            long changed = bits.bits(Byte.SIZE * Integer.bitCount(mask));
            key[word] ^= Long.expand(changed, MASKED_BYTES[mask]);
          }
          key[words - 1] &= -1L << (-Byte.SIZE * length);
        }
        for (int word = 0; word < words; word++) {
          keyWords[word * UnpackedPairs.WORD_STRIDE + at] = Long.reverseBytes(key[word]);
        }
      }
    }
  }
}
