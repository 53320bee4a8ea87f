package org.highwater.aggregation.merge;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.aggregation.kept.SentCounts;
import org.highwater.aggregation.kept.SentSketch;
import org.highwater.aggregation.rows.Buckets;
import org.highwater.aggregation.rows.EpochRows;
import org.highwater.aggregation.rows.MeasurementRows;
import org.highwater.aggregation.rows.RowFormat;
import org.highwater.aggregation.rows.RowReader;
import org.highwater.aggregation.rows.Senders;
import org.highwater.aggregation.sketch.Sketch;
import org.highwater.aggregation.work.DividedTask;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Measurement;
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

  /** Null for a sum. */
  private final @Nullable PairSampling sampling;

  private final Senders senders;

  /** Picks the cells of tables, in which chosen collisions would take quadratic time. */
  private final long secretSeed;

  private final ErrorSummary declared = new ErrorSummary();

  /** Reads the declarations. */
  RowScan(EpochRows epoch, Measurement measurement, Senders senders, long secretSeed) {

    rows = epoch.of(measurement);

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
      if (summary != null && sampling != null) {
        declared.addPairs(summary, device, sampling);
      } else if (summary != null) {
        declared.add(summary, device, senders.samplingRate(sender));
        // No switch can speak for another's jumbo bytes.
        declared.addUnmatchedJumboBytes(
            Math.min(summary.unmatchedJumboBytes(), senders.jumboBytes(sender)));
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

  /** Adds at least each sum's amount, or 1 for each coupon below the cut, to its key's bucket. */
  ByteString sketch(Scan scan, int partition) {
    return sketch(rows, senders, declared.mass(), scan, partition, 0);
  }

  /** The same, from an earlier merge's sketch and only the rows that it lacks. */
  ByteString sketchRest(Scan scan, int partition, SentSketch earlier) {
    Senders added = senders.minus(earlier.senders());
    if (!added.countsAny()) {
      return earlier.buckets();
    }
    int generation = earlier.mark().firstGenerationOf(added);
    return generation == 0
        ? sketch(scan, partition)
        : Sketch.sum(
            earlier.buckets(), sketch(rows, added, declared.mass(), scan, partition, generation));
  }

  /** The same for any senders, who have declared at most this mass. */
  static ByteString sketch(
      MeasurementRows rows,
      Senders senders,
      long mass,
      Scan scan,
      int partition,
      int firstGeneration) {
    Buckets buckets = new Buckets(partition, scan.getPartitions(), scan.getBuckets());
    Sketch sketch = new Sketch(scan.getBuckets(), scan.getCutoff());
    long cut = rows.cutAt(scan.getLevel());
    boolean isSum = rows.sampling == null;
    int one = sketch.fractionOf(1);
    rows.sketch(
        buckets,
        firstGeneration,
        scan.getLevel(),
        mass,
        (bucket, total) -> sketch.add(bucket, sketch.fractionOf(total)),
        new RowReader(rows, scan.getLevel()) {
          @Override
          protected void read(RowFormat format, long[] words, int[] positions, int count) {
            for (int row = 0, at = 0; row < count; row++, at += format.stride) {
              int fraction = isSum ? sketch.fractionOf(format.value(words, at)) : one;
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
    return count(scan, partition, candidates, null);
  }

  /** The same. It reads fewer rows if the sets that were made ahead suit the scan. */
  DividedTask<List<ByteString>> count(
      Scan scan, int partition, long[] candidates, @Nullable ReadySets made) {
    ReadySets ready = made != null && made.suit(scan, senders) ? made : null;
    List<ByteString> readySets =
        ready == null || BitSet.valueOf(candidates).isEmpty() ? List.of() : ready.sets();
    return countBeyond(scan, partition, candidates, ready)
        .then(rest -> Stream.concat(readySets.stream(), rest.stream()).toList());
  }

  /** The same without those sets, which must suit the scan. */
  DividedTask<List<ByteString>> countBeyond(
      Scan scan, int partition, long[] candidates, @Nullable ReadySets ready) {
    BitSet chosen = BitSet.valueOf(candidates);
    if (chosen.isEmpty()) {
      return DividedTask.done(List.of());
    }
    Buckets buckets = new Buckets(partition, scan.getPartitions(), scan.getBuckets());
    int count = piecesOf(rows, buckets, scan.getLevel());
    List<Supplier<List<ByteString>>> pieces = new ArrayList<>();
    for (int each = 0; each < count; each++) {
      int piece = each;
      pieces.add(
          () -> {
            Senders share = senders.share(piece, count);
            if (ready != null) {
              return ready.countRest(rows, scan.getLevel(), candidates, share);
            }
            return countFrom(0, scan, buckets, chosen, share);
          });
    }
    return DividedTask.of(pieces, counts -> counts.stream().flatMap(List::stream).toList());
  }

  /** The same for only what earlier merges have not counted, in these buckets. */
  DividedTask<List<ByteString>> countRest(
      Scan scan, int partition, BitSet chosen, SentCounts earlier) {
    Buckets buckets = new Buckets(partition, scan.getPartitions(), scan.getBuckets());
    BitSet newBuckets = (BitSet) chosen.clone();
    newBuckets.andNot(earlier.buckets());
    Senders added = senders.minus(earlier.senders());
    int generation = earlier.mark().firstGenerationOf(added);
    int count = piecesOf(rows, buckets, scan.getLevel());
    List<Supplier<List<ByteString>>> pieces = new ArrayList<>();
    for (int each = 0; each < count; each++) {
      Senders ofAdded = added.share(each, count);
      Senders ofEarlier = earlier.senders().share(each, count);
      pieces.add(
          () ->
              Stream.concat(
                      countFrom(generation, scan, buckets, chosen, ofAdded).stream(),
                      countFrom(0, scan, buckets, newBuckets, ofEarlier).stream())
                  .toList());
    }
    return DividedTask.of(pieces, counts -> counts.stream().flatMap(List::stream).toList());
  }

  private List<ByteString> countFrom(
      int firstGeneration, Scan scan, Buckets buckets, BitSet chosen, Senders counted) {
    if (chosen.isEmpty() || !counted.countsAny()) {
      return List.of();
    }
    long[] bits = Arrays.copyOf(chosen.toLongArray(), scan.getBuckets() / Long.SIZE);
    var counter = new CandidateCounter(rows, scan.getLevel(), buckets, bits, counted, secretSeed);
    rows.readBuckets(buckets, firstGeneration, chosen, counter);
    return counter.write(CouponSets.ReportFilter.ALL);
  }

  static int piecesOf(MeasurementRows rows, Buckets partition, int level) {
    if (rows.sampling == null) {
      return 1;
    }
    long coupons = (long) (rows.wordsOf(partition) * rows.partBelow(level));
    return Math.clamp(Math.ceilDiv(coupons, CouponSets.TASK_COUPONS), 1, MAX_PIECES);
  }
}
