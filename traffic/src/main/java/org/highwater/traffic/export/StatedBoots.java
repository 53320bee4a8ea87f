package org.highwater.traffic.export;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Finds a restart of an IPFIX exporter that its headers show only as a gap: after that gap it
 * states a boot that it never has. A new boot without a gap is a clock that was set, or another
 * line card's.
 */
final class StatedBoots {
  /** A boot that is worked out from a clock and an uptime, each cut to seconds, varies so much. */
  private static final int JITTER_MS = 2_000;

  /** Chosen, not measured: more than a chassis has line cards. */
  private static final int MAX_BOOTS = 64;

  /** The most recently stated is last. They outlast a restart, which may be of one card only. */
  private final LongArrayList bootsMs = new LongArrayList();

  private boolean hadGap;

  void noteGap() {
    hadGap = true;
  }

  /** Takes a stated boot, and says whether the exporter restarted by the last gap. */
  boolean showRestart(long bootMs) {
    if (bootMs == 0) {
      return false;
    }
    int known = bootsMs.size() - 1;
    while (known >= 0 && Math.abs(bootsMs.getLong(known) - bootMs) > JITTER_MS) {
      known--;
    }
    boolean restarted = hadGap && known < 0 && !bootsMs.isEmpty();
    if (known >= 0 || bootsMs.size() == MAX_BOOTS) {
      bootsMs.removeLong(Math.max(known, 0));
    }
    bootsMs.add(bootMs);
    hadGap = false;
    return restarted;
  }

  /** The headers have shown a restart. */
  void forget() {
    bootsMs.clear();
  }
}
