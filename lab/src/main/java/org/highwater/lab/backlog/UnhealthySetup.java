package org.highwater.lab.backlog;

import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.mix.StandardMix;

/**
 * What {@code --unhealthy} does to a fleet of so many switches. The last is enrolled and never
 * starts, the one before it seals each epoch a minute late, and the coordinators' heaps are cut
 * down until their pools hold about 20 epochs.
 */
public record UnhealthySetup(int switches) {
  /**
   * For each of kestrel's 4,000 switches under the standard mix. Half of a heap is the pool, and
   * three quarters of those 8.4 GB held 20 epochs.
   */
  private static final double HEAP_MB_PER_SWITCH = 4;

  /** A coordinator needs this much for all else, so a small fleet's pool holds more epochs. */
  private static final int SMALLEST_HEAP_MB = 256;

  public UnhealthySetup {
    if (switches < 3) {
      throw new IllegalArgumentException("--unhealthy needs at least 3 switches");
    }
  }

  public DeviceSet dead() {
    return DeviceSet.parse(Integer.toString(switches - 1));
  }

  public DeviceSet lagging() {
    return DeviceSet.parse(Integer.toString(switches - 2));
  }

  /**
   * @param otherDead switches that are not started either
   */
  public void applyTo(LabSpec spec, DeviceSet otherDead, int queries) {
    double heapMb = HEAP_MB_PER_SWITCH * switches * queries / StandardMix.QUERIES;
    spec.dead(dead().plus(otherDead))
        .lagging(lagging())
        .largestHeapMb(Math.max(SMALLEST_HEAP_MB, (int) heapMb));
  }
}
