package org.highwater.admission.stats;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.time.Epochs;

/**
 * Decides whether the statistics messages that this coordinator holds are a complete view of the
 * network: one with a fresh statistics message from every connected switch. A switch that has gone
 * silent stays in it with its last ones, since its traffic is likely to return. Safe for any
 * thread.
 */
public final class StatsCoverage {
  /** A complete view is trusted for so long, while this coordinator is cut off. */
  public static final int TRUSTED_MS = 15_000;

  /** After a start or a long silence, switches that are alive have connected by then. */
  public static final int CONNECTING_MS = 1_000;

  /**
   * A connected switch that has sent no statistics message in an epoch and a bit is behind, or
   * broken.
   */
  public static final int STATS_TIMEOUT_MS = 6_500;

  /**
   * A storm shows halfway through its first epoch. So a coordinator that was out of touch for less
   * than this has heard of any storm whose first epoch has closed.
   */
  public static final int GAP_MS = 2_000;

  /**
   * After a longer gap, the last closed epoch's statistics are waited for. Those of switches that
   * are not connected are given up after so long. The others' may have been lost, and then come
   * with the next close.
   */
  static final int CATCH_UP_MS = 1_500;

  /** A few switches that join or lag do not hold up admission for all the others. */
  private static final double NEGLIGIBLE_PART = 0.1;

  /** Of the records. It is half of the part of envelopes that may be too low. */
  private static final double UNAWAITED_PART = 0.01;

  private final Map<Integer, Long> awaitedSinceMs = new HashMap<>();
  private boolean listening;
  private long listeningSinceMs;
  private long inTouchMs;
  private boolean catchingUp;
  private long backInTouchMs;
  private boolean wasWhole;

  /**
   * Call it several times a second, even while a refresh keeps {@link #look} from being called.
   *
   * @return whether this coordinator hears the fleet
   */
  public synchronized boolean noteContact(Fleet fleet, long nowMs) {
    List<Fleet.Peer> peers = fleet.peers();
    long reached = peers.stream().filter(Fleet.Peer::reachable).count();
    // The members include non-voters, and those that a forced start has left behind.
    if (!fleet.hasMajority() && 2 * reached < Math.max(1, peers.size())) {
      return false;
    }
    if (!listening || nowMs - inTouchMs > TRUSTED_MS) {
      listening = true;
      listeningSinceMs = nowMs;
      awaitedSinceMs.clear();
      wasWhole = false;
    } else if (nowMs - inTouchMs > GAP_MS) {
      catchingUp = true;
      backInTouchMs = nowMs;
    }
    inTouchMs = nowMs;
    return true;
  }

  /**
   * Call it at least twice an epoch.
   *
   * @param nowMs monotonic
   * @return the statistics messages to use, or nothing while they are not whole
   */
  public synchronized Optional<List<TrafficStats>> look(Fleet fleet, long nowMs) {
    if (!noteContact(fleet, nowMs)) {
      return Optional.empty();
    }
    long epoch = Epochs.at(fleet.clusterTimeMs());
    List<TrafficStats> held = fleet.recentStats();
    BitSet fresh = new BitSet();
    held.stream().filter(one -> one.isFreshIn(epoch)).forEach(one -> fresh.set(one.device()));
    List<TrafficStats> estimated = estimated(held, fresh, epoch);
    BitSet known = (BitSet) fresh.clone();
    if (wasWhole) {
      // This coordinator has been listening, so an old statistics message is the switch's own
      // doing.
      estimated.forEach(one -> known.set(one.device()));
    }
    List<Fleet.Device> devices = fleet.devices();
    wasWhole = isWhole(devices, known, nowMs);
    catchingUp = catchingUp && !hasCaughtUp(held, devices, epoch, nowMs - backInTouchMs);
    return lacksSwitches() ? Optional.empty() : Optional.of(estimated);
  }

  /** Whether nearly all switches that report promptly have told of the last closed epoch. */
  private static boolean hasCaughtUp(
      List<TrafficStats> held, List<Fleet.Device> devices, long epoch, long waitedMs) {
    BitSet awaited = new BitSet();
    devices.stream()
        .filter(device -> waitedMs < (device.connected() ? STATS_TIMEOUT_MS : CATCH_UP_MS))
        .forEach(device -> awaited.set(device.id()));
    BitSet prompt = new BitSet();
    BitSet current = new BitSet();
    for (TrafficStats stats : held) {
      if (awaited.get(stats.device())
          && stats.isFreshIn(epoch)
          && stats.input().delayMs() < Epochs.LENGTH_MS) {
        prompt.set(stats.device());
        if (stats.epoch() >= epoch - 1) {
          current.set(stats.device());
        }
      }
    }
    return current.cardinality() >= (1 - NEGLIGIBLE_PART) * prompt.cardinality();
  }

  /**
   * Whether any switch that had traffic in the epoch before this one, and reports promptly, has yet
   * to tell of the whole of this one. A large fleet always has a few slow switches, which would
   * hold up every request until the deadline. So those are left out, if they carry next to nothing.
   */
  public static boolean isAnyDue(List<TrafficStats> held, long closedEpoch, DeviceSet slow) {
    BitSet due = new BitSet();
    BitSet told = new BitSet();
    for (TrafficStats stats : held) {
      if (stats.epoch() >= closedEpoch && !stats.forecast()) {
        told.set(stats.device());
      } else if (stats.epoch() == closedEpoch - 1
          && !stats.forecast()
          && stats.records() > 0
          && stats.input().delayMs() < Epochs.DEADLINE_MS) {
        due.set(stats.device());
      }
    }
    due.andNot(told);
    if (due.isEmpty() || !due.stream().allMatch(slow::contains)) {
      return !due.isEmpty();
    }
    double ofAll = held.stream().mapToDouble(stats -> (double) stats.records()).sum();
    double ofDue =
        held.stream()
            .filter(stats -> due.get(stats.device()))
            .mapToDouble(stats -> (double) stats.records())
            .sum();
    return ofDue > UNAWAITED_PART * ofAll;
  }

  /** Whether the view is known to be partial, as opposed to merely out of touch for now. */
  public synchronized boolean lacksSwitches() {
    return !wasWhole || catchingUp;
  }

  private boolean isWhole(List<Fleet.Device> devices, BitSet known, long nowMs) {
    // A wait is remembered for minutes, or a switch could renew it for ever by coming back.
    awaitedSinceMs
        .entrySet()
        .removeIf(
            wait ->
                known.get(wait.getKey())
                    && nowMs - wait.getValue() > TrafficStats.SILENT_EPOCHS * Epochs.LENGTH_MS);
    int connected = 0;
    int awaited = 0;
    boolean anyAbsent = false;
    for (Fleet.Device device : devices) {
      connected += device.connected() ? 1 : 0;
      if (!known.get(device.id())) {
        anyAbsent |= !device.connected();
        if (device.connected()) {
          long sinceMs = awaitedSinceMs.computeIfAbsent(device.id(), id -> nowMs);
          awaited += nowMs - sinceMs < STATS_TIMEOUT_MS ? 1 : 0;
        }
      }
    }
    return awaited <= (wasWhole ? NEGLIGIBLE_PART * connected : 0)
        && !(anyAbsent && nowMs - listeningSinceMs < CONNECTING_MS);
  }

  private static List<TrafficStats> estimated(List<TrafficStats> held, BitSet fresh, long epoch) {
    boolean idle =
        !fresh.isEmpty()
            && held.stream().noneMatch(one -> one.isFreshIn(epoch) && one.records() > 0);
    return held.stream()
        .filter(
            one ->
                one.isFreshIn(epoch)
                    || (!idle && !fresh.get(one.device()) && one.isRecentIn(epoch)))
        .toList();
  }
}
