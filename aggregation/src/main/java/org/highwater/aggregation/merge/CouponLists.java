package org.highwater.aggregation.merge;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.message.Scan;

/**
 * The coupons of a distinct count's candidate keys, on their way from the coordinators that hold
 * them to the one that counts them. The count needs to know how many different switches sent each
 * coupon. So a scan writes <em>lists</em>, each with some of one key's coupons from one switch:
 *
 * <pre>
 * a key, as KeyTable writes it    3 bytes, the switch    1 byte, how many coupons    the coupons
 * </pre>
 *
 * A coordinator then combines all its lists of a key into one <em>set</em>, a third of their size,
 * and sends that. It has the key, the number of coupons, and the differences between them in rising
 * order, as varints. A coupon is repeated for each further switch that counts towards it.
 */
final class CouponLists {
  private static final int DEVICE_BYTES = 3;
  private static final int MAX_COUPONS = 255;

  /** A key with more coupons than this has several sets. */
  private static final int MAX_SET = 1 << 16;

  private CouponLists() {}

  /** Writes lists. A switch sends pairs sorted by key, so successive rows mostly share a list. */
  static final class Writer {
    private final KeyLayout layout;
    private final ByteSink[] partitions;
    private final long cut;
    private final int couponBytes;
    private final long[] lastKey = new long[KeyLayout.MAX_BYTES / Long.BYTES + 1];
    private boolean lastV6;
    private int lastDevice = -1;
    private ByteSink sink;
    private int countAt;
    private int count;

    Writer(KeyLayout layout, PairSampling sampling, int level, ByteSink[] partitions) {
      this.layout = layout;
      this.partitions = partitions;
      cut = sampling.cut(level);
      couponBytes = sampling.couponBytes(level);
    }

    void add(long hash, boolean v6, long[] key, int from, int words, int device, long coupon) {
      if (coupon >= cut) {
        return;
      }
      long difference = device ^ lastDevice;
      for (int word = 0; word < words; word++) {
        difference |= lastKey[word] ^ key[from + word];
        lastKey[word] = key[from + word];
      }
      if (difference != 0 || v6 != lastV6 || count == MAX_COUPONS) {
        lastV6 = v6;
        lastDevice = device;
        sink = partitions[KeyTable.partition(hash, partitions.length)];
        KeyTable.writeKey(sink, v6, key, from, layout.bytes(v6));
        countAt = sink.fixed(device, DEVICE_BYTES + 1).size() - 1;
        count = 0;
      }
      sink.fixed(coupon, couponBytes).array()[countAt] = (byte) ++count;
    }
  }

  /**
   * Turns all of one coordinator's lists for some keys into their sets.
   *
   * @param keys empty
   */
  static MessageSplitter combine(
      List<byte[]> lists, KeyTable keys, PairSampling sampling, int level) {
    int couponBytes = sampling.couponBytes(level);
    List<LongArrayList> byKey = new ArrayList<>();
    for (byte[] part : lists) {
      for (ByteSource source = new ByteSource(part); source.remaining() > 0; ) {
        LongArrayList tagged = couponsOf(keys.readKey(source), byKey);
        int device = (int) source.fixed(DEVICE_BYTES);
        int left = source.oneByte();
        for (int at = source.skip(left * couponBytes); left > 0; left--, at += couponBytes) {
          long coupon = ByteSource.fixedAt(part, at, couponBytes);
          tagged.add(CouponCount.tagged(sampling, coupon, device));
        }
      }
    }
    MessageSplitter sets = new MessageSplitter();
    long limit = CouponCount.tagged(sampling, sampling.cut(level) - 1, 0);
    for (int key = 0; key < byKey.size(); key++) {
      long[] coupons = sorted(byKey.get(key), limit);
      int size = CouponCount.oncePerSwitch(sampling, coupons, coupons.length);
      for (int from = 0; from < size; from += MAX_SET) {
        int to = Math.min(size, from + MAX_SET);
        ByteSink sink = sets.next();
        keys.set(key, to - from);
        keys.writeSum(key, sink);
        for (int i = from; i < to; i++) {
          sink.varint(coupons[i] - (i == from ? 0 : coupons[i - 1]));
        }
      }
    }
    return sets;
  }

  /**
   * Coupons are hashes, and so evenly spread. A counting sort by their top bits leaves only a few
   * in each bucket, which is several times quicker than comparing them all.
   */
  private static long[] sorted(LongArrayList tagged, long limit) {
    int size = tagged.size();
    long[] from = tagged.elements();
    int shift = Math.max(0, Long.numberOfLeadingZeros(size) - Long.numberOfLeadingZeros(limit) + 1);
    int[] ends = new int[(int) (limit >>> shift) + 2];
    int last = ends.length - 2;
    for (int i = 0; i < size; i++) {
      ends[(int) Math.min(last, from[i] >>> shift) + 1]++;
    }
    for (int bucket = 0; bucket <= last; bucket++) {
      ends[bucket + 1] += ends[bucket];
    }
    long[] sorted = new long[size];
    for (int i = 0; i < size; i++) {
      sorted[ends[(int) Math.min(last, from[i] >>> shift)]++] = from[i];
    }
    for (int bucket = 0, start = 0; bucket <= last; start = ends[bucket++]) {
      if (ends[bucket] - start > 1) {
        Arrays.sort(sorted, start, ends[bucket]);
      }
    }
    return sorted;
  }

  /**
   * Sets each key's sum in an empty table to its observation, from all coordinators' sets. One with
   * fewer than {@code cutoff} coupons keeps their number, which is no less.
   */
  static void count(List<byte[]> sets, KeyTable keys, PairSampling sampling, Scan scan, long seed) {
    List<LongArrayList> byKey = new ArrayList<>();
    for (byte[] part : sets) {
      for (ByteSource source = new ByteSource(part); source.remaining() > 0; ) {
        LongArrayList coupons = couponsOf(keys.readKey(source), byKey);
        long coupon = 0;
        for (long left = source.varint(); left > 0; left--) {
          coupon += source.varint();
          coupons.add(coupon);
        }
      }
    }
    long cut = sampling.cut(scan.getLevel());
    for (int key = 0; key < byKey.size(); key++) {
      long[] coupons = byKey.get(key).elements();
      int size = byKey.get(key).size();
      keys.set(key, size);
      if (size >= scan.getCutoff()) {
        // This merges the coordinators' sorted runs.
        Arrays.sort(coupons, 0, size);
        keys.set(key, CouponCount.count(sampling, coupons, size, cut, seed));
      }
    }
  }

  /** A table numbers its keys in the order of their first appearance. */
  private static LongArrayList couponsOf(int key, List<LongArrayList> byKey) {
    if (key == byKey.size()) {
      byKey.add(new LongArrayList());
    }
    return byKey.get(key);
  }
}
