package org.highwater.aggregation.publish;

import static java.util.function.Predicate.not;

import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.EpochSchedule;
import org.highwater.core.time.EpochSchedule.Links;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the merges of an epoch's first answers begin, and owns the {@link EpochSchedule}
 * that all parts of this coordinator follow.
 */
public final class FirstMergeTiming {
  /**
   * After an outage, switches get this long to send what they kept of the overdue epochs. A full
   * uplink sends one epoch in that time.
   */
  private static final int BACKLOG_MS = 5_000;

  private final TimeBudget budget;
  private final PeerMesh mesh;
  private final ReportLocations locations;
  private final ExpectedSwitches expected;
  private final Function<String, BitSet> homes;
  private EpochSchedule schedule;

  private List<String> lastHomes = List.of();

  /**
   * By the cluster's clock, when an aggregator last lost its switches. A suspicion alone moves
   * none.
   */
  private long lossMs;

  /** How many switches of the last closed epoch the view has whole. */
  private int whole;

  /** By the cluster's clock, when that last changed. */
  private long wholeSinceMs;

  /**
   * By the newest epoch that was then overdue, {@link PeerMesh#totalSteadyMs} when a wait began.
   */
  private final NavigableMap<Long, Long> backlogSinceMs = new TreeMap<>();

  /**
   * @param homes by aggregator, the switches whose home it is, or was when lately heard
   */
  public FirstMergeTiming(
      TimeBudget budget,
      PeerMesh mesh,
      ReportLocations locations,
      ExpectedSwitches expected,
      Function<String, BitSet> homes) {
    this.budget = budget;
    this.mesh = mesh;
    this.locations = locations;
    this.expected = expected;
    this.homes = homes;
    schedule = budget.schedule();
  }

  /**
   * The schedule follows the round trip and the state of the links from one epoch's deadline to the
   * next close, and then stands. Heartbeats carry both, so coordinators that hear each other have
   * the same.
   */
  public void tick(Catalog catalog) {
    long open = Epochs.at(mesh.time().nowMs());
    if (sinceCloseMs(open - 1) >= Epochs.DEADLINE_MS) {
      schedule = budget.schedule(linksAfter(open - 1, catalog));
    }
    List<String> now = mesh.homes();
    lossMs = now.containsAll(lastHomes) ? lossMs : mesh.time().nowMs();
    lastHomes = now;
  }

  private Links linksAfter(long epoch, Catalog catalog) {
    if (!mesh.areLinksPaced()) {
      return Links.AMPLE;
    }
    return expected.haveManyYetToDeliver(epoch, catalog) ? Links.OVERFULL : Links.PACED;
  }

  public EpochSchedule schedule() {
    return schedule;
  }

  /** A new set of the switches that the epoch's first answers wait for. */
  BitSet expected(long epoch, Catalog catalog) {
    return expected.awaited(epoch, catalog, new BitSet());
  }

  /**
   * Returns null if it is not time yet.
   *
   * @param available the switches that these aggregators have whole
   */
  @Nullable Trigger trigger(long epoch, Catalog catalog, BitSet available, List<String> among) {
    long steadyMs = mesh.sinceOutageMs();
    BitSet awaited = expected.awaited(epoch, catalog, available);
    if (awaited.isEmpty() && !available.isEmpty()) {
      return Trigger.COMPLETE;
    }
    if (sinceCloseMs(epoch) >= Epochs.DEADLINE_MS) {
      return hasWaitedForBacklog(epoch, steadyMs) ? Trigger.OVERDUE : null;
    }
    // A switch that has lost its home has the next epoch's uplink to make up too.
    boolean hasLoss =
        (lossMs >= Epochs.startMs(epoch - 1) && expected.isAnySending(awaited))
            || isAnyOutside(among, awaited, epoch, catalog);
    int waitMs = hasLoss ? schedule.lastMergeMs() : schedule.cutoffMs();
    return Math.min(steadyMs, sinceCloseMs(epoch)) >= waitMs ? Trigger.CUTOFF : null;
  }

  /** Whether another aggregator is the home of one of the switches, or has its report. */
  private boolean isAnyOutside(List<String> among, BitSet switches, long epoch, Catalog catalog) {
    List<String> others =
        catalog.aggregators().stream().map(Member::name).filter(not(among::contains)).toList();
    return others.stream().map(homes).anyMatch(switches::intersects)
        || locations.whole(epoch, others).intersects(switches);
  }

  /**
   * A further stall interrupts the wait, and does not begin it anew: stalls may never end. The
   * switches then get the time to come back, once.
   */
  private boolean hasWaitedForBacklog(long epoch, long steadyMs) {
    long newestOverdue = Math.max(epoch, Epochs.at(mesh.time().nowMs() - Epochs.DEADLINE_MS) - 1);
    if (backlogSinceMs.size() > EpochWatermark.MAX_EPOCHS) {
      backlogSinceMs.pollFirstEntry();
    }
    backlogSinceMs.putIfAbsent(newestOverdue, mesh.totalSteadyMs());
    long waitedMs = mesh.totalSteadyMs() - backlogSinceMs.ceilingEntry(epoch).getValue();
    return waitedMs >= BACKLOG_MS + ExpectedSwitches.RECONNECT_MS
        || steadyMs >= (waitedMs < BACKLOG_MS ? BACKLOG_MS : ExpectedSwitches.RECONNECT_MS);
  }

  /**
   * 0 where no deadline holds, or it is out of reach: a whole answer then matters more. A large
   * epoch gives up switches only so as to end before the next one closes.
   */
  int timeToDecodeMs(long epoch) {
    long leftMs = schedule.lastResortMs() - sinceCloseMs(epoch);
    return leftMs <= 0 || mesh.sinceOutageMs() < sinceCloseMs(epoch)
        ? 0
        : (int)
            Math.max(
                TimeBudget.PAUSE_TOLERANCE_MS,
                isLarge(epoch)
                    ? Epochs.DEADLINE_MS - sinceCloseMs(epoch)
                    : leftMs - TimeBudget.SOLO_MERGE_MS);
  }

  /**
   * How long a standing merge waits for reports that are whole, but not at the participants that
   * they were given to. The news of a spare copy can overtake that of the same report at its home.
   * And a few {@link MovedReports} need a trip to get there, and another for the news of that.
   */
  int waitForMovedMs(long epoch, BitSet moved, BitSet awaited, Catalog catalog) {
    boolean arePassedOn =
        MovedReports.areFew(moved.cardinality(), catalog)
            && moved.stream().allMatch(awaited::get)
            && !mesh.areLinksPaced()
            && sinceCloseMs(epoch) < schedule.cutoffMs();
    return TimeBudget.HEARTBEAT_MS + (arePassedOn ? budget.roundTripMs() : 0);
  }

  /**
   * Whether the seals have stopped coming. A large epoch has no other last resort, so its first
   * waits for that only until the time of the fallback.
   */
  boolean isTimeForProvisionalMerge(long epoch, BitSet available, boolean isFirst) {
    long nowMs = mesh.time().nowMs();
    if (available.cardinality() != whole || wholeSinceMs < Epochs.closeMs(epoch)) {
      whole = available.cardinality();
      wholeSinceMs = nowMs;
    }
    boolean isQuiet =
        nowMs - wholeSinceMs >= TimeBudget.PAUSE_TOLERANCE_MS
            && sinceCloseMs(epoch) >= schedule.quietMs();
    return whole > 0
        && (isQuiet || (isFirst && isLarge(epoch) && sinceCloseMs(epoch) >= fallbackMs(epoch)))
        && sinceCloseMs(epoch) < Math.min(schedule.lastMergeMs(), mesh.sinceOutageMs());
  }

  /**
   * The switches of an aggregator that is lost at the close begin their last window anew when that
   * is noticed. A merge that began just before its end would lack most of them.
   */
  private int fallbackMs(long epoch) {
    boolean isLossAtClose = lossMs > Epochs.closeMs(epoch) - TimeBudget.UPLINK_WINDOW_MS;
    int failoverMs = isLossAtClose ? budget.suspicionMs() : 0;
    return Math.min(schedule.fallbackMs() + failoverMs, schedule.cutoffMs());
  }

  boolean isLarge(long epoch) {
    return locations.isLarge(epoch);
  }

  private long sinceCloseMs(long epoch) {
    return mesh.time().nowMs() - Epochs.closeMs(epoch);
  }
}
