package org.highwater.aggregation.store;

import org.highwater.core.plan.Budgets;

/**
 * What one switch's frames of one epoch may be decoded into, and how much work that may take, over
 * all its runs. An honest switch keeps within the same {@link Budgets} by shedding load, so only a
 * faulty or hostile one passes them. Safe for any thread.
 */
public final class SwitchQuota {
  /** Rows of ten epochs can be held at once, and one switch's must not fill the pool even then. */
  private static final int PARTS_OF_POOL = 16;

  /** A report takes at least a word. */
  private long reportsLeft = Budgets.DECODED_WORDS;

  private long stepsLeft = Budgets.DECODING_STEPS;
  private long wordsLeft;

  public SwitchQuota(ChunkPool pool) {
    wordsLeft = Math.max(Budgets.DECODED_WORDS, pool.limitBytes() / Long.BYTES / PARTS_OF_POOL);
  }

  /** Returns false once the quota is used up. */
  public synchronized boolean take(int reports, long words, long steps) {
    stepsLeft -= steps;
    reportsLeft -= reports;
    wordsLeft -= words;
    return reportsLeft >= 0 && wordsLeft >= 0 && stepsLeft >= 0;
  }
}
