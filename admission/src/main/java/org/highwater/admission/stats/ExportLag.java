package org.highwater.admission.stats;

import java.util.ArrayList;
import java.util.Arrays;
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
 * Makes up for switches that wait for flow exports. Their statistics describe epochs that closed 15
 * s ago or more, so that is the last whole picture of the network. A storm may have begun since,
 * and traffic that a prompt switch has lost may have moved to them. So every switch is taken to
 * carry at least what it did then, grown as the traffic of most prompt switches has.
 */
public final class ExportLag {
  /** As far as {@link OutlierLimit} believes one switch beyond the others. */
  private static final double MAX_GROWTH = 4;

  /** A switch's traffic is that of the busiest of so many epochs. */
  private static final int PEAK_EPOCHS = 3;

  private static final int KEPT_EPOCHS = Epochs.MAX_REVISABLE_EPOCHS + PEAK_EPOCHS;

  private record Volume(long records, long packets, long bytes, long flows, long addressPairs) {
    static Volume of(TrafficStats stats) {
      return new Volume(
          stats.records(), stats.packets(), stats.bytes(), stats.flows(), stats.addressPairs());
    }

    Volume times(Growth growth) {
      return new Volume(
          Math.round(growth.records * (double) records),
          Math.round(growth.packets * (double) packets),
          Math.round(growth.bytes * (double) bytes),
          Math.round(growth.records * (double) flows),
          Math.round(growth.records * (double) addressPairs));
    }
  }

  private record Growth(double records, double packets, double bytes) {}

  /** By switch and epoch. It reaches further back than the statistics that are held. */
  private final Map<Integer, NavigableMap<Long, Volume>> prompt = new HashMap<>();

  /** The same statistics, with a forecast for each switch that may carry more than it last said. */
  public synchronized List<TrafficStats> upToDate(List<TrafficStats> recent) {
    remember(recent);
    Map<Integer, TrafficStats> newest = new HashMap<>();
    // A listener's forecast is of only what has been exported yet, so it is no whole picture.
    recent.stream()
        .filter(one -> !one.forecast() || prompt.containsKey(one.device()))
        .forEach(one -> newest.merge(one.device(), one, (a, b) -> a.epoch() > b.epoch() ? a : b));
    List<Long> told = prompt.values().stream().map(NavigableMap::lastKey).sorted().toList();
    long present = told.isEmpty() ? 0 : told.get((told.size() - 1) / 2);
    long whole =
        newest.values().stream()
            .filter(one -> !prompt.containsKey(one.device()) && one.isFreshIn(present))
            .mapToLong(TrafficStats::epoch)
            .min()
            .orElse(Long.MIN_VALUE);
    Map<Long, Growth> growthSince = new HashMap<>();
    List<TrafficStats> all = new ArrayList<>(recent);
    for (TrafficStats last : newest.values()) {
      NavigableMap<Long, Volume> volumes = prompt.get(last.device());
      Map.Entry<Long, Volume> then =
          volumes == null ? Map.entry(last.epoch(), Volume.of(last)) : volumes.floorEntry(whole);
      if (then != null) {
        Volume now =
            then.getValue().times(growthSince.computeIfAbsent(then.getKey(), this::growthSince));
        if (now.records > last.records() || now.bytes > last.bytes()) {
          all.add(forecast(last, now));
        }
      }
    }
    return all;
  }

  private void remember(List<TrafficStats> recent) {
    Map<Integer, NavigableMap<Long, Volume>> before = new HashMap<>(prompt);
    prompt.clear();
    for (TrafficStats stats : recent) {
      NavigableMap<Long, Volume> volumes =
          prompt.computeIfAbsent(stats.device(), id -> before.getOrDefault(id, new TreeMap<>()));
      volumes.put(stats.epoch(), Volume.of(stats));
      volumes.headMap(stats.epoch() - KEPT_EPOCHS).clear();
      volumes.tailMap(stats.epoch() + KEPT_EPOCHS).clear();
    }
    recent.stream()
        .filter(stats -> stats.input().delayMs() >= Epochs.LENGTH_MS)
        .forEach(stats -> prompt.remove(stats.device()));
  }

  private Growth growthSince(long epoch) {
    return new Growth(
        growthSince(epoch, Volume::records),
        growthSince(epoch, Volume::packets),
        growthSince(epoch, Volume::bytes));
  }

  /**
   * The switches are compared by rank, since a storm also changes which are busy. It is the median
   * of those ratios, and never the largest. One switch's word can move every rank, so it is also no
   * more than two switches have each grown.
   */
  private double growthSince(long epoch, ToLongFunction<Volume> figure) {
    List<Long> before = new ArrayList<>();
    List<Long> after = new ArrayList<>();
    for (NavigableMap<Long, Volume> volumes : prompt.values()) {
      Map.Entry<Long, Volume> then = volumes.floorEntry(epoch);
      long since = Math.max(epoch, volumes.lastKey() - PEAK_EPOCHS);
      Collection<Volume> later = volumes.tailMap(since, false).values();
      if (then != null && figure.applyAsLong(then.getValue()) > 0 && !later.isEmpty()) {
        before.add(figure.applyAsLong(then.getValue()));
        after.add(later.stream().mapToLong(figure).max().orElseThrow());
      }
    }
    int count = before.size();
    if (count < 2) {
      return 1;
    }
    double ofTwoSwitches = sortedRatios(after, before)[count - 2];
    before.sort(null);
    after.sort(null);
    double median = sortedRatios(after, before)[Math.min(count / 2, count - 2)];
    return Math.max(1, Math.min(MAX_GROWTH, Math.min(median, ofTwoSwitches)));
  }

  private static double[] sortedRatios(List<Long> after, List<Long> before) {
    double[] ratios = new double[before.size()];
    Arrays.setAll(ratios, at -> (double) after.get(at) / (double) before.get(at));
    Arrays.sort(ratios);
    return ratios;
  }

  /** It has no samples, which are pooled over a switch's statistics. */
  private static TrafficStats forecast(TrafficStats stats, Volume volume) {
    return new TrafficStats(
        stats.device(),
        stats.epoch(),
        stats.planVersion(),
        volume.records,
        volume.packets,
        volume.bytes,
        List.of(),
        List.of(),
        List.of(),
        volume.flows,
        volume.addressPairs,
        stats.countersPeak(),
        stats.countersNeeded(),
        stats.reportBytes(),
        stats.sampledPairs(),
        stats.throttled(),
        stats.input(),
        stats.helpers(),
        true);
  }
}
