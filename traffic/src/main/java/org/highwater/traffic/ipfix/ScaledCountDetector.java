package org.highwater.traffic.ipfix;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Finds that an exporter multiplies its counts by the sampling rate itself, as Open vSwitch does:
 * every count of packets that it has sent is a multiple of the rate, beyond chance.
 *
 * <p>Small counts of samples are the commonest, so one is a multiple of n by a chance of about 1 in
 * n. A steady flow repeats its count, and so may the like flows of a flood. So each different count
 * is evidence once, and a further flow with just one scaled sample only halves the chance.
 */
public final class ScaledCountDetector {
  private static final double CONCLUSIVE_CHANCE = 1e-9;

  private final Set<Long> multiples = new HashSet<>();
  private final Set<Long> flowsOfOneSample = new HashSet<>();
  private double chance = 1;
  private boolean refuted;

  /** Takes a record's count, and says whether the stream's counts are scaled already. */
  public boolean observe(long packets, int rate, LongSupplier flowKey) {
    if (rate == 1) {
      return false;
    }
    refuted = refuted || packets % rate != 0;
    if (!refuted && chance > CONCLUSIVE_CHANCE) {
      if (multiples.add(packets)) {
        chance /= rate;
      } else if (packets == rate && flowsOfOneSample.add(flowKey.getAsLong())) {
        chance /= 2;
      }
    }
    return !refuted && chance <= CONCLUSIVE_CHANCE;
  }
}
