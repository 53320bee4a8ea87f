package org.highwater.aggregation.cluster;

import org.highwater.core.time.TimeBudget;

/**
 * The cluster's state of load. A shortage at one coordinator is a fault, which leaving it out of
 * the view mends. It is load only if more coordinators have it than failures are tolerated. Moving
 * switches or the lead of the log would then add to it, so both wait.
 */
public enum Load {
  /** Whoever is late is faulty. */
  NORMAL(0),

  /** Links are paced, and lose a heartbeat now and then. */
  PACED(TimeBudget.SILENCE_MS),

  /** Heartbeats are late because links or processors have just been short. */
  CONGESTED(TimeBudget.CONGESTED_SILENCE_MS),

  /** Coordinators keep being held up, or are far behind their switches' messages. */
  CPU_BOUND(TimeBudget.CONGESTED_SILENCE_MS);

  private final int patienceMs;

  Load(int patienceMs) {
    this.patienceMs = patienceMs;
  }

  /** How long a coordinator that is out of the view keeps its switches, and the lead of the log. */
  int patienceMs() {
    return patienceMs;
  }

  public boolean isOverload() {
    return this == CONGESTED || this == CPU_BOUND;
  }
}
