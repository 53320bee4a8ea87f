package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.time.TimeBudget;

/**
 * Decides which switches an epoch's first answers wait for: those that were heard lately and are
 * keeping up. A dead switch therefore delays nothing. Nor does one that is alive but always misses
 * the cutoff, as with a slow clock, or it would delay every answer and be in none.
 */
final class ExpectedSwitches {
  /**
   * After an outage, switches need this long to come back before their absence means anything. It
   * is about their longest pause between two dials.
   */
  static final int RECONNECT_MS = 2_000;

  /** One fault can span two cutoffs, so it takes three in a row to call a switch always late. */
  private static final int MISSED_CUTOFFS = 3;

  /** If more than one switch in so many is always late, the cause is not in the switches. */
  private static final int FEW_ONE_IN = 100;

  private final PeerMesh mesh;
  private final ReportLocations locations;
  private final IntFunction<BitSet> keepingUp;

  /** By epoch, the switches that were still awaited at its cutoff. */
  private final NavigableMap<Long, BitSet> late = new TreeMap<>();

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

  /** Call it from each epoch's cutoff on, whether or not its merge has waited for that. */
  void onCutoff(long epoch, Catalog catalog, Supplier<BitSet> reported) {
    late.computeIfAbsent(epoch, _ -> awaited(epoch, catalog, reported.get()));
    late.headMap(epoch - MISSED_CUTOFFS).clear();
  }

  /** Whether they are few, and all missed the cutoffs of the epochs before this one. */
  boolean areAlwaysLate(BitSet awaited, long epoch, Catalog catalog) {
    BitSet always = (BitSet) awaited.clone();
    for (long before = epoch - MISSED_CUTOFFS; before < epoch; before++) {
      always.and(late.getOrDefault(before, new BitSet()));
    }
    return always.equals(awaited)
        && always.cardinality() <= Math.max(1, catalog.enrolled().size() / FEW_ONE_IN);
  }
}
