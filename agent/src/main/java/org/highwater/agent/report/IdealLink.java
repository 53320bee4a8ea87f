package org.highwater.agent.report;

import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;

/**
 * The backlog that a switch would have if it had never stalled and its uplink had never failed.
 * Only that much may make it report more coarsely: a failure may make it late, but must not widen
 * the bound of an answer that every other switch contributes to.
 */
public final class IdealLink {
  private static final int BYTES_PER_MS = Budgets.REPORT_BYTES_PER_EPOCH / Epochs.LENGTH_MS;

  private long backlogBytes;
  private long drainedUntilMs;

  /** Times are those of the records, not of the clock. */
  public void add(int bytes, long measuredUntilMs) {
    backlogBytes = backlogBytes(measuredUntilMs) + bytes;
  }

  public long backlogBytes(long measuredUntilMs) {
    backlogBytes = Math.max(0, backlogBytes - BYTES_PER_MS * (measuredUntilMs - drainedUntilMs));
    drainedUntilMs = measuredUntilMs;
    return backlogBytes;
  }
}
