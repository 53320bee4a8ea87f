package org.highwater.core.history;

import java.util.List;

/**
 * For each key of a series, an interval for one of its true sums in their rising order.
 *
 * @param points how many points the series has
 * @param gaps theirs, added up
 * @param delta the chance that any interval is wrong
 * @param keys by falling upper end
 */
public record Percentile(int points, long gaps, double delta, List<Key> keys) {
  /** A key, as an answer shows it, with its interval. */
  public record Key(List<Object> key, double lower, double upper) {}
}
