package org.highwater.aggregation.ingest;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.tls.Identity;

/**
 * When each switch's last few incarnations ran, as far as this coordinator has heard. If two ran in
 * one epoch, nobody can tell which of them saw the traffic, so neither's report may count.
 *
 * <p>A restart never looks like that, since an incarnation reports only epochs that began after its
 * start. All incarnations of a switch connect to the same holders, so each one's home hears the
 * others.
 */
final class Incarnations {
  static final String PROBLEM =
      "duplicate_switch: two processes report as this switch, so it is in no answer; stop one";

  /** Of each switch. Those that were heard last are kept, so two that run are always among them. */
  private static final int KEPT = 4;

  /** Times are by this node's monotonic clock, unless they say otherwise. */
  private static final class Run {
    final Identity identity;
    final long incarnation;
    final long firstHeardMs;
    long lastHeardMs;

    /** By its own clock, which does not count the time that a dead one's last words travelled. */
    long lastSpokeUnixMs;

    /** How often it has connected after another incarnation did. */
    int comebacks;

    boolean connectedLast = true;

    Run(Identity identity, long incarnation, long now) {
      this.identity = identity;
      this.incarnation = incarnation;
      firstHeardMs = now;
    }

    boolean ranIn(long epoch, long clusterAheadMs) {
      long fromMs = Epochs.startMs(epoch) + TimeBudget.CLOCK_ERROR_MS;
      // A dead process can have left one connection on its way. More prove it alive, by any clock.
      return firstHeardMs + clusterAheadMs < Epochs.closeMs(epoch)
          && lastHeardMs + clusterAheadMs > fromMs
          && (lastSpokeUnixMs > fromMs || comebacks > 1);
    }
  }

  /** The one that was heard last is at the end. */
  private final Int2ObjectMap<List<Run>> byDevice = new Int2ObjectOpenHashMap<>();

  /**
   * @param connects whether it is the first status of a connection
   */
  void hear(Identity from, SwitchStatus status, boolean connects, long now) {
    List<Run> runs = byDevice.computeIfAbsent(from.switchId(), _ -> new ArrayList<>(1));
    Run run = take(runs, from, status.getIncarnation(), now);
    if (connects) {
      run.comebacks += run.connectedLast ? 0 : 1;
      run.connectedLast = true;
      runs.forEach(other -> other.connectedLast = false);
    }
    run.lastHeardMs = now;
    run.lastSpokeUnixMs = status.getUnixMs();
    runs.add(run);
    if (runs.size() > KEPT) {
      runs.removeFirst();
    }
  }

  private static Run take(List<Run> runs, Identity from, long incarnation, long now) {
    for (int i = runs.size() - 1; i >= 0; i--) {
      if (runs.get(i).incarnation == incarnation) {
        return runs.remove(i);
      }
    }
    return new Run(from, incarnation, now);
  }

  /**
   * Whether another incarnation of the switch ran during the epoch.
   *
   * @param clusterAheadMs the cluster's time less this node's monotonic clock
   */
  boolean hadAnother(int device, long incarnation, long epoch, long clusterAheadMs) {
    for (Run run : byDevice.getOrDefault(device, List.of())) {
      if (run.incarnation != incarnation && run.ranIn(epoch, clusterAheadMs)) {
        return true;
      }
    }
    return false;
  }

  /** What the holder of a revoked key did must not keep its replacement out. */
  void forget(Predicate<Identity> unwelcome) {
    byDevice.values().forEach(runs -> runs.removeIf(run -> unwelcome.test(run.identity)));
    byDevice.values().removeIf(List::isEmpty);
  }
}
