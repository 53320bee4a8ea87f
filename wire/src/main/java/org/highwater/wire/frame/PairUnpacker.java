package org.highwater.wire.frame;

import static org.highwater.wire.frame.PairPack.GROUP_FLAG_BITS;
import static org.highwater.wire.frame.PairPack.MAX_REPORTS;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.BitSource;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.HuffmanTable;

/** Reads a frame's {@link PairPack}s. Once it is warm it allocates nothing. */
final class PairUnpacker {
  private static final ThreadLocal<PairUnpacker> OF_THREAD =
      ThreadLocal.withInitial(PairUnpacker::new);

  private final BitSource bits = new BitSource();
  private final KeyColumn.Reader keys = new KeyColumn.Reader();
  private final HuffmanTable groupCodes =
      new HuffmanTable(PairPack.SIZE_CODE, MAX_REPORTS << GROUP_FLAG_BITS);
  private final HuffmanTable sizeCode = new HuffmanTable(1, PairPack.SIZE_SYMBOLS);
  private final UnpackedPairs pairs = new UnpackedPairs(MAX_REPORTS);

  /** Of the pack in hand, each group's number of coupons above its symbol. */
  private final int[] groups = new int[MAX_REPORTS];

  /** By place in that pack: the number of its pairs, and later where the next one goes. */
  private final int[] next = new int[MAX_REPORTS];

  private final CouponCode[] couponCodes = new CouponCode[MAX_REPORTS];

  private PairUnpacker() {}

  /**
   * The result is valid until this thread's next call.
   *
   * @param packs each after its length
   * @param cutOfId for a measurement's id, the coupon from which on its pairs are left out
   */
  static UnpackedPairs unpack(ByteSource packs, LongUnaryOperator cutOfId) {
    PairUnpacker unpacker = OF_THREAD.get();
    unpacker.pairs.clear();
    for (int count = 0; packs.remaining() > 0; count++) {
      if (count == Frame.MAX_PACKS) {
        throw new BadFrameException("more than " + count + " packs");
      }
      unpacker.read(packs, cutOfId);
    }
    return unpacker.pairs;
  }

  private void read(ByteSource packs, LongUnaryOperator cutOfId) {
    int bytes = packs.varintUpTo(packs.remaining());
    bits.reset(packs, bytes);
    int firstPlace = pairs.measurements;
    int firstKey = pairs.keys;
    int measurements = readMeasurements();
    keys.read(bits, pairs);
    // This bounds the work and the memory that a hostile switch gets for a byte.
    int mostReports = Math.min(MAX_REPORTS - pairs.reports, Byte.SIZE * bytes);
    int groupCount =
        readGroups(measurements, pairs.keys - firstKey, measurements == 0 ? 0 : mostReports);
    for (int place = 0; place < measurements; place++) {
      pairs.firsts[firstPlace + place + 1] = pairs.firsts[firstPlace + place] + next[place];
      next[place] = pairs.firsts[firstPlace + place];
    }
    readCoupons(groupCount, firstKey);
    bits.checkEnd();
    dropAboveCuts(firstPlace, cutOfId);
  }

  private int readMeasurements() {
    int floorLevel = bits.gammaUpTo(PairSampling.MAX_LEVEL);
    int measurements = bits.gammaUpTo(MAX_REPORTS - pairs.measurements);
    long id = 0;
    for (int place = 0; place < measurements; place++) {
      id += bits.gamma();
      if (id < 0) {
        throw new BadFrameException("a measurement's id is too large");
      }
      int level = (int) bits.bits(PairPack.LEVEL_BITS);
      if (couponCodes[place] == null) {
        couponCodes[place] = new CouponCode();
      }
      couponCodes[place].reset(PairSampling.of(bits.bits(1) == 1), level, floorLevel);
      pairs.ids[pairs.measurements] = id;
      pairs.levels[pairs.measurements++] = (char) level;
    }
    return measurements;
  }

  /** Returns how many there are. */
  private int readGroups(int measurements, int keyCount, int mostReports) {
    pairs.tableEntries +=
        groupCodes.read(bits, PairPack.SIZE_CODE, measurements << GROUP_FLAG_BITS);
    pairs.tableEntries += sizeCode.read(bits, 1, PairPack.SIZE_SYMBOLS);
    Arrays.fill(next, 0, measurements, 0);
    int count = 0;
    int reports = 0;
    for (int keysLeft = keyCount, sameKey = 0, coupons = 0; keysLeft > 0; keysLeft -= 1 - sameKey) {
      int symbol = groupCodes.next(sameKey, bits);
      int size = symbol >>> 1 & PairPack.MANY;
      if (size == PairPack.MANY) {
        int length = sizeCode.next(0, bits);
        size = PairPack.MANY - 1 + (1 << length | (int) bits.bits(length));
      }
      coupons = size == PairPack.SAME ? coupons * sameKey : size;
      reports += coupons;
      if (coupons == 0 || reports > mostReports) {
        throw new BadFrameException("an empty group, or more reports than a pack may have");
      }
      groups[count++] = coupons << Character.SIZE | symbol;
      next[symbol >>> GROUP_FLAG_BITS] += coupons;
      sameKey = symbol & 1;
    }
    pairs.symbols += count;
    pairs.reports += reports;
    return count;
  }

  private void readCoupons(int groupCount, int firstKey) {
    long[] coupons = pairs.coupons;
    char[] keyOf = pairs.keyOf;
    for (int group = 0, key = firstKey, last = 0; group < groupCount; group++) {
      int symbol = (char) groups[group];
      int count = groups[group] >>> Character.SIZE;
      int place = symbol >>> GROUP_FLAG_BITS;
      int at = next[place];
      next[place] = at + count;
      if ((symbol >>> 1 & PairPack.MANY) == PairPack.SAME) {
        repeat(last, at, count, couponCodes[place].cut());
      } else {
        couponCodes[place].read(bits, coupons, at, count);
      }
      keyOf[at] = (char) key;
      if (count > 1) {
        Arrays.fill(keyOf, at, at + count, (char) key);
      }
      key += ~symbol & 1;
      last = at;
    }
  }

  private void repeat(int from, int to, int count, long cut) {
    for (int i = 0; i < count; i++) {
      if (pairs.coupons[from + i] >= cut) {
        throw new BadFrameException("a coupon is above its measurement's cut");
      }
      pairs.coupons[to + i] = pairs.coupons[from + i];
    }
  }

  private void dropAboveCuts(int firstPlace, LongUnaryOperator cutOfId) {
    int kept = pairs.firsts[firstPlace];
    for (int place = firstPlace, from = kept; place < pairs.measurements; place++) {
      int to = pairs.firsts[place + 1];
      long cut = cutOfId.applyAsLong(pairs.ids[place]);
      boolean stays = kept == from && cut >= couponCodes[place - firstPlace].cut();
      kept = stays ? to : keepBelow(cut, from, to, kept);
      pairs.firsts[place + 1] = kept;
      from = to;
    }
  }

  /** Moves those pairs down to {@code kept}, and returns where they end. */
  private int keepBelow(long cut, int from, int to, int kept) {
    for (int pair = from; pair < to; pair++) {
      long coupon = pairs.coupons[pair];
      pairs.coupons[kept] = coupon;
      pairs.keyOf[kept] = pairs.keyOf[pair];
      kept += (int) ((coupon - cut) >>> 63);
    }
    return kept;
  }
}
