package org.highwater.aggregation.merge;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.message.Scan;

/**
 * The coupons of one partition's candidate keys, sorted by key and then by value. A scanner
 * collects them from its rows and {@linkplain #write writes} them. The reducer {@linkplain #count
 * counts} those of all scanners.
 *
 * <p>A written set has the key, the number of coupons, the length of the rest, and the differences
 * between the coupons in rising order, as varints. A coupon is repeated for each further switch
 * that counts towards it.
 *
 * <p>It takes 20 bytes for each coupon, in arrays that each thread keeps from one use to the next.
 */
final class CouponSets {
  /** A key with more coupons than this has several sets, so that each is small beside a message. */
  private static final int MAX_SET = 1 << 16;

  private static final int LENGTH_BYTES = 3;

  /** Arrays for more coupons than this, 20 MB, are dropped at the next use. Chosen by judgement. */
  private static final int MAX_KEPT = 1 << 20;

  /** Up to this many, an insertion sort is the quickest; the JDK's own limit is similar. */
  private static final int FEW = 32;

  private static final ThreadLocal<CouponSets> OF_THREAD = ThreadLocal.withInitial(CouponSets::new);

  /** For each coupon as it was added, the number of its key. */
  private int[] keyNumbers = new int[FEW];

  /** As added. Once they are grouped by key, it holds the one key's that is being sorted. */
  private long[] coupons = new long[FEW];

  private long[] byKey = new long[FEW];
  private int[] bucketEnds = new int[0];
  private int size;

  private CouponSets() {}

  /** An empty one, which is valid until this thread's next call. */
  static CouponSets ofThread() {
    if (OF_THREAD.get().coupons.length > MAX_KEPT) {
      OF_THREAD.remove();
    }
    CouponSets sets = OF_THREAD.get();
    sets.size = 0;
    return sets;
  }

  /**
   * @param key its number in the table that is later given to {@link #write}
   * @param coupon {@linkplain CouponCount#tagged tagged}
   */
  void add(int key, long coupon) {
    reserve(size + 1);
    keyNumbers[size] = key;
    coupons[size++] = coupon;
  }

  /** Writes each key's set, with a coupon once for each switch that sent it. */
  MessageSplitter write(KeyTable keys, PairSampling sampling) {
    MessageSplitter sets = new MessageSplitter();
    int[] ends = groupByKey(keys.size());
    for (int key = 0, start = 0; key < keys.size(); start = ends[key++]) {
      sort(start, ends[key]);
      int different = CouponCount.oncePerSwitch(sampling, coupons, ends[key] - start);
      for (int from = 0; from < different; from += MAX_SET) {
        int to = Math.min(different, from + MAX_SET);
        ByteSink sink = sets.next();
        keys.set(key, to - from);
        keys.writeSum(key, sink);
        int setAt = sink.fixed(0, LENGTH_BYTES).size();
        long last = 0;
        for (int i = from; i < to; last = coupons[i++]) {
          sink.varint(coupons[i] - last);
        }
        for (int i = 0; i < LENGTH_BYTES; i++) {
          sink.array()[setAt - LENGTH_BYTES + i] =
              (byte) ((sink.size() - setAt) >>> (Byte.SIZE * i));
        }
      }
    }
    return sets;
  }

  /**
   * Sets each key's sum in an empty table to its observation, from all that scanners have written.
   * A key with fewer than {@code cutoff} coupons keeps their number, which is no less, and its
   * coupons are never read.
   */
  void count(List<byte[]> written, KeyTable keys, PairSampling sampling, Scan scan, long seed) {
    List<ByteSource> sets = new ArrayList<>();
    // Links each key's sets into a list, from its last.
    IntArrayList lastSets = new IntArrayList();
    IntArrayList previousSets = new IntArrayList();
    for (byte[] part : written) {
      for (ByteSource source = new ByteSource(part); source.remaining() > 0; ) {
        int key = keys.readKey(source);
        keys.add(key, source.varint());
        int from = source.skip((int) source.fixed(LENGTH_BYTES));
        if (key == lastSets.size()) {
          lastSets.add(-1);
        }
        previousSets.add(lastSets.set(key, sets.size()));
        sets.add(new ByteSource(part).reset(part, from, source.position()));
      }
    }
    long cut = sampling.cut(scan.getLevel());
    for (int key = 0; key < keys.size(); key++) {
      if (keys.sum(key) >= scan.getCutoff()) {
        reserve(Math.toIntExact(keys.sum(key)));
        int number = 0;
        for (int set = lastSets.getInt(key); set >= 0; set = previousSets.getInt(set)) {
          number = read(sets.get(set), number);
        }
        sort(0, number);
        keys.set(key, CouponCount.count(sampling, coupons, number, cut, seed));
      }
    }
  }

  /** Appends a set to so many coupons in {@link #byKey}, and returns their new number. */
  private int read(ByteSource set, int before) {
    int number = before;
    for (long coupon = 0; set.remaining() > 0; byKey[number++] = coupon) {
      coupon += set.varint();
    }
    return number;
  }

  /** Makes room for so many coupons. */
  private void reserve(int number) {
    if (number > coupons.length) {
      int length = Math.max(number, 2 * coupons.length);
      keyNumbers = Arrays.copyOf(keyNumbers, length);
      coupons = Arrays.copyOf(coupons, length);
      byKey = new long[length];
    }
  }

  /** A counting sort into {@link #byKey}. Returns where each key's coupons end. */
  private int[] groupByKey(int keyCount) {
    int[] ends = new int[keyCount + 1];
    for (int i = 0; i < size; i++) {
      ends[keyNumbers[i] + 1]++;
    }
    for (int key = 0; key < keyCount; key++) {
      ends[key + 1] += ends[key];
    }
    for (int i = 0; i < size; i++) {
      byKey[ends[keyNumbers[i]]++] = coupons[i];
    }
    return ends;
  }

  /**
   * Sorts one key's coupons into the start of {@link #coupons}. They are hashes, and so evenly
   * spread: a counting sort by their top bits leaves an insertion sort little to do.
   */
  private void sort(int from, int to) {
    int number = to - from;
    if (number <= FEW) {
      System.arraycopy(byKey, from, coupons, 0, number);
    } else {
      sortByTopBits(from, to);
    }
    for (int i = 1; i < number; i++) {
      long coupon = coupons[i];
      int at = i;
      for (; at > 0 && coupons[at - 1] > coupon; at--) {
        coupons[at] = coupons[at - 1];
      }
      coupons[at] = coupon;
    }
  }

  private void sortByTopBits(int from, int to) {
    long bits = 0;
    for (int i = from; i < to; i++) {
      bits |= byKey[i];
    }
    int shift =
        Math.max(0, Long.numberOfLeadingZeros(to - from) - Long.numberOfLeadingZeros(bits) - 1);
    int buckets = (int) (bits >>> shift) + 1;
    bucketEnds = bucketEnds.length <= buckets ? new int[2 * buckets] : bucketEnds;
    int[] ends = bucketEnds;
    Arrays.fill(ends, 0, buckets + 1, 0);
    for (int i = from; i < to; i++) {
      ends[(int) (byKey[i] >>> shift) + 1]++;
    }
    int fullest = 0;
    for (int bucket = 0; bucket < buckets; bucket++) {
      fullest = Math.max(fullest, ends[bucket + 1]);
      ends[bucket + 1] += ends[bucket];
    }
    for (int i = from; i < to; i++) {
      coupons[ends[(int) (byKey[i] >>> shift)]++] = byKey[i];
    }
    // Many switches may have the same pair, and a hostile one can send any coupons at all.
    for (int bucket = 0, start = 0; fullest > FEW && bucket < buckets; start = ends[bucket++]) {
      if (ends[bucket] - start > FEW) {
        Arrays.sort(coupons, start, ends[bucket]);
      }
    }
  }
}
