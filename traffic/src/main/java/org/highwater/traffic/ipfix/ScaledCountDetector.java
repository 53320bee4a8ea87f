package org.highwater.traffic.ipfix;

import java.util.HashSet;
import java.util.Set;

/**
 * Finds that an exporter multiplies its counts by the sampling rate itself, as Open vSwitch does:
 * every count of packets that it has sent is a multiple of the rate, beyond chance.
 */
public final class ScaledCountDetector {
  /** So many different counts are all even by a chance of one in a billion. */
  private static final int CONCLUSIVE_COUNTS = 30;

  private final Set<Long> multiples = new HashSet<>();
  private boolean refuted;

  /** Takes a record's count, and says whether the stream's counts are scaled already. */
  public boolean observe(long packets, int rate) {
    if (rate == 1) {
      return false;
    }
    refuted = refuted || packets % rate != 0;
    if (!refuted && multiples.size() < CONCLUSIVE_COUNTS) {
      multiples.add(packets);
    }
    return !refuted && multiples.size() == CONCLUSIVE_COUNTS;
  }
}
