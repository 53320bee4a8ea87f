package org.highwater.aggregation.merge;

import java.util.Arrays;
import java.util.List;
import org.highwater.aggregation.rows.RowBatch;
import org.highwater.aggregation.rows.Runs;
import org.highwater.aggregation.rows.Schema;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.message.Scan;

/**
 * The three readings of one measurement's rows, over one set of contributors: their declarations,
 * the sketch, and the counts of the candidate keys. Immutable, so several threads may each read
 * some of the batches. The cost does not depend on which switches are left out.
 */
final class RowScan {
  /** Stands in {@link #devices} for a contribution that is left out. */
  static final int LEFT_OUT = -1;

  private static final ThreadLocal<int[]> COUNTERS = ThreadLocal.withInitial(() -> new int[0]);

  private static final ThreadLocal<byte[]> COUPON_COUNTERS =
      ThreadLocal.withInitial(() -> new byte[0]);

  private final int index;
  private final KeyLayout layout;
  private final long seed;

  /** Null for a sum. */
  private final PairSampling sampling;

  /** By the index of a contribution, its switch. */
  private final int[] devices;

  RowScan(Schema schema, Measurement measurement, int[] devices, long seed) {
    index = schema.indexOf(measurement.id());
    layout = schema.layout(index);
    sampling = measurement.measure().isDistinct() ? PairSampling.of(measurement) : null;
    this.devices = devices;
    this.seed = seed;
  }

  int words(RowBatch batch) {
    return batch.words(index);
  }

  ErrorSummary declared(List<RowBatch> batches) {
    ErrorSummary declared = new ErrorSummary();
    Runs runs = new Runs();
    for (RowBatch batch : batches) {
      for (runs.openDeclarations(batch, index); runs.next(); ) {
        int device = deviceOf(runs);
        if (device != LEFT_OUT) {
          declared.raiseLevel(runs.level(), device);
          Summary summary = runs.summary();
          if (summary != null) {
            declared.add(summary, device);
          }
        }
      }
    }
    return declared;
  }

  private int deviceOf(Runs runs) {
    return runs.contribution() < devices.length ? devices[runs.contribution()] : LEFT_OUT;
  }

  private int keyWords(Runs runs) {
    return Schema.keyWords(layout.bytes(runs.shape() == Runs.V6));
  }

  /** Adds each sum's amount, or 1 for each coupon below the cut, to its key's bucket. */
  void sketch(List<RowBatch> batches, Scan scan, Sketch into) {
    if (sampling == null) {
      into.addSums(sketchSums(batches, scan), scan.getCutoff());
    } else {
      into.addCoupons(sketchCoupons(batches, scan), scan.getCutoff());
    }
  }

  /** Nearly all the time goes to cache misses, so a counter is one byte. */
  private byte[] sketchCoupons(List<RowBatch> batches, Scan scan) {
    int size = scan.getBuckets();
    if (COUPON_COUNTERS.get().length < size) {
      COUPON_COUNTERS.set(new byte[size]);
    }
    byte[] counters = COUPON_COUNTERS.get();
    Arrays.fill(counters, 0, size, (byte) 0);
    int shift = Sketch.bucketShift(size);
    long cut = sampling.cut(scan.getLevel());
    Runs runs = new Runs();
    for (RowBatch batch : batches) {
      for (runs.openRows(batch, index); runs.next(); ) {
        if (deviceOf(runs) != LEFT_OUT && runs.shape() == Runs.NARROW) {
          sketchNarrowCoupons(runs, counters, shift, cut);
        } else if (deviceOf(runs) != LEFT_OUT) {
          sketchWideCoupons(runs, counters, shift, cut);
        }
      }
    }
    return counters;
  }

  private void sketchNarrowCoupons(Runs runs, byte[] counters, int shift, long cut) {
    long[] words = runs.words;
    for (int at = runs.from; at < runs.to; at++) {
      int bucket = (int) (KeyTable.hash(seed, words[at] >>> 32) >>> shift);
      addCoupon(counters, bucket, words[at] & 0xffff_ffffL, cut);
    }
  }

  private void sketchWideCoupons(Runs runs, byte[] counters, int shift, long cut) {
    long[] words = runs.words;
    int keyWords = keyWords(runs);
    for (int at = runs.from; at < runs.to; at += keyWords + 1) {
      int bucket = (int) (KeyTable.hash(seed, words, at, keyWords) >>> shift);
      addCoupon(counters, bucket, words[at + keyWords], cut);
    }
  }

  /** Without a branch. A coupon above the cut adds 0 to bucket 0, which costs no cache miss. */
  private static void addCoupon(byte[] counters, int bucket, long coupon, long cut) {
    int below = (int) ((coupon - cut) >>> 63);
    int count = (counters[bucket & -below] & 0xff) + below;
    counters[bucket & -below] = (byte) (count - (count >>> 8));
  }

  private int[] sketchSums(List<RowBatch> batches, Scan scan) {
    int size = scan.getBuckets();
    if (COUNTERS.get().length < size) {
      COUNTERS.set(new int[size]);
    }
    int[] counters = COUNTERS.get();
    Arrays.fill(counters, 0, size, 0);
    int shift = Sketch.bucketShift(size);
    int unitShift = Sketch.unitShift(scan.getCutoff());
    Runs runs = new Runs();
    for (RowBatch batch : batches) {
      for (runs.openRows(batch, index); runs.next(); ) {
        if (deviceOf(runs) != LEFT_OUT && runs.shape() == Runs.NARROW) {
          sketchNarrowSums(runs, counters, shift, unitShift);
        } else if (deviceOf(runs) != LEFT_OUT) {
          sketchWideSums(runs, counters, shift, unitShift);
        }
      }
    }
    return counters;
  }

  private void sketchNarrowSums(Runs runs, int[] counters, int shift, int unitShift) {
    long[] words = runs.words;
    for (int at = runs.from; at < runs.to; at++) {
      int bucket = (int) (KeyTable.hash(seed, words[at] >>> 32) >>> shift);
      long units = unitsOf(words[at] & 0xffff_ffffL, unitShift);
      counters[bucket] = (int) Math.min(Sketch.MAX_COUNT, counters[bucket] + units);
    }
  }

  private void sketchWideSums(Runs runs, int[] counters, int shift, int unitShift) {
    long[] words = runs.words;
    int keyWords = keyWords(runs);
    for (int at = runs.from; at < runs.to; at += keyWords + 1) {
      int bucket = (int) (KeyTable.hash(seed, words, at, keyWords) >>> shift);
      long units = unitsOf(words[at + keyWords], unitShift);
      counters[bucket] = (int) Math.min(Sketch.MAX_COUNT, counters[bucket] + units);
    }
  }

  /** Rounds up. */
  private static long unitsOf(long amount, int unitShift) {
    return (amount + (1L << unitShift) - 1) >>> unitShift;
  }

  /**
   * Writes what the rows hold for the keys of the candidate buckets, divided among the partitions:
   * each key's sum, or for a distinct count its coupons as {@link CouponLists} has them.
   */
  ByteSink[] count(List<RowBatch> batches, Scan scan, int partitions) {
    ByteSink[] sinks = new ByteSink[partitions];
    Arrays.setAll(sinks, partition -> new ByteSink());
    KeyTable sums = sampling == null ? new KeyTable(layout, seed) : null;
    CouponLists.Writer coupons =
        sampling == null ? null : new CouponLists.Writer(layout, sampling, scan.getLevel(), sinks);
    long[] candidates = Sketch.bitsOf(scan.getCandidates());
    int shift = Sketch.bucketShift(scan.getBuckets());
    Runs runs = new Runs();
    for (RowBatch batch : batches) {
      for (runs.openRows(batch, index); runs.next(); ) {
        if (deviceOf(runs) != LEFT_OUT && runs.shape() == Runs.NARROW) {
          countNarrow(runs, candidates, shift, sums, coupons);
        } else if (deviceOf(runs) != LEFT_OUT) {
          countWide(runs, candidates, shift, sums, coupons);
        }
      }
    }
    for (int number = 0; sums != null && number < sums.size(); number++) {
      sums.writeSum(number, sinks[sums.partitionOf(number, partitions)]);
    }
    return sinks;
  }

  /** Makes one entry for each key of what {@link #count} wrote for one partition. */
  MessageSplitter combine(List<byte[]> written, Scan scan) {
    KeyTable keys = new KeyTable(layout, seed);
    if (sampling != null) {
      return CouponLists.combine(written, keys, sampling, scan.getLevel());
    }
    written.forEach(keys::addSums);
    MessageSplitter sums = new MessageSplitter();
    for (int number = 0; number < keys.size(); number++) {
      keys.writeSum(number, sums.next());
    }
    return sums;
  }

  private void countNarrow(
      Runs runs, long[] candidates, int shift, KeyTable sums, CouponLists.Writer coupons) {
    long[] words = runs.words;
    long[] key = new long[1];
    int device = deviceOf(runs);
    for (int at = runs.from; at < runs.to; at++) {
      long hash = KeyTable.hash(seed, words[at] >>> 32);
      if (has(candidates, (int) (hash >>> shift))) {
        key[0] = words[at] >>> 32;
        long value = words[at] & 0xffff_ffffL;
        if (sums != null) {
          sums.add(sums.number(hash, false, key, 0, 1), value);
        } else {
          coupons.add(hash, false, key, 0, 1, device, value);
        }
      }
    }
  }

  private void countWide(
      Runs runs, long[] candidates, int shift, KeyTable sums, CouponLists.Writer coupons) {
    long[] words = runs.words;
    boolean v6 = runs.shape() == Runs.V6;
    int keyWords = keyWords(runs);
    int device = deviceOf(runs);
    for (int at = runs.from; at < runs.to; at += keyWords + 1) {
      long hash = KeyTable.hash(seed, words, at, keyWords);
      if (has(candidates, (int) (hash >>> shift))) {
        long value = words[at + keyWords];
        if (sums != null) {
          sums.add(sums.number(hash, v6, words, at, keyWords), value);
        } else {
          coupons.add(hash, v6, words, at, keyWords, device, value);
        }
      }
    }
  }

  private static boolean has(long[] bits, int bucket) {
    return (bits[bucket >>> 6] >>> bucket & 1) != 0;
  }
}
