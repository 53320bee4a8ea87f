package org.highwater.lab.policy;

import java.util.List;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.SumBound;
import org.highwater.core.bound.SumNoise;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Budgets;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.lab.oracle.Oracle.Claim;

/**
 * Every switch forwards one packet in {@code rate}, as with sFlow. What that can answer follows
 * from the product's bound and the epoch's true totals, with nothing random left to simulate. It is
 * given the exact threshold of each share, and samples packed far tighter than sFlow's.
 */
record PacketSampling(long rate, List<Query> answerable, long samples, long busiestBytes) {
  /** A packed flow key and a length, a tenth of them IPv6. */
  private static final int SAMPLE_BYTES = 16;

  private static final int LARGEST_PACKET_BYTES = 1_500;

  /**
   * @param reference the same epoch under another policy, for its totals and thresholds
   */
  static PacketSampling fillingTheBusiestLink(EpochResult reference) {
    long busiest = reference.stats().stream().mapToLong(TrafficStats::packets).max().orElse(0);
    long packets = reference.stats().stream().mapToLong(TrafficStats::packets).sum();
    long rate = 1 + busiest * SAMPLE_BYTES / Budgets.REPORT_BYTES_PER_EPOCH;
    List<Query> answerable =
        reference.claims().stream()
            .filter(claim -> answers(claim, rate, packets))
            .map(Claim::query)
            .toList();
    return new PacketSampling(rate, answerable, packets / rate, busiest / rate * SAMPLE_BYTES);
  }

  long bytes() {
    return samples * SAMPLE_BYTES;
  }

  private static boolean answers(Claim claim, long rate, long packets) {
    Query query = claim.query();
    double threshold = claim.answer().threshold();
    if (rate == 1 || threshold == 0) {
      return true;
    }
    double largest = query.measure().kind() == Measure.Kind.BYTES ? LARGEST_PACKET_BYTES : 1;
    double mass = claim.answer().total() != null ? claim.answer().total() : packets * largest;
    SumNoise noise = new SumNoise(0, 0, rate * largest, 0);
    SumBound bound = new SumBound(noise, mass, threshold, query.epsilon(), query.delta());
    return ListingCutoff.best(bound, threshold).epsilon() <= query.epsilon();
  }
}
