package org.highwater.aggregation.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.tls.Identity;

/**
 * The last frames of reports that may count only if another process of their switch, which has gone
 * silent, turns out to be dead, and those of partial, outdated or lossy reports whose router's
 * other collector may do better. Each switch has at most a send buffer of them.
 */
final class HeldSeals {
  /** What one costs beside its frame, and so the bound on their number. */
  private static final int OVERHEAD_BYTES = 1_000;

  @SuppressWarnings("ArrayRecordComponent")
  record Seal(
      Identity from,
      long incarnation,
      long epoch,
      EpochTrailer trailer,
      long cameMs,
      byte[] frame) {}

  private final Map<Integer, List<Seal>> byDevice = new TreeMap<>();

  /** Returns false if its switch has no more room. */
  boolean add(Seal seal) {
    List<Seal> held = byDevice.computeIfAbsent(seal.from().switchId(), _ -> new ArrayList<>());
    // A switch that connects again sends a held seal again, as the store lacks it.
    held.removeIf(each -> each.epoch() == seal.epoch() && each.incarnation() == seal.incarnation());
    int bytes = held.stream().mapToInt(each -> each.frame().length + OVERHEAD_BYTES).sum();
    return bytes < Budgets.SEND_BUFFER_BYTES && held.add(seal);
  }

  boolean has(int device, long incarnation, long epoch) {
    List<Seal> held = byDevice.get(device);
    return held != null
        && held.stream()
            .anyMatch(each -> each.epoch() == epoch && each.incarnation() == incarnation);
  }

  void removeIf(Predicate<Seal> isDealtWith) {
    byDevice.values().forEach(held -> held.removeIf(isDealtWith));
    byDevice.values().removeIf(List::isEmpty);
  }

  Stream<Seal> stream() {
    return byDevice.values().stream().flatMap(List::stream);
  }
}
