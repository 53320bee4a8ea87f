package org.highwater.core.bound;

import java.util.function.LongToDoubleFunction;

/**
 * Finds where a rising function that is expensive to evaluate reaches zero. Bounds are nearly
 * straight, so secants take about four steps where bisection takes twenty, and searches are nested.
 */
final class RootFinder {
  /** After these it bisects, so that no shape of function takes much longer than that would. */
  private static final int SECANTS = 8;

  private RootFinder() {}

  /**
   * A whole number in {@code (below, above]} where the function is not negative, though it is at
   * the one before. It is taken to be negative at {@code below} and not at {@code above}.
   *
   * @param slope a guess at the function's, near {@code guess}
   */
  static long of(LongToDoubleFunction rising, long below, long above, long guess, double slope) {
    long next = guess;
    long last = 0;
    double lastValue = 0;
    for (int step = 0; above - below > 1; step++) {
      long at = Math.max(below + 1, Math.min(above - 1, next));
      double value = rising.applyAsDouble(at);
      above = value >= 0 ? at : above;
      below = value >= 0 ? below : at;
      double secant = step == 0 ? slope : (value - lastValue) / (at - last);
      double root = at - value / (secant > 0 ? secant : slope);
      boolean trusted = step < SECANTS && Double.isFinite(root);
      next = trusted ? (long) Math.ceil(root) : below + (above - below) / 2;
      // Far from any value that it has seen, the function may mean nothing.
      next = Math.min(next, 2 * Math.max(at, 32));
      last = at;
      lastValue = value;
    }
    return above;
  }
}
