package org.highwater.core.bound;

import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.RangeRounding;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

/**
 * {@link SumBound} run backwards: how much error one switch may add for one query, so that the sum
 * over all switches stays within the query's epsilon.
 *
 * <p>A <em>tilt</em> is the free parameter θ of a Chernoff bound. {@link SumBound} tries a grid of
 * them, and switches plan for the one at its centre. At that tilt the bound is linear in slack and
 * variance, so the allowed error is a budget that can be divided. A switch earns its error budget
 * in proportion to its own traffic, which adds up to the whole wherever the traffic enters. It
 * spends that on slack or on random rounding, whichever buys more. Only the price of rounding and
 * the threshold for sampling records depend on the network's traffic, and only through a lower
 * bound on this epoch's threshold, so no forecast can be wrong. journal/error-as-a-budget.md
 * compares this with the alternatives.
 *
 * <p>Not final, so that the lab can run switches on other ways of dealing out the error.
 */
public class ErrorBudgetAllocator {
  /** Of the allowed error, what is not divided by traffic. The value was not measured. */
  private static final double SPARE_PART = 0.03;

  /** Fast switches take this much of the spare part as a head start. Nothing spends the rest. */
  private static final double HEAD_START_PART = 0.02;

  /** Of the allowed error, the part for sampling records. Measured: journal/packet-path.md. */
  private static final double RECORD_SAMPLING_PART = 0.08;

  /**
   * Takes that part's place for a sum that {@linkplain Envelope#samplesCoarsely samples coarsely}.
   * Measured on full links: journal/packet-path.md.
   */
  private static final double COARSE_SAMPLING_PART = 0.25;

  /**
   * Where no switch has more than one part in so many of the traffic, errors that cancel beat slack
   * everywhere. So the plan is for half the tilt, which halves their price and doubles the tail.
   * See docs/accuracy.md.
   */
  public static final int THIN_SPREAD = 400;

  /**
   * In a fleet this small, coordinators have time for whatever switches send. The value was not
   * measured.
   */
  public static final int SMALL_FLEET = 100;

  /**
   * Traffic enters at few switches if its busiest has more than one part in so many. Half of the
   * standard mix's customers enter at 8 or fewer.
   */
  private static final int FEW_SWITCHES = 8;

  /**
   * A share's threshold falls with the traffic that goes missing, but random errors fall only as
   * its root. This much is counted on, which allows for the loss of a third of the switches.
   */
  private static final double SURVIVING_PART = 0.7;

  /**
   * Eviction may spend this much of the error budget, and the rest is left for rounding the
   * reports. The value was not measured.
   */
  public static final double EVICTION_PART = 0.95;

  /**
   * Dropping takes about as many counters as eviction sampling does with a threshold of so many
   * maximum undercounts. See journal/light-keys.md.
   */
  public static final double BREAK_EVEN_UNDERCOUNTS = 2;

  /**
   * Of an absolute threshold's error budget, this much is divided evenly, so that a switch with
   * little of the traffic has some, and the rest by traffic. The value was not measured.
   */
  private static final double EVEN_PART = 0.05;

  private final Threshold threshold;
  private final double epsilon;
  private final Envelope envelope;
  private final boolean isRange;

  /** L in the proof: ln(1 / δ), plus the logarithm of the number of events in the union bound. */
  private final double logUnion;

  /** Of the allowed error εT, the part for the Chernoff bound's term L / θ. */
  private final double tailPart;

  private final double samplingPart;

  /** Of the allowed error, the part that is divided among the switches. It is usually 0.69. */
  private final double budgetPart;

  public ErrorBudgetAllocator(Query query, Envelope envelope) {
    // Each epoch of a window keeps to its own part of the threshold, and leaves room for a floor.
    threshold =
        switch (query.threshold()) {
          case Threshold.Absolute _ ->
              Threshold.absolute(query.threshold().value() / query.windowEpochs());
          case Threshold.Share share -> share;
        };
    epsilon =
        Math.min(query.epsilon(), SumBound.LOOSEST_EPSILON)
            * envelope.epsilonPart()
            * (query.hasPanes() ? 1 - envelope.floorPart() : 1);
    this.envelope = envelope;
    double keysAtThreshold =
        switch (threshold) {
          case Threshold.Absolute _ -> Math.max(1e3, 4 * envelope.total() / threshold.value());
          case Threshold.Share _ -> 1 / threshold.value();
        };
    logUnion =
        Math.max(
            SumBound.MIN_LOG_UNION,
            Math.log(4 * keysAtThreshold / (1 - epsilon)) - Math.log(query.deltaOfEachLength()));
    isRange = query.isRange();
    // A range of prefixes has no use for slack.
    boolean thin = isRange || envelope.spread() > THIN_SPREAD;
    tailPart = thin ? 2 * SumBound.TAIL_PART : SumBound.TAIL_PART;
    // The grid gives the central tilt's neighbour a quarter of its share of delta.
    double tail = thin ? tailPart * (1 + Math.log(4) / logUnion) : tailPart;
    samplingPart = envelope.samplesCoarsely() ? COARSE_SAMPLING_PART : RECORD_SAMPLING_PART;
    budgetPart = 1 - SPARE_PART - samplingPart - tail;
  }

  /**
   * One epoch's threshold, from lower bounds on the network's matching and whole traffic so far.
   */
  public double thresholdAtLeast(double matched, double whole) {
    return switch (threshold) {
      case Threshold.Absolute _ -> threshold.value();
      case Threshold.ShareOfMatched _ -> threshold.value() * matched;
      case Threshold.ShareOfTotal _ -> threshold.value() * whole;
    };
  }

  public boolean isAbsolute() {
    return threshold instanceof Threshold.Absolute;
  }

  /** Whether {@link #thresholdAtLeast} looks at the matching traffic. */
  public boolean isShareOfMatched() {
    return threshold instanceof Threshold.ShareOfMatched;
  }

  /**
   * What a switch has earned so far. A slack of {@code d} costs {@code d / 2}.
   *
   * @param ownMatched its own matching traffic
   * @param ownWhole its own whole traffic
   * @param expectedMatched a high guess at the network's matching traffic for the whole epoch; used
   *     only for an absolute threshold, and only beyond the envelope
   */
  public double errorBudget(
      double ownMatched, double ownWhole, double expectedMatched, int switches) {
    double ownPart = thresholdAtLeast(ownMatched, ownWhole);
    if (threshold instanceof Threshold.Absolute) {
      double all = Math.max(Math.max(envelope.total(), expectedMatched), Math.max(ownMatched, 1));
      ownPart *= EVEN_PART / Math.max(1, switches) + (1 - EVEN_PART) * ownMatched / all;
    }
    return budgetPart * epsilon * ownPart;
  }

  /**
   * The worst that all switches together do at this threshold, if they keep to their error budget.
   */
  public SumNoise mostNoise(double threshold) {
    return new SumNoise(
        slackFor(budgetPart * epsilon * threshold), 0, recordThreshold(threshold), 0);
  }

  /** What all switches together may have in advance of their traffic, at this threshold. */
  public double headStart(double threshold) {
    return HEAD_START_PART * epsilon * threshold;
  }

  /** The matching traffic that admission assumed. */
  public Envelope envelope() {
    return envelope;
  }

  /**
   * Whether each switch keeps the query's epsilon on its own traffic, counting on no other's. Then
   * so does any set of them, whoever else fails. That costs reports in a large fleet, unless the
   * traffic enters at few switches, which is also when a failure can take most of it.
   */
  public boolean standsAlone(int switches) {
    return switches <= SMALL_FLEET || (isShareOfMatched() && envelope.spread() <= FEW_SWITCHES);
  }

  /** The most keys that a switch keeps above its local threshold, for a share that stands alone. */
  public double mostKeysAlone() {
    double budget = budgetPart * epsilon * threshold.value();
    return isRange ? mostCountersOfRange(1, budget, threshold.value()) : 1 / slackFor(budget);
  }

  /** What a range takes if every sampled record of this traffic has a key of its own. */
  public double mostCountersOfRange(double mass, double errorBudget, double thresholdAtLeast) {
    return RangeRounding.counters(
        mass / randomQuantum(errorBudget, variancePrice(thresholdAtLeast)),
        mass / recordThreshold(thresholdAtLeast),
        draws -> draws);
  }

  /** Whether its key is a range of prefixes, whose light keys are rounded and never dropped. */
  public boolean isRange() {
    return isRange;
  }

  /** What to price variance by, so that the answer stays within epsilon if switches fail. */
  public double surviving(double thresholdAtLeast, int switches) {
    return isAbsolute() || standsAlone(switches)
        ? thresholdAtLeast
        : SURVIVING_PART * thresholdAtLeast;
  }

  /** Whether {@link TransferRates} applies to its error budget, unless it {@link #standsAlone}. */
  public boolean takesTransfers() {
    return !isShareOfMatched();
  }

  /** The error budget that one unit of variance costs. Infinite while the threshold may be 0. */
  public double variancePrice(double thresholdAtLeast) {
    return logUnion / (2 * tailPart * epsilon * thresholdAtLeast);
  }

  /** Records lighter than this may be sampled up to it before they are counted. */
  public double recordThreshold(double thresholdAtLeast) {
    return samplingPart * epsilon / ((1 + epsilon) * variancePrice(thresholdAtLeast));
  }

  /** The quantum that this much error budget buys for one random rounding of all keys. */
  public static double randomQuantum(double errorBudget, double variancePrice) {
    return 2 * Math.sqrt(errorBudget / variancePrice);
  }

  /**
   * The eviction threshold that this much error budget buys: counts below it may be sampled up to
   * it.
   */
  public static double evictionThresholdFor(double errorBudget, double variancePrice) {
    return Math.min(
        Math.sqrt(errorBudget / variancePrice / SumBound.EVICTION_VARIANCE),
        highestEvictionThreshold(variancePrice));
  }

  /** A higher one would rule out the planned tilt, which is twice the price. */
  public static double highestEvictionThreshold(double variancePrice) {
    return 0.99 * SumBound.MAX_TILT_TIMES_EVICTION / (2 * variancePrice);
  }

  /**
   * The local threshold that this much error budget buys: counts below it may simply be dropped.
   */
  public static double slackFor(double errorBudget) {
    return 2 * errorBudget;
  }
}
