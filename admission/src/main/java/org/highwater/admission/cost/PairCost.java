package org.highwater.admission.cost;

import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.admission.traffic.FilteredTraffic;
import org.highwater.admission.traffic.KeyCompressionEstimate;
import org.highwater.admission.traffic.KeyFields;
import org.highwater.core.bound.FilterEvictionCost;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SingletonSuppression;
import org.highwater.core.plan.Budgets;
import org.highwater.core.query.Query;
import org.highwater.wire.frame.PairPacker;

/** What a distinct count takes on each switch: its sampled pairs, packed, and remembered. */
final class PairCost {
  /** About as many pairs as an uplink carries in an epoch. */
  private static final double FULL_UPLINK_PAIRS = Budgets.REPORT_BYTES_PER_EPOCH / 5.0;

  /**
   * Of the keys, the part whose first report is withheld. The others are taken for old ones, or are
   * not there: a small sample suggests too many keys. Fitted to the lab's traffic.
   */
  private static final double FOUND_NEW = 0.85;

  /** The smaller filter of {@link SingletonSuppression#keysPart} finds this part of those. */
  private static final double FOUND_BY_SMALL_FILTER = 0.85;

  /**
   * An envelope says nothing of keys, and as many pairs can come on fewer of them than today. So no
   * more than this part of the reports is taken to be withheld, which was chosen by judgement.
   */
  private static final double MAX_WITHHELD = 0.4;

  /**
   * A measurement is named once for all of its coupons on a key. With this figure the model is up
   * to 16% above the bytes that the mix's distinct counts send from the busiest switches of {@code
   * demo}, {@code wide} and {@code kestrel} at twice the traffic.
   */
  private static final double REPORTS_A_NAME = 2;

  /**
   * A report is charged at least this for each word that it is decoded into, so that the limit of
   * the uplink also keeps distinct counts within {@link Budgets#PLANNED_WORDS}.
   */
  private static final double BYTES_A_WORD =
      (double) Budgets.REPORT_BYTES_PER_EPOCH / Budgets.PLANNED_WORDS;

  private PairCost() {}

  /**
   * @param probability with which pairs are sampled
   * @param growth how many times the snapshot's matching traffic to assume
   * @param enrolled how many switches there are
   */
  static void add(
      SwitchLoads load,
      Query query,
      double probability,
      FilteredTraffic matching,
      double growth,
      int enrolled) {
    KeyCompressionEstimate usual = matching.snapshot.packing;
    Map<Integer, KeyCompressionEstimate> unlike = usual.unlike(query.key());
    for (KeyCompressionEstimate packing :
        Stream.concat(Stream.of(usual), unlike.values().stream()).toList()) {
      int[] places =
          IntStream.of(load.costed)
              .filter(at -> unlike.getOrDefault(at, usual) == packing)
              .toArray();
      addAt(places, packing, load, query, probability, matching, growth, enrolled);
    }
  }

  private static void addAt(
      int[] places,
      KeyCompressionEstimate packing,
      SwitchLoads load,
      Query query,
      double probability,
      FilteredTraffic matching,
      double growth,
      int enrolled) {
    PairSampling sampling = PairSampling.neededBy(query);
    boolean withholding = SingletonSuppression.slack(query, enrolled) > 0;
    double keyBits = Byte.SIZE * matching.keyBytes * packing.keptPart(query.key());
    // The rarer a measurement is in a pack, the longer the code that names it.
    double busiestPairs =
        Math.max(1, matching.busiest * growth * probability * sampling.passingPart());
    double nameBits = Math.max(0, Math.log(FULL_UPLINK_PAIRS / busiestPairs) / Math.log(2));

    double keysAPackedPair =
        Math.max(1, keysIn(matching, packing, query, PairPacker.SORTED_TOGETHER))
            / PairPacker.SORTED_TOGETHER;
    // A key's coupons are sent as a sorted set, which saves the logarithm of their number on each.
    double couponBits =
        sampling.mantissaBits()
            + KeyCompressionEstimate.EXPONENT_BITS
            + Math.log(keysAPackedPair) / Math.log(2);
    double otherBits = nameBits / REPORTS_A_NAME + couponBits;
    double wordsEach =
        new KeyFields(query.key()).words(matching.v6Share, sampling == PairSampling.EXACT);
    for (int at : places) {
      FilterEvictionCost eviction =
          FilterEvictionCost.at(
              sampling, matching.snapshot.records[at], matching.snapshot.addressPairs[at]);
      double pairs = matching.mass[at] * growth * probability;
      double passing = pairs * sampling.passingPart();
      double withheld =
          withholding
              ? Math.min(
                      MAX_WITHHELD * passing, FOUND_NEW * keysIn(matching, packing, query, passing))
                  * (eviction.equals(FilterEvictionCost.NONE) ? FOUND_BY_SMALL_FILTER : 1)
              : 0;
      double reports = passing * eviction.sends() - withheld;
      // A key's first report would have had the whole key, where others may share one.
      double withKeys = Math.max(0, passing * eviction.sends() - withheld / keysAPackedPair);
      double present = Math.min(1, matching.draws[at] * growth);
      load.counters[at] =
          pairs
              * eviction.filterPart()
              * sampling.countersAPair(withholding ? SingletonSuppression.keysPart(eviction) : 0);
      load.closingBytes[at] = CostModel.SUMMARY_BYTES * present;
      load.uplinkBytes[at] =
          Math.max(
                  (withKeys * keyBits + reports * otherBits) / Byte.SIZE,
                  reports * wordsEach * BYTES_A_WORD)
              + load.closingBytes[at];
      load.mergeReports += (reports + present) * matching.multiplicity[at];
    }
  }

  /**
   * Among so many pairs of one switch. A filter has fewer keys than all traffic, and so has a
   * switch.
   */
  private static double keysIn(
      FilteredTraffic matching, KeyCompressionEstimate packing, Query query, double pairs) {
    return Math.min(matching.keys.keysIn(pairs), packing.keysIn(query.key(), pairs));
  }
}
