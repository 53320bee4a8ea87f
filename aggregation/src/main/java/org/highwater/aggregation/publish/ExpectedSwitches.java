package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.function.IntFunction;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.time.TimeBudget;

/**
 * Decides which switches an epoch's first answers wait for: those that were heard lately and are
 * keeping up. A dead switch therefore delays nothing.
 */
final class ExpectedSwitches {
  /**
   * After an outage, switches need this long to come back before their absence means anything. It
   * is about their longest pause between two dials.
   */
  static final int RECONNECT_MS = 2_000;

  private final PeerMesh mesh;
  private final ReportLocations locations;
  private final IntFunction<BitSet> keepingUp;

  ExpectedSwitches(PeerMesh mesh, ReportLocations locations, IntFunction<BitSet> keepingUp) {
    this.mesh = mesh;
    this.locations = locations;
    this.keepingUp = keepingUp;
  }

  /** A new set of those that are expected, but not yet available. */
  BitSet awaited(long epoch, Catalog catalog, BitSet available) {
    // Just after an outage nobody has been heard from, which does not mean that nobody is there.
    BitSet awaited = catalog.enrolled().toBitSet();
    if (mesh.sinceOutageMs() >= RECONNECT_MS) {
      awaited.and(keepingUp.apply(TimeBudget.EXPIRY_MS));
    }
    awaited.andNot(locations.excused(epoch));
    awaited.andNot(available);
    return awaited;
  }

  /** Whether some coordinator has heard one of these a moment ago. */
  boolean isAnySending(BitSet awaited) {
    return awaited.intersects(keepingUp.apply(TimeBudget.PAUSE_TOLERANCE_MS));
  }
}
