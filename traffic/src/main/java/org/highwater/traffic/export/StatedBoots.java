package org.highwater.traffic.export;

/**
 * Finds a restart of an IPFIX exporter that its headers show only as a gap: it states another boot
 * after that gap than before it. Another boot without a gap is a clock that was set.
 */
final class StatedBoots {
  /** A boot that is worked out from a clock and an uptime, each cut to seconds, varies so much. */
  private static final int JITTER_MS = 2_000;

  // Of this run, whose line cards may each state their own. They are 0 before the first.
  private long earliestMs;
  private long latestMs;

  private boolean hadGap;

  void noteGap() {
    hadGap = true;
  }

  /** Takes a stated boot, and says whether the exporter restarted by the last gap. */
  boolean showRestart(long bootMs) {
    if (bootMs == 0) {
      return false;
    }
    boolean isOther = bootMs < earliestMs - JITTER_MS || bootMs > latestMs + JITTER_MS;
    boolean restarted = latestMs != 0 && isOther && hadGap;
    boolean isFirst = latestMs == 0 || restarted;
    earliestMs = isFirst ? bootMs : Math.min(earliestMs, bootMs);
    latestMs = isFirst ? bootMs : Math.max(latestMs, bootMs);
    hadGap = false;
    return restarted;
  }

  /** The headers have shown a restart. */
  void forget() {
    latestMs = 0;
  }
}
