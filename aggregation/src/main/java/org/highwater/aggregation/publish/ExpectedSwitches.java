package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.function.IntFunction;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.time.TimeBudget;

/**
 * Decides which switches an epoch's first answers wait for: those that were heard lately and are
 * keeping up, less a few {@linkplain SlowSwitches slow} ones and those of a {@linkplain LostSites
 * lost site}. So neither a dead switch nor a small slow one delays anything. No other class decides
 * this.
 */
public final class ExpectedSwitches {
  /**
   * After an outage, switches need this long to come back before their absence means anything. It
   * is about their longest pause between two dials.
   */
  static final int RECONNECT_MS = 2_000;

  /** Fewer switches than one in so many may be behind for reasons of their own. */
  private static final int MANY_ONE_IN = 10;

  private final PeerMesh mesh;
  private final EpochWatermark watermark;
  private final ReportLocations locations;
  private final SlowSwitches slow;
  private final LostSites lostSites;
  private final IntFunction<BitSet> keepingUp;

  /**
   * @param keepingUp a new set of the switches that were alive and keeping up in the last so many
   *     ms
   */
  public ExpectedSwitches(
      PeerMesh mesh,
      ReportLocations locations,
      EpochWatermark watermark,
      SlowSwitches slow,
      LostSites lostSites,
      IntFunction<BitSet> keepingUp) {
    this.slow = slow;
    this.lostSites = lostSites;
    this.mesh = mesh;
    this.watermark = watermark;
    this.locations = locations;
    this.keepingUp = keepingUp;
  }

  /** A new set of those that are expected, but not yet available. */
  BitSet awaited(long epoch, Catalog catalog, BitSet available) {
    BitSet awaited = catalog.enrolled().toBitSet();
    if (hasHadTimeToHear(catalog)) {
      awaited.and(keepingUp.apply(TimeBudget.EXPIRY_MS));
    }
    awaited.andNot(lostSites.switches());
    awaited.andNot(slow.notWorthWaitingFor(epoch, awaited, catalog));
    awaited.andNot(locations.excused(epoch));
    awaited.andNot(available);
    return awaited;
  }

  /**
   * Just after an outage nobody has been heard from, which does not mean that nobody is there. A
   * node that was cut off alone knows as little of the switches of an aggregator that it still
   * lacks.
   */
  private boolean hasHadTimeToHear(Catalog catalog) {
    return mesh.sinceOutageMs() >= RECONNECT_MS
        && (mesh.steadyForMs() >= RECONNECT_MS
            || mesh.view().members().size() >= catalog.aggregators().size());
  }

  boolean leavesOutSlowSwitches(long epoch, Catalog catalog) {
    BitSet heard = keepingUp.apply(TimeBudget.EXPIRY_MS);
    return !slow.notWorthWaitingFor(epoch, heard, catalog).isEmpty();
  }

  /** A new set of those that were heard lately and are keeping up, whether slow or not. */
  BitSet keepingUp() {
    BitSet switches = keepingUp.apply(TimeBudget.EXPIRY_MS);
    switches.andNot(lostSites.switches());
    return switches;
  }

  /** Whether many of these have not even delivered the epoch before. */
  boolean areManyAnEpochBehind(BitSet awaited, long epoch, Catalog catalog) {
    if (catalog.plan().entriesIn(epoch - 1).findAny().isEmpty()) {
      return false;
    }
    // An epoch whose answers have every switch is no longer held, so both sources are needed.
    BitSet behind = awaited(epoch - 1, catalog, locations.whole(epoch - 1, mesh.view().members()));
    behind.andNot(watermark.contributors(catalog, epoch - 1));
    behind.and(awaited);
    return behind.cardinality() > Math.max(2, catalog.enrolled().size() / MANY_ONE_IN);
  }

  /** Whether some coordinator has heard one of these a moment ago. */
  boolean isAnySending(BitSet awaited) {
    return awaited.intersects(keepingUp.apply(TimeBudget.PAUSE_TOLERANCE_MS));
  }
}
