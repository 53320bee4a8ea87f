package org.highwater.core.bound;

/**
 * Bounds how many different coupons a key with a given number of distinct items can show, when
 * items may collide on one coupon.
 *
 * <p>This is the occupancy problem of balls in bins. Each coupon below the sampling cut is a bin,
 * or <em>cell</em>, whose <em>width</em> is the chance that an item falls into it. A coupon is a
 * hash rounded like a floating-point number, so the cells with one exponent form an
 * <em>octave</em>, and are half as wide as those of the octave above. The tail bound makes the
 * number of items Poisson, so that cells fill independently, and then applies a Chernoff bound by
 * exponential tilting. "Counting collisions" in docs/accuracy.md has the proof.
 */
final class CouponCells {
  /**
   * Cells that expect fewer items than this are added up as one class, which errs by 0.1% at most.
   */
  static final double SPARSE = 0.002;

  /**
   * No sum of independent coins takes a value with a chance above this, over its standard deviation
   * (Baillon, Cominetti and Vaisman 2016).
   */
  private static final double PEAK = 0.4689;

  /** Any tilt gives a valid bound, so this limit only keeps its exponential in range. */
  private static final double STEEPEST_TILT = 30;

  private static final int NEWTON_STEPS = 60;

  /** With a Poisson number of items: the cells filled, and the derivative by that number's mean. */
  private record Filled(double mean, double variance, double slope) {}

  private final double topCells;
  private final double topWidth;
  private final double octaveCells;
  private final int octaves;

  /** The chance that an item falls into any cell. */
  private final double mass;

  private final double counted;

  /**
   * @param level the sampling level, which sets the cut
   * @param kept the chance that an item is not held back by a switch's duplicate filter
   * @param counted the chance that a cell with any items counts as filled
   */
  CouponCells(PairSampling sampling, int level, double kept, double counted) {
    this.counted = counted;
    long last = sampling.cut(level) - 1;
    int exponent = sampling.exponent(last);
    octaveCells = Math.scalb(1.0, sampling.mantissaBits());
    topCells = sampling.significand(last) + 1 - (exponent > 0 ? octaveCells : 0);
    topWidth = kept * sampling.widestCell(level);
    octaves = exponent + 1;
    mass = kept * sampling.probability(level);
  }

  /** The lowest octave reaches down to 0. */
  private double cellsIn(int octave) {
    return octave == 0 ? topCells : octave == octaves - 1 ? 2 * octaveCells : octaveCells;
  }

  private Filled filledBy(double items) {
    double mean = 0;
    double variance = 0;
    double slope = 0;
    double rest = mass;
    double width = topWidth;
    for (int octave = 0; octave < octaves && items * width >= SPARSE; octave++, width /= 2) {
      double filled = -counted * Math.expm1(-items * width);
      mean += cellsIn(octave) * filled;
      variance += cellsIn(octave) * filled * (1 - filled);
      slope += cellsIn(octave) * width * (counted - filled);
      rest -= cellsIn(octave) * width;
    }
    rest = counted * Math.max(0, rest);
    return new Filled(mean + items * rest, variance + items * rest, slope + rest);
  }

  /** About how many cells so many items fill. It is high by at most {@link #SPARSE} / 2 of that. */
  double expected(double items) {
    return filledBy(items).mean;
  }

  /** The inverse of {@link #expected}, up to 2⁶². */
  double itemsFilling(long cells) {
    double items = cells / (counted * mass);
    for (int step = 0; step < NEWTON_STEPS && items < 0x1p62; step++) {
      Filled filled = filledBy(items);
      if (cells - filled.mean < 0.01) {
        break;
      }
      items += (cells - filled.mean) / filled.slope;
    }
    return Math.min(0x1p62, items);
  }

  /**
   * Returns an x such that exp(-x) bounds the chance that exactly {@code items} items fill at least
   * {@code cells} cells, if {@code side} is 1, or at most so many, if it is -1. It returns 0 where
   * this method gives no bound.
   */
  double exponent(long cells, double items, int side) {
    Filled exactly = filledBy(items);
    // Any mean is valid. This one is the likeliest, given both the items and the cells.
    double poissonMean = items - (cells - exactly.mean) / (1 - exactly.slope);
    if (!(items >= 1
        && poissonMean > 0
        && poissonMean < 0x1p64
        && side * (cells - exactly.mean) > 0)) {
      return 0;
    }
    // Undo the Poisson step: P(tail | M = items) <= P(tail) * max P(U = k) / P(M = items), where M
    // counts all items and U the unsampled ones. Stirling's formula bounds both Poisson terms.
    double shift = (poissonMean - items) / items;
    double exactCountExponent =
        items * (shift - Math.log1p(shift)) + Math.log(2 * Math.PI * items) / 2 + 1 / (12 * items);
    double unsampled = Math.floor(poissonMean * (1 - mass));
    double unsampledPeakExponent = unsampled >= 1 ? Math.log(2 * Math.PI * unsampled) / 2 : 0;
    return Math.max(
        0, poissonExponent(cells, poissonMean, side) + unsampledPeakExponent - exactCountExponent);
  }

  /** The same for a Poisson number of items, under which cells fill independently. */
  private double poissonExponent(long cells, double items, int side) {
    Filled filled = filledBy(items);
    double tilt = Math.log(cells / filled.mean) * filled.mean / filled.variance;
    if (!(side * tilt > 0)) {
      return 0;
    }
    tilt = side * Math.min(STEEPEST_TILT, Math.abs(tilt));
    double gain = Math.expm1(tilt);
    double logMoment = 0;
    double variance = 0;
    double rest = mass;
    double width = topWidth;
    for (int octave = 0; octave < octaves && items * width >= SPARSE; octave++, width /= 2) {
      double chance = -counted * Math.expm1(-items * width);
      double tilted = chance * Math.exp(tilt) / (1 + chance * gain);
      logMoment += cellsIn(octave) * Math.log1p(chance * gain);
      variance += cellsIn(octave) * tilted * (1 - tilted);
      rest -= cellsIn(octave) * width;
    }
    // A sparse cell's chance of an item lies between its load, and that less half its square.
    double load = Math.min(SPARSE, items * width);
    double most = counted * items * Math.max(0, rest);
    double least = most * (1 - load / 2);
    logMoment += gain * (side > 0 ? most : least);
    variance += least * Math.exp(tilt) * (1 - load) / Math.pow(1 + load * Math.exp(tilt), 2);
    double sharpening = Math.log(Math.sqrt(variance) / PEAK * -Math.expm1(-Math.abs(tilt)));
    return tilt * cells - logMoment + (sharpening > 0 ? sharpening : 0);
  }
}
