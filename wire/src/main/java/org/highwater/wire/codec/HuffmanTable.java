package org.highwater.wire.codec;

import static org.highwater.wire.codec.HuffmanCode.LENGTH;
import static org.highwater.wire.codec.HuffmanCode.LENGTH_BITS;
import static org.highwater.wire.codec.HuffmanCode.MAX_LENGTH;

import java.util.Arrays;

/**
 * Decodes a few {@link HuffmanCode}s, one for each context, with one look-up for a symbol. It takes
 * only complete codes, so any bits decode to some symbol of the alphabet.
 */
public final class HuffmanTable {
  /** By context and the next {@link #width} bits: a symbol above its length. */
  private final int[] entries;

  /** The codes as they were read, in the same form, and where each context's end. */
  private final int[] described;

  private final int[] ends;
  private final int[] nextOfLength = new int[MAX_LENGTH + 2];
  private int width;

  public HuffmanTable(int contexts, int largestAlphabet) {
    entries = new int[contexts << MAX_LENGTH];
    described = new int[contexts * Math.min(largestAlphabet, 1 << MAX_LENGTH)];
    ends = new int[contexts];
  }

  /**
   * Reads the codes of the first so many contexts, and returns how many entries that has filled.
   */
  public int read(BitSource bits, int contexts, int alphabet) {
    width = 1;
    for (int context = 0, at = 0; context < contexts; context++) {
      int size = bits.gammaUpTo(Math.min(alphabet, 1 << MAX_LENGTH));
      // A code without symbols stands for a lone 0.
      described[at] = 0;
      for (int i = 0, symbol = -1; i < size; i++) {
        symbol += 1 + bits.gammaUpTo(alphabet - symbol - 2);
        int length = (int) bits.bits(LENGTH_BITS);
        described[at + i] = symbol << LENGTH_BITS | length;
        width = Math.max(width, length);
      }
      at += Math.max(1, size);
      ends[context] = at;
    }
    if (width > MAX_LENGTH) {
      throw new BadFrameException("a symbol's code has " + width + " bits");
    }
    for (int context = 0; context < contexts; context++) {
      fill(context, context == 0 ? 0 : ends[context - 1], ends[context]);
    }
    return contexts << width;
  }

  private void fill(int context, int from, int to) {
    Arrays.fill(nextOfLength, 0);
    for (int at = from; at < to; at++) {
      nextOfLength[length(described[at]) + 1] += 1 << (width - length(described[at]));
    }
    for (int length = 0; length <= MAX_LENGTH; length++) {
      nextOfLength[length + 1] += nextOfLength[length];
    }
    if (nextOfLength[MAX_LENGTH + 1] != 1 << width) {
      throw new BadFrameException("a code's lengths do not add up");
    }
    for (int at = from; at < to; at++) {
      int length = length(described[at]);
      int start = (context << width) + nextOfLength[length];
      nextOfLength[length] += 1 << (width - length);
      Arrays.fill(entries, start, start + (1 << (width - length)), described[at]);
    }
  }

  /** The entry of the symbol that the word's highest bits begin with. */
  public int entry(int context, long word) {
    return entries[context << width | (int) (word >>> -width)];
  }

  public static int symbol(int entry) {
    return entry >>> LENGTH_BITS;
  }

  public static int length(int entry) {
    return entry & LENGTH;
  }

  /** Reads one symbol. */
  public int next(int context, BitSource bits) {
    int entry = entry(context, bits.peek());
    bits.skip(length(entry));
    return symbol(entry);
  }
}
