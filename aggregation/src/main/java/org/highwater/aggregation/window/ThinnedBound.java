package org.highwater.aggregation.window;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.highwater.core.bound.Bound;
import org.highwater.core.bound.DistinctBound;
import org.highwater.core.bound.ListingCutoff;

/**
 * The bound of a distinct count in which some keys are counted at levels of their own. It puts all
 * keys on one scale, so that they can be ranked and cut off as any others are.
 *
 * <p>Below the <em>junction</em> an observation is a number of coupons at the window's level. From
 * there on it stands for an estimate. Each key there has an interval from its own level, and all
 * get the widest of those, relative to their estimates. So the bound holds whenever theirs do.
 */
final class ThinnedBound implements Bound {
  /** Counts within this part of epsilon share an interval, since each takes some 50 µs. */
  private static final double ROUNDING_PART = 1.0 / 32;

  private record Counts(int level, long least, long most) {}

  private record Interval(double lower, double upper) {}

  private final IntFunction<DistinctBound> boundAt;
  private final Map<Integer, DistinctBound> bounds = new HashMap<>();
  private final Map<Counts, Interval> intervals = new HashMap<>();
  private final DistinctBound plain;
  private final int level;
  private final double rounding;
  private long junction = Integer.MAX_VALUE;
  private double estimateAtJunction;
  private double lowerRatio = 1;
  private double upperRatio = 1;

  /**
   * @param level the window's
   */
  ThinnedBound(int level, IntFunction<DistinctBound> boundAt, double epsilon) {
    this.level = level;
    this.boundAt = boundAt;
    plain = at(level);
    rounding = ROUNDING_PART * epsilon;
  }

  private DistinctBound at(int keyLevel) {
    return bounds.computeIfAbsent(keyLevel, boundAt::apply);
  }

  /** The estimate of a key that has so many coupons at its own level. */
  double estimateAt(int keyLevel, long count) {
    return at(keyLevel).estimate(count);
  }

  /** Puts the junction just below the least estimate of a thinned key, and returns it. */
  long joinBelow(double estimate) {
    long low = 1;
    for (long high = (long) Math.min(estimate, junction); low < high; ) {
      long middle = Math.min(2 * low, (low + high + 1) / 2);
      if (plain.estimate(middle) <= estimate) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    junction = low;
    estimateAtJunction = plain.estimate(junction);
    upperRatio = Math.max(1, plain.upper(junction - 1) / estimateAtJunction);
    return junction;
  }

  long junction() {
    return junction;
  }

  /** A key's place on the scale. */
  long observation(int keyLevel, long count) {
    return keyLevel == level && count < junction
        ? count
        : junction
            + (long)
                Math.clamp(
                    estimateAt(keyLevel, count) - estimateAtJunction, 0, ListingCutoff.EXACT_BELOW);
  }

  /** Widens the bound to hold for this key. Call it for every key from the junction on. */
  void cover(int keyLevel, long count) {
    long observed = observation(keyLevel, count);
    if (observed >= junction) {
      long rest = Math.max(0, Long.highestOneBit((long) (rounding * count)) - 1);
      Interval own =
          intervals.computeIfAbsent(
              new Counts(keyLevel, count & ~rest, count | rest),
              counts ->
                  new Interval(
                      at(keyLevel).lower(counts.least()), at(keyLevel).upper(counts.most())));
      lowerRatio = Math.min(lowerRatio, own.lower() / estimate(observed));
      upperRatio = Math.max(upperRatio, own.upper() / estimate(observed));
    }
  }

  @Override
  public double lower(long observed) {
    double ofLarge = Math.floor(lowerRatio * estimate(Math.max(observed, junction)));
    return observed < junction ? Math.min(ofLarge, plain.lower(observed)) : ofLarge;
  }

  @Override
  public double upper(long observed) {
    return observed < junction ? plain.upper(observed) : Math.ceil(upperRatio * estimate(observed));
  }

  @Override
  public double estimate(long observed) {
    return observed < junction
        ? plain.estimate(observed)
        : estimateAtJunction + (observed - junction);
  }

  @Override
  public double most() {
    return plain.most();
  }
}
