package org.highwater.admission.traffic;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.time.Epochs;

/**
 * Brings the statistics of switches that wait for flow exports up to date. They describe epochs
 * that closed 15 s ago or more, so they know nothing of a storm that has begun since. The prompt
 * switches do, and the others are taken to have grown as most of those have.
 */
public final class ExportLag {
  /** As far as {@link OutlierLimit} believes one switch beyond the others. */
  private static final double MAX_GROWTH = 4;

  /** A switch's traffic is that of the busiest of so many epochs. */
  private static final int PEAK_EPOCHS = 3;

  private static final int KEPT_EPOCHS = 2 * Epochs.LATE_REPORT_MS / Epochs.LENGTH_MS;

  private record Volume(long records, long packets, long bytes) {}

  private record Growth(double records, double packets, double bytes) {
    static final Growth NONE = new Growth(1, 1, 1);
  }

  /** By switch and epoch. It reaches further back than the statistics that are held. */
  private final Map<Integer, NavigableMap<Long, Volume>> prompt = new HashMap<>();

  /** The same statistics, with a forecast for each switch whose traffic has probably grown. */
  public synchronized List<TrafficStats> upToDate(List<TrafficStats> recent) {
    Map<Integer, TrafficStats> lagging = new HashMap<>();
    Map<Integer, NavigableMap<Long, Volume>> before = new HashMap<>(prompt);
    prompt.clear();
    for (TrafficStats stats : recent) {
      if (stats.input().delayMs() >= Epochs.LENGTH_MS) {
        lagging.merge(stats.device(), stats, (a, b) -> a.epoch() > b.epoch() ? a : b);
      } else {
        NavigableMap<Long, Volume> volumes =
            prompt.computeIfAbsent(stats.device(), id -> before.getOrDefault(id, new TreeMap<>()));
        volumes.put(stats.epoch(), new Volume(stats.records(), stats.packets(), stats.bytes()));
        volumes.headMap(stats.epoch() - KEPT_EPOCHS).clear();
        volumes.tailMap(stats.epoch() + KEPT_EPOCHS).clear();
      }
    }
    prompt.keySet().removeAll(lagging.keySet());
    Map<Long, Growth> growthSince = new HashMap<>();
    List<TrafficStats> all = new ArrayList<>(recent);
    for (TrafficStats newest : lagging.values()) {
      Growth growth = growthSince.computeIfAbsent(newest.epoch(), this::growthSince);
      if (!growth.equals(Growth.NONE)) {
        all.add(grown(newest, growth));
      }
    }
    return all;
  }

  private Growth growthSince(long epoch) {
    return new Growth(
        growthSince(epoch, Volume::records),
        growthSince(epoch, Volume::packets),
        growthSince(epoch, Volume::bytes));
  }

  /** The lower median of at least two, so that no one switch decides it. */
  private double growthSince(long epoch, ToLongFunction<Volume> figure) {
    List<Double> ratios = new ArrayList<>();
    for (NavigableMap<Long, Volume> volumes : prompt.values()) {
      Map.Entry<Long, Volume> then = volumes.floorEntry(epoch);
      long since = Math.max(epoch, volumes.lastKey() - PEAK_EPOCHS);
      Collection<Volume> later = volumes.tailMap(since, false).values();
      if (then != null && figure.applyAsLong(then.getValue()) > 0 && !later.isEmpty()) {
        double now = (double) later.stream().mapToLong(figure).max().orElseThrow();
        ratios.add(now / (double) figure.applyAsLong(then.getValue()));
      }
    }
    ratios.sort(null);
    double median = ratios.size() < 2 ? 1 : ratios.get((ratios.size() - 1) / 2);
    return Math.max(1, Math.min(MAX_GROWTH, median));
  }

  /** It has no samples, which are pooled over a switch's statistics. */
  private static TrafficStats grown(TrafficStats stats, Growth growth) {
    return new TrafficStats(
        stats.device(),
        stats.epoch(),
        stats.planVersion(),
        times(growth.records, stats.records()),
        times(growth.packets, stats.packets()),
        times(growth.bytes, stats.bytes()),
        List.of(),
        List.of(),
        times(growth.records, stats.flows()),
        times(growth.records, stats.addressPairs()),
        stats.countersPeak(),
        stats.countersNeeded(),
        stats.reportBytes(),
        stats.sampledPairs(),
        stats.throttled(),
        stats.input(),
        stats.helpers(),
        true);
  }

  private static long times(double growth, long count) {
    return Math.round(growth * (double) count);
  }
}
