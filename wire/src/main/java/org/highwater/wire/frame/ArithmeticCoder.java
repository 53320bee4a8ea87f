package org.highwater.wire.frame;

import java.util.Arrays;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;

/**
 * Adaptive binary arithmetic coding (Witten, Neal and Cleary 1987) of the symbols of a {@link
 * PairPack}, which is a compressed batch of sampled pairs. It codes a symbol bit by bit, and learns
 * each bit's probability from the bits above it and from the {@linkplain SymbolStream#context
 * context}. Every pack starts from nothing, so packs can be read in any order. Any bytes decode to
 * some symbols.
 */
final class ArithmeticCoder {
  private static final int PROBABILITY_BITS = 16;
  private static final int COUNT_BITS = 8;
  private static final int EVEN_ODDS = 1 << (PROBABILITY_BITS - 1) << COUNT_BITS;

  /**
   * A probability is a mean of about the last so many bits. On the lab's traffic, 250 makes packs
   * 0.6% larger.
   */
  private static final int MEMORY = 30;

  /** By the bits seen so far: the weight of the next, in 2⁻¹⁵. */
  private static final int[] WEIGHTS = new int[MEMORY + 1];

  static {
    Arrays.setAll(WEIGHTS, seen -> (1 << 15) / (seen + 2));
  }

  private static final long ALL = 0xffff_ffffL;

  /** By context and by a symbol's bits so far: the probability of a 1, and the bits seen. */
  private final int[] estimates = new int[SymbolStream.CONTEXTS << Byte.SIZE];

  private final ByteSink coded = new ByteSink();

  /** The interval that is left, with both ends. */
  private long low;

  private long high;

  /** Appends the length, and the symbols of all streams. */
  void encode(ByteSink sink, ByteSink[] streams) {
    coded.clear();
    low = 0;
    high = ALL;
    for (SymbolStream stream : SymbolStream.values()) {
      Arrays.fill(estimates, EVEN_ODDS);
      ByteSink symbols = streams[stream.ordinal()];
      for (int i = 0, symbol = 0; i < symbols.size(); i++) {
        int context = stream.context(symbol) << Byte.SIZE;
        symbol = symbols.array()[i] & 0xff;
        for (int shift = stream.bits - 1, node = 1; shift >= 0; shift--) {
          int bit = symbol >>> shift & 1;
          narrow(context + node, middle(context + node), bit);
          node += node + bit;
          while (isTopByteSettled()) {
            coded.oneByte(shiftOut());
          }
        }
      }
    }
    // The decoder reads zeros past the end, and the ends' top bytes differ.
    coded.oneByte((int) (high >>> 24));
    sink.varint(coded.size()).append(coded);
  }

  /**
   * @param sizes by stream
   * @param symbols gets those of all streams, one after another
   */
  void decode(ByteSource source, int[] sizes, byte[] symbols) {
    int length = source.varintUpTo(source.remaining());
    byte[] bytes = source.array();
    int next = source.skip(length);
    int end = next + length;
    low = 0;
    high = ALL;
    long point = 0;
    for (int i = 0; i < Integer.BYTES; i++) {
      point = point << Byte.SIZE | (next < end ? bytes[next++] & 0xff : 0);
    }
    int decoded = 0;
    for (SymbolStream stream : SymbolStream.values()) {
      Arrays.fill(estimates, EVEN_ODDS);
      for (int i = 0, symbol = 0; i < sizes[stream.ordinal()]; i++) {
        int context = stream.context(symbol) << Byte.SIZE;
        int node = 1;
        while (node < 1 << stream.bits) {
          long middle = middle(context + node);
          int bit = (int) ((point - middle - 1) >>> 63);
          narrow(context + node, middle, bit);
          node += node + bit;
          while (isTopByteSettled()) {
            shiftOut();
            point = (point << Byte.SIZE & ALL) | (next < end ? bytes[next++] & 0xff : 0);
          }
        }
        symbol = node - (1 << stream.bits);
        symbols[decoded++] = (byte) symbol;
      }
    }
  }

  /** A 1 takes the interval up to here, and a 0 the rest. */
  private long middle(int node) {
    return low + (((high - low) * (estimates[node] >>> COUNT_BITS)) >>> PROBABILITY_BITS);
  }

  /** Takes the bit's part of the interval, and learns from it. No branch depends on the bit. */
  private void narrow(int node, long middle, int bit) {
    high += middle - high & -bit;
    low += middle + 1 - low & bit - 1;
    int probability = estimates[node] >>> COUNT_BITS;
    int seen = estimates[node] & (1 << COUNT_BITS) - 1;
    int target = -bit & (1 << PROBABILITY_BITS) - 1;
    probability += (target - probability) * WEIGHTS[seen] / (1 << 15);
    estimates[node] = probability << COUNT_BITS | Math.min(MEMORY, seen + 1);
  }

  private boolean isTopByteSettled() {
    return (low ^ high) >>> 24 == 0;
  }

  private int shiftOut() {
    int settled = (int) (low >>> 24);
    low = low << Byte.SIZE & ALL;
    high = (high << Byte.SIZE & ALL) | 0xff;
    return settled;
  }
}
