package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Measure;
import org.highwater.state.message.StatedTraffic;

/**
 * The most traffic that each switch has lately stated for an epoch. Its newest statistics may be of
 * an epoch in which its input failed.
 */
final class PeakTraffic {
  /** Bounds a rule's saved progress to about 25 kB more. A steady switch has about six peaks. */
  private static final int MAX_SAVED = 1_000;

  /** Of each switch, what no later epoch has passed. */
  private final Map<Integer, List<StatedTraffic>> peaks = new HashMap<>();

  static PeakTraffic from(List<StatedTraffic> saved) {
    PeakTraffic traffic = new PeakTraffic();
    saved.forEach(traffic::note);
    return traffic;
  }

  void note(int device, TrafficStats stats) {
    statedBy(device).removeIf(other -> !isNear(other, stats.epoch()));
    note(
        StatedTraffic.newBuilder()
            .setDevice(device)
            .setEpoch(stats.epoch())
            .setBytes(stats.bytes())
            .setPackets(stats.packets())
            .build());
  }

  private void note(StatedTraffic fresh) {
    List<StatedTraffic> stated = statedBy(fresh.getDevice());
    if (stated.stream().noneMatch(other -> supersedes(other, fresh))) {
      stated.removeIf(other -> supersedes(fresh, other));
      stated.add(fresh);
    }
  }

  void copy(int device, PeakTraffic source) {
    source.statedBy(device).forEach(this::note);
  }

  /** Is 0 if the switch has stated nothing since. */
  long after(long epoch, int device, Measure.Kind measure) {
    return statedBy(device).stream()
        .filter(stated -> stated.getEpoch() > epoch)
        .mapToLong(
            measure == Measure.Kind.BYTES ? StatedTraffic::getBytes : StatedTraffic::getPackets)
        .max()
        .orElse(0);
  }

  /** The largest of those that can matter from this epoch on. */
  List<StatedTraffic> save(long epoch) {
    return peaks.values().stream()
        .flatMap(List::stream)
        .filter(stated -> isNear(stated, epoch))
        .sorted(Comparator.comparingLong(StatedTraffic::getBytes).reversed())
        .limit(MAX_SAVED)
        .toList();
  }

  /** A tenth is chosen by hand, so that a steady network's noise is no rise. */
  boolean hasRisenAbove(PeakTraffic earlier, long epoch) {
    return Stream.of(Measure.Kind.BYTES, Measure.Kind.PACKETS)
        .anyMatch(measure -> totalAt(epoch, measure) > 1.1 * earlier.totalAt(epoch, measure));
  }

  private double totalAt(long epoch, Measure.Kind measure) {
    return peaks.keySet().stream()
        .mapToDouble(device -> after(epoch - TrafficStats.SILENT_EPOCHS, device, measure))
        .sum();
  }

  private List<StatedTraffic> statedBy(int device) {
    return peaks.computeIfAbsent(device, first -> new ArrayList<>());
  }

  private static boolean isNear(StatedTraffic stated, long epoch) {
    return Math.abs(epoch - stated.getEpoch()) <= WholeNetworkShare.MAX_LOOK_BACK_EPOCHS;
  }

  private static boolean supersedes(StatedTraffic one, StatedTraffic other) {
    return one.getEpoch() >= other.getEpoch()
        && one.getBytes() >= other.getBytes()
        && one.getPackets() >= other.getPackets();
  }
}
