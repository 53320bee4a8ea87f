package org.highwater.wire.frame;

import java.util.Arrays;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.BitSink;
import org.highwater.wire.codec.ByteSink;
import org.jspecify.annotations.Nullable;

/** Encodes one {@link PairPack} at a time, from keys that it is given in order. */
final class PairPackWriter {
  private static final int NO_PLACE = -1;

  /** Of a place, or of a report among a key's, in the low end of a word that is sorted. */
  private static final int INDEX_BITS = 16;

  private static final int INDEX = (1 << INDEX_BITS) - 1;

  /** About what a symbol takes once it is coded. */
  private static final int SYMBOL_BITS = 4;

  /** Their tables are large, and the switches of one thread pack in turn. */
  private static final ThreadLocal<Huffman> HUFFMAN = ThreadLocal.withInitial(Huffman::new);

  private static final ThreadLocal<ArithmeticCoder> ARITHMETIC =
      ThreadLocal.withInitial(ArithmeticCoder::new);

  private static final ThreadLocal<KeyReports> KEY_REPORTS =
      ThreadLocal.withInitial(KeyReports::new);

  /** The reports of the key in hand, by falling coupon. Empty between keys. */
  private static final class KeyReports {
    final long[] coupons = new long[PairPack.MAX_REPORTS];

    /** Each one's rank, and below that its place. Those of one coupon are in rising order. */
    final int[] measurements = new int[PairPack.MAX_REPORTS];

    /** By the first report of a coupon: where its reports end. */
    final int[] ends = new int[PairPack.MAX_REPORTS];

    /** Each coupon's first report, under a prefix that sorts those of a group together. */
    final long[] grouped = new long[PairPack.MAX_REPORTS];

    int size;

    /** Fills {@link #grouped}, and returns how many different coupons there are. */
    int group() {
      int count = 0;
      for (int first = 0, end; first < size; first = end) {
        long hash = 0;
        for (end = first; end < size && coupons[end] == coupons[first]; end++) {
          hash += Hashing.scramble(measurements[end] + 1L);
        }
        Arrays.sort(measurements, first, end);
        ends[first] = end;
        long rank = (long) (measurements[first] >>> INDEX_BITS);
        grouped[count++] = rank << 56 | hash >>> 24 << INDEX_BITS | first;
      }
      Arrays.sort(grouped, 0, count);
      return count;
    }

    int firstOf(int coupon) {
      return (int) grouped[coupon] & INDEX;
    }

    boolean areInOneGroup(int coupon, int other) {
      int a = firstOf(coupon);
      int b = firstOf(other);
      return Arrays.equals(measurements, a, ends[a], measurements, b, ends[b]);
    }
  }

  private final ByteSink head = new ByteSink();
  private final ByteSink[] streams = new ByteSink[SymbolStream.values().length];
  private final BitSink bits = new BitSink();

  /** A measurement of the pack that is begun. */
  private static final class Part {
    final int slot;
    final int place;
    final PairSampling sampling;
    final int level;
    int rank;
    int reports;
    int words;
    int lastKind;
    float bits;

    Part(int slot, int place, PairSampling sampling, int level) {
      this.slot = slot;
      this.place = place;
      this.sampling = sampling;
      this.level = level;
    }
  }

  /** By slot, its place in {@link #parts}. */
  private int[] places = {};

  private Part[] parts = {};
  private @Nullable Band band;
  private int reportCount;
  private int plainBytes;

  /** Of the key in hand. */
  private int kind;

  /** The bits that have been put down to some measurement. */
  private int attributedBits;

  PairPackWriter() {
    Arrays.setAll(streams, stream -> new ByteSink());
  }

  /**
   * @param expected by slot, about how many reports it will have. With 0 it can have none
   * @param ofBand null unless all its pairs will be of one
   */
  void begin(PairPacker.Slots slots, int[] expected, @Nullable Band ofBand) {
    band = ofBand;
    places = new int[expected.length];
    parts = new Part[(int) Arrays.stream(expected).filter(reports -> reports > 0).count()];
    long[] commonestFirst = new long[parts.length];
    head.clear();
    head.varint(band == null ? 0 : band.floorLevel()).varint(parts.length);
    long lastId = 0;
    for (int slot = 0, place = 0; slot < expected.length; slot++) {
      places[slot] = expected[slot] > 0 ? place : NO_PLACE;
      if (expected[slot] > 0) {
        int exact = slots.sampling(slot) == PairSampling.EXACT ? 1 : 0;
        head.varint(slots.id(slot) - lastId).varint(2L * slots.level(slot) + exact);
        lastId = slots.id(slot);
        parts[place] = new Part(slot, place, slots.sampling(slot), slots.level(slot));
        commonestFirst[place] = (long) -expected[slot] << INDEX_BITS | place;
        place++;
      }
    }
    Arrays.sort(commonestFirst);
    for (int rank = 0; rank < parts.length; rank++) {
      Part part = parts[(int) commonestFirst[rank] & INDEX];
      part.rank = Math.min(rank, PairPack.UNRANKED);
      if (rank < PairPack.UNRANKED) {
        bits.below(part.place, parts.length);
      }
    }
    attributedBits = 0;
  }

  /** In the pack that is begun; 0 if none is. */
  int reports() {
    return reportCount;
  }

  boolean hasRoomFor(int reports, int theirPlainBytes) {
    return reportCount + reports <= PairPack.MAX_REPORTS
        && plainBytes + theirPlainBytes <= PairPack.MAX_PLAIN_BYTES;
  }

  boolean hasPlaceFor(int slot) {
    return places[slot] != NO_PLACE;
  }

  /**
   * @param start where the key's kind is, which its bytes follow
   * @param lastStart the same for the key before; negative if it is no longer there
   */
  void beginKey(byte[] bytes, int start, int lastStart) {
    kind = bytes[start] & 0xff;
    int length = kind & PairPack.LENGTH;
    boolean written =
        lastStart >= 0
            && bytes[start] == bytes[lastStart]
            && (length <= PairPack.MAX_SHORT_KEY_BYTES
                ? writeGap(bytes, start + 1, lastStart + 1, length)
                : writeDifference(bytes, start + 1, lastStart + 1, length));
    if (!written) {
      symbol(SymbolStream.KEYS, PairPack.WHOLE_KEY);
      for (int at = 0; at <= length; at++) {
        bits.bits(bytes[start + at], Byte.SIZE);
      }
    }
  }

  /** False if the key is not above the last. */
  private boolean writeGap(byte[] bytes, int key, int last, int length) {
    long gap = 0;
    for (int at = 0; at < length; at++) {
      gap = (gap << Byte.SIZE) + (bytes[key + at] & 0xff) - (bytes[last + at] & 0xff);
    }
    if (gap > 0) {
      writeGamma(SymbolStream.KEYS, gap);
    }
    return gap > 0;
  }

  /** False if the key is the same as the last. */
  private boolean writeDifference(byte[] bytes, int key, int last, int length) {
    int differs = Arrays.mismatch(bytes, key, key + length, bytes, last, last + length);
    if (differs < 0) {
      return false;
    }
    int changed = (bytes[key + differs] ^ bytes[last + differs]) & 0xff;
    int shared = Byte.SIZE * differs + Integer.numberOfLeadingZeros(changed) - 24;
    shared = Math.min(shared, PairPack.MAX_SHARED);
    symbol(SymbolStream.KEYS, PairPack.NONE_SHARED + shared);
    int at = shared / Byte.SIZE + 1;
    bits.bits(bytes[key + at - 1], Byte.SIZE * at - Math.min(shared + 1, PairPack.MAX_SHARED));
    while (at < length) {
      int end = at + PairPack.maskedBytes(at, length);
      int mask = 0;
      for (; at < end; at++) {
        int differing = bytes[key + at] == bytes[last + at] ? 0 : 1;
        bits.bits(bytes[key + at], Byte.SIZE * differing);
        mask = mask << 1 | differing;
      }
      symbol(end == length ? SymbolStream.LAST_MASKS : SymbolStream.EARLY_MASKS, mask);
    }
    return true;
  }

  /** Adds a report to the key in hand. Its coupon is no higher than the last one's. */
  void addReport(int slot, long coupon) {
    Part part = parts[places[slot]];
    KeyReports reports = KEY_REPORTS.get();
    reports.coupons[reports.size] = coupon;
    reports.measurements[reports.size++] = part.rank << INDEX_BITS | part.place;
    // A measurement's level takes a word, and so does the header of each run of one family's rows.
    part.words += part.reports == 0 ? 2 : part.lastKind == kind ? 0 : 1;
    part.words +=
        Budgets.wordsOfReport(
            kind & PairPack.LENGTH, (kind & PairPack.V6) != 0, (kind & PairPack.EXACT) != 0);
    part.lastKind = kind;
    part.reports++;
    reportCount++;
    plainBytes += PairPack.plainBytes(kind);
  }

  void endKey() {
    KeyReports reports = KEY_REPORTS.get();
    int coupons = reports.group();
    for (int from = 0, to; from < coupons; from = to) {
      to = from + 1;
      while (to < coupons && reports.areInOneGroup(from, to)) {
        to++;
      }
      writeGroup(reports, from, to, to < coupons);
    }
    int allBits = bits.size();
    for (ByteSink stream : streams) {
      allBits += SYMBOL_BITS * stream.size();
    }
    float bitsEach = (float) (allBits - attributedBits) / reports.size;
    attributedBits = allBits;
    for (int report = 0; report < reports.size; report++) {
      parts[reports.measurements[report] & INDEX].bits += bitsEach;
    }
    reports.size = 0;
  }

  private void writeGroup(KeyReports reports, int from, int to, boolean moreGroups) {
    int first = reports.firstOf(from);
    int flags =
        (to - from > 1 ? PairPack.MANY_COUPONS : 0) | (moreGroups ? PairPack.MORE_GROUPS : 0);
    long limit = Long.MAX_VALUE;
    for (int at = first; at < reports.ends[first]; at++) {
      Part part = parts[reports.measurements[at] & INDEX];
      int next = at + 1 < reports.ends[first] ? PairPack.MORE_MEASUREMENTS : flags;
      symbol(SymbolStream.MEASUREMENTS, part.rank << PairPack.FLAG_BITS | next);
      if (part.rank == PairPack.UNRANKED) {
        bits.below(part.place, parts.length);
      }
      limit = Math.min(limit, part.sampling.cut(part.level));
    }
    if (to - from > 1) {
      writeGamma(SymbolStream.GROUP_SIZES, to - from - 1);
    }
    PairSampling sampling = parts[reports.measurements[first] & INDEX].sampling;
    long floor = band == null ? 0 : sampling.cut(band.floorLevel());
    limit = band == null ? limit : Math.min(limit, sampling.cut(band.topLevel()));
    for (int at = from; at < to; at++) {
      long coupon = reports.coupons[reports.firstOf(at)];
      PairPack.writeCoupon(bits, sampling, coupon, floor, limit, to - at);
      limit = coupon;
    }
  }

  /** A positive number's length goes into the stream, and its bits after the first 1 follow. */
  private void writeGamma(SymbolStream stream, long number) {
    int length = Long.SIZE - Long.numberOfLeadingZeros(number);
    symbol(stream, length);
    bits.bits(number, length - 1);
  }

  private void symbol(SymbolStream stream, int symbol) {
    streams[stream.ordinal()].oneByte(symbol);
  }

  EncodedPack finish(boolean arithmetic) {
    ByteSink sink = head.varint(reportCount);
    for (ByteSink stream : streams) {
      sink.varint(stream.size());
    }
    if (arithmetic) {
      ARITHMETIC.get().encode(sink.oneByte(1), streams);
    } else {
      HUFFMAN.get().encode(sink.oneByte(0), streams);
    }
    bits.moveTo(sink);
    while (Byte.SIZE * sink.size() < reportCount) {
      sink.oneByte(0);
    }
    for (ByteSink stream : streams) {
      stream.clear();
    }
    EncodedPack pack = new EncodedPack(sink.toArray(), band, parts.length);
    for (Part part : parts) {
      int bytes = Math.round(sink.size() * part.bits / Math.max(1, attributedBits));
      pack.describe(part.place, part.slot, part.level, part.reports, bytes, part.words);
    }
    reportCount = 0;
    plainBytes = 0;
    return pack;
  }
}
