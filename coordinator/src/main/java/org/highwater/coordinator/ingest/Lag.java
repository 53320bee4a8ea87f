package org.highwater.coordinator.ingest;

/**
 * How far this coordinator is behind with what its switches send. Unless it allowed for that, a
 * slow coordinator would take its switches for silent and send them to the next, which is no less
 * busy.
 */
final class Lag {
  private static final int STRAIN_MS = 400;
  private static final int STRAIN_LASTS_MS = 2_000;

  private long lagMs;
  private long strainedUntilMs = Long.MIN_VALUE;

  void set(long newLagMs, long nowMs) {
    lagMs = newLagMs;
    strainedUntilMs = lagMs > STRAIN_MS ? nowMs + STRAIN_LASTS_MS : strainedUntilMs;
  }

  long ms() {
    return lagMs;
  }

  boolean isStrained(long nowMs) {
    return nowMs < strainedUntilMs;
  }

  /** How long the switch is known to have said nothing. */
  long silenceMs(Session session, long nowMs) {
    return nowMs - lagMs - session.heardMs;
  }
}
