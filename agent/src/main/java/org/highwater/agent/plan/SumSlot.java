package org.highwater.agent.plan;

import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.plan.Reservation;
import org.highwater.wire.frame.KeyLayout;

/**
 * A sum measurement as a switch runs it.
 *
 * @param filter its index in the compiled plan
 * @param isRange whether its keys are added up into wider prefixes
 * @param allowances one for each query that it serves; the strictest rules
 * @param followsMatched whether some query's tuning needs the network's matching traffic
 */
public record SumSlot(
    long id,
    int filter,
    boolean countsBytes,
    KeyLayout key,
    boolean isRange,
    ErrorBudgetAllocator[] allowances,
    boolean followsMatched) {
  /** Whether all of its queries have absolute thresholds. */
  public boolean isAbsolute() {
    for (ErrorBudgetAllocator allocator : allowances) {
      if (!allocator.isAbsolute()) {
        return false;
      }
    }
    return true;
  }

  public Reservation reserved() {
    Reservation most = Reservation.UNKNOWN;
    for (ErrorBudgetAllocator allocator : allowances) {
      most = most.max(allocator.envelope().reserved());
    }
    return most;
  }
}
