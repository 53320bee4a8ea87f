package org.highwater.aggregation.tune;

import org.jspecify.annotations.Nullable;

/** What switches have told of an epoch's traffic while it was open. */
public interface TrafficSoFar {
  /** An amount of traffic. */
  record Traffic(long bytes, long packets) {
    public static final Traffic NONE = new Traffic(0, 0);
  }

  /** The whole epoch at one of this coordinator's switches, at its pace so far; null if unknown. */
  @Nullable Traffic forecastOf(int device, long epoch);

  /** A lower bound for the whole network, in the open epoch or the one before. */
  Traffic networkSoFar(long epoch);
}
