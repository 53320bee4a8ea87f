package org.highwater.lab.firstmessage;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.Contributor;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.aggregation.rows.Buckets;
import org.highwater.aggregation.rows.Decoder;
import org.highwater.aggregation.rows.EpochRows;
import org.highwater.aggregation.rows.MeasurementRows;
import org.highwater.aggregation.rows.RowFormat;
import org.highwater.aggregation.rows.RowReader;
import org.highwater.aggregation.rows.Senders;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.highwater.lab.recording.Tape;
import org.highwater.wire.codec.Messages;

/** One aggregator's reports of a recorded epoch, decoded and sorted by the product's code. */
final class Aggregator {
  final List<Contributor> contributors;

  private final EpochRows rows;
  private final Senders senders;
  private final AnswerBuilder.Basis basis;
  private final double partOfFleet;

  Aggregator(Plan plan, long epoch, Tape tape, int[] switches, int fleet) {
    ChunkPool pool = new ChunkPool(Long.MAX_VALUE);
    ReportStore store = new ReportStore(pool, () -> epoch, new SimpleMeterRegistry());
    store.setFirstEpoch(epoch);
    for (int id : switches) {
      tape.entriesOf(id).stream()
          .map(Tape.Entry::message)
          .filter(Messages::isFrame)
          .forEach(frame -> store.add(id, 1, frame, true));
    }
    Queue<Runnable> events = new ArrayDeque<>();
    Workers workers = new Workers(Runnable::run, 1, events::add);
    Decoder decoder =
        new Decoder(store, pool, workers, () -> Epochs.closeMs(epoch), new SimpleMeterRegistry());
    rows = decoder.acquire(epoch, plan);
    List<Contribution> whole =
        rows.frames().whole().stream()
            .mapToObj(id -> requireNonNull(rows.frames().wholeContribution(id)))
            .toList();
    rows.queueFirst(whole);
    decoder.startTasks();
    while (!workers.isIdle()) {
      events.remove().run();
    }
    if (whole.size() != switches.length || !whole.stream().allMatch(rows::isDecoded)) {
      throw new IllegalStateException("some switch's recorded report could not be decoded");
    }
    senders = new Senders(rows, whole);
    contributors = whole.stream().map(Contributor::of).toList();
    basis = AnswerBuilder.Basis.of(contributors);
    partOfFleet = (double) switches.length / fleet;
  }

  /** Sorts the measurement's rows, as the product does ahead of the close. */
  Scan scan(Measurement measurement) {
    return new Scan(rows.of(measurement));
  }

  /** This aggregator's rows of one measurement, which it reads at its own sampling level. */
  final class Scan {
    final MeasurementRows rows;
    final ErrorSummary declared = new ErrorSummary();

    private Scan(MeasurementRows rows) {
      this.rows = rows;
      PairSampling sampling = rows.sampling;
      rows.declared()
          .read(
              (sender, level, summary) -> {
                int device = senders.device(sender);
                declared.raiseLevel(level, device);
                if (summary != null && sampling != null) {
                  declared.addPairs(summary, device, sampling);
                } else if (summary != null) {
                  declared.add(summary, device, senders.samplingRate(sender));
                }
              });
      rows.sort(new Buckets(0, 1, 1));
    }

    /**
     * Its own part of the query's threshold, in what switches report. It needs no guess, and the
     * parts of all aggregators add up to the threshold if they have one level.
     */
    double partOfThreshold(Query query) {
      double value = query.threshold().value();
      return switch (query.threshold()) {
        case Threshold.ShareOfMatched _ -> value * (double) declared.mass();
        case Threshold.ShareOfTotal _ ->
            value
                * (double)
                    (query.measure().kind() == Measure.Kind.BYTES
                        ? basis.bytes()
                        : basis.packets());
        case Threshold.Absolute _ ->
            value
                * partOfFleet
                * (rows.sampling == null ? 1 : rows.sampling.reportedPart(declared.level()));
      };
    }

    /** For each bucket, at least its amounts added up, or the number of its coupons' reports. */
    long[] sketch(int size) {
      Buckets buckets = new Buckets(0, 1, size);
      long[] totals = new long[size];
      long cut = rows.cutAt(declared.level());
      rows.sketch(
          buckets,
          0,
          declared.level(),
          declared.mass(),
          (bucket, total) -> totals[bucket] += total,
          new RowReader(rows, declared.level()) {
            @Override
            protected void read(RowFormat format, long[] words, int[] positions, int count) {
              for (int row = 0, at = 0; row < count; row++, at += format.stride) {
                long amount = rows.sampling == null ? format.value(words, at) : 1;
                totals[buckets.of(positions[row])] +=
                    amount & -senders.counts(format, words, at, cut);
              }
            }
          });
      return totals;
    }

    /** Counts every key of the chosen buckets exactly. */
    LocalCounts count(int size, BitSet chosen) {
      Buckets buckets = new Buckets(0, 1, size);
      LocalCounts counts = new LocalCounts(rows.layout, rows.sampling);
      long cut = rows.cutAt(declared.level());
      rows.readBuckets(
          buckets,
          0,
          chosen,
          new RowReader(rows, declared.level()) {
            @Override
            protected void read(RowFormat format, long[] words, int[] positions, int count) {
              for (int row = 0, at = 0; row < count; row++, at += format.stride) {
                int bucket = buckets.of(positions[row]);
                if (chosen.get(bucket) && senders.counts(format, words, at, cut) == 1) {
                  counts.add(format, words, at, bucket);
                }
              }
            }
          });
      return counts;
    }
  }
}
