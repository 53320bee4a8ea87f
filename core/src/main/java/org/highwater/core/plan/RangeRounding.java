package org.highwater.core.plan;

import java.util.function.DoubleUnaryOperator;

/**
 * How a switch spends the error budget of a range of prefixes, and the counters and reports that
 * this leaves. Each rounding costs its whole variance, however few counts it changes. So new keys
 * are thinned by cheap, fine steps, and coarse ones are rare, as in the KLL sketch (Karnin, Lang
 * and Liberty, 2016). This decides cost only. journal/ranges-of-prefixes.md has the measurements.
 */
public final class RangeRounding {
  /** Of the error budget, the part for freeing counters. The rest is for rounding the reports. */
  public static final double EVICTION_PART = 0.7;

  /** A rounding before the close is made only if it frees this part of the range's counters. */
  public static final double LEAST_FREED_PART = 1 / 3.0;

  /** Its step is halved for as long as it then still frees this part of the counters. */
  public static final double KEPT_BY_FINER_STEP = 0.75;

  private RangeRounding() {}

  /**
   * The most counters that a switch needs, if it rounds whenever it may.
   *
   * @param steps its matching traffic, over the step that its whole budget buys for one rounding
   * @param records how many of its records are counted, after sampling
   * @param keysIn how many different keys so many draws from that traffic have
   */
  public static double counters(double steps, double records, DoubleUnaryOperator keysIn) {
    double all = keysIn.applyAsDouble(records);
    double once = keysIn.applyAsDouble(steps / Math.sqrt(EVICTION_PART));
    if (all <= once || once <= 0) {
      return all;
    }
    // Fitted to a simulation of these rules on keys that never repeat.
    return Math.min(all, once * Math.min(6.3, 1.75 + 0.9 * Math.log(all / once)));
  }

  /** The most reports that it then makes at the close. */
  public static double reports(double steps, double records, DoubleUnaryOperator keysIn) {
    return keysIn.applyAsDouble(Math.min(records, steps / Math.sqrt(1 - EVICTION_PART)));
  }
}
