package org.highwater.core.bound;

import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

/**
 * The bound for bytes and packets when some contributors see only a router's packet samples. It is
 * about the traffic before sampling.
 *
 * <p>A 1 in n sampler is threshold sampling at n times the packet's weight, so {@link SumBound}
 * applies. But one coarse record threshold would widen every key's interval, however little traffic
 * passed it. So a class of traffic can be <i>set aside</i>: the most that it can truly hold widens
 * the upper end, all its samples widen the lower end, and its record threshold no longer counts.
 * The classes are jumbo packets, and the switches from any sampling rate up. Each choice has its
 * own share of delta, and the tightest is used. docs/accuracy.md has the proof.
 */
public final class SampledSumBound implements Bound {
  /**
   * The part of delta that is kept for an answer which leaves out the switches with no matching
   * sample. That choice depends on the samples, so both bounds must hold at once.
   */
  public static final double EXCLUSION_PART = 0.25;

  /** The part of delta for the ranges of totals. The rest is for the keys. */
  private static final double RANGES_PART = 0.25;

  /**
   * The best tilt times the record threshold is the epsilon achieved, which is usually this part of
   * the asked.
   */
  private static final double USUAL_PART = 0.7;

  /**
   * One choice of what to set aside.
   *
   * @param excess the most that it added to a key's observation
   * @param unseen the most that it can truly hold of a key
   * @param lost the most that lost samples of the rest would have added to a key's observation
   */
  private record Choice(SumBound rest, double excess, double unseen, double lost) {}

  private final double threshold;
  private final double leastThreshold;
  private final double mostThreshold;
  private final double most;

  @SuppressWarnings("NullAway") // The constructor compares each choice with the last, if any.
  private Choice choice;

  /**
   * @param noise what the switches themselves did
   * @param matched the traffic that passes the filter
   * @param whole all the contributors' traffic
   */
  public SampledSumBound(Query query, SumNoise noise, SampledVolume matched, SampledVolume whole) {
    int strata = matched.strata().size();
    // Delta may be the least double, which no part can be taken of, and nothing divided by.
    double logDelta = Math.log(query.delta());
    double logOdds = Math.log(SampledVolume.EVENTS * (strata + 1) / RANGES_PART) - logDelta;
    SampledVolume basis = query.threshold().basis() == Threshold.Basis.TOTAL ? whole : matched;
    boolean share = query.threshold().isShare();
    double value = query.threshold().value();
    threshold = value * (share ? basis.estimate() : 1);
    leastThreshold = value * (share ? basis.atLeast(logOdds) : 1);
    mostThreshold = value * (share ? basis.atMost(logOdds) : 1);
    most = Math.max(1, Math.ceil(matched.atMost(logOdds)));

    int sizes = matched.mayHaveJumbos() ? 2 : 1;
    double logShare =
        logDelta + Math.log((1 - RANGES_PART - EXCLUSION_PART) / (1 + sizes * strata));
    double epsilon = Math.min(query.epsilon(), SumBound.LOOSEST_EPSILON);
    double tightest = Double.POSITIVE_INFINITY;
    for (int kept = 0; kept <= strata; kept++) {
      SampledVolume aside = matched.from(kept);
      for (int size = 0; size < (kept == 0 ? 1 : sizes); size++) {
        boolean standard = size == 1;
        double recordThreshold =
            kept == 0 ? 0 : matched.strata().get(kept - 1).rate() * matched.packetWeight(standard);
        // The grid of tilts must not depend on the samples, so it cannot go by a share's threshold.
        double tilt =
            recordThreshold > 0 || share
                ? USUAL_PART
                    * epsilon
                    / (recordThreshold > 0 ? recordThreshold : whole.sampling().rate())
                : 2 * SumBound.MIN_LOG_UNION / (SumBound.TAIL_PART * epsilon * threshold);
        SumNoise rest =
            new SumNoise(
                noise.slack(),
                noise.variance(),
                Math.max(noise.recordThreshold(), recordThreshold),
                noise.evictionThreshold());
        Choice best = choice;
        choice =
            new Choice(
                SumBound.around(tilt, rest, most, Math.max(1, threshold), logShare),
                aside.sampledMass() + (standard ? matched.jumboMass() : 0),
                aside.atMost(logOdds) + (standard ? matched.jumbosAtMost(logOdds) : 0),
                kept == 0 ? 0 : matched.lost(standard));
        double achieved = epsilonAt(cutoff());
        choice = best == null || achieved < tightest ? choice : best;
        tightest = Math.min(tightest, achieved);
      }
    }
  }

  /** For a share, an estimate. */
  public double threshold() {
    return threshold;
  }

  @Override
  public double most() {
    return most;
  }

  /** The observation from which keys are best listed. */
  public long cutoff() {
    double harmonicMean = 2 / (1 / leastThreshold + 1 / mostThreshold);
    return ListingCutoff.best(this, Math.max(1, leastThreshold > 0 ? harmonicMean : threshold))
        .cutoff();
  }

  /** What listing from this cutoff achieves, whatever the true threshold is. */
  public double epsilonAt(long cutoff) {
    return Math.max(
        ListingCutoff.at(this, leastThreshold, cutoff).epsilon(),
        ListingCutoff.at(this, mostThreshold, cutoff).epsilon());
  }

  @Override
  public double lower(long observed) {
    long rest = observed - (long) Math.ceil(choice.excess());
    return rest <= 0 ? 0 : choice.rest().lower(rest);
  }

  @Override
  public double upper(long observed) {
    double withLost = observed + Math.ceil(choice.lost());
    // The cast saturates, and no key's true value is that large.
    return choice.rest().upper((long) withLost) + Math.ceil(choice.unseen());
  }

  @Override
  public double estimate(long observed) {
    return choice.rest().estimate(observed);
  }
}
