package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.jspecify.annotations.Nullable;

/** Decides when the merges of an epoch's first answers begin, by the {@link TimeBudget}. */
final class FirstMergeTiming {
  /**
   * After an outage, switches get this long to send what they kept of the overdue epochs. A full
   * uplink sends one epoch in that time.
   */
  private static final int BACKLOG_MS = 5_000;

  /** Such merges vary by a factor of two, so the slowest of a few is allowed for. */
  private static final int TIMED_MERGES = 3;

  /** A minute. */
  private static final int REMEMBERED_EPOCHS = 12;

  private final TimeBudget budget;
  private final PeerMesh mesh;
  private final ReportLocations locations;
  private final ExpectedSwitches expected;

  /** How many switches of the last closed epoch the view has whole. */
  private int whole;

  /** By the cluster's clock, when that last changed. */
  private long wholeSinceMs;

  /**
   * By the newest epoch that was then overdue, {@link PeerMesh#totalSteadyMs} when a wait began.
   */
  private final NavigableMap<Long, Long> backlogSinceMs = new TreeMap<>();

  /** By large epoch, how long the last merges that began at the cutoff took. */
  private final NavigableMap<Long, Integer> mergesMs = new TreeMap<>();

  FirstMergeTiming(
      TimeBudget budget, PeerMesh mesh, ReportLocations locations, ExpectedSwitches expected) {
    this.budget = budget;
    this.mesh = mesh;
    this.locations = locations;
    this.expected = expected;
  }

  /** A new set of the switches that the epoch's first answers wait for. */
  BitSet expected(long epoch, Catalog catalog) {
    return expected.awaited(epoch, catalog, new BitSet());
  }

  /** Returns null if it is not time yet. */
  @Nullable Trigger trigger(long epoch, Catalog catalog, BitSet available) {

    long steadyMs = mesh.sinceOutageMs();
    BitSet awaited = expected.awaited(epoch, catalog, available);
    if (awaited.isEmpty() && !available.isEmpty()) {
      return Trigger.COMPLETE;
    }
    if (sinceCloseMs(epoch) >= Epochs.DEADLINE_MS) {
      return hasWaitedForBacklog(epoch, steadyMs) ? Trigger.OVERDUE : null;
    }
    int cutoffMs = Math.min(cutoffMs(epoch, catalog, awaited), cutoffForSlowMergesMs(epoch));

    return Math.min(steadyMs, sinceCloseMs(epoch)) >= cutoffMs ? Trigger.CUTOFF : null;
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

  private int cutoffMs(long epoch, Catalog catalog, BitSet awaited) {
    if (mesh.areLinksPaced()) {
      return expected.areManyAnEpochBehind(awaited, epoch, catalog)
          ? budget.overfullCutoffMs()
          : budget.pacedCutoffMs();
    }
    int lost = catalog.aggregators().size() - mesh.view().members().size();
    return lost > 0 && !isLarge(epoch) && expected.isAnySending(awaited)
        ? budget.extendedCutoffMs(lost < mesh.holders() - 1)
        : budget.cutoffMs();
  }

  /**
   * Takes the time from a large epoch's cutoff until its answers were committed. One that no cutoff
   * could have made up for says only that something else failed.
   */
  void noteMergeAfterCutoff(long epoch, long tookMs) {
    if (tookMs <= Epochs.DEADLINE_MS - budget.earliestCutoffMs()) {
      mergesMs.put(epoch, (int) tookMs);
    }
    if (mergesMs.size() > TIMED_MERGES) {
      mergesMs.pollFirstEntry();
    }
  }

  /**
   * A large epoch has no last resort, so only its cutoff can keep the deadline when the machines
   * that are left merge more slowly than was budgeted.
   */
  private int cutoffForSlowMergesMs(long epoch) {
    return mergesMs.tailMap(epoch - REMEMBERED_EPOCHS).values().stream()
        .filter(_ -> isLarge(epoch))
        .mapToInt(budget::cutoffBeforeMergeMs)
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  /**
   * 0 where no deadline holds, or it is out of reach: a whole answer then matters more. A large
   * epoch gives up switches only so as to end before the next one closes.
   */
  int timeToDecodeMs(long epoch) {
    long leftMs = budget.lastResortMs(0) - sinceCloseMs(epoch);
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
            && sinceCloseMs(epoch) < budget.cutoffMs();
    return TimeBudget.HEARTBEAT_MS + (arePassedOn ? budget.roundTripMs() : 0);
  }

  /** Whether the seals have stopped coming, and the cutoff is still ahead. */
  boolean hasTimeForProvisionalMerge(long epoch, BitSet available) {
    long nowMs = mesh.time().nowMs();
    if (available.cardinality() != whole || wholeSinceMs < Epochs.closeMs(epoch)) {
      whole = available.cardinality();
      wholeSinceMs = nowMs;
    }
    return whole > 0
        && nowMs - wholeSinceMs >= TimeBudget.PAUSE_TOLERANCE_MS
        && sinceCloseMs(epoch) >= budget.earliestCutoffMs()
        && sinceCloseMs(epoch) < Math.min(budget.cutoffMs(), mesh.sinceOutageMs());
  }

  boolean isLarge(long epoch) {
    return locations.isLarge(epoch, mesh.view().members());
  }

  private long sinceCloseMs(long epoch) {
    return mesh.time().nowMs() - Epochs.closeMs(epoch);
  }
}
