package org.highwater.core.early;

/**
 * The lower bound of early notices. Switches give each key <em>credit</em> for its traffic, and the
 * key's true value is at least its credit over all switches, less a fixed margin. That holds for
 * all keys of an epoch and at every moment at once, except with the chance delta.
 *
 * <p>Traffic that is counted for certain earns its weight. A sample that stands for the weight y
 * earns ln(1 + ty)/t, where t is the <em>tilt</em>. So exp(t(credit − true value)) is a
 * supermartingale whatever the sampling rates are, and Ville's inequality bounds its maximum.
 * docs/early-notices.md has the proof.
 *
 * @param tilt for each byte or packet
 * @param margin in bytes or packets
 */
public record EarlyBound(double tilt, double margin) {

  /** The union over keys takes all traffic to be this much, so it needs no estimate. */
  private static final double MAX_TRAFFIC = 0x1p62;

  /**
   * The margin is this part of epsilon times the threshold. A smaller one would discount the
   * samples of the coarsest routers that the query admits by more than it saves.
   */
  private static final double MARGIN_PART = 1.0 / 3;

  /** A smaller epsilon gets this one's margin, which a tenfold flood passes in 8 ms. */
  private static final double MIN_EPSILON = 0.05;

  /** A switch's own samples are discounted by about half of this. */
  private static final double TILT_OF_A_SAMPLE = 0.06;

  /**
   * @param threshold the least that any key of the query has
   */
  public static EarlyBound of(double threshold, double epsilon, double delta) {
    double keys = Math.max(1, MAX_TRAFFIC / Math.max(1, threshold));
    double margin = MARGIN_PART * Math.max(epsilon, MIN_EPSILON) * Math.max(1, threshold);
    return new EarlyBound((StrictMath.log(keys) - StrictMath.log(delta)) / margin, margin);
  }

  /** The credit of one sample that stands for this weight. */
  public double creditOfSample(double weight) {
    return Math.log1p(tilt * weight) / tilt;
  }

  /** At most the credit of any samples that add up to the weight, if none is above the largest. */
  public double creditOfSamples(double weight, double largest) {
    return weight <= largest ? creditOfSample(weight) : weight / largest * creditOfSample(largest);
  }

  /** A switch takes one sample for so much of the records that are lighter than this. */
  public double sampleWeight() {
    return TILT_OF_A_SAMPLE / tilt;
  }

  /** It is a bound only where it is above the threshold. */
  public long lower(double credit) {
    return (long) (credit * (1 - 1e-9) - margin);
  }
}
