package org.highwater.traffic.ipfix;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.time.TimeBudget;

/**
 * Finds a restart of an IPFIX exporter that its headers show only as a gap: it states a boot that
 * it never has, while one of its line cards has not been heard since that gap. A boot that has
 * moved together with the time in the headers is no new one, since the clock was set.
 */
public final class StatedBoots {
  /** A boot that is worked out from a clock and an uptime, each cut to seconds, varies so much. */
  private static final int JITTER_MS = 2_000;

  /** A header's time is cut to seconds, and its datagram may be delayed. */
  private static final int OFFSET_JITTER_MS = 1_000 + TimeBudget.CLOCK_ERROR_MS;

  /** Chosen, not measured: more than a chassis has line cards. */
  private static final int MAX_BOOTS = 64;

  private static final class Boot {
    long timeMs;

    /** How far the exporter's clock was ahead of ours when it last stated the boot. */
    long offsetMs;

    boolean isBeforeGap;

    boolean matches(long bootMs, long newOffsetMs) {
      long stepMs = newOffsetMs - offsetMs;
      return Math.abs(bootMs - timeMs) <= JITTER_MS
          || (Math.abs(stepMs) > OFFSET_JITTER_MS
              && Math.abs(bootMs - timeMs - stepMs) <= OFFSET_JITTER_MS);
    }
  }

  /** The most recently stated is last. They outlast a restart, which may be of one card only. */
  private final List<Boot> boots = new ArrayList<>();

  public void noteGap() {
    boots.forEach(each -> each.isBeforeGap = true);
  }

  /**
   * Takes a stated boot, and says whether the exporter restarted by the last gap.
   *
   * @param offsetMs the time in its message's header, less that of its arrival
   */
  public boolean showRestart(long bootMs, long offsetMs) {
    if (bootMs == 0) {
      return false;
    }
    int known = boots.size() - 1;
    while (known >= 0 && !boots.get(known).matches(bootMs, offsetMs)) {
      known--;
    }
    boolean restarted = known < 0 && boots.stream().anyMatch(each -> each.isBeforeGap);
    if (restarted) {
      boots.forEach(each -> each.isBeforeGap = false);
    }
    Boot boot =
        known >= 0 || boots.size() == MAX_BOOTS ? boots.remove(Math.max(known, 0)) : new Boot();
    boot.timeMs = bootMs;
    boot.offsetMs = offsetMs;
    boot.isBeforeGap = false;
    boots.add(boot);
    return restarted;
  }

  /** The headers have shown a restart. */
  public void forget() {
    boots.clear();
  }
}
