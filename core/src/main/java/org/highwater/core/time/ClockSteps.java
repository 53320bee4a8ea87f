package org.highwater.core.time;

/** Notices when the wall clock steps, by comparing it with the monotonic one. */
public final class ClockSteps {
  /** The error that clocks are allowed. A clock that is slewed never moves so far at once. */
  private static final int MAX_STEP_MS = 250;

  /** A reading that took longer was interrupted, and would pass for a step. */
  private static final int MAX_READING_MS = 20;

  private final Clock clock;
  private long offsetMs;

  public ClockSteps(Clock clock) {
    this.clock = clock;
    offsetMs = readOffsetMs();
  }

  /** How far the clock has stepped ahead since the last call, or back if negative; usually 0. */
  public long takeStepMs() {
    long beforeMs = offsetMs;
    offsetMs = readOffsetMs();
    return Math.abs(offsetMs - beforeMs) > MAX_STEP_MS ? offsetMs - beforeMs : 0;
  }

  private long readOffsetMs() {
    while (true) {
      long monotonicMs = clock.monotonicMs();
      long unixMs = clock.unixMs();
      if (clock.monotonicMs() - monotonicMs <= MAX_READING_MS) {
        return unixMs - monotonicMs;
      }
    }
  }
}
