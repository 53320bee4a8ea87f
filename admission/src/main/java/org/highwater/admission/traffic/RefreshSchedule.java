package org.highwater.admission.traffic;

/**
 * When to study the traffic. That is each epoch where it is cheap. Thousands of switches times
 * hundreds of queries are studied less often, unless the traffic changes.
 */
public final class RefreshSchedule {
  /** A survey has each switch's last three epochs, so none goes unseen. */
  private static final int MAX_ROUNDS_APART = 3;

  /** Routine studies aim at a sixteenth of a core. */
  private static final int ROUTINE_REST_TIMES_WORK = 15;

  /** Traffic that has changed by this part is not left waiting for a routine study. */
  private static final double NOTABLE_CHANGE = 0.2;

  /** Such extra studies take at most a quarter of a core, however the traffic swings. */
  private static final int MIN_REST_TIMES_WORK = 3;

  private long lastRound = -1;
  private long studiedRound = -1;
  private double studiedWeight;
  private long endedMs;
  private long tookMs;

  /**
   * @param round rises at the moment of each epoch that suits a study
   * @param weight any measure of the traffic
   */
  public boolean isDue(long round, double weight, long nowMs) {
    boolean suits = round != lastRound;
    lastRound = round;
    long restedMs = nowMs - endedMs;
    boolean changed =
        Math.abs(weight - studiedWeight) > NOTABLE_CHANGE * Math.min(weight, studiedWeight);
    return studiedRound < 0
        || Math.abs(round - studiedRound) >= MAX_ROUNDS_APART
        || (suits && restedMs >= ROUTINE_REST_TIMES_WORK * tookMs)
        || (changed && restedMs >= MIN_REST_TIMES_WORK * tookMs);
  }

  public void studied(double weight, long startMs, long endMs) {
    studiedRound = lastRound;
    studiedWeight = weight;
    endedMs = endMs;
    tookMs = endMs - startMs;
  }

  /** Makes the next study due at once. */
  public void forget() {
    studiedRound = -1;
  }
}
