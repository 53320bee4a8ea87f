package org.highwater.aggregation.merge;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.highwater.aggregation.work.DividedTask;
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
 * <p>A written set has the key, the number of coupons, the distance from its first coupon to its
 * last, the length of the rest, and the differences between the coupons in rising order, as
 * varints. The lowest bit of a difference says that the number of switches that sent the coupon
 * follows, which is otherwise 1.
 *
 * <p>It takes 20 bytes for each coupon, in arrays that each thread keeps from one use to the next.
 * No use has much more than {@link #TASK_COUPONS}: scanners divide a large partition by switch, and
 * the reducer divides a large key by the range of its coupons.
 */
final class CouponSets {
  /** One task sorts about so many at most, which takes some 20 ms. */
  static final int TASK_COUPONS = 1 << 19;

  /** A key with more coupons than this has several sets, so that a range needs only some. */
  private static final int MAX_SET = 1 << 10;

  private static final int LENGTH_BYTES = 2;

  /** Arrays for more coupons than this, 20 MB, are dropped at the next use. */
  private static final int MAX_KEPT = 2 * TASK_COUPONS;

  /** Where a set is written, and its first and last coupon. */
  private record Written(byte[] part, int from, int to, int size, long first, long last) {}

  /** What some of a key's coupons add to its observation. */
  private record Counted(int key, long count) {}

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

  /** All 0 between two counts. */
  private final byte[] switchesByCoupon = new byte[(int) PairSampling.COMPACT.cut(0)];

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

  /** Writes each key's sets. All that a switch sent for a key must have been added, or none. */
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
        writeSet(sampling, from, to, sink);
      }
    }
    return sets;
  }

  private void writeSet(PairSampling sampling, int from, int to, ByteSink sink) {
    sink.varint(
        CouponCount.couponOf(sampling, coupons[to - 1])
            - CouponCount.couponOf(sampling, coupons[from]));
    int setAt = sink.fixed(0, LENGTH_BYTES).size();
    long last = 0;
    for (int i = from; i < to; i++) {
      long coupon = CouponCount.couponOf(sampling, coupons[i]);
      int switches = CouponCount.switchesOf(sampling, coupons[i]);
      sink.varint((coupon - last) << 1 | (switches > 1 ? 1 : 0));
      if (switches > 1) {
        sink.varint(switches);
      }
      last = coupon;
    }
    for (int i = 0; i < LENGTH_BYTES; i++) {
      sink.array()[setAt - LENGTH_BYTES + i] = (byte) ((sink.size() - setAt) >>> (Byte.SIZE * i));
    }
  }

  /**
   * Sets each key's sum in an empty table to its observation, from all that scanners have written.
   * A key with fewer than {@code cutoff} coupons keeps their number, which is no less, and its
   * coupons are never read.
   */
  static DividedTask<KeyTable> count(
      List<byte[]> written, KeyTable keys, PairSampling sampling, Scan scan, long seed) {
    List<List<Written>> byKey = index(written, keys);
    long cut = sampling.cut(scan.getLevel());
    List<Supplier<List<Counted>>> pieces = new ArrayList<>();
    List<Supplier<Counted>> ofPiece = new ArrayList<>();
    long inPiece = 0;
    for (int each = 0; each < keys.size(); each++) {
      int key = each;
      long size = keys.sum(key);
      if (size < scan.getCutoff()) {
        continue;
      }
      keys.set(key, 0);
      List<Written> sets = byKey.get(key);
      long[] bounds = rangesOf(sets, size, cut);
      for (int range = 1; range < bounds.length; range++) {
        long low = bounds[range - 1];
        long high = bounds[range];
        long inRange = size / (bounds.length - 1);
        if (pieces.isEmpty() || inPiece + inRange > TASK_COUPONS) {
          List<Supplier<Counted>> fresh = new ArrayList<>();
          pieces.add(() -> fresh.stream().map(Supplier::get).toList());
          ofPiece = fresh;
          inPiece = 0;
        }
        inPiece += inRange;
        ofPiece.add(() -> new Counted(key, ofThread().count(sets, low, high, sampling, seed)));
      }
    }
    return DividedTask.of(
        pieces,
        counted -> {
          counted.forEach(some -> some.forEach(each -> keys.add(each.key(), each.count())));
          return keys;
        });
  }

  /** Each key's sets, by its number in the table, where it leaves the number of their coupons. */
  private static List<List<Written>> index(List<byte[]> written, KeyTable keys) {
    List<List<Written>> byKey = new ArrayList<>();
    ByteSource set = new ByteSource(new byte[0]);
    for (byte[] part : written) {
      for (ByteSource source = new ByteSource(part); source.remaining() > 0; ) {
        int key = keys.readKey(source);
        int size = source.varintUpTo(MAX_SET);
        keys.add(key, size);
        long span = source.varint();
        int from = source.skip((int) source.fixed(LENGTH_BYTES));
        long first = set.reset(part, from, source.position()).varint() >>> 1;
        if (key == byKey.size()) {
          byKey.add(new ArrayList<>(2));
        }
        byKey.get(key).add(new Written(part, from, source.position(), size, first, first + span));
      }
    }
    return byKey;
  }

  /**
   * Divides the coupons from 0 to the cut into ranges, and returns their bounds. A range has the
   * sets that begin in it, and parts of at most one more from each task that wrote some, however
   * the coupons are spread.
   */
  private static long[] rangesOf(List<Written> sets, long size, long cut) {
    if (size <= TASK_COUPONS) {
      return new long[] {0, cut};
    }
    sets.sort(Comparator.comparingLong(Written::first));
    LongArrayList bounds = LongArrayList.of(0);
    long inRange = 0;
    for (Written set : sets) {
      if (inRange >= TASK_COUPONS / 2) {
        bounds.add(Math.min(cut, set.first()));
        inRange = 0;
      }
      inRange += set.size();
    }
    bounds.add(cut);
    return bounds.toLongArray();
  }

  /** What the coupons from {@code low} to just below {@code high} add to a key's observation. */
  private long count(List<Written> sets, long low, long high, PairSampling sampling, long seed) {
    int number = 0;
    for (Written set : sets) {
      if (set.first() >= high || set.last() < low) {
        continue;
      }
      reserve(number + set.size());
      ByteSource source = new ByteSource(set.part()).reset(set.part(), set.from(), set.to());
      for (long coupon = 0; source.remaining() > 0 && coupon < high; ) {
        long step = source.varint();
        coupon += step >>> 1;
        int switches = (step & 1) == 0 ? 1 : (int) source.varint();
        byKey[number] = CouponCount.tally(sampling, coupon, switches);
        number += coupon >= low && coupon < high ? 1 : 0;
      }
    }
    if (sampling != PairSampling.EXACT) {
      return countShort(number, sampling, seed);
    }
    sort(0, number);
    return CouponCount.count(sampling, coupons, number, high, seed);
  }

  /** A coupon of under 20 bits can index an array, which takes half the time of sorting. */
  private long countShort(int tallies, PairSampling sampling, long seed) {
    int[] met = keyNumbers;
    int different = 0;
    for (int i = 0; i < tallies; i++) {
      int coupon = (int) CouponCount.couponOf(sampling, byKey[i]);
      int before = switchesByCoupon[coupon];
      switchesByCoupon[coupon] =
          (byte)
              Math.clamp(
                  (long) before + CouponCount.switchesOf(sampling, byKey[i]), 1, Byte.MAX_VALUE);
      met[different] = coupon;
      different += (before - 1) >>> 31;
    }
    long count = 0;
    for (int i = 0; i < different; i++) {
      int coupon = met[i];
      count += CouponCount.counts(sampling, coupon, switchesByCoupon[coupon], seed) ? 1 : 0;
      switchesByCoupon[coupon] = 0;
    }
    return count;
  }

  /** Makes room for so many coupons. */
  private void reserve(int number) {
    if (number > coupons.length) {
      int length = Math.max(number, 2 * coupons.length);
      keyNumbers = Arrays.copyOf(keyNumbers, length);
      coupons = Arrays.copyOf(coupons, length);
      byKey = Arrays.copyOf(byKey, length);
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
    long least = Long.MAX_VALUE;
    long most = 0;
    for (int i = from; i < to; i++) {
      least = Math.min(least, byKey[i]);
      most = Math.max(most, byKey[i]);
    }
    long bits = most - least;
    int shift =
        Math.max(0, Long.numberOfLeadingZeros(to - from) - Long.numberOfLeadingZeros(bits) - 1);
    int buckets = (int) (bits >>> shift) + 1;
    bucketEnds = bucketEnds.length <= buckets ? new int[2 * buckets] : bucketEnds;
    int[] ends = bucketEnds;
    Arrays.fill(ends, 0, buckets + 1, 0);
    for (int i = from; i < to; i++) {
      ends[(int) ((byKey[i] - least) >>> shift) + 1]++;
    }
    int fullest = 0;
    for (int bucket = 0; bucket < buckets; bucket++) {
      fullest = Math.max(fullest, ends[bucket + 1]);
      ends[bucket + 1] += ends[bucket];
    }
    for (int i = from; i < to; i++) {
      coupons[ends[(int) ((byKey[i] - least) >>> shift)]++] = byKey[i];
    }
    // Many switches may have the same pair, and a hostile one can send any coupons at all.
    for (int bucket = 0, start = 0; fullest > FEW && bucket < buckets; start = ends[bucket++]) {
      if (ends[bucket] - start > FEW) {
        Arrays.sort(coupons, start, ends[bucket]);
      }
    }
  }
}
