package org.highwater.admission.traffic;

import java.util.Map;
import java.util.stream.IntStream;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Filter;

/** Those of the switches' samples of large records that pass a filter. */
final class MatchingLargeRecords {
  private final TrafficSnapshot snapshot;
  private final int[] rows;

  /** Their own bytes or packets, which the matching traffic had at least. */
  final double total;

  /** The same at one switch. */
  final double busiest;

  MatchingLargeRecords(
      TrafficSnapshot snapshot, Filter filter, Map<String, PrefixList> lists, boolean inBytes) {
    this.snapshot = snapshot;
    TrafficSample sample = snapshot.largeSample;
    rows =
        IntStream.of(sample.select(filter, lists))
            .filter(row -> snapshot.includesSwitch(filter, sample.switchOf[row]))
            .toArray();
    double sum = 0;
    double most = 0;
    double atSwitch = 0;
    for (int at = 0; at < rows.length; at++) {
      double size = inBytes ? sample.bytes[rows[at]] : sample.packets[rows[at]];
      boolean sameSwitch = at > 0 && sample.switchOf[rows[at]] == sample.switchOf[rows[at - 1]];
      atSwitch = size + (sameSwitch ? atSwitch : 0);
      most = Math.max(most, atSwitch);
      sum += size;
    }
    total = sum;
    busiest = most;
  }

  /** How many records they stand for. */
  double records() {
    TrafficSample sample = snapshot.largeSample;
    return IntStream.of(rows)
        .mapToDouble(
            row ->
                Math.max(
                    1,
                    snapshot.largeThresholdBytes[sample.switchOf[row]]
                        / Math.max(1, sample.bytes[row])))
        .sum();
  }

  DistinctKeyCurve keys(KeyFields key, double v6Share) {
    return new DistinctKeyCurve(snapshot.largeSample, rows, key, v6Share);
  }
}
