package org.highwater.admission.traffic;

/**
 * How a sum's traffic divides into records, which decides what the sum costs when there is little.
 *
 * <p>A switch's local threshold shrinks with its own traffic, and a record that weighs more than
 * that threshold takes a counter and a report whatever its key. With a threshold of {@code x} and
 * traffic of {@code n} thresholds, there are {@code n x P(weight >= x) / mean} such records. This
 * class keeps the highest value of the factor beside {@code n} for each {@code x}, which is 1 if
 * all records weigh the same (Markov's inequality), and less if their weights have a heavy tail.
 */
public final class RecordWeights {
  private static final int MAX_ROWS = 8192;

  /** A bin spans a quarter of an octave. */
  private static final int BIN_BITS = 2;

  private static final int BINS = 64 << BIN_BITS;

  /** By bin: the highest factor at or below it, and the threshold that gives that factor. */
  private final double[] factors = new double[BINS];

  private final double[] thresholds = new double[BINS];

  /** By bin: the records of this bin and of all heavier ones, for each byte or packet. */
  private final double[] recordsAUnit = new double[BINS];

  /**
   * @param weights the bytes or packets of every row of the sample
   * @param rows those that match; with none, all records are taken to weigh 1
   */
  RecordWeights(double[] weights, int[] rows) {
    double[] records = new double[BINS];
    double[] masses = new double[BINS];
    double heavier = 0;
    double mass = 0;
    for (int i = 0; i < Math.max(1, rows.length); i += 1 + rows.length / MAX_ROWS) {
      double weight = rows.length == 0 ? 1 : Math.max(1, weights[rows[i]]);
      records[binOf(weight)]++;
      masses[binOf(weight)] += weight;
      heavier++;
      mass += weight;
    }
    double factor = 0;
    double threshold = 1;
    for (int bin = 0; bin < BINS; bin++) {
      double weight = records[bin] > 0 ? masses[bin] / records[bin] : 0;
      if (weight * heavier / mass > factor) {
        factor = weight * heavier / mass;
        threshold = weight;
      }
      factors[bin] = factor;
      thresholds[bin] = threshold;
      recordsAUnit[bin] = heavier / mass;
      heavier -= records[bin];
    }
  }

  /** The factor of this local threshold. */
  public double factor(double threshold) {
    return Math.min(1, threshold * recordsAUnit[binOf(threshold)]);
  }

  /** The highest factor of any local threshold up to this one. */
  public double highestFactor(double upToThreshold) {
    return Math.max(factor(upToThreshold), factors[binOf(upToThreshold)]);
  }

  /** The local threshold that gives {@link #highestFactor}. */
  public double worstThreshold(double upToThreshold) {
    int bin = binOf(upToThreshold);
    return factor(upToThreshold) >= factors[bin] ? upToThreshold : thresholds[bin];
  }

  /** The bits of a double rise with its logarithm. */
  private static int binOf(double weight) {
    long bits = Double.doubleToRawLongBits(Math.max(1, weight)) - Double.doubleToRawLongBits(1);
    return (int) Math.min(BINS - 1, bits >> (52 - BIN_BITS));
  }
}
