package org.highwater.core.bound;

import java.util.function.DoubleUnaryOperator;
import org.highwater.core.query.Query;

/**
 * The error bound of a distinct count, from the number of a key's sampled items. The sample is
 * coordinated across switches by a shared hash (Gibbons and Tirthapura 2001); docs/accuracy.md has
 * the proof.
 *
 * <p>A key with {@code n} items shows at most {@code Binomial(n, p)} coupons, and at least a
 * binomial with {@code p} reduced by false suppression and by collisions. Where collisions matter,
 * it is better seen as items in {@link CouponCells}. Both tails get the Chernoff bound in its
 * relative-entropy form, sharpened for a binomial, by whichever view is tighter. A key gets the
 * share {@code n / pairs} of delta, and the number of reports bounds the pairs.
 *
 * <p>With {@link PairSampling#LOSSY} it is whole cells that are lost, each with a known chance, and
 * a switch reports a cell once however many pairs it has. So there the shares go by cells.
 */
public final class DistinctBound implements Bound {
  /**
   * In place of a start level that may depend on the hashes, as a window's can: its hashes last,
   * and its plan follows the pairs that they let through. All levels then get equal parts of delta.
   */
  public static final int ANY_LEVEL = -1;

  /** The part of delta that goes on bounding the number of pairs. */
  private static final double PAIRS_PART = 1.0 / 16;

  /** The part that the start level gets. The levels beyond it share the rest. */
  private static final double START_PART = 7.0 / 8;

  /**
   * Of a key's share of delta, the part for the tail that would carry it across the threshold. The
   * other tail only bounds its interval, which may be half as wide again as the band.
   */
  private static final double CROSSING_PART = 31.0 / 32;

  /** No network has this many pairs in an epoch: it is over 400 billion a second. */
  private static final double MAX_PAIRS = 0x1p41;

  /** The chance that one pair is lost to another with the same 64-bit hash. */
  private static final double CLASH = 0x1p-61;

  /** About epsilon squared, times the sampled pairs of a key at the threshold. Only for speed. */
  private static final double TYPICAL_EXPONENT = 50;

  /**
   * A search bisects after so many steps, so that no shape of function takes much longer than that
   * would.
   */
  private static final int SECANTS = 8;

  private final PairSampling sampling;
  private final boolean lossy;

  /** The most that one pair adds to its key's observation, on average. */
  private final double probability;

  private final double widestCell;
  private final double clash;
  private final CouponCells most;
  private final CouponCells least;

  /** The most that the keys' {@link #shareWeight}s can add up to. */
  private final double totalWeight;

  private final double logUnion;
  private final long slack;
  private final long dropped;
  private final int level;
  private final int startLevel;
  private final double reports;
  private final double delta;

  /** NaN if there is none, and both tails have the same part. */
  private final double threshold;

  /**
   * @param level the highest that any contributor ended at
   * @param startLevel the highest that any began at, before this epoch's hashes could matter, or
   *     {@link #ANY_LEVEL}
   * @param reports how many pairs the contributors reported or withheld, repeats included
   * @param slack how many of them may have withheld a report of a key
   * @param threshold the query's, which no data may have affected
   */
  public DistinctBound(
      PairSampling sampling,
      int level,
      int startLevel,
      double reports,
      double slack,
      double delta,
      double threshold) {
    this(sampling, level, startLevel, reports, slack, 0, delta, threshold);
  }

  /**
   * The same for a window.
   *
   * @param dropped how many of a key's coupons its panes may have left out
   */
  public DistinctBound(
      PairSampling sampling,
      int level,
      int startLevel,
      double reports,
      double slack,
      double dropped,
      double delta,
      double threshold) {
    this.dropped = (long) Math.min(MAX_PAIRS, dropped);
    this.threshold = threshold;
    this.level = level;
    this.startLevel = startLevel;
    this.reports = reports;
    this.delta = delta;
    this.sampling = sampling;
    this.slack = (long) Math.min(MAX_PAIRS, Math.ceil(slack));
    lossy = sampling == PairSampling.LOSSY;
    probability = sampling.reportedPart(level);
    widestCell = sampling.widestCell(level);
    double logDelta = Math.log(weightOf(level, startLevel)) + Math.log(delta);
    // Chernoff's lower tail, solved for the mean.
    double exponent = -Math.log(PAIRS_PART) - logDelta;
    double mean = reports + exponent + Math.sqrt(exponent * (exponent + 2 * reports));
    double leastPass = 1 - sampling.falseSuppression();
    most = new CouponCells(sampling, level, 1, sampling.passingPart());
    if (lossy) {
      totalWeight = Math.min(MAX_PAIRS, mean);
      clash = 0;
      least = new CouponCells(sampling, level, 1, leastPass);
    } else {
      totalWeight = Math.min(MAX_PAIRS, mean / (probability * (leastPass - MAX_PAIRS * CLASH)));
      clash = totalWeight * CLASH;
      least = new CouponCells(sampling, level, leastPass - clash, 1);
    }
    logUnion = Math.log(totalWeight / (1 - PAIRS_PART)) - logDelta;
  }

  /** A level's part of delta. The parts of all levels add up to less than 1. */
  private static double weightOf(int level, int startLevel) {
    if (startLevel == ANY_LEVEL) {
      return START_PART / (PairSampling.MAX_LEVEL + 1);
    }
    double raised = level - startLevel;
    return raised == 0 ? START_PART : (1 - START_PART) / (raised * (raised + 1));
  }

  /** With nothing withheld, and no threshold to favour. */
  public DistinctBound(
      PairSampling sampling, int level, int startLevel, double reports, double delta) {
    this(sampling, level, startLevel, reports, 0, delta, Double.NaN);
  }

  /**
   * For a key that is counted at a higher level. The reports are scaled down with the sample, which
   * allows for no fewer pairs than this bound does.
   */
  public DistinctBound thinnedTo(int higher) {
    double kept = sampling.reportedPart(higher) / sampling.reportedPart(level);
    return new DistinctBound(
        sampling,
        higher,
        startLevel,
        kept * reports,
        (double) slack,
        (double) dropped,
        delta,
        threshold);
  }

  /** The most different pairs that the contributors can have seen, over all keys. */
  public double mostPairs() {
    return lossy ? MAX_PAIRS : totalWeight;
  }

  /**
   * The highest level that meets the query's epsilon with up to so many pairs in the network; 0
   * (report every pair) if none does.
   */
  public static int levelFor(Query query, PairSampling sampling, double pairs, int slack) {
    // Epsilon goes with the root of the probability, which gives the slope and a first guess.
    double slope = Math.log(2) / 2 / PairSampling.LEVELS_PER_HALVING;
    double atLevelZero = Math.sqrt(TYPICAL_EXPONENT / query.threshold().value());
    long tooCoarse =
        RootFinder.of(
            level -> {
              double epsilon = epsilonAt(query, sampling, (int) level, pairs, slack);
              return Math.log(epsilon / query.epsilon()) - (epsilon <= query.epsilon() ? 1e-9 : 0);
            },
            0,
            PairSampling.MAX_LEVEL + 1,
            (long) (Math.log(query.epsilon() / atLevelZero) / slope),
            slope);
    return (int) tooCoarse - 1;
  }

  /** The epsilon that an answer would achieve, predicted before any data. */
  public static double epsilonAt(
      Query query, PairSampling sampling, int level, double pairs, int slack) {
    double reports = pairs * query.windowEpochs() * sampling.reportedPart(level);
    double dropped = (double) query.windowEpochs() * PaneFloor.ofDistinctCount(query);
    double threshold = query.threshold().value();
    int startLevel = query.hasWindow() ? ANY_LEVEL : level;
    DistinctBound bound =
        new DistinctBound(
            sampling, level, startLevel, reports, slack, dropped, query.delta(), threshold);
    ListingCutoff listing = ListingCutoff.best(bound, threshold);
    long typical = Math.max(listing.cutoff(), (long) Math.ceil(bound.most.expected(threshold)));
    double width = bound.upper(typical) - bound.lower(typical);
    return Math.max(listing.epsilon(), width / (ListingCutoff.WIDTH_FACTOR * threshold));
  }

  @Override
  public double lower(long observed) {
    long fewest = observed - slack;
    double lower = observed;
    double possible = Math.max(observed, itemsShowing(fewest)) + 1;
    for (int round = 0; round < 2 && fewest > 0; round++) {
      double allowed = allowedExponent(lower);
      DoubleUnaryOperator excess =
          items ->
              Math.sqrt(tooMany(fewest, items))
                  - Math.sqrt(allowed - Math.log(partForTooMany(items)));
      lower = nearestRuledOut(excess, possible, -Math.sqrt(allowed), lower - 1) + 1;
    }
    return lower;
  }

  @Override
  public double upper(long observed) {
    long mostCoupons = observed + slack + dropped;
    double possible = itemsShowing(mostCoupons);
    double allowed = allowedExponent(possible);
    DoubleUnaryOperator excess =
        items ->
            Math.sqrt(tooFew(mostCoupons, items))
                - Math.sqrt(allowed - Math.log(1 - partForTooMany(items)));
    double beyond = 2 * possible + 1;
    while (!(excess.applyAsDouble(beyond) > 0)) {
      beyond *= 2;
      if (beyond > 0x1p63) {
        return 0x1p63;
      }
    }
    return nearestRuledOut(excess, possible, -Math.sqrt(allowed), beyond) - 1;
  }

  /**
   * Of the share of delta of a key with so many items, the part for its showing too many coupons.
   * The rest is for too few. It never rises with the items, so what rules out one number of items
   * rules out all that are further from the observation.
   */
  private double partForTooMany(double items) {
    if (Double.isNaN(threshold)) {
      return 0.5;
    }
    return items < threshold ? CROSSING_PART : 1 - CROSSING_PART;
  }

  /**
   * Closes in on the end of an interval, and returns a number of items that is ruled out: the one
   * given, or one that it has tested. The root of a tail's exponent is nearly straight, so secants
   * take a third of the steps of bisection.
   *
   * @param excess positive for items that are ruled out
   * @param excessAtPossible a guess, which only decides the speed
   */
  private double nearestRuledOut(
      DoubleUnaryOperator excess, double possible, double excessAtPossible, double ruledOut) {
    double precision = sampling == PairSampling.EXACT ? 0x1p-50 : 0x1p-12;
    double last = possible;
    double lastExcess = excessAtPossible;
    double root = Double.NaN;
    for (int step = 0; ; step++) {
      double low = Math.min(possible, ruledOut);
      double high = Math.max(possible, ruledOut);
      double tolerance = Math.max(1, Math.floor(high * precision));
      if (!(high - low > tolerance)) {
        return ruledOut;
      }
      // Keeping away from both ends makes a search that converges from one side step across.
      double items =
          step < SECANTS && Double.isFinite(root) && high - low > 2 * tolerance
              ? Math.clamp(Math.rint(root), low + tolerance, high - tolerance)
              : Math.floor((low + high) / 2);
      double value = excess.applyAsDouble(items);
      ruledOut = value > 0 ? items : ruledOut;
      possible = value > 0 ? possible : items;
      root = items - value * (items - last) / (value - lastExcess);
      last = items;
      lastExcess = value;
    }
  }

  /** The exponent of the chance that so many items show this many coupons or more. */
  private double tooMany(long observed, double items) {
    return Math.max(
        observed > items * probability
            ? exponent(observed, items, Math.log(probability), Math.log1p(-probability))
                + sharpening(observed, items - observed, probability, 1 - probability)
            : 0,
        most.exponent(observed, items, 1));
  }

  /** The exponent of the chance that so many items show this many coupons or fewer. */
  private double tooFew(long observed, double items) {
    if (lossy) {
      // The binomial view needs the filled cells to be no more than those counted.
      return least.exponent(observed, items, -1);
    }
    // Kept as a loss, since 1 - loss rounds to 1 for exact pairs.
    double loss = observed * widestCell + clash + probability * sampling.falseSuppression();
    double success = probability - loss;
    return Math.max(
        observed < items * success
            ? exponent(observed, items, Math.log(success), Math.log(1 - probability + loss))
                + sharpening(items - observed, observed, 1 - probability + loss, success)
            : 0,
        least.exponent(observed, items, -1));
  }

  @Override
  public double estimate(long observed) {
    return itemsShowing(observed + slack / 2);
  }

  private double itemsShowing(long coupons) {
    return coupons <= 0 ? 0 : Math.max(coupons, Math.rint(most.itemsFilling(coupons)));
  }

  private double allowedExponent(double itemsAtLeast) {
    return Math.max(0, logUnion - Math.log(shareWeight(Math.max(1, itemsAtLeast))));
  }

  /** A key's share of delta is in proportion to at least this. It rises with the items. */
  private double shareWeight(double items) {
    return lossy ? least.expected(items) * (1 - CouponCells.SPARSE) : items;
  }

  /**
   * By how much the exponent of a binomial's upper tail exceeds Chernoff's. Stirling's formula
   * bounds the first term, and the others fall faster than a geometric series.
   */
  private static double sharpening(double hits, double misses, double hit, double miss) {
    double ratio = misses * hit / (hits * miss);
    if (!(hits >= 1 && misses >= 1 && ratio < 1)) {
      return 0;
    }
    double spread = Math.sqrt(2 * Math.PI * hits * misses / (hits + misses));
    return Math.max(0, Math.log((1 - ratio) * spread));
  }

  /** {@code trials × KL(hits / trials ‖ chance)}. */
  private static double exponent(double hits, double trials, double logHit, double logMiss) {
    double misses = trials - hits;
    return (hits > 0 ? hits * (Math.log(hits / trials) - logHit) : 0)
        + (misses > 0 ? misses * (Math.log1p(-hits / trials) - logMiss) : 0);
  }

  @Override
  public double most() {
    return mostPairs();
  }
}
