package org.highwater.core.bound;

/**
 * The threshold that an answer states, and the range in which the true one lies. They differ for a
 * share of a total that rests on samples, or that lacks lost packets.
 */
public record ThresholdRange(double least, double stated, double most) {
  public static ThresholdRange exactly(double threshold) {
    return new ThresholdRange(threshold, threshold, threshold);
  }

  /** The observation from which keys are best listed. */
  public long cutoff(Bound bound) {
    if (least == most && least > 0) {
      return ListingCutoff.best(bound, least).cutoff();
    }
    double harmonicMean = 2 / (1 / least + 1 / most);
    return ListingCutoff.best(bound, Math.max(1, least > 0 ? harmonicMean : stated)).cutoff();
  }

  /** What listing from this cutoff achieves, whatever the true threshold is. */
  public double epsilonAt(Bound bound, long cutoff) {
    double atLeast = ListingCutoff.at(bound, least, cutoff).epsilon();
    return least == most
        ? atLeast
        : Math.max(atLeast, ListingCutoff.at(bound, most, cutoff).epsilon());
  }
}
