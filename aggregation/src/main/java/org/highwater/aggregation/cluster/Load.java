package org.highwater.aggregation.cluster;

/**
 * The cluster's state of load. A shortage at one coordinator is a fault, which leaving it out of
 * the view mends. It is load only if more coordinators have it than failures are tolerated.
 */
public enum Load {
  /** Whoever is late is faulty. */
  NORMAL,

  /** Links are paced, and lose a heartbeat now and then. */
  PACED,

  /** Heartbeats are late because links or processors have just been short. */
  CONGESTED,

  /** Coordinators keep being held up, or are far behind their switches' messages. */
  CPU_BOUND;

  public boolean isOverload() {
    return this == CONGESTED || this == CPU_BOUND;
  }
}
