package org.highwater.lab.bench.drive;

import org.highwater.core.answer.DeviceSet;

/**
 * What a benchmark's fault did.
 *
 * @param unreachable the switches that it cut off, from the close of the first of these epochs
 *     until some time in the last
 * @param watchedThroughEpoch the last epoch in which its effects must be watched
 */
public record Outage(
    DeviceSet unreachable, long firstEpoch, long lastEpoch, long watchedThroughEpoch) {
  public static final Outage NONE = ofCoordinators(0);

  static Outage ofCoordinators(long watchedThroughEpoch) {
    return new Outage(DeviceSet.EMPTY, 0, 0, watchedThroughEpoch);
  }

  public DeviceSet unreachableIn(long epoch) {
    return firstEpoch <= epoch && epoch <= lastEpoch ? unreachable : DeviceSet.EMPTY;
  }
}
