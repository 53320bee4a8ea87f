package org.highwater.admission.decision;

import java.util.List;
import org.highwater.core.budget.Budget;

/**
 * How full the system is.
 *
 * @param epoch of the traffic that the figures rest on; -1 if there has been none
 * @param measurements how many serve the {@code queries}
 */
public record Capacity(long epoch, int queries, int measurements, List<Use> budgets) {
  /**
   * One budget, where it is fullest.
   *
   * @param reserved for the standing queries, with headroom
   * @param measured what was really used in that epoch; -1 if that is not reported
   * @param device the fullest switch; -1 for a budget of the whole network, or with no traffic
   */
  public record Use(Budget budget, long limit, long reserved, long measured, int device) {}
}
