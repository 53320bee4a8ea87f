package org.highwater.lab.firstmessage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.rows.RowFormat;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.frame.KeyLayout;
import org.jspecify.annotations.Nullable;

/** The keys that one aggregator has counted exactly, from which it writes a message. */
final class LocalCounts {
  /** Of the tables of keys. A study has no attacker, so it is no secret. */
  static final long SEED = 0x5eed;

  static final ThreadLocal<CouponCount> COUPONS = ThreadLocal.withInitial(CouponCount::new);

  private final @Nullable PairSampling sampling;

  /** A distinct count's sums are the numbers of its reports. */
  private final KeyTable keys;

  private final IntArrayList buckets = new IntArrayList();
  private final List<LongArrayList> reports = new ArrayList<>();

  LocalCounts(KeyLayout layout, @Nullable PairSampling sampling) {
    this.sampling = sampling;
    keys = new KeyTable(layout, SEED);
  }

  void add(RowFormat format, long[] words, int at, int bucket) {
    long hash = format.hash(SEED, words, at);
    int key =
        keys.number(hash, format.v6, format.firstKeyWord(words, at), words, at, format.keyWords);
    if (key == buckets.size()) {
      buckets.add(bucket);
      reports.add(new LongArrayList(0));
    }
    long value = format.value(words, at);
    keys.add(key, sampling == null ? value : 1);
    if (sampling != null) {
      int sender = sampling == PairSampling.LOSSY ? format.sender(words, at) : 0;
      reports.get(key).add(CouponCount.report(value, sender));
    }
  }

  /**
   * The keys above the floor, and a bound on the others. It can be called once.
   *
   * @param sketch every bucket above the floor must have been counted, unless no bound is wanted
   */
  FirstMessage write(long floor, long[] sketch) {
    long[] rest = Arrays.stream(sketch).map(total -> total > floor ? 0 : total).toArray();
    List<FirstMessage.Key> sent = new ArrayList<>();
    ByteSink written = new ByteSink();
    for (int key = 0; key < keys.size(); key++) {
      int bucket = buckets.getInt(key);
      FirstMessage.Key whole = keys.sum(key) > floor ? combine(key, bucket) : null;
      long amount = whole == null ? keys.sum(key) : whole.amount();
      if (whole != null && amount > floor) {
        keys.set(key, amount);
        keys.writeSum(key, written);
        sent.add(whole);
      } else {
        rest[bucket] = Math.max(rest[bucket], amount);
      }
    }
    return new FirstMessage(written.toByteString().toByteArray(), sent, floor, rest);
  }

  private FirstMessage.Key combine(int key, int bucket) {
    if (sampling == null) {
      return new FirstMessage.Key(bucket, keys.sum(key), new long[0]);
    }
    LongArrayList own = reports.get(key);
    long[] coupons;
    if (sampling == PairSampling.EXACT) {
      coupons = own.longStream().distinct().toArray();
    } else {
      CouponCount count = COUPONS.get();
      count.setReports(sampling, own.elements(), own.size(), SEED);
      coupons =
          IntStream.range(0, count.size())
              .map(count::coupon)
              .mapToLong(coupon -> (long) count.switchesOf(coupon) << Integer.SIZE | coupon)
              .toArray();
    }
    return new FirstMessage.Key(bucket, coupons.length, coupons);
  }
}
