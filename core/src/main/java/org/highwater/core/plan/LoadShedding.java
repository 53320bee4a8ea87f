package org.highwater.core.plan;

import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/**
 * Who gives way when a switch is short of counters or uplink, or coordinators of time to merge.
 * Sums and distinct counts follow the same rule. Measurements that are beyond their envelope go
 * first, and among them the largest.
 */
public final class LoadShedding {
  /** Those that go first keep this part of a budget between them, whatever the others take. */
  public static final double MIN_PART = 0.15;

  /** One that is coarsened already counts so many times, which keeps other answers whole. */
  private static final int COARSENED_WEIGHT = 4;

  private LoadShedding() {}

  /** The slot to coarsen next; -1 if no amount is above 0. */
  public static int next(int slots, IntToDoubleFunction amount, IntPredicate isCoarsened) {
    int largest = -1;
    double most = 0;
    for (int slot = 0; slot < slots; slot++) {
      double weighted =
          amount.applyAsDouble(slot) * (isCoarsened.test(slot) ? COARSENED_WEIGHT : 1);
      if (weighted > most) {
        most = weighted;
        largest = slot;
      }
    }
    return largest;
  }
}
