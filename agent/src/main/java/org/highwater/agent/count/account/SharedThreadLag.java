package org.highwater.agent.count.account;

import org.highwater.core.time.Epochs;

/**
 * How far a switch trails the clock because its thread also runs other switches. Each of them may
 * be well inside its own {@link ProcessorBudget} while together they need more time than there is.
 * It is a leaky bucket: waits for a turn and the switch's own work fill it, and it drains as fast
 * as the records' time passes. journal/bugs/K-43-storms-lack-the-busiest-switches.md has the
 * measurements.
 */
public final class SharedThreadLag {
  /** At the close, a switch may trail by this much and still not be slow. */
  private static final double LAG_AT_CLOSE_MS = 300;

  /** An epoch's first second costs most, so this part of what is left is made up anyway. */
  private static final double RECOVERED_PART = 0.125;

  /** While the lag is too long, it is declared again after so much traffic. Chosen by judgement. */
  private static final int REPEAT_MS = 250;

  private int elapsedMs;
  private double lagMs;
  private int nextDeclarationMs;

  /** Begins an epoch. */
  public void open() {
    lagMs = Math.max(0, lagMs - (Epochs.LENGTH_MS - elapsedMs));
    elapsedMs = 0;
    nextDeclarationMs = 0;
  }

  public void noteWait(long nanos) {
    lagMs = Math.min(Epochs.LENGTH_MS, lagMs + nanos / 1e6);
  }

  /**
   * Accounts for one batch, and returns whether the switch must now sample less.
   *
   * @param untilMs how far into the epoch the records now reach
   */
  public boolean spend(long nanos, int untilMs) {
    // A switch that has not been kept waiting has only its own budget to keep.
    double spentMs = lagMs == 0 ? 0 : Math.min(ProcessorBudget.LONGEST_BATCH_MS, nanos / 1e6);
    lagMs = Math.clamp(lagMs + spentMs - (untilMs - elapsedMs), 0, Epochs.LENGTH_MS);
    elapsedMs = untilMs;
    boolean isShort =
        elapsedMs >= nextDeclarationMs
            && lagMs > LAG_AT_CLOSE_MS + RECOVERED_PART * (Epochs.LENGTH_MS - elapsedMs);
    nextDeclarationMs = isShort ? elapsedMs + REPEAT_MS : nextDeclarationMs;
    return isShort;
  }

  /** How far into the epoch the clock is, and so the rest of the network. */
  public int clockMs() {
    return (int) Math.min(Epochs.LENGTH_MS, elapsedMs + lagMs);
  }
}
