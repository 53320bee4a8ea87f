package org.highwater.core.bound;

/**
 * Turns a bound on what switches read into one on the traffic that really flowed, given how much
 * they could not read. It is certain, and takes no part of delta. docs/accuracy.md has the proof.
 *
 * @param missed no key's true value exceeds its value in the records by more
 * @param misplaced nor falls short of it by more
 * @param thresholdRise the true threshold exceeds that of the records by at most this
 * @param thresholdFall and falls short of it by at most this
 */
public record LossMargin(
    double missed, double misplaced, double thresholdRise, double thresholdFall) {
  public static final LossMargin NONE = new LossMargin(0, 0, 0, 0);

  private record Widened(Bound read, LossMargin margin) implements Bound {
    @Override
    public double lower(long observed) {
      return margin.lower(read.lower(observed));
    }

    @Override
    public double upper(long observed) {
      return margin.upper(read.upper(observed));
    }

    @Override
    public double estimate(long observed) {
      return read.estimate(observed);
    }

    @Override
    public double most() {
      return margin.upper(read.most());
    }
  }

  public boolean isNone() {
    return equals(NONE);
  }

  /** The least true value of a key that has at least this much in the records. */
  public double lower(double read) {
    return Math.max(0, read - misplaced - rounding(read, misplaced));
  }

  /** The largest true value of a key that has at most this much in the records. */
  public double upper(double read) {
    return read + missed + rounding(read, missed);
  }

  private static double rounding(double read, double change) {
    double sum = read + change;
    return change == 0 || sum < ListingCutoff.EXACT_BELOW ? 0 : sum * ListingCutoff.ROUNDING;
  }

  /**
   * The observation from which keys are best listed. A loss that no cutoff can keep within epsilon
   * moves it no further, or one overrun switch would have every key in the network listed.
   */
  public long cutoff(Bound read, ThresholdRange threshold, double epsilon) {
    double band = 2 * epsilon * threshold.stated();
    LossMargin limited =
        new LossMargin(
            Math.min(band, missed),
            Math.min(band, misplaced),
            Math.min(band, thresholdRise),
            Math.min(band, thresholdFall));
    return limited.widen(threshold).cutoff(new Widened(read, limited));
  }

  /** What listing from this cutoff achieves, whatever the lost packets were. */
  public double epsilonAt(Bound read, ThresholdRange threshold, long cutoff) {
    return widen(threshold).epsilonAt(new Widened(read, this), cutoff);
  }

  /** Where the true threshold lies, given that of the records. */
  public ThresholdRange widen(ThresholdRange read) {
    return new ThresholdRange(
        Math.max(0, read.least() - thresholdFall), read.stated(), read.most() + thresholdRise);
  }
}
