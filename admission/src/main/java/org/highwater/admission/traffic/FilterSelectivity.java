package org.highwater.admission.traffic;

/**
 * The part of each switch's traffic that a filter matches, from a few sampled rows a switch.
 *
 * <p>One hit in eight rows means little if the filter hits everywhere at random, and much if all
 * its hits are at the same few switches. So each switch's rate is drawn towards the network's, by
 * as much as the hits' scatter warrants (the method of moments for a beta-binomial).
 */
final class FilterSelectivity {
  /** A filter that no row matches is taken to have just missed this many. */
  private static final double UNSEEN_HITS = 1;

  /** With no sample at all, a filter is taken to match this much. */
  private static final double UNSAMPLED_RATE = 0.002;

  private FilterSelectivity() {}

  /**
   * @param population how many records or flows each switch's rows were drawn from
   * @return how many of them match, at each switch
   */
  static double[] of(TrafficSample sample, int[] rows, double[] population) {
    double[] hits = new double[population.length];
    for (int row : rows) {
      hits[sample.switchOf[row]]++;
    }
    int size = sample.size;
    double rate = size == 0 ? UNSAMPLED_RATE : Math.min(1, (rows.length + UNSEEN_HITS) / size);
    double priorWeight = priorWeight(hits, sample.rowsAt, rate);
    double[] matched = new double[population.length];
    for (int at = 0; at < matched.length; at++) {
      matched[at] =
          population[at] * (hits[at] + priorWeight * rate) / (sample.rowsAt[at] + priorWeight);
    }
    return matched;
  }

  /** The weight of the network's rate, in rows. */
  private static double priorWeight(double[] hits, int[] rowsAt, double rate) {
    double pairsOfHits = 0;
    double pairsOfRows = 0;
    for (int at = 0; at < hits.length; at++) {
      pairsOfHits += hits[at] * (hits[at] - 1);
      pairsOfRows += (double) rowsAt[at] * (rowsAt[at] - 1);
    }
    double correlation = (pairsOfHits / pairsOfRows - rate * rate) / (rate * (1 - rate));
    return correlation > 1e-6 ? Math.max(0.01, 1 / correlation - 1) : 1e6;
  }
}
