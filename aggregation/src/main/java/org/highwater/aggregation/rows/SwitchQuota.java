package org.highwater.aggregation.rows;

import org.highwater.aggregation.store.ChunkPool;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.BadFrameException;

/**
 * What one switch's frames of one epoch may be decoded into, and how much work that may take, over
 * all its runs. An honest switch keeps within the same {@link Budgets} by shedding load, so only a
 * faulty or hostile one passes them. Safe for any thread.
 */
final class SwitchQuota {
  /** Rows of ten epochs can be held at once, and one switch's must not fill the pool even then. */
  private static final int PARTS_OF_POOL = 16;

  /** A report takes at least a word. */
  private long reportsLeft = Budgets.DECODED_WORDS;

  private long stepsLeft = Budgets.DECODING_STEPS;
  private long wordsLeft;

  SwitchQuota(ChunkPool pool) {
    wordsLeft = Math.max(Budgets.DECODED_WORDS, pool.limitBytes() / Long.BYTES / PARTS_OF_POOL);
  }

  /** Throws once the quota is used up. */
  synchronized void take(int reports, long words, long steps) {
    stepsLeft -= steps;
    reportsLeft -= reports;
    wordsLeft -= words;
    if (reportsLeft < 0 || wordsLeft < 0 || stepsLeft < 0) {
      throw new BadFrameException("more reports than one switch may send");
    }
  }
}
