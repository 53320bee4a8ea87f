package org.highwater.admission.cost;

import org.highwater.admission.traffic.DistinctKeyCurve;
import org.highwater.admission.traffic.FilteredTraffic;
import org.highwater.admission.traffic.KeyFields;
import org.highwater.admission.traffic.SampledInputs;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.PaneFloor;
import org.highwater.core.budget.WindowMemory;
import org.highwater.core.history.HistoryCost;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

/**
 * The memory that one epoch of a window takes at each coordinator: its keys above the floor. On
 * {@code wide} the estimate was a third too high for the largest distinct count, and more for sums.
 */
public final class PaneCost {

  /** A pane has each key as text, with so many bytes for its amount and its framing. */
  private static final int ENCODED_KEY_BYTES = 12;

  private static final int CHARACTERS_A_BYTE = 3;
  private static final double V6_SHARE = 0.25;

  private final Query query;
  private final Envelope envelope;
  private final double reportedPart;

  /**
   * @param reportedPart of a distinct count's pairs
   */
  PaneCost(Query query, Envelope envelope, double reportedPart) {
    this.query = query;
    this.envelope = envelope;
    this.reportedPart = reportedPart;
  }

  /** The most that any traffic of this size takes. */
  public double most(double traffic) {
    if (query.measure().isDistinct()) {
      double coupons = traffic * reportedPart;
      return memory(Math.min(domain(), coupons / (PaneFloor.ofDistinctCount(query) + 1)), coupons);
    }
    return memory(
        Math.min(domain(), traffic / Math.max(Envelope.smallestPacket(query), leastKept(traffic))),
        0);
  }

  private double memory(double keys, double coupons) {
    double keyBytes =
        ENCODED_KEY_BYTES + CHARACTERS_A_BYTE * new KeyFields(query.key()).bytes(V6_SHARE);
    double couponBytes = coupons > 0 ? PairSampling.neededBy(query).couponBytes(0) + 1 : 0;
    return WindowMemory.ofPane(keys, coupons, keys * keyBytes + coupons * couponBytes);
  }

  private double domain() {
    return query.key().stream().allMatch(KeyPart::isInHeader)
        ? new KeyFields(query.key()).domain(1)
        : Double.POSITIVE_INFINITY;
  }

  /** Of a sum, if its share is taken of this much. */
  private double leastKept(double total) {
    double threshold = query.threshold().value();
    double ofEpoch =
        switch (query.threshold()) {
          case Threshold.Absolute _ -> threshold / query.windowEpochs();
          case Threshold.Share _ -> threshold * total;
        };
    return PaneFloor.ofSum(query, envelope, ofEpoch) + 1.0;
  }

  /**
   * At so many times today's traffic, with today's skew. Unseen traffic gets the worst case.
   *
   * @param sampled the part of a distinct count's pairs that keeps it within its epsilon
   */
  double expected(FilteredTraffic matching, double growth, double sampled) {
    double traffic = matching.total * growth;
    if (!matching.seen || traffic <= 0) {
      return most(envelope.total());
    }
    DistinctKeyCurve curve = matching.networkKeys;
    if (query.measure().isDistinct()) {
      return Math.min(most(envelope.total()), ofCoupons(curve, traffic * sampled));
    }
    double keys = keysOfSum(matching, growth);
    return Math.min(most(envelope.total()), memory(keys, 0));
  }

  /** With less traffic a share's floor is lower, and a router's single samples may then pass it. */
  private double keysOfSum(FilteredTraffic matching, double growth) {
    if (query.isRange()) {
      // It keeps its light keys too, as amounts of wider prefixes.
      return Math.min(
          matching.total * growth / leastKept(matching, growth),
          matching.networkKeys.keysIn(matching.flows * growth));
    }
    double less = Math.min(growth, SampledInputs.SHARE_TRAFFIC);
    return Math.max(
        matching.keysAboveFloor(leastKept(matching, growth), growth),
        matching.keysAboveFloor(leastKept(matching, less), less));
  }

  private double leastKept(FilteredTraffic matching, double growth) {
    double traffic = matching.total * growth;
    return leastKept(
        query.threshold() instanceof Threshold.ShareOfTotal
            ? Math.max(traffic, matching.wholeTotal)
            : traffic);
  }

  /** The most disk that the query's series takes, for any traffic of this size; 0 without one. */
  public double mostHistory(double traffic) {
    double least =
        Math.max(Envelope.smallestPacket(query), PaneFloor.STEP_PART * leastKept(traffic));
    return query.isKept() ? history(traffic / least) : 0;
  }

  /** As {@link #expected}, of the disk for the query's series. */
  double expectedHistory(FilteredTraffic matching, double growth) {
    double most = mostHistory(envelope.total());
    if (!query.isKept() || !matching.seen || matching.total * growth <= 0) {
      return most;
    }
    double least = PaneFloor.STEP_PART * leastKept(matching, growth);
    return Math.min(most, history(matching.keysWith(least, growth)));
  }

  private double history(double keys) {
    return HistoryCost.bytes(query, Math.min(domain(), Math.max(HistoryCost.FEWEST_KEYS, keys)));
  }

  /** Adds up the keys of each octave of sizes, up to the size at which keys are thinned. */
  private double ofCoupons(DistinctKeyCurve curve, double all) {
    double least = PaneFloor.ofDistinctCount(query) + 1.0;
    double keys = least < 2 ? curve.keysIn(all) : curve.keysAbove(least / all);
    double coupons = least * keys;
    for (double size = least;
        size < Math.min(all, (double) PaneFloor.enoughCoupons(query));
        size *= 2) {
      coupons += size * curve.keysAbove(size / all);
    }
    return memory(keys, Math.min(all, coupons));
  }
}
