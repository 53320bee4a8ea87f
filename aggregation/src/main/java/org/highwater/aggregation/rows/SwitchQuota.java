package org.highwater.aggregation.rows;

import org.highwater.aggregation.store.ChunkPool;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.BadFrameException;

/**
 * What one switch's frames of one epoch may be decoded into, and how much work that may take, over
 * all its runs. A report takes over two bytes, but a hostile switch can pack thousands into a few
 * hundred. Safe for any thread.
 */
final class SwitchQuota {
  private static final int MAX_REPORTS = Budgets.SEND_BUFFER_BYTES / 2;

  /** Rows of ten epochs can be held at once, and one switch's must not fill the pool even then. */
  private static final int PARTS_OF_POOL = 16;

  /**
   * A pair takes a step and about two symbols. One with the longest key takes more, but also more
   * bytes. So many steps take about 0.2 s: see journal/hostile-input.md.
   */
  private static final int MAX_STEPS = 4 * MAX_REPORTS;

  private long reportsLeft = MAX_REPORTS;
  private long stepsLeft = MAX_STEPS;
  private long wordsLeft;

  SwitchQuota(ChunkPool pool) {
    wordsLeft = Math.max(MAX_REPORTS, pool.limitBytes() / Long.BYTES / PARTS_OF_POOL);
  }

  /** Throws once the quota is used up. */
  synchronized void take(int reports, int words, long steps) {
    stepsLeft -= steps;
    reportsLeft -= reports;
    wordsLeft -= words;
    if (reportsLeft < 0 || wordsLeft < 0 || stepsLeft < 0) {
      throw new BadFrameException("more reports than one switch may send");
    }
  }
}
