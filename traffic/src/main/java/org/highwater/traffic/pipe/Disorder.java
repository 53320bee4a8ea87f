package org.highwater.traffic.pipe;

import org.highwater.traffic.live.RecentMaximum;

/**
 * How far a pipe's records may be behind those before them, to judge by the past. One straggler is
 * soon forgotten, so that its switch is back in the first answer. Disorder that returns after that
 * is remembered for twice as long as it stayed away. Its owner guards it.
 */
public final class Disorder {
  /** Any disorder is remembered for one or two of these, which is at most three epochs. */
  private static final int WINDOW_MS = 7_500;

  /** Chosen by judgement: disorder that has stayed away for an hour is new. */
  private static final int LONGEST_ABSENCE_MS = 3_600_000;

  private final int harmlessMs;
  private final RecentMaximum recentMs = new RecentMaximum(WINDOW_MS);
  private long nowMs;

  // Of the last two spells of harmful disorder that was worse than the recent.
  private long lastSpellMs;
  private long earlierSpellMs;
  private long lastSpellAtMs;
  private long rememberedUntilMs = Long.MIN_VALUE;

  /**
   * @param harmlessMs so little is waited for anyway
   */
  public Disorder(int harmlessMs) {
    this.harmlessMs = harmlessMs;
  }

  /** Takes how far a record was behind, or 0 to say only that time has passed. */
  public void add(long behindMs, long monotonicMs) {
    nowMs = monotonicMs;
    if (behindMs > Math.max(harmlessMs, recentMs.get())) {
      long absentMs = nowMs - lastSpellAtMs;
      if (lastSpellMs > 0 && absentMs >= WINDOW_MS) {
        boolean returns = absentMs <= LONGEST_ABSENCE_MS;
        rememberedUntilMs = Math.max(rememberedUntilMs, nowMs + (returns ? 2 * absentMs : 0));
        earlierSpellMs = lastSpellMs;
        lastSpellMs = 0;
      }
      lastSpellMs = Math.max(lastSpellMs, behindMs);
      lastSpellAtMs = nowMs;
    }
    recentMs.add(behindMs, nowMs);
  }

  public long expectedMs() {
    long rememberedMs = nowMs < rememberedUntilMs ? Math.max(lastSpellMs, earlierSpellMs) : 0;
    return Math.max(recentMs.get(), rememberedMs);
  }
}
