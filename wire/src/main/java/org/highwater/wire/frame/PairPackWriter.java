package org.highwater.wire.frame;

import java.util.Arrays;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.BitSink;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.SymbolColumn;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one {@link PairPack} at a time, from keys that it is given in order. It holds nothing
 * between packs, so the switches of one thread share one.
 */
final class PairPackWriter {
  private static final ThreadLocal<PairPackWriter> OF_THREAD =
      ThreadLocal.withInitial(PairPackWriter::new);

  /** Of a place, or of a report among a key's, in the low end of a word that is sorted. */
  private static final int INDEX_BITS = 16;

  private static final int INDEX = (1 << INDEX_BITS) - 1;

  /** A measurement of the pack. */
  private static final class Part {
    final CouponCode code = new CouponCode();
    final int slot;
    final int level;
    final int reports;
    int words;
    int lastKind;
    float bits;

    Part(int slot, int level, int reports) {
      this.slot = slot;
      this.level = level;
      this.reports = reports;
    }
  }

  private final BitSink bits = new BitSink();
  private final KeyColumn.Writer keys = new KeyColumn.Writer();
  private final SymbolColumn groups = new SymbolColumn(PairPack.SIZE_CODE + 1);
  private final BitSink couponBits = new BitSink();
  private final ByteSink packed = new ByteSink();

  /** The reports of the key in hand, by falling coupon. */
  private final long[] coupons = new long[PairPack.MAX_REPORTS];

  /** Each one's place, under a prefix that sorts the lowest cut first. */
  private final int[] measurements = new int[PairPack.MAX_REPORTS];

  /** By the first report of a coupon: where its reports end. */
  private final char[] ends = new char[PairPack.MAX_REPORTS];

  /**
   * Each coupon's first report, under a prefix that sorts those of the same measurements together.
   */
  private final long[] grouped = new long[PairPack.MAX_REPORTS];

  private final long[] ofGroup = new long[PairPack.MAX_REPORTS];
  private int keyReports;
  private int kind;

  /** By slot, its place in {@link #parts}. */
  private int[] places = {};

  private Part[] parts = {};
  private @Nullable Band band;

  /** The bits that have been put down to some measurement. */
  private int attributedBits;

  private PairPackWriter() {}

  /**
   * @param reports by slot, how many it will be given
   * @param band null unless all its pairs will be of one
   */
  static PairPackWriter begin(PairPacker.Slots slots, int[] reports, @Nullable Band band) {
    PairPackWriter writer = OF_THREAD.get();
    writer.band = band;
    writer.attributedBits = 0;
    writer.writeMeasurements(slots, reports, band == null ? 0 : band.floorLevel());
    writer.keys.clear();
    writer.groups.clear(
        Math.max(PairPack.SIZE_SYMBOLS, writer.parts.length << PairPack.GROUP_FLAG_BITS));
    return writer;
  }

  private void writeMeasurements(PairPacker.Slots slots, int[] reports, int floorLevel) {
    places = new int[reports.length];
    parts = new Part[(int) Arrays.stream(reports).filter(count -> count > 0).count()];
    bits.gamma(floorLevel);
    bits.gamma(parts.length);
    long lastId = 0;
    for (int slot = 0, place = 0; slot < reports.length; slot++) {
      if (reports[slot] > 0) {
        bits.gamma(slots.id(slot) - lastId);
        bits.bits(slots.level(slot), PairPack.LEVEL_BITS);
        bits.bits(slots.sampling(slot) == PairSampling.EXACT ? 1 : 0, 1);
        lastId = slots.id(slot);
        parts[place] = new Part(slot, slots.level(slot), reports[slot]);
        parts[place].code.reset(slots.sampling(slot), slots.level(slot), floorLevel);
        places[slot] = place++;
      }
    }
  }

  /**
   * @param start where the key's kind is, which its bytes follow
   */
  void beginKey(byte[] bytes, int start) {
    kind = bytes[start] & 0xff;
    keyReports = 0;
    keys.add(bytes, start);
  }

  /** Adds a report to the key in hand. Its coupon is no higher than the last one's. */
  void addReport(int slot, long coupon) {
    Part part = parts[places[slot]];
    coupons[keyReports] = coupon;
    measurements[keyReports++] = (PairSampling.MAX_LEVEL - part.level) << INDEX_BITS | places[slot];
    // A measurement's level takes a word, and so does the header of each run of one family's rows.
    part.words += part.words == 0 ? 2 : part.lastKind == kind ? 0 : 1;
    part.words +=
        Budgets.wordsOfReport(
            kind & PairPack.LENGTH, (kind & PairPack.V6) != 0, (kind & PairPack.EXACT) != 0);
    part.lastKind = kind;
  }

  void endKey() {
    int different = sortByMeasurements();
    for (int from = 0, to; from < different; from = to) {
      to = from + 1;
      while (to < different && haveSameMeasurements(firstOf(from), firstOf(to))) {
        to++;
      }
      writeGroups(from, to, to < different);
    }
    int allBits = keys.roughBits() + groups.roughBits() + couponBits.size();
    float bitsEach = (float) (allBits - attributedBits) / keyReports;
    attributedBits = allBits;
    for (int report = 0; report < keyReports; report++) {
      parts[measurements[report] & INDEX].bits += bitsEach;
    }
  }

  /** Fills {@link #grouped}, and returns how many different coupons there are. */
  private int sortByMeasurements() {
    if (keyReports == 1) {
      ends[0] = 1;
      grouped[0] = 0;
      return 1;
    }
    int count = 0;
    for (int first = 0, end; first < keyReports; first = end) {
      long hash = 0;
      for (end = first; end < keyReports && coupons[end] == coupons[first]; end++) {
        hash += Hashing.scramble(measurements[end] + 1L);
      }
      if (end - first > 1) {
        Arrays.sort(measurements, first, end);
      }
      ends[first] = (char) end;
      // With the commonest first, a key's first symbol is easier to predict.
      long rarity = (long) PairPack.MAX_REPORTS - parts[measurements[first] & INDEX].reports;
      grouped[count++] = (rarity << Integer.SIZE | hash >>> Integer.SIZE) << INDEX_BITS | first;
    }
    Arrays.sort(grouped, 0, count);
    return count;
  }

  private int firstOf(int coupon) {
    return (int) grouped[coupon] & INDEX;
  }

  private boolean haveSameMeasurements(int first, int other) {
    return Arrays.equals(measurements, first, ends[first], measurements, other, ends[other]);
  }

  /** Writes those coupons for the first of their measurements, which the others repeat. */
  private void writeGroups(int from, int to, boolean keyHasMore) {
    int count = to - from;
    int first = firstOf(from);
    for (int report = first; report < ends[first]; report++) {
      int size = report == first ? Math.min(count, PairPack.MANY) : PairPack.SAME;
      int more = keyHasMore || report + 1 < ends[first] ? 1 : 0;
      groups.symbol(
          from == 0 && report == first ? 0 : 1,
          (measurements[report] & INDEX) << PairPack.GROUP_FLAG_BITS | size << 1 | more);
      if (size == PairPack.MANY) {
        groups.number(PairPack.SIZE_CODE, count - (PairPack.MANY - 1L));
      }
    }
    for (int at = 0; at < count; at++) {
      ofGroup[at] = coupons[firstOf(from + at)];
    }
    parts[measurements[first] & INDEX].code.write(couponBits, ofGroup, count);
  }

  EncodedPack finish() {
    keys.writeTo(bits);
    groups.writeTo(bits);
    couponBits.moveTo(bits);
    packed.clear();
    bits.moveTo(packed);
    int reports = Arrays.stream(parts).mapToInt(part -> part.reports).sum();
    while (Byte.SIZE * packed.size() < reports) {
      packed.oneByte(0);
    }
    EncodedPack pack = new EncodedPack(packed.toArray(), band, parts.length);
    for (int place = 0; place < parts.length; place++) {
      Part part = parts[place];
      int bytes = Math.round(packed.size() * part.bits / attributedBits);
      pack.describe(place, part.slot, part.level, part.reports, bytes, part.words);
    }
    return pack;
  }
}
