package org.highwater.traffic.ipfix;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Finds that an exporter multiplies its counts by the sampling rate itself, as Open vSwitch does:
 * its counts of packets are all multiples of the rate, beyond chance.
 *
 * <p>Small counts of samples are the commonest, so one is a multiple of n by a chance of about 1 in
 * n. A steady flow repeats its count, and so may the like flows of a flood. So each different count
 * is evidence once, and a further flow with just one scaled sample only halves the chance.
 *
 * <p>A count that is no multiple begins the test again. A healthy stream does that all the time, so
 * such a later run needs twice the evidence, and only different counts give any.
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
    if (packets % rate != 0) {
      refuted = true;
      if (!multiples.isEmpty()) {
        multiples.clear();
      }
      chance = 1 / CONCLUSIVE_CHANCE;
    } else if (chance > CONCLUSIVE_CHANCE) {
      if (multiples.add(packets)) {
        chance /= rate;
      } else if (!refuted && packets == rate && flowsOfOneSample.add(flowKey.getAsLong())) {
        chance /= 2;
      }
    }
    return chance <= CONCLUSIVE_CHANCE;
  }
}
