package org.highwater.core.bound;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/**
 * The true chance that {@code n} items show {@code x} coupons or more, or that many or fewer. It
 * shares no reasoning with {@link CouponCells}: it takes the coefficient of {@code z^n u^x} in the
 * generating function {@code e^z Π (1 + (u - 1) s (1 - e^(-zw)))} by Cauchy's integral. The contour
 * goes through the saddle point, where the trapezoid rule converges at once.
 */
final class ExactTail {
  /** So many cells, each hit with this chance. */
  private record Run(double cells, double chance) {}

  private record Complex(double re, double im) {
    Complex plus(Complex other) {
      return new Complex(re + other.re, im + other.im);
    }

    Complex times(Complex other) {
      return new Complex(re * other.re - im * other.im, re * other.im + im * other.re);
    }

    Complex times(double factor) {
      return new Complex(re * factor, im * factor);
    }

    Complex expm1() {
      double half = Math.sin(im / 2);
      return new Complex(
          Math.expm1(re) * Math.cos(im) - 2 * half * half, Math.exp(re) * Math.sin(im));
    }

    Complex log1p() {
      return new Complex(Math.log1p(re * (2 + re) + im * im) / 2, Math.atan2(im, 1 + re));
    }
  }

  /** Of the items and the filled cells, under the weights {@code z^items e^(tilt × cells)}. */
  private record Moments(double items, double cells, double itemVar, double cellVar, double cov) {}

  private final List<Run> runs = new ArrayList<>();
  private final double counted;

  /**
   * @param kept the chance that an item is not held back
   * @param counted the chance s that a cell with any items shows
   */
  ExactTail(PairSampling sampling, int level, double kept, double counted) {
    this.counted = counted;
    if (sampling == PairSampling.EXACT) {
      runs.add(new Run((double) sampling.hashCut(level), kept * 0x1p-62));
      return;
    }
    // Values of 46 bits, rounded down to 15 significant ones.
    long top = sampling.hashCut(level) >>> 16;
    for (long from = 0, to = 1 << 15, step = 1; from < top; from = to, to *= 2, step *= 2) {
      runs.add(new Run((double) (Math.min(top, to) - from) / step, kept * step * 0x1p-46));
    }
  }

  /**
   * Its logarithm, for {@code 0 < x < n}.
   *
   * @param side 1 for more, -1 for fewer
   */
  double log(double n, double x, int side) {
    double saddle = root(each -> moments(meanFor(n, each), each).cells - x);
    Moments there = moments(meanFor(n, saddle), saddle);
    // It must stay clear of the pole at u = 1.
    double tilt = side * Math.max(side * saddle, Math.min(1, 1 / Math.sqrt(there.cellVar)));
    double z = meanFor(n, tilt);
    Moments at = moments(z, tilt);
    double shear = at.cov / at.itemVar;
    double widthA = 1 / Math.sqrt(at.itemVar);
    double widthB = 1 / Math.sqrt(at.cellVar - shear * at.cov);
    int pointsA = (int) Math.max(128, 4 * Math.PI / widthA);
    int pointsB = (int) Math.max(128, 2 * Math.PI / Math.min(widthB / 2, Math.abs(tilt) / 4));
    double peak = logIntegrand(n, x, z, 0, new Complex(tilt, 0)).re;
    double sum = 0;
    for (double b : angles(pointsB, widthB)) {
      Complex pole = new Complex(tilt, b).times(-side).expm1().times(-1);
      Complex weight = new Complex(pole.re, -pole.im);
      for (double a : angles(pointsA, widthA)) {
        Complex log = logIntegrand(n, x, z, a - shear * b, new Complex(tilt, b));
        Complex value = log.plus(new Complex(-peak, 0)).expm1().plus(new Complex(1, 0));
        sum += value.times(weight).re / pole.times(weight).re;
      }
    }
    return peak + Math.log(sum / pointsA / pointsB) - logPoisson(n, z);
  }

  /** How many cells show on average, with a Poisson number of items that has this mean. */
  double meanShown(double items) {
    return moments(items, 0).cells;
  }

  /** Of so many around the circle, those that can matter. */
  private static double[] angles(int points, double width) {
    double step = 2 * Math.PI / points;
    double[] angles = new double[(int) Math.min(points, width > 0.15 ? points : 20 * width / step)];
    for (int i = 0; i < angles.length; i++) {
      angles[i] = (i - (angles.length >> 1)) * step;
    }
    return angles;
  }

  private Complex logIntegrand(double n, double x, double z, double angle, Complex logU) {
    Complex turn = new Complex(0, angle).expm1().times(z);
    Complex log = turn.plus(new Complex(0, -n * angle)).plus(logU.times(-x));
    for (Run run : runs) {
      Complex filled = turn.plus(new Complex(z, 0)).times(-run.chance).expm1().times(-counted);
      log = log.plus(logU.expm1().times(filled).log1p().times(run.cells));
    }
    return log;
  }

  private Moments moments(double z, double tilt) {
    double items = z;
    double itemVar = z;
    double cells = 0;
    double cellVar = 0;
    double cov = 0;
    for (Run run : runs) {
      double load = z * run.chance;
      double shown = -counted * Math.expm1(-load);
      double hidden = 1 - counted + counted * Math.exp(-load);
      double tilted = shown / (shown + hidden * Math.exp(-tilt));
      double inShown = counted * load / shown;
      double inHidden = counted == 1 ? 0 : (1 - counted) * load / hidden;
      double mean = tilted * inShown + (1 - tilted) * inHidden;
      items += run.cells * (mean - load);
      itemVar += run.cells * (mean * (1 + load - mean) - load);
      cells += run.cells * tilted;
      cellVar += run.cells * tilted * (1 - tilted);
      cov += run.cells * tilted * (1 - tilted) * (inShown - inHidden);
    }
    return new Moments(items, cells, itemVar, cellVar, cov);
  }

  private double meanFor(double items, double tilt) {
    return items * Math.exp(root(log -> moments(items * Math.exp(log), tilt).items - items));
  }

  private static double root(DoubleUnaryOperator rising) {
    double at = 0;
    for (double step = 8; step > 1e-10; step /= 2) {
      at += rising.applyAsDouble(at) < 0 ? step : -step;
    }
    return at;
  }

  private static double logPoisson(double n, double mean) {
    double shift = (mean - n) / n;
    double stirling = Math.log(2 * Math.PI * n) / 2 + 1 / (12 * n) - 1 / (360 * n * n * n);
    return n * (Math.log1p(shift) - shift) - stirling;
  }
}
