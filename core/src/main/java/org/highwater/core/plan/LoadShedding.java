package org.highwater.core.plan;

import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/**
 * Chooses which measurement to degrade when a switch lacks counters or uplink, or the coordinators
 * lack time to merge. Sums and distinct counts follow the same rule: measurements that are beyond
 * their envelope are degraded first, and among them the largest. See docs/overload.md.
 */
public final class LoadShedding {
  /**
   * The measurements that are degraded first keep this fraction of a budget between them, so that
   * their answers still say something. Chosen by judgement.
   */
  public static final double MIN_PART = 0.15;

  /** What sums keep of that, if otherwise one inside its envelope would be degraded. */
  public static final double LAST_PART = 0.02;

  /**
   * A measurement that is already degraded counts as this many times its size, so that degrading it
   * further is preferred to degrading another answer. Chosen by judgement.
   */
  private static final int DEGRADED_WEIGHT = 4;

  private LoadShedding() {}

  /** Returns the slot to degrade next, or -1 if no amount is above 0. */
  public static int next(int slots, IntToDoubleFunction amount, IntPredicate isDegraded) {
    int largest = -1;
    double most = 0;
    for (int slot = 0; slot < slots; slot++) {
      double weighted = amount.applyAsDouble(slot) * (isDegraded.test(slot) ? DEGRADED_WEIGHT : 1);
      if (weighted > most) {
        most = weighted;
        largest = slot;
      }
    }
    return largest;
  }
}
