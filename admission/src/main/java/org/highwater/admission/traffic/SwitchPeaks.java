package org.highwater.admission.traffic;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import org.highwater.core.flow.TrafficStats;
import org.jspecify.annotations.Nullable;

/**
 * One switch's traffic in its busiest recent epoch.
 *
 * @param newest its newest statistics message; null if the traffic is only expected
 * @param lastingReportBytes the lesser of what it sent in its last two epochs
 */
record SwitchPeaks(
    @Nullable TrafficStats newest,
    double records,
    double packets,
    double bytes,
    double flows,
    double addressPairs,
    int lastingReportBytes) {
  /** The mean sizes on a backbone link, rounded. They shape traffic that has not been seen. */
  private static final double TYPICAL_PACKET_BYTES = 800;

  private static final double TYPICAL_FLOW_BYTES = 50_000;

  /** Two and a half standard errors (2.4%) of a switch's sketch of its flows or pairs. */
  private static final double SKETCH_ERROR = 1.06;

  static SwitchPeaks of(List<TrafficStats> newestFirst) {
    double records = peak(newestFirst, TrafficStats::records);
    return new SwitchPeaks(
        newestFirst.get(0),
        records,
        peak(newestFirst, TrafficStats::packets),
        peak(newestFirst, TrafficStats::bytes),
        sketchedPeak(newestFirst, TrafficStats::flows, records),
        sketchedPeak(newestFirst, TrafficStats::addressPairs, records),
        newestFirst.stream()
            .filter(one -> !one.forecast())
            .limit(2)
            .mapToInt(TrafficStats::reportBytes)
            .min()
            .orElse(0));
  }

  /** A switch that the configuration expects to carry so many bytes an epoch. */
  static SwitchPeaks expected(double bytes) {
    double packets = Math.ceil(bytes / TYPICAL_PACKET_BYTES);
    double flows = Math.ceil(bytes / TYPICAL_FLOW_BYTES);
    return new SwitchPeaks(null, packets, packets, bytes, flows, flows, 0);
  }

  int samplingRate() {
    return newest == null ? 1 : newest.input().sampling().rate();
  }

  int countersNeeded() {
    return newest == null ? 0 : newest.countersNeeded();
  }

  int helpers() {
    return TrafficStats.needsHelpers(records, packets) ? mostHelpers() : 0;
  }

  /** Those that it would start if it had enough records. */
  int mostHelpers() {
    return newest == null ? 0 : newest.helpers();
  }

  /** How many records may wait before any is lost. */
  double backlogRecords() {
    int ring = newest == null ? 0 : newest.input().ringRecords();
    return ring > 0 ? ring : Double.POSITIVE_INFINITY;
  }

  /** Its records, if its bytes came in the packets of a flood. */
  double floodRecords() {
    return newest == null ? 0 : bytes / FilteredTraffic.FLOOD_PACKET_BYTES / samplingRate();
  }

  private static double peak(List<TrafficStats> recent, ToLongFunction<TrafficStats> count) {
    long peak = 0;
    for (TrafficStats stats : recent) {
      peak = Math.max(peak, count.applyAsLong(stats));
    }
    return (double) peak;
  }

  /**
   * The highest of many sketched counts is mostly the one with the largest error. So a peak is
   * drawn towards what the exact count of records suggests, by no more than a sketch can be off.
   */
  private static double sketchedPeak(
      List<TrafficStats> recent, ToLongFunction<TrafficStats> count, double mostRecords) {
    LongSummaryStatistics counts = new LongSummaryStatistics();
    double allRecords = 0;
    for (TrafficStats stats : recent) {
      counts.accept(count.applyAsLong(stats));
      allRecords += (double) stats.records();
    }
    double suggested = counts.getSum() * mostRecords / allRecords;
    return Math.min(counts.getMax(), Math.max(suggested, counts.getMax() / SKETCH_ERROR));
  }
}
