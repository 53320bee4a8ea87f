package org.highwater.aggregation.sketch;

import org.highwater.aggregation.rows.MeasurementRows;
import org.highwater.aggregation.rows.Partitioner;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Threshold;
import org.highwater.wire.message.Scan;

/**
 * Guesses the scan of a query in its first epoch, from its threshold, its envelope and the rows
 * that have come to one aggregator. {@link ScanGuesses#suits} takes a cutoff from a quarter of the
 * true one to 16 times that, so the guess need not be close.
 */
final class FirstGuess {
  /** An envelope is some times the traffic. Any factor from 1 to 32 gives a cutoff that suits. */
  private static final double HEADROOM = 4;

  /** So many rows of one aggregator stay in a core's cache. */
  private static final int PARTITION_WORDS = 40_000;

  /** Sums are mostly reported at the close, so a query is taken to have up to so many rows. */
  private static final int MAX_ROWS = 1 << 17;

  private FirstGuess() {}

  /**
   * What the query's threshold is likely to come to, in the unit of its measure.
   *
   * @param networkTotal the whole network's traffic in an epoch, by the query's measure; 0 if that
   *     is not known
   */
  static double threshold(PlannedQuery query, double networkTotal) {
    double matched = query.envelope().total() / HEADROOM;
    Threshold threshold = query.query().threshold();
    double whole =
        switch (threshold) {
          case Threshold.Absolute _ -> 1;
          case Threshold.ShareOfMatched _ -> matched;
          case Threshold.ShareOfTotal _ -> networkTotal > 0 ? networkTotal : matched;
        };
    return Math.max(1, threshold.value() * whole);
  }

  static Scan of(PlannedQuery query, MeasurementRows rows, double threshold) {
    double reported = rows.sampling == null ? 1 : rows.sampling.reportedPart(rows.level());
    double likely = Math.max(1, threshold * reported);
    // The middle of the range that suits.
    long cutoff = (long) Math.min(ListingCutoff.EXACT_BELOW, 2 * likely);
    int partitions = Partitioner.atMost(rows.words() / PARTITION_WORDS);
    double mass = query.envelope().total() * reported / partitions;
    return Scan.newBuilder()
        .setQuery(query.number())
        .setCutoff(cutoff)
        .setGuessedCutoff(cutoff)
        .setPartitions(partitions)
        .setBuckets(Sketch.sizeFor(mass, (long) likely, MAX_ROWS))
        .build();
  }
}
