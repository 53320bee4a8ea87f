package org.highwater.aggregation.time;

import java.util.OptionalLong;

/**
 * The time that most switches have vouched for, as Unix time less this node's monotonic time. A
 * peer's monotonic clock carries it on, and so does this machine's across a restart of the process.
 * After every coordinator has rebooted it is unknown, so that an old log has to hear most switches,
 * and their receipts, before it publishes.
 */
final class ProvenTime {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private long offsetMs = UNKNOWN;
  private long carriedMs = UNKNOWN;
  private boolean isAssumed;

  /** Delay only ever makes it too low, so the highest counts. */
  void hearCarried(long ms) {
    carriedMs = Math.max(carriedMs, ms);
  }

  /** Believes what others have carried, as far as the voters' time. */
  void takeCarried(long byVotersMs) {
    offsetMs = Math.max(offsetMs, Math.min(carriedMs, byVotersMs));
  }

  void forgetCarried() {
    carriedMs = UNKNOWN;
  }

  /**
   * It rises with a quorum of these clocks, which is over half, and falls only if the voters' have
   * too.
   */
  void follow(SwitchClocks most, int quorum, long byVotersMs) {
    offsetMs =
        Math.clamp(
            offsetMs,
            most.passedBy(quorum),
            Math.max(byVotersMs, most.medianNearest(Long.MAX_VALUE)));
  }

  /** For a cluster that has counted no switch yet, and so has nobody else to ask. */
  void assume(long ms, boolean hasHeardASwitch) {
    offsetMs = ms;
    isAssumed = !hasHeardASwitch;
  }

  /** The cluster now knows of switches, as after a restore, and those have to be asked. */
  void dropAssumption() {
    offsetMs = isAssumed ? UNKNOWN : offsetMs;
    isAssumed = false;
  }

  /** The earlier of that time and this one. */
  long limit(long ms) {
    return Math.min(ms, offsetMs);
  }

  /** Whether nothing has been proven, carried or assumed. */
  boolean isBlank() {
    return offsetMs == UNKNOWN && carriedMs == UNKNOWN;
  }

  boolean reaches(long ms) {
    return offsetMs >= ms;
  }

  OptionalLong offsetMs() {
    return offsetMs == UNKNOWN || isAssumed ? OptionalLong.empty() : OptionalLong.of(offsetMs);
  }
}
