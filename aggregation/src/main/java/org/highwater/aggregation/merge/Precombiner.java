package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.highwater.aggregation.rows.Buckets;
import org.highwater.aggregation.rows.EpochRows;
import org.highwater.aggregation.rows.MeasurementRows;
import org.highwater.aggregation.sketch.ScanGuesses;
import org.highwater.aggregation.sketch.Shards;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Measurement;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.MergeRequest;
import org.highwater.wire.message.Scan;
import org.highwater.wire.message.Scans;
import org.highwater.wire.message.SetAhead;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link ReadySets} of an epoch's large distinct counts just before the close, by when
 * nine tenths of their pairs have come. It expects each to be scanned as it was in the last merge.
 * They are most of a merge's bytes, so it also sends them to their likely reducers: see
 * journal/sets-ahead.md. Used by one thread, unless a method says otherwise.
 */
final class Precombiner {
  /** Before the close. The decoder has sorted the rows by then, and this takes 50 to 150 ms. */
  private static final int AHEAD_MS = 250;

  /** A count with fewer words here takes a merge too little time to matter. */
  private static final int MIN_WORDS = 1 << 16;

  /** With a lower share of the cutoff, chance would decide which buckets are heavy here. */
  private static final int MIN_SHARE_OF_CUTOFF = 16;

  /**
   * @param share the part of that merge's switches that were counted here
   */
  private record LastScan(
      long epoch, Measurement measurement, Scan scan, double share, long secretSeed) {}

  private record Place(long measurement, int partition) {}

  private final MergeDispatcher.Host host;

  /** By measurement. */
  private final Map<Long, LastScan> lastScans = new TreeMap<>();

  private final Map<EpochRows, Map<Place, ReadySets>> made = new ConcurrentHashMap<>();

  /** Whether a worker has made sets since the last ones were sent. */
  private final AtomicBoolean hasUnsent = new AtomicBoolean();

  private long batchesSent;
  private long startedEpoch;

  Precombiner(MergeDispatcher.Host host) {
    this.host = host;
  }

  /**
   * Notes the scans of a merge of first answers. Of several of one measurement, the last will do.
   */
  void onScans(Merge merge, Scans scans, double share) {
    for (Scan scan : merge.request.getRevision() ? List.<Scan>of() : scans.getScansList()) {
      Measurement measurement = requireNonNull(merge.queries.get(scan.getQuery())).measurement();
      if (!scan.getUnused()
          && measurement.measure().isDistinct()
          && share * (double) scan.getCutoff() >= MIN_SHARE_OF_CUTOFF
          && merge.rows.of(measurement).words() >= MIN_WORDS) {
        lastScans.put(
            measurement.id(),
            new LastScan(
                merge.request.getEpoch(),
                measurement,
                ScanGuesses.next(scan),
                share,
                merge.request.getSeed()));
      }
    }
  }

  void tick() {
    made.keySet().removeIf(EpochRows::isReleased);
    long now = host.clusterTimeMs().getAsLong();
    long open = Epochs.at(now);
    if (open != startedEpoch && Epochs.closeMs(open) - now <= AHEAD_MS) {
      startedEpoch = open;
      start(open);
    }
  }

  /** Starts on an epoch now. */
  void start(long epoch) {
    lastScans.values().removeIf(last -> Math.abs(epoch - last.epoch()) > 1);
    EpochRows rows = host.decoder().decoded(epoch);
    if (rows == null) {
      return;
    }
    for (LastScan last : lastScans.values()) {
      if (rows.schema().indexOf(last.measurement().id()) >= 0) {
        start(rows, last);
      }
    }
  }

  private void start(EpochRows epoch, LastScan last) {
    MeasurementRows rows = epoch.of(last.measurement());
    Scan guess = last.scan().toBuilder().setLevel(rows.level()).build();
    // After a greater change of the traffic, the last scan is no guide.
    if (Math.abs(guess.getLevel() - last.scan().getLevel()) > PairSampling.LEVELS_PER_HALVING / 4) {
      return;
    }
    Map<Place, ReadySets> sets = made.computeIfAbsent(epoch, _ -> new ConcurrentHashMap<>());
    for (int each = 0; each < guess.getPartitions(); each++) {
      int partition = each;
      host.decoder()
          .runAhead(
              epoch,
              () -> {
                Buckets buckets = new Buckets(partition, guess.getPartitions(), guess.getBuckets());
                if (RowScan.piecesOf(rows, buckets, guess.getLevel()) == 1) {
                  sets.put(
                      new Place(last.measurement().id(), partition),
                      new ReadySets(
                          epoch, rows, guess, partition, last.share(), last.secretSeed()));
                  hasUnsent.set(true);
                }
              });
    }
  }

  /** Sends the sets that have not left yet to those who would reduce them in that merge. */
  void sendAhead(long merge, MergeRequest request) {
    EpochRows rows = host.decoder().decoded(request.getEpoch());
    if (rows == null || !hasUnsent.getAndSet(false)) {
      return;
    }
    Map<Long, Long> measurements = new HashMap<>();
    host.log()
        .catalog()
        .plan()
        .activeIn(request.getEpoch())
        .forEach(query -> measurements.put(query.number(), query.measurement().id()));
    WeightedTurns turns =
        new WeightedTurns(request.getParticipantsList(), request.getWeightsList());
    for (int group = 0; group < request.getGuessesCount(); group++) {
      Scans guess = request.getGuesses(group);
      for (Scan scan : guess.getScansList()) {
        for (int partition = 0; partition < scan.getPartitions(); partition++) {
          Place place = new Place(measurements.getOrDefault(scan.getQuery(), -1L), partition);
          ReadySets sets = made.getOrDefault(rows, Map.of()).get(place);
          if (sets != null && !sets.wereSent() && sets.haveShapeOf(scan)) {
            String reducer =
                turns.reducerOf(request.getEpoch(), group, Shards.shardOf(guess, scan, partition));
            send(merge, request, reducer, place, sets);
          }
        }
      }
    }
  }

  private void send(long merge, MergeRequest request, String reducer, Place place, ReadySets sets) {
    Map<Long, List<ByteString>> batches = new LinkedHashMap<>();
    for (ByteString data : sets.sets()) {
      long batch = Merge.batchAhead(merge, request, host.name(), batchesSent++);
      batches.put(batch, List.of(data));
      SetAhead.Builder set =
          SetAhead.newBuilder()
              .setEpoch(request.getEpoch())
              .setMeasurement(place.measurement())
              .setPartition(place.partition())
              .setBatch(batch)
              .setData(data);
      host.transport()
          .send(reducer, MergeMessage.newBuilder().setMerge(merge).setSetAhead(set).build());
    }
    sets.markSent(reducer, batches);
  }

  boolean hasSetsOf(EpochRows rows) {
    return !made.getOrDefault(rows, Map.of()).isEmpty();
  }

  /** Null if none were made. Any thread may call it. */
  @Nullable ReadySets setsOf(EpochRows rows, Measurement measurement, int partition) {
    return made.getOrDefault(rows, Map.of()).get(new Place(measurement.id(), partition));
  }
}
