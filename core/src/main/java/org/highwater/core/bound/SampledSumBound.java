package org.highwater.core.bound;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.jspecify.annotations.Nullable;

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
  public static final double EXCLUSION_PART = 3.0 / 16;

  /** The part of delta for the {@link StratifiedLowerBound}. */
  private static final double STRATIFIED_PART = 1.0 / 16;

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
  private record Choice(Bound rest, double excess, double unseen, double lost) implements Bound {
    @Override
    public double lower(long observed) {
      long ofRest = observed - (long) Math.ceil(excess);
      return ofRest <= 0 ? 0 : rest.lower(ofRest);
    }

    @Override
    public double upper(long observed) {
      double withLost = observed + Math.ceil(lost);
      // The cast saturates, and no key's true value is that large.
      return rest.upper((long) withLost) + Math.ceil(unseen);
    }

    @Override
    public double estimate(long observed) {
      return rest.estimate(observed);
    }

    @Override
    public double most() {
      return rest.most();
    }

    @Override
    public Choice tunedTo(double value) {
      return new Choice(rest.tunedTo(value), excess, unseen, lost);
    }
  }

  private final List<Choice> choices = new ArrayList<>();

  private final ThresholdRange range;
  private final Supplier<StratifiedLowerBound> stratifier;

  /** Null until a key is listed, so that admission does not pay for it. */
  private @Nullable StratifiedLowerBound stratified;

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
    double logDelta = Math.log(query.deltaOfEachLength());
    double logOdds = Math.log(SampledVolume.EVENTS * (strata + 1) / RANGES_PART) - logDelta;
    SampledVolume basis = query.threshold() instanceof Threshold.ShareOfTotal ? whole : matched;
    boolean share = query.threshold() instanceof Threshold.Share;
    double value = query.threshold().value();
    double threshold = value * (share ? basis.estimate() : 1);
    range =
        share
            ? new ThresholdRange(
                value * basis.atLeast(logOdds), threshold, value * basis.atMost(logOdds))
            : ThresholdRange.exactly(threshold);
    most = Math.max(1, Math.ceil(matched.atMost(logOdds)));

    int sizes = matched.mayHaveJumbos() ? 2 : 1;
    double logShare =
        logDelta
            + Math.log((1 - RANGES_PART - EXCLUSION_PART - STRATIFIED_PART) / (1 + sizes * strata));
    double epsilon = Math.min(query.epsilon(), SumBound.LOOSEST_EPSILON);
    double finest = strata == 0 ? 1 : matched.strata().get(0).rate() * matched.packetWeight(true);
    stratifier =
        () ->
            new StratifiedLowerBound(
                USUAL_PART * Math.max(epsilon, ListingCutoff.ROUNDING) / finest,
                noise,
                matched,
                most,
                logDelta + Math.log(STRATIFIED_PART));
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
        choices.add(choice);
        double achieved = epsilonAt(cutoff());
        choice = best == null || achieved < tightest ? choice : best;
        tightest = Math.min(tightest, achieved);
      }
    }
  }

  public ThresholdRange threshold() {
    return range;
  }

  @Override
  public double most() {
    return most;
  }

  /** The observation from which keys are best listed. */
  public long cutoff() {
    return range.cutoff(this);
  }

  /** What listing from this cutoff achieves, whatever the true threshold is. */
  public double epsilonAt(long cutoff) {
    return range.epsilonAt(this, cutoff);
  }

  /**
   * A lower end for one key, which a coarse router elsewhere does not spoil.
   *
   * @param sampled by its number, the part of the observation from each stratum
   */
  public double lowerByStratum(long observed, IntToLongFunction sampled) {
    stratified = stratified == null ? stratifier.get() : stratified;
    return stratified.lower(observed, sampled);
  }

  @Override
  public Bound tunedTo(double value) {
    long observed = (long) value;
    Choice narrowest =
        choices.stream()
            .map(each -> each.tunedTo(value))
            .min(Comparator.comparingDouble(each -> each.upper(observed) - each.lower(observed)))
            .orElseThrow();
    return new Both(this, narrowest);
  }

  @Override
  public double lower(long observed) {
    return choice.lower(observed);
  }

  @Override
  public double upper(long observed) {
    return choice.upper(observed);
  }

  @Override
  public double estimate(long observed) {
    return choice.estimate(observed);
  }
}
