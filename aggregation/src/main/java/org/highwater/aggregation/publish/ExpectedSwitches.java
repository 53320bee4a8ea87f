package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;

/**
 * Decides which switches an epoch's first answers wait for: those that were heard lately and are
 * keeping up, less a few {@linkplain SlowSwitches slow} ones and those of a {@linkplain LostSites
 * lost site}. So no dead switch delays anything, nor one that is too far behind, nor a small slow
 * one. No other class decides this.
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
  private final Supplier<BitSet> behind;

  /**
   * @param keepingUp a new set of the switches that were alive and keeping up in the last so many
   *     ms
   * @param behind the switches that their homes find too far behind for the epoch that is due
   */
  public ExpectedSwitches(
      PeerMesh mesh,
      ReportLocations locations,
      EpochWatermark watermark,
      SlowSwitches slow,
      LostSites lostSites,
      IntFunction<BitSet> keepingUp,
      Supplier<BitSet> behind) {
    this.behind = behind;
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
      BitSet heard = keepingUp.apply(TimeBudget.EXPIRY_MS);
      heard.andNot(tooFarBehindFor(epoch, catalog));
      heard.or(heldOutsideTheView(epoch, catalog));
      awaited.and(heard);
    }
    awaited.andNot(lostSites.switches());
    awaited.andNot(slow.notWorthWaitingFor(epoch, awaited, catalog));
    awaited.andNot(locations.excused(epoch));
    awaited.andNot(available);
    return awaited;
  }

  /** A new set of the switches that the epoch's first answers will most likely do without. */
  public BitSet likelyLeftOut(long epoch, Catalog catalog) {
    BitSet switches = slow.likelyLeftOut(epoch, catalog);
    switches.or(tooFarBehindFor(epoch, catalog));
    return switches;
  }

  /** If many are behind, the cause is not their own, and they will catch up together. */
  private BitSet tooFarBehindFor(long epoch, Catalog catalog) {
    return isDue(epoch) && !areMany(behind.get(), catalog) ? behind.get() : new BitSet();
  }

  /** A switch that has delivered has no more to say, though its home may only have stalled. */
  private BitSet heldOutsideTheView(long epoch, Catalog catalog) {
    List<String> absent =
        catalog.aggregators().stream()
            .map(Member::name)
            .filter(each -> isDue(epoch) && !mesh.view().contains(each))
            .toList();
    return absent.isEmpty() ? new BitSet() : locations.whole(epoch, absent);
  }

  private boolean isDue(long epoch) {
    return mesh.time().nowMs() < Epochs.closeMs(epoch) + Epochs.DEADLINE_MS;
  }

  private static boolean areMany(BitSet switches, Catalog catalog) {
    return switches.cardinality() > Math.max(2, catalog.enrolled().size() / MANY_ONE_IN);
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

  /** Whether many that are keeping up have not delivered an epoch that is past its deadline. */
  boolean haveManyYetToDeliver(long epoch, Catalog catalog) {
    if (catalog.plan().entriesIn(epoch).findAny().isEmpty()) {
      return false;
    }
    // An epoch whose answers have every switch is no longer held, so both sources are needed.
    BitSet lacking = awaited(epoch, catalog, locations.whole(epoch, mesh.view().members()));
    lacking.andNot(watermark.contributors(catalog, epoch));
    return areMany(lacking, catalog);
  }

  /** Whether some coordinator has heard one of these a moment ago. */
  boolean isAnySending(BitSet awaited) {
    return awaited.intersects(keepingUp.apply(TimeBudget.PAUSE_TOLERANCE_MS));
  }
}
