package org.highwater.core.bound;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.highwater.core.bound.SampledVolume.Stratum;

/**
 * A lower bound on one key's sum, from what was observed of it at each sampling rate. It is a
 * Chernoff bound with a tilt for each stratum; docs/accuracy.md has the proof.
 *
 * <p>An amount that was sampled at the threshold g counts with the weight {@code ln(1 + λg) / λg},
 * which lies between 0 and 1. So a coarse router's samples count for little, but they take nothing
 * from what the other switches saw, however much traffic that router has.
 */
final class StratifiedLowerBound {
  /**
   * One value of λ on the grid.
   *
   * @param logUnion the exponent that a key with a true value of 1 must reach
   * @param weights that of unsampled input; then for each stratum, that of packets of any size and
   *     that of standard ones
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Tilt(double lambda, double logUnion, double[] weights) {}

  private final List<Stratum> strata;
  private final double variance;
  private final List<Tilt> tilts = new ArrayList<>();

  /**
   * @param centralTilt must not depend on any sample
   * @param mass at least the sum of all keys' true values
   */
  StratifiedLowerBound(
      double centralTilt, SumNoise noise, SampledVolume matched, double mass, double logDelta) {
    strata = matched.strata();
    variance = noise.variance();
    double logSizes = matched.mayHaveJumbos() ? strata.size() * Math.log(2) : 0;
    for (int step = -SumBound.GRID_STEPS; step <= SumBound.GRID_STEPS; step++) {
      double lambda = Math.scalb(centralTilt, step);
      if (lambda * noise.evictionThreshold() > SumBound.MAX_TILT_TIMES_EVICTION) {
        break;
      }
      double[] weights = new double[1 + 2 * strata.size()];
      weights[0] = noise.recordThreshold() > 1 ? weight(lambda * noise.recordThreshold()) : 1;
      for (int i = 0; i < strata.size(); i++) {
        weights[2 * i + 1] = weight(lambda * strata.get(i).rate() * matched.packetWeight(false));
        weights[2 * i + 2] = weight(lambda * strata.get(i).rate() * matched.packetWeight(true));
      }
      double logUnion = Math.log(mass) - logDelta + logSizes + SumBound.logGridShare(step);
      tilts.add(new Tilt(lambda, logUnion, weights));
    }
  }

  private static double weight(double tiltTimesThreshold) {
    return Math.log1p(tiltTimesThreshold) / tiltTimesThreshold;
  }

  /**
   * @param sampled by {@link Stratum#numberOf number}, the part of the observation from a stratum
   */
  double lower(long observed, IntToLongFunction sampled) {
    long[] amounts = new long[strata.size()];
    long unsampled = observed;
    for (int i = 0; i < amounts.length; i++) {
      amounts[i] = sampled.applyAsLong(Stratum.numberOf(strata.get(i).rate()));
      unsampled = Math.max(0, unsampled - amounts[i]);
    }
    // Each round is valid, and a higher lower bound gives the key a larger share of delta.
    double lower = 0;
    for (int round = 0; round < 3; round++) {
      double logShare = Math.log(Math.max(1, lower));
      for (Tilt tilt : tilts) {
        double margin =
            Math.max(0, tilt.logUnion() - logShare) / tilt.lambda() + tilt.lambda() * variance / 2;
        lower = Math.max(lower, weighted(tilt.weights(), unsampled, amounts) - margin);
      }
    }
    return Math.floor(lower * (1 - ListingCutoff.ROUNDING));
  }

  private double weighted(double[] weights, long unsampled, long[] amounts) {
    double sum = weights[0] * unsampled;
    for (int i = 0; i < amounts.length; i++) {
      double standard = amounts[i] - strata.get(i).jumboBytes();
      sum += Math.max(weights[2 * i + 1] * amounts[i], weights[2 * i + 2] * standard);
    }
    return sum;
  }
}
