package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.kept.KeptCounts;
import org.highwater.aggregation.kept.SetsAhead;
import org.highwater.aggregation.sketch.Shards;
import org.highwater.aggregation.sketch.Sketch;
import org.highwater.aggregation.window.PaneWriter;
import org.highwater.aggregation.work.DividedTask;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.message.Part;
import org.highwater.wire.message.Parts;
import org.highwater.wire.message.Scan;
import org.highwater.wire.message.Scans;
import org.jspecify.annotations.Nullable;

/**
 * Finds the heavy keys of one shard. It adds up all participants' sketches, and tells them which
 * buckets can hold a key at the cutoff. Then it adds up their counts for those buckets' keys, and
 * sends the keys that reach the cutoff to the assembler. A large group has many shards, on all
 * participants, so even a single measurement is merged by every core of every coordinator.
 */
final class Reducer {
  private final Merge merge;
  private final int group;
  private final int shard;
  private final KeptCounts kept;
  private final SetsAhead ahead;

  /** By scan, the batches from before this merge that the scanners were told not to send again. */
  private final Map<Integer, Map<Long, List<ByteString>>> held = new ConcurrentHashMap<>();

  /** By id and scan, the batches that came before the candidates were known. */
  private final Map<EarlyBatch, List<ByteString>> early = new HashMap<>();

  private record EarlyBatch(long id, int scan) {}

  private List<Part> parts = new ArrayList<>();
  private int finishedSenders;
  private boolean pruned;

  /** Null until it arrives. A quicker participant's sketches can come first. */
  private @Nullable Scans request;

  Reducer(Merge merge, int group, int shard, KeptCounts kept, SetsAhead ahead) {
    this.kept = kept;
    this.ahead = ahead;
    this.merge = merge;
    this.group = group;
    this.shard = shard;
  }

  void onScans(Scans scans) {
    request = scans;
    stepIfComplete();
  }

  /** Takes sketches, or counts. No count can come until every sketch has. */
  void onParts(Parts more) {
    parts.addAll(more.getPartsList());
    finishedSenders += more.getLast() ? 1 : 0;
    stepIfComplete();
  }

  /** They come before their sender's counts, so no worker reads them yet. */
  void onEarlyCounts(Parts more) {
    for (Part part : more.getPartsList()) {
      early
          .computeIfAbsent(new EarlyBatch(part.getBatch(), part.getScan()), _ -> new ArrayList<>())
          .add(part.getData());
    }
  }

  private void stepIfComplete() {
    if (request == null || finishedSenders < merge.participants().size()) {
      return;
    }
    List<Part> received = parts;
    parts = new ArrayList<>();
    finishedSenders = 0;
    // These tasks are short and every participant waits for them, so they go ahead of the scans.
    if (pruned) {
      merge.runScans(
          Integer.MAX_VALUE,
          () -> forEachScan(received, this::totalsOf),
          totals ->
              merge.sendParts(
                  merge.assemblerOf(group), totals, merge.message(group, shard)::setTotals));
    } else {
      pruned = true;
      merge.runScans(
          Integer.MAX_VALUE,
          () -> forEachScan(received, this::candidatesOf),
          candidates ->
              merge.sendToAll(
                  merge
                      .message(group, shard)
                      .setCandidates(Parts.newBuilder().addAllParts(candidates))));
    }
  }

  private List<DividedTask<List<Part>>> forEachScan(
      List<Part> received, BiFunction<Integer, List<Part>, DividedTask<Part.Builder>> reduce) {
    Map<Integer, List<Part>> byScan = new TreeMap<>();
    for (Part part : received) {
      if (!requireNonNull(request).getScans(part.getScan()).getUnused()) {
        byScan.computeIfAbsent(part.getScan(), scan -> new ArrayList<>()).add(part);
      }
    }
    List<DividedTask<List<Part>>> reduced = new ArrayList<>();
    byScan.forEach(
        (index, ofScan) -> {
          reduced.add(
              ofScan.stream().anyMatch(Part::getFailed)
                  ? DividedTask.done(List.of(Merge.failedPart(index)))
                  : merge.builtPartsOf(index, () -> reduce.apply(index, ofScan).then(List::of)));
        });
    return reduced;
  }

  private DividedTask<Part.Builder> candidatesOf(int index, List<Part> sketches) {
    Scan scan = requireNonNull(request).getScans(index);
    List<byte[]> data = sketches.stream().map(part -> part.getData().toByteArray()).toList();
    Map<Long, List<ByteString>> batches =
        new LinkedHashMap<>(kept.received(merge.rows, placeOf(scan)));
    batches.putAll(ahead.of(merge.request.getEpoch(), placeOf(scan)));
    held.put(index, batches);
    return DividedTask.done(
        Part.newBuilder()
            .setData(Sketch.candidates(data, scan))
            .addAllHeldBatches(batches.keySet()));
  }

  private DividedTask<Part.Builder> totalsOf(int index, List<Part> counts) {
    Scan scan = requireNonNull(request).getScans(index);
    Map<Long, List<ByteString>> batches = new LinkedHashMap<>();
    for (Part part : counts) {
      for (long id : part.getHeldBatchesList()) {
        List<ByteString> offered = requireNonNull(held.get(index)).get(id);
        batches.put(id, requireNonNull(early.getOrDefault(new EarlyBatch(id, index), offered)));
      }
      if (part.getHeldBatchesCount() == 0) {
        batches.computeIfAbsent(part.getBatch(), _ -> new ArrayList<>()).add(part.getData());
      }
    }
    if (requireNonNull(request).getLacksSwitches()) {
      kept.keepReceived(merge.rows, placeOf(scan), batches);
    }
    List<byte[]> data =
        batches.values().stream().flatMap(List::stream).map(ByteString::toByteArray).toList();
    return totals(scan, data).then(Part.newBuilder()::setData);
  }

  private KeptCounts.Place placeOf(Scan scan) {
    return merge.placeOf(scan, Shards.partitionIn(requireNonNull(request), scan, shard));
  }

  /** The keys that reach the cutoff, from all participants' counts of one partition. */
  DividedTask<ByteString> totals(Scan scan, List<byte[]> counts) {
    Measurement measurement = requireNonNull(merge.queries.get(scan.getQuery())).measurement();
    KeyTable keys = merge.newTable(scan.getQuery());
    if (scan.getPaneBytes() > 0) {
      return DividedTask.done(pane(scan, counts, keys));
    }
    if (measurement.measure().isDistinct()) {
      return CouponSets.count(
              counts, keys, PairSampling.of(measurement), scan, merge.rows.schema().couponSeed())
          .then(counted -> heaviest(scan, counted));
    }
    counts.forEach(keys::addSums);
    if (measurement.key().stream().anyMatch(KeyPart::isRange)) {
      ByteSink totals = new ByteSink();
      keys.asRange(measurement.key().getFirst())
          .writeFrom(scan.getCutoff(), merge.host.log().wireVersion(), totals);
      return DividedTask.done(totals.toByteString());
    }
    return DividedTask.done(heaviest(scan, keys));
  }

  /** A window keeps all those keys, and a distinct count's coupons with them. */
  private ByteString pane(Scan scan, List<byte[]> counts, KeyTable keys) {
    PlannedQuery query = requireNonNull(merge.queries.get(scan.getQuery()));
    PaneWriter pane = new PaneWriter(query, scan, merge.answers);
    if (query.query().measure().isDistinct()) {
      CouponSets.forEachKey(
          counts,
          keys,
          PairSampling.of(query.measurement()),
          scan,
          (key, coupons, size) -> pane.add(keys, key, coupons, size));
    } else {
      counts.forEach(keys::addSums);
      pane.addSums(keys);
    }
    return pane.toPartition();
  }

  private static ByteString heaviest(Scan scan, KeyTable keys) {
    // One more than an answer may list, which is what tells the assembler where to cut.
    ByteSink totals = new ByteSink();
    for (int key : keys.largest(scan.getCutoff(), ListingCutoff.MAX_KEYS + 1)) {
      keys.writeSum(key, totals);
    }
    return totals.toByteString();
  }
}
