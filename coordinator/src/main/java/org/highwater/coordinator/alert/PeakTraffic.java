package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Measure;

/**
 * The most traffic that each switch has lately stated for an epoch. Its newest statistics may be of
 * an epoch in which its input failed.
 */
final class PeakTraffic {
  private record Stated(long epoch, long bytes, long packets) {}

  /** Of each switch, what no later epoch has passed. */
  private final Map<Integer, List<Stated>> peaks = new HashMap<>();

  void note(int device, TrafficStats stats) {
    List<Stated> stated = peaks.computeIfAbsent(device, first -> new ArrayList<>());
    stated.removeIf(
        other ->
            Math.abs(stats.epoch() - other.epoch()) > TrafficStats.SILENT_EPOCHS
                || (other.bytes() <= stats.bytes() && other.packets() <= stats.packets()));
    stated.add(new Stated(stats.epoch(), stats.bytes(), stats.packets()));
  }

  /** From five minutes before that epoch on; 0 if the switch has stated nothing since. */
  long of(int device, Measure.Kind measure, long epoch) {
    return peaks.getOrDefault(device, List.of()).stream()
        .filter(stated -> stated.epoch() > epoch - TrafficStats.SILENT_EPOCHS)
        .mapToLong(measure == Measure.Kind.BYTES ? Stated::bytes : Stated::packets)
        .max()
        .orElse(0);
  }
}
