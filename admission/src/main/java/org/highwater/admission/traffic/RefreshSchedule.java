package org.highwater.admission.traffic;

/**
 * When to refresh the snapshot. That is each epoch where it is cheap. Thousands of switches times
 * hundreds of queries are refreshed less often, unless the traffic changes.
 */
public final class RefreshSchedule {
  /** A snapshot has each switch's last three epochs, so none goes unseen. */
  private static final int MAX_ROUNDS_APART = 3;

  /** Routine refreshes aim at a sixteenth of a core. */
  private static final int ROUTINE_REST_TIMES_WORK = 15;

  /** Traffic that has changed by this part is not left waiting for a routine refresh. */
  private static final double NOTABLE_CHANGE = 0.2;

  /** Such extra refreshes take at most a quarter of a core, however the traffic swings. */
  private static final int MIN_REST_TIMES_WORK = 3;

  private long lastRound = -1;
  private long refreshedRound = -1;
  private double refreshedWeight;
  private long endedMs;
  private long tookMs;

  /**
   * @param round rises at the moment of each epoch that suits a refresh
   * @param weight any measure of the traffic
   */
  public boolean isDue(long round, double weight, long nowMs) {
    boolean suits = round != lastRound;
    lastRound = round;
    long restedMs = nowMs - endedMs;
    boolean changed =
        Math.abs(weight - refreshedWeight) > NOTABLE_CHANGE * Math.min(weight, refreshedWeight);
    return refreshedRound < 0
        || Math.abs(round - refreshedRound) >= MAX_ROUNDS_APART
        || (suits && restedMs >= ROUTINE_REST_TIMES_WORK * tookMs)
        || (changed && restedMs >= MIN_REST_TIMES_WORK * tookMs);
  }

  public void refreshed(double weight, long startMs, long endMs) {
    refreshedRound = lastRound;
    refreshedWeight = weight;
    endedMs = endMs;
    tookMs = endMs - startMs;
  }

  /** Makes the next refresh due at once. */
  public void forget() {
    refreshedRound = -1;
  }
}
