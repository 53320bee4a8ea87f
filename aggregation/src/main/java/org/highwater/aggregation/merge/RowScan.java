package org.highwater.aggregation.merge;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.highwater.aggregation.rows.Buckets;
import org.highwater.aggregation.rows.EpochRows;
import org.highwater.aggregation.rows.MeasurementRows;
import org.highwater.aggregation.rows.RowFormat;
import org.highwater.aggregation.rows.RowReader;
import org.highwater.aggregation.rows.Schema;
import org.highwater.aggregation.rows.Senders;
import org.highwater.aggregation.work.DividedTask;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SampledVolume.Stratum;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.message.Scan;
import org.jspecify.annotations.Nullable;

/**
 * The three readings of one measurement's rows, over one set of contributors: their declarations,
 * the sketch, and the counts of the candidate keys. Immutable, so several threads may each read a
 * partition.
 *
 * <p>All of one key's rows are in one partition, and a flood can give one key most of an epoch's.
 * So a large partition of a distinct count is counted in pieces, each for some of the switches.
 */
final class RowScan {
  /**
   * Each piece passes over all the candidates' rows, so more than one for each worker would only
   * add work.
   */
  private static final int MAX_PIECES = 16;

  private final MeasurementRows rows;
  private final KeyLayout layout;
  private final Senders senders;

  /** Picks the cells of tables, in which chosen collisions would take quadratic time. */
  private final long secretSeed;

  /** Null for a sum. */
  private final @Nullable PairSampling sampling;

  private final ErrorSummary declared = new ErrorSummary();

  /** Reads the declarations. */
  RowScan(EpochRows epoch, Measurement measurement, Senders senders, long secretSeed) {
    Schema schema = epoch.schema();
    rows = epoch.of(measurement);
    layout = schema.layout(schema.indexOf(measurement.id()));

    sampling = measurement.measure().isDistinct() ? PairSampling.of(measurement) : null;
    this.senders = senders;
    this.secretSeed = secretSeed;
    rows.declared().read(this::declare);
    // As a rule a contributor has that level anyway. It is read last, so it covers all their
    // frames.
    int majorityLevel = rows.declared().majorityLevel();
    if (senders.countsAny() && majorityLevel > declared.level()) {
      declared.raiseLevel(majorityLevel, -1);
    }
  }

  private void declare(int sender, int level, @Nullable Summary summary) {
    int device = senders.device(sender);
    if (device != Senders.LEFT_OUT) {
      declared.raiseLevel(level, device);
      if (summary != null) {
        declared.add(summary, device, senders.samplingRate(sender));
      }
    }
  }

  long words() {
    return rows.words();
  }

  /** Of a distinct count, about how many pairs it would have had at level 0. */
  double unsampledPairs() {
    return rows.declared().unsampledPairs();
  }

  Senders senders() {
    return senders;
  }

  /** Not to be changed. */
  ErrorSummary declared() {
    return declared;
  }

  /** Values from this up are not counted. No amount of a sum reaches it. */
  private long cutOf(Scan scan) {
    return sampling == null ? Long.MAX_VALUE : sampling.cut(scan.getLevel());
  }

  /** Adds at least each sum's amount, or 1 for each coupon below the cut, to its key's bucket. */
  ByteString sketch(Scan scan, int partition) {
    Buckets buckets = new Buckets(partition, scan.getPartitions(), scan.getBuckets());
    Sketch sketch = new Sketch(scan.getBuckets(), scan.getCutoff());
    long cut = cutOf(scan);
    int one = sketch.fractionOf(1);
    rows.sketch(
        buckets,
        scan.getLevel(),
        declared.mass(),
        (bucket, total) -> sketch.add(bucket, sketch.fractionOf(total)),
        new RowReader(rows, scan.getLevel()) {
          @Override
          protected void read(RowFormat format, long[] words, int[] positions, int count) {
            for (int row = 0, at = 0; row < count; row++, at += format.stride) {
              int fraction = sampling == null ? sketch.fractionOf(format.value(words, at)) : one;
              sketch.add(
                  buckets.of(positions[row]), fraction & -senders.counts(format, words, at, cut));
            }
          }
        });
    return sketch.toBytes();
  }

  /**
   * Writes what a partition holds for the keys of the candidate buckets: each key's sum, or for a
   * distinct count its {@link CouponSets set of coupons}.
   */
  DividedTask<List<ByteString>> count(Scan scan, int partition, long[] candidates) {
    BitSet chosen = BitSet.valueOf(candidates);
    if (chosen.isEmpty()) {
      return DividedTask.done(List.of());
    }
    Buckets buckets = new Buckets(partition, scan.getPartitions(), scan.getBuckets());
    int count =
        sampling == null
            ? 1
            : Math.clamp(
                Math.ceilDiv(
                    (long) (rows.wordsOf(buckets) * rows.partBelow(scan.getLevel())),
                    CouponSets.TASK_COUPONS),
                1,
                MAX_PIECES);
    List<Supplier<List<ByteString>>> pieces = new ArrayList<>();
    for (int each = 0; each < count; each++) {
      int piece = each;
      pieces.add(
          () -> {
            Counter counter = new Counter(buckets, candidates, scan, senders.share(piece, count));
            rows.readBuckets(buckets, chosen, counter);
            return counter.write().sinks.stream().map(ByteSink::toByteString).toList();
          });
    }
    return DividedTask.of(pieces, counts -> counts.stream().flatMap(List::stream).toList());
  }

  /** The candidate keys of one partition, and what has been counted for them. */
  private final class Counter extends RowReader {
    private final KeyTable keys = new KeyTable(layout, secretSeed);
    private final CouponSets coupons = CouponSets.ofThread();

    /** Where the present batch's candidate rows begin. */
    private final char[] found = new char[BATCH_WORDS];

    private final Buckets buckets;
    private final long[] candidates;
    private final long cut;
    private final Senders counted;

    Counter(Buckets buckets, long[] candidates, Scan scan, Senders counted) {
      super(rows, scan.getLevel());
      this.buckets = buckets;
      this.candidates = candidates;
      cut = cutOf(scan);
      this.counted = counted;
    }

    @Override
    protected void read(RowFormat format, long[] words, int[] positions, int count) {
      int size = keepCounted(format, words, select(positions, count));
      if (sampling == null) {
        addSums(format, words, size);
      } else {
        addCoupons(sampling, format, words, size);
      }
    }

    /** Without a branch, since whether a row is a candidate cannot be predicted. */
    private int select(int[] positions, int count) {
      int size = 0;
      for (int row = 0; row < count; row++) {
        int bucket = buckets.of(positions[row]);
        found[size] = (char) row;
        size += (int) (candidates[bucket >>> 6] >>> bucket) & 1;
      }
      return size;
    }

    /** Turns the numbers of the selected rows into the beginnings of those that count. */
    private int keepCounted(RowFormat format, long[] words, int selected) {
      int size = 0;
      for (int i = 0; i < selected; i++) {
        int at = found[i] * format.stride;
        found[size] = (char) at;
        size += counted.counts(format, words, at, cut);
      }
      return size;
    }

    private int numberOf(RowFormat format, long[] words, int at) {
      return keys.number(
          format.hash(secretSeed, words, at),
          format.v6,
          format.firstKeyWord(words, at),
          words,
          at,
          format.keyWords);
    }

    private void addSums(RowFormat format, long[] words, int size) {
      for (int i = 0; i < size; i++) {
        int key = numberOf(format, words, found[i]);
        long amount = format.value(words, found[i]);
        int samplingRate = counted.samplingRate(format.sender(words, found[i]));
        keys.add(key, amount);
        if (samplingRate > 1) {
          keys.attribute(key, Stratum.numberOf(samplingRate), amount);
        }
      }
    }

    private void addCoupons(PairSampling of, RowFormat format, long[] words, int size) {
      long lastWord = 0;
      for (int i = 0, key = -1; i < size; i++) {
        int at = found[i];
        // A heavy key's rows lie together.
        if (format.firstKeyWord(words, at) != lastWord || key < 0 || format.keyWords > 1) {
          lastWord = format.firstKeyWord(words, at);
          key = numberOf(format, words, at);
        }
        coupons.add(
            key,
            CouponCount.tagged(
                of, format.value(words, at), counted.device(format.sender(words, at))));
      }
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
