package org.highwater.coordinator.admit;

import org.highwater.core.bound.Forgetting;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.frame.PairPacker;

/** What a distinct count takes on each switch: its sampled pairs, packed, and remembered. */
final class PairCost {
  /** A coupon has two bits of exponent on average, and its measurement takes as many again. */
  private static final double BITS_BESIDE_MANTISSA = 4;

  /** What sorting a pack saves of each key. */
  private static final double SORTED_BITS = 12;

  private static final double LEAST_KEY_BITS = 3;

  private PairCost() {}

  /**
   * @param probability with which pairs are sampled
   * @param growth how many times the surveyed matching traffic to assume
   */
  static void add(
      Load load, PairSampling sampling, double probability, Matching matching, double growth) {
    // A key is written once a pack, whichever measurements have it.
    double keysAPair = matching.localKeys.keysIn(PairPacker.CAPACITY) / PairPacker.CAPACITY;
    double keyBits = Math.max(LEAST_KEY_BITS, Byte.SIZE * matching.keyBytes - SORTED_BITS);
    double bits = sampling.mantissaBits() + BITS_BESIDE_MANTISSA + keysAPair * keyBits;
    for (int at : load.costed) {
      Forgetting forgetting =
          sampling == PairSampling.COMPACT
              ? Forgetting.at(matching.survey.records[at], matching.survey.addressPairs[at])
              : Forgetting.NONE;
      double pairs = matching.mass[at] * growth * probability;
      double reports = pairs * forgetting.sends();
      double present = Math.min(1, matching.draws[at] * growth);
      load.counters[at] = pairs * forgetting.filterPart() / sampling.pairsACounter();
      load.closingBytes[at] = CostModel.SUMMARY_BYTES * present;
      load.uplinkBytes[at] = reports * bits / Byte.SIZE + load.closingBytes[at];
      load.mergeReports += reports + present;
    }
  }
}
