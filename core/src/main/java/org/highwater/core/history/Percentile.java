package org.highwater.core.history;

import java.util.List;

/**
 * For each key of a series, an interval for one of its true sums in their rising order, and one for
 * the same of its mean rates.
 *
 * @param points how many points the series has
 * @param partialPoints how many of them cover fewer epochs than a step has
 * @param gaps theirs, added up
 * @param delta the chance that any interval is wrong
 * @param keys by falling upper end
 */
public record Percentile(
    long stepSeconds, int points, int partialPoints, long gaps, double delta, List<Key> keys) {
  /**
   * A key, as an answer shows it, with its intervals. A point's mean rate is over the epochs that
   * it covers, so the rates do not follow from the sums if a point is partial.
   *
   * @param lowerPerSecond in bytes or packets, as is the next
   */
  public record Key(
      List<Object> key, double lower, double upper, double lowerPerSecond, double upperPerSecond) {}
}
