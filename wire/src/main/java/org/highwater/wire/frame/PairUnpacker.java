package org.highwater.wire.frame;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.BitSource;
import org.highwater.wire.codec.ByteSource;

/** Reads a frame's {@link PairPack}s. */
final class PairUnpacker {
  private static final ThreadLocal<PairUnpacker> OF_THREAD =
      ThreadLocal.withInitial(PairUnpacker::new);

  private static final SymbolStream[] STREAMS = SymbolStream.values();

  /** A key has at most 8 masks and its own symbol, and a report at most 2 symbols. */
  private static final int MAX_SYMBOLS = 11 * PairPack.MAX_REPORTS;

  private final Huffman huffman = new Huffman();
  private final ArithmeticCoder arithmetic = new ArithmeticCoder();
  private final byte[] symbols = new byte[MAX_SYMBOLS];

  /** By stream: where its next symbol is, and where it ends. */
  private final int[] next = new int[STREAMS.length];

  private final int[] ends = new int[STREAMS.length];
  private final int[] placesByRank = new int[PairPack.UNRANKED];
  private final UnpackedPairs pairs = new UnpackedPairs(PairPack.MAX_REPORTS);
  private final long[] cuts = new long[PairPack.MAX_REPORTS];
  private final long[] wantedBelow = new long[PairPack.MAX_REPORTS];

  /** The places of the measurements of the group that is being read. */
  private final int[] group = new int[PairPack.MAX_REPORTS];

  /** The last key, from its highest bit on. */
  private final long[] key = new long[PairPack.LENGTH / Long.BYTES + 1];

  private final ByteSource onePack = new ByteSource(new byte[0]);

  /** How many the frame's further packs may have. */
  private int reportsAllowed;

  /** Of the pack in hand: where its measurements begin among the frame's. */
  private int firstPlace;

  private int floorLevel;
  private int measurements;
  private int reportsLeft;

  /** Of the last key; -1 before the first. */
  private int kind;

  private PairUnpacker() {}

  /**
   * The result is valid until this thread's next call.
   *
   * @param packs each after its length
   * @param cutOfId for a measurement's id, the coupon from which on its pairs are left out
   */
  static UnpackedPairs unpack(ByteSource packs, LongUnaryOperator cutOfId) {
    return OF_THREAD.get().readAll(packs, cutOfId);
  }

  private UnpackedPairs readAll(ByteSource packs, LongUnaryOperator cutOfId) {
    pairs.clear();
    reportsAllowed = PairPack.MAX_REPORTS;
    for (int count = 0; packs.remaining() > 0; count++) {
      if (count == Frame.MAX_PACKS) {
        throw new BadFrameException("more than " + count + " packs");
      }
      int length = packs.varintUpTo(packs.remaining());
      int start = packs.skip(length);
      read(onePack.reset(packs.array(), start, start + length), cutOfId);
    }
    pairs.sortByPlace();
    return pairs;
  }

  private void read(ByteSource pack, LongUnaryOperator cutOfId) {
    int bytes = pack.remaining();
    floorLevel = pack.varintUpTo(PairSampling.MAX_LEVEL);
    readMeasurements(pack, cutOfId);
    // This bounds the work and the memory that a hostile switch gets for a byte.
    reportsLeft = pack.varintUpTo(Math.min(reportsAllowed, Byte.SIZE * bytes));
    reportsAllowed -= reportsLeft;
    readSymbols(pack);
    BitSource bits = new BitSource(pack);
    Arrays.fill(placesByRank, measurements);
    for (int rank = 0; rank < Math.min(measurements, PairPack.UNRANKED); rank++) {
      placesByRank[rank] = (int) bits.below(measurements);
    }
    kind = -1;
    while (reportsLeft > 0) {
      readKey(bits);
      pairs.addKey(kind, key);
      for (boolean more = true; more; ) {
        more = readGroup(bits);
      }
    }
  }

  private void readMeasurements(ByteSource pack, LongUnaryOperator cutOfId) {
    firstPlace = pairs.measurements;
    measurements = pack.varintUpTo(PairPack.MAX_REPORTS - firstPlace);
    pairs.measurements += measurements;
    long id = 0;
    for (int place = 0; place < measurements; place++) {
      id += pack.varint();
      if (id < 0) {
        throw new BadFrameException("a measurement's id is too large");
      }
      int code = pack.varintUpTo(2 * PairSampling.MAX_LEVEL + 1);
      PairSampling sampling = PairSampling.of(code % 2 == 1);
      pairs.ids[firstPlace + place] = id;
      pairs.levels[firstPlace + place] = code / 2;
      cuts[place] = sampling.cut(Math.max(code / 2, floorLevel - PairSampling.LEVELS_PER_HALVING));
      wantedBelow[place] = cutOfId.applyAsLong(id);
    }
  }

  private void readSymbols(ByteSource pack) {
    int[] sizes = new int[STREAMS.length];
    int all = 0;
    for (int stream = 0; stream < sizes.length; stream++) {
      sizes[stream] = pack.varintUpTo(MAX_SYMBOLS / PairPack.MAX_REPORTS * reportsLeft - all);
      next[stream] = all;
      all += sizes[stream];
      ends[stream] = all;
    }
    pairs.symbols += all;
    if (pack.varintUpTo(1) == 1) {
      arithmetic.decode(pack, sizes, symbols);
    } else {
      huffman.decode(pack, all, symbols);
    }
  }

  private int symbol(SymbolStream stream) {
    if (next[stream.ordinal()] == ends[stream.ordinal()]) {
      throw new BadFrameException("fewer symbols than its reports need");
    }
    return symbols[next[stream.ordinal()]++] & 0xff;
  }

  private void readKey(BitSource bits) {
    int symbol = symbol(SymbolStream.KEYS);
    int length = kind & PairPack.LENGTH;
    if (symbol == PairPack.WHOLE_KEY) {
      kind = (int) bits.bits(Byte.SIZE);
      Arrays.fill(key, 0);
      readKeyBits(bits, 0, Byte.SIZE * (kind & PairPack.LENGTH));
    } else if (kind < 0) {
      throw new BadFrameException("the first key is not written whole");
    } else if (length > PairPack.MAX_SHORT_KEY_BYTES) {
      readLongKey(bits, symbol - PairPack.NONE_SHARED, length);
    } else if (symbol <= Byte.SIZE * length) {
      key[0] += (1L << (symbol - 1) | bits.bits(symbol - 1)) << (-Byte.SIZE * length);
    } else {
      throw new BadFrameException("a gap between keys is longer than they are");
    }
  }

  private void readLongKey(BitSource bits, int shared, int length) {
    if (shared < 0 || shared >= Byte.SIZE * length) {
      throw new BadFrameException("a key shares bits that the one before does not have");
    }
    int bit = shared;
    if (shared < PairPack.MAX_SHARED) {
      key[bit >> 6] ^= Long.MIN_VALUE >>> bit++;
    }
    int at = shared / Byte.SIZE + 1;
    readKeyBits(bits, bit, Byte.SIZE * at);
    while (at < length) {
      int end = at + PairPack.maskedBytes(at, length);
      int mask = symbol(end == length ? SymbolStream.LAST_MASKS : SymbolStream.EARLY_MASKS);
      mask &= (1 << (end - at)) - 1;
      for (long fresh = bits.bits(Byte.SIZE * Integer.bitCount(mask)); mask != 0; fresh >>>= 8) {
        int differing = end - 1 - Integer.numberOfTrailingZeros(mask);
        int shift = Byte.SIZE * (7 - (differing & 7));
        key[differing >> 3] ^= (key[differing >> 3] ^ fresh << shift) & 0xffL << shift;
        mask &= mask - 1;
      }
      at = end;
    }
  }

  /** Replaces bits {@code [from, to)} of the key. */
  private void readKeyBits(BitSource bits, int from, int to) {
    for (int bit = from; bit < to; bit = (bit | 63) + 1) {
      int stop = Math.min(to, (bit | 63) + 1);
      long replaced = -1L >>> bit & -1L << -stop;
      key[bit >> 6] = (key[bit >> 6] & ~replaced) | bits.bits(stop - bit) << -stop;
    }
  }

  /** Reads one group of the last key, and returns whether the key has another. */
  private boolean readGroup(BitSource bits) {
    long limit = Long.MAX_VALUE;
    int members = 0;
    int symbol;
    do {
      symbol = symbol(SymbolStream.MEASUREMENTS);
      int rank = symbol >>> PairPack.FLAG_BITS;
      boolean byPlace = rank == PairPack.UNRANKED && measurements > 0;
      int place = byPlace ? (int) bits.below(measurements) : placesByRank[rank % PairPack.UNRANKED];
      if (place >= measurements || members == reportsLeft) {
        throw new BadFrameException("a report of no measurement, or more reports than stated");
      }
      group[members++] = place;
      limit = Math.min(limit, cuts[place]);
    } while ((symbol & PairPack.MORE_MEASUREMENTS) != 0);
    int coupons = (symbol & PairPack.MANY_COUPONS) == 0 ? 1 : readGroupSize(bits);
    reportsLeft -= members * coupons;
    if (reportsLeft < 0) {
      throw new BadFrameException("more reports than stated");
    }
    PairSampling sampling = PairSampling.of((kind & PairPack.EXACT) != 0);
    long floor = floorLevel == 0 ? 0 : sampling.cut(floorLevel);
    for (; coupons > 0; coupons--) {
      limit = PairPack.readCoupon(bits, sampling, floor, limit, coupons);
      for (int member = 0; member < members; member++) {
        if (limit < wantedBelow[group[member]]) {
          pairs.add(firstPlace + group[member], limit);
        }
      }
    }
    return (symbol & PairPack.MORE_GROUPS) != 0;
  }

  private int readGroupSize(BitSource bits) {
    int length = symbol(SymbolStream.GROUP_SIZES);
    if (length == 0 || length > Integer.numberOfTrailingZeros(PairPack.MAX_REPORTS)) {
      throw new BadFrameException("no group has a size of " + length + " bits");
    }
    return 1 + (1 << (length - 1) | (int) bits.bits(length - 1));
  }
}
