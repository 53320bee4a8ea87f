package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.highwater.aggregation.rows.RowBatch;
import org.highwater.aggregation.rows.Runs;
import org.highwater.aggregation.rows.Schema;
import org.highwater.aggregation.work.DividedTask;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SampledVolume.Stratum;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.message.Scan;
import org.jspecify.annotations.Nullable;

/**
 * The three readings of one measurement's rows, over one set of contributors: their declarations,
 * the sketch, and the counts of the candidate keys. Immutable, so several threads may each read a
 * partition. The cost does not depend on which switches are left out.
 *
 * <p>All of one key's rows are in one partition, and a flood can give one key most of an epoch's.
 * So a large partition is read in pieces: by batches for its sketch, and by switches for its
 * counts.
 */
final class RowScan {
  /** Stands in {@link #devices} for a contribution that is left out. */
  static final int LEFT_OUT = -1;

  /** One task sketches about so many words at most, which takes some 10 ms. */
  private static final int TASK_WORDS = 1 << 22;

  /**
   * A partition's sketch, and how its rows are best divided for counting.
   *
   * @param slices the contribution with which each task begins, and that at which the last ends
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Sketched(Sketch sketch, int[] slices) {}

  /** The sketch of some batches, and their rows by contribution. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Piece(Sketch sketch, int[] rows) {}

  private final Schema schema;
  private final int index;
  private final long seed;

  /** Null for a sum. */
  private final @Nullable PairSampling sampling;

  /** By the index of a contribution, its switch. */
  private final int[] devices;

  /** By the same index, the rate in its seal. An answer's list of sampled switches goes by that. */
  private final int[] samplingRates;

  RowScan(Schema schema, Measurement measurement, int[] devices, int[] samplingRates, long seed) {
    this.samplingRates = samplingRates;
    index = schema.indexOf(measurement.id());
    this.schema = schema;
    sampling = measurement.measure().isDistinct() ? PairSampling.of(measurement) : null;
    this.devices = devices;
    this.seed = seed;
  }

  private RowScan(RowScan all, int[] devices) {
    index = all.index;
    schema = all.schema;
    sampling = all.sampling;
    seed = all.seed;
    samplingRates = all.samplingRates;
    this.devices = devices;
  }

  /** The same readings of those contributors that pass the test. */
  RowScan only(IntPredicate kept) {
    return new RowScan(
        this,
        Arrays.stream(devices)
            .map(id -> id != LEFT_OUT && kept.test(id) ? id : LEFT_OUT)
            .toArray());
  }

  int words(RowBatch batch) {
    return batch.words(index);
  }

  ErrorSummary declared(List<RowBatch> batches) {
    ErrorSummary declared = new ErrorSummary();
    Runs runs = new Runs(schema, index, 0, 1);
    for (RowBatch batch : batches) {
      for (runs.openDeclarations(batch); runs.next(); ) {
        int device = deviceOf(runs);
        if (device != LEFT_OUT) {
          declared.raiseLevel(runs.level(), device);
          Summary summary = runs.summary();
          if (summary != null) {
            declared.add(summary, device, samplingRates[runs.contribution()]);
          }
        }
      }
    }
    return declared;
  }

  private int deviceOf(Runs runs) {
    return runs.contribution() < devices.length ? devices[runs.contribution()] : LEFT_OUT;
  }

  /** Adds each sum's amount, or 1 for each coupon below the cut, to its key's bucket. */
  DividedTask<Sketched> sketch(List<RowBatch> batches, Scan scan, int partition) {
    List<Supplier<Piece>> pieces = new ArrayList<>();
    Runs runs = new Runs(schema, index, partition, scan.getPartitions());
    int first = 0;
    do {
      int end = first;
      for (long words = 0; end < batches.size() && words < TASK_WORDS; end++) {
        runs.openRows(batches.get(end));
        words += runs.wordsLeft();
      }
      List<RowBatch> some = batches.subList(first, end);
      pieces.add(() -> sketchPiece(some, scan, partition));
      first = end;
    } while (first < batches.size());
    return DividedTask.of(pieces, RowScan::join);
  }

  private Piece sketchPiece(List<RowBatch> batches, Scan scan, int partition) {
    Sketch sketch = new Sketch(scan.getBuckets(), scan.getCutoff());
    // A switch has few rows for one key of a sum, so those need no dividing.
    int[] rows = new int[sampling == null ? 0 : devices.length];
    Runs runs = new Runs(schema, index, partition, scan.getPartitions());
    for (RowBatch batch : batches) {
      for (runs.openRows(batch); runs.next(); ) {
        if (deviceOf(runs) != LEFT_OUT && sampling == null) {
          sketchSums(runs, sketch);
        } else if (deviceOf(runs) != LEFT_OUT) {
          sketchCoupons(runs, sketch, requireNonNull(sampling).cut(scan.getLevel()));
          rows[runs.contribution()] += (runs.to - runs.from) / (runs.keyWords() + 1);
        }
      }
    }
    return new Piece(sketch, rows);
  }

  private static Sketched join(List<Piece> pieces) {
    Piece all = pieces.get(0);
    for (Piece more : pieces.subList(1, pieces.size())) {
      all.sketch().add(more.sketch());
      Arrays.setAll(all.rows(), at -> all.rows()[at] + more.rows()[at]);
    }
    IntArrayList slices = IntArrayList.of(0);
    long inSlice = 0;
    for (int contribution = 0; contribution < all.rows().length; contribution++) {
      if (inSlice > 0 && inSlice + all.rows()[contribution] > CouponSets.TASK_COUPONS) {
        slices.add(contribution);
        inSlice = 0;
      }
      inSlice += all.rows()[contribution];
    }
    slices.add(Integer.MAX_VALUE);
    return new Sketched(all.sketch(), slices.toIntArray());
  }

  private void sketchSums(Runs runs, Sketch sketch) {
    long[] words = runs.words;
    int keyWords = runs.keyWords();
    for (int at = runs.from, to = runs.to; at < to; at += keyWords + 1) {
      sketch.add(
          Runs.hashAt(seed, words, at, keyWords),
          sketch.fractionOf(Runs.valueAt(words, at, keyWords)));
    }
  }

  private void sketchCoupons(Runs runs, Sketch sketch, long cut) {
    long[] words = runs.words;
    int keyWords = runs.keyWords();
    int one = sketch.fractionOf(1);
    for (int at = runs.from, to = runs.to; at < to; at += keyWords + 1) {
      int below = (int) ((Runs.valueAt(words, at, keyWords) - cut) >> 63);
      sketch.add(Runs.hashAt(seed, words, at, keyWords), one & below);
    }
  }

  /**
   * Writes what a partition holds for the keys of the candidate buckets: each key's sum, or for a
   * distinct count its {@link CouponSets set of coupons}.
   *
   * @param slices from the partition's {@link #sketch}
   */
  DividedTask<List<ByteString>> count(
      List<RowBatch> batches, Scan scan, int partition, long[] candidates, int[] slices) {
    if (Arrays.stream(candidates).allMatch(word -> word == 0)) {
      return DividedTask.done(List.of());
    }
    List<Supplier<List<ByteString>>> pieces = new ArrayList<>();
    for (int slice = 1; slice < slices.length; slice++) {
      Runs runs =
          new Runs(schema, index, partition, scan.getPartitions())
              .ofContributions(slices[slice - 1], slices[slice]);
      pieces.add(() -> countPiece(batches, runs, new Counter(scan, candidates)));
    }
    return DividedTask.of(pieces, counts -> counts.stream().flatMap(List::stream).toList());
  }

  private List<ByteString> countPiece(List<RowBatch> batches, Runs runs, Counter counter) {
    for (RowBatch batch : batches) {
      for (runs.openRows(batch); runs.next(); ) {
        if (deviceOf(runs) != LEFT_OUT) {
          counter.add(runs);
        }
      }
    }
    return counter.write().sinks.stream().map(ByteSink::toByteString).toList();
  }

  /** The candidate keys of one partition, and what has been counted for them. */
  private final class Counter {
    private final KeyTable keys = new KeyTable(schema.layout(index), seed);
    private final CouponSets coupons = CouponSets.ofThread();
    private final long[] narrowKey = new long[1];

    /** Where the present run's candidate rows begin. */
    private final int[] found = new int[Runs.MAX_WORDS];

    private final long[] candidates;
    private final int bucketShift;

    /** No amount reaches the largest number. */
    private final long cut;

    Counter(Scan scan, long[] candidates) {
      this.candidates = candidates;
      bucketShift = Sketch.bucketShift(scan.getBuckets());
      cut = sampling == null ? Long.MAX_VALUE : sampling.cut(scan.getLevel());
    }

    void add(Runs runs) {
      long[] words = runs.words;
      int keyWords = runs.keyWords();
      boolean v6 = runs.shape() == Runs.V6;
      int device = deviceOf(runs);
      int stratum = Stratum.numberOf(samplingRates[runs.contribution()]);
      for (int i = 0, size = select(runs, keyWords); i < size; i++) {
        int at = found[i];
        long hash = Runs.hashAt(seed, words, at, keyWords);
        narrowKey[0] = words[at] >>> 32;
        int key =
            keyWords == 0
                ? keys.number(hash, false, narrowKey, 0, 1)
                : keys.number(hash, v6, words, at, keyWords);
        long value = Runs.valueAt(words, at, keyWords);
        if (sampling == null) {
          keys.add(key, value);
          if (stratum > 0) {
            keys.attribute(key, stratum, value);
          }
        } else {
          coupons.add(key, CouponCount.tagged(sampling, value, device));
        }
      }
    }

    /** Without a branch, since whether a row is a candidate cannot be predicted. */
    private int select(Runs runs, int keyWords) {
      long[] words = runs.words;
      int size = 0;
      for (int at = runs.from, to = runs.to; at < to; at += keyWords + 1) {
        int bucket = (int) (Runs.hashAt(seed, words, at, keyWords) >>> bucketShift);
        long below = (Runs.valueAt(words, at, keyWords) - cut) >>> 63;
        found[size] = at;
        size += (int) (candidates[bucket >>> 6] >>> bucket & below);
      }
      return size;
    }

    MessageSplitter write() {
      if (sampling != null) {
        return coupons.write(keys, sampling);
      }
      MessageSplitter sums = new MessageSplitter();
      for (int key = 0; key < keys.size(); key++) {
        keys.writeSum(key, sums.next());
      }
      return sums;
    }
  }
}
