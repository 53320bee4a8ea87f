package org.highwater.agent.plan;

import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.plan.Reservation;
import org.highwater.wire.frame.KeyLayout;

/**
 * A sum measurement as a switch runs it.
 *
 * @param filter its index in the program
 * @param allowances one for each query that it serves; the strictest rules
 * @param followsMatched whether some query's tuning needs the network's matching traffic
 */
public record SumSlot(
    long id,
    int filter,
    boolean countsBytes,
    KeyLayout key,
    ErrorBudgetAllocator[] allowances,
    boolean followsMatched) {
  public Reservation reserved() {
    Reservation most = Reservation.UNKNOWN;
    for (ErrorBudgetAllocator allowance : allowances) {
      most = most.max(allowance.envelope().reserved());
    }
    return most;
  }

  /** Its gate in records, were there a billion of 1,000 bytes. It tells sums' costs apart. */
  double typicalGate() {
    double weight = countsBytes ? 1e3 : 1;
    double least = Double.POSITIVE_INFINITY;
    for (ErrorBudgetAllocator allowance : allowances) {
      least =
          Math.min(least, allowance.gate(allowance.thresholdAtLeast(1e9 * weight, 1e9 * weight)));
    }
    return least / weight;
  }
}
