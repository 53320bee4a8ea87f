package org.highwater.aggregation.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.message.Part;
import org.highwater.wire.message.Parts;
import org.highwater.wire.message.Scan;
import org.highwater.wire.message.Scans;

/**
 * Adds up all participants' counts for some partitions of one group's keys, and sends the keys that
 * reach their cutoff to the assembler. A large group has many partitions, on all participants, so
 * even a single measurement is merged by every core of every coordinator.
 */
final class Reducer {
  private final Merge merge;
  private final int group;
  private final List<Part> parts = new ArrayList<>();
  private int finishedSenders;

  /** Null until it arrives. A quicker participant's counts can come first. */
  private Scans request;

  Reducer(Merge merge, int group) {
    this.merge = merge;
    this.group = group;
  }

  void onCountRequest(Scans scans) {
    request = scans;
    reduceIfComplete();
  }

  void onCounts(Parts counts) {
    parts.addAll(counts.getPartsList());
    finishedSenders += counts.getLast() ? 1 : 0;
    reduceIfComplete();
  }

  private void reduceIfComplete() {
    if (request == null || finishedSenders < merge.participants().size()) {
      return;
    }
    for (int partition = 0; partition < request.getPartitions(); partition++) {
      if (merge.reducerOf(group, partition).equals(merge.host.name())) {
        int own = partition;
        List<Part> its = parts.stream().filter(part -> part.getPartition() == own).toList();
        merge.run(
            request.getPartitions(),
            () -> reduce(its),
            totals ->
                merge.sendParts(
                    merge.assemblerOf(group), totals, true, merge.message(group)::setTotals));
      }
    }
    parts.clear();
  }

  private List<Part> reduce(List<Part> counts) {
    Map<Integer, List<byte[]>> byScan = new TreeMap<>();
    for (Part part : counts) {
      byScan
          .computeIfAbsent(part.getScan(), scan -> new ArrayList<>())
          .add(part.getData().toByteArray());
    }
    List<Part> totals = new ArrayList<>();
    byScan.forEach(
        (scan, data) ->
            totals.add(Scanner.part(scan, 0, reduce(request.getScans(scan), data).toByteString())));
    return totals;
  }

  private ByteSink reduce(Scan scan, List<byte[]> counts) {
    Measurement measurement = merge.queries.get(scan.getQuery()).measurement();
    KeyTable keys = merge.newTable(scan.getQuery());
    if (measurement.measure().isDistinct()) {
      CouponLists.count(counts, keys, PairSampling.of(measurement), scan, merge.request.getSeed());
    } else {
      counts.forEach(keys::addSums);
    }
    // One more than an answer may list, which is what tells the assembler where to cut.
    ByteSink totals = new ByteSink();
    for (int key : keys.largest(scan.getCutoff(), ListingCutoff.MAX_KEYS + 1)) {
      keys.writeSum(key, totals);
    }
    return totals;
  }
}
