package org.highwater.agent.count.account;

import org.highwater.core.time.Epochs;

/**
 * Keeps the account of a switch's time: how long measuring took, against how long the traffic
 * lasted. It is two leaky buckets. Only time spent on records fills them, so a switch that is late
 * because it was paused, or waited for its plan or its source, is not short of time. The limits
 * were chosen by judgement, and tried in journal/bugs/S-101-flood-takes-its-switch-out.md.
 */
public final class ProcessorBudget {
  /** Who must give way. */
  public enum Shortage {
    NONE,
    /** The spare time is used up. It comes before any backlog, which a capture cannot hold. */
    BEYOND_ENVELOPES,
    /** The seal would be late. */
    ALL
  }

  /** Measurements beyond their envelopes may keep the thread busy for this part of the time. */
  private static final double SPARE_PART = 0.75;

  /** And for so much longer, at once. */
  private static final double BURST_MS = 100;

  /** A switch that is this far behind at the close can still send a full window by the cutoff. */
  private static final double BACKLOG_AT_CLOSE_MS = 300;

  /** Sampling thresholds rise through an epoch, so this part of what is left is made up anyway. */
  private static final double RECOVERED_PART = 0.125;

  /** A shortage is declared again whenever it has grown by so much. */
  private static final double STEP_MS = 40;

  /** No batch takes longer, unless the process stood still. */
  private static final double LONGEST_BATCH_MS = 20;

  private int elapsedMs;
  private double busyMs;
  private double overSpareMs;
  private double backlogMs;

  /** How far the backlog was over its limit when that was last declared. */
  private double declaredExcessMs;

  /** Begins an epoch, and returns the part of the last one for which the thread was busy. */
  public double open() {
    spend(0, Epochs.LENGTH_MS);
    double busyPart = busyMs / Epochs.LENGTH_MS;
    elapsedMs = 0;
    busyMs = 0;
    declaredExcessMs = 0;
    return busyPart;
  }

  /**
   * @param nanos that it took to read and measure one batch
   * @param untilMs how far into the epoch the records now reach
   */
  public Shortage spend(long nanos, int untilMs) {
    double spentMs = Math.min(LONGEST_BATCH_MS, nanos / 1e6);
    int lastedMs = untilMs - elapsedMs;
    elapsedMs = untilMs;
    busyMs += spentMs;
    overSpareMs = Math.max(0, overSpareMs + spentMs - SPARE_PART * lastedMs);
    backlogMs = Math.clamp(backlogMs + spentMs - lastedMs, 0, Epochs.LENGTH_MS);
    double excessMs =
        backlogMs - BACKLOG_AT_CLOSE_MS - RECOVERED_PART * (Epochs.LENGTH_MS - elapsedMs);
    declaredExcessMs = Math.clamp(excessMs, 0, declaredExcessMs);
    if (excessMs > declaredExcessMs + STEP_MS) {
      declaredExcessMs = excessMs;
      return Shortage.ALL;
    }
    if (overSpareMs > BURST_MS) {
      overSpareMs = BURST_MS - STEP_MS;
      return Shortage.BEYOND_ENVELOPES;
    }
    return Shortage.NONE;
  }
}
