package org.highwater.lab.oracle;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is really so, for one query and set of reports.
 *
 * @param total the sum that a share is taken of; null for an absolute threshold
 * @param values of every key at or above the threshold, and of every key that was asked about. A
 *     key that was asked about is absent only if it is not written as the contract says
 * @param ownThresholds for a threshold by label, of those keys that have any traffic
 * @param isNested whether the keys are a range of prefixes, so that some contain others
 */
public record Truth(
    @Nullable Long total,
    double threshold,
    Map<List<Object>, Long> values,
    Map<List<Object>, Double> ownThresholds,
    boolean isNested) {
  public Truth(
      @Nullable Long total,
      double threshold,
      Map<List<Object>, Long> values,
      Map<List<Object>, Double> ownThresholds) {
    this(total, threshold, values, ownThresholds, false);
  }

  public Truth(@Nullable Long total, double threshold, Map<List<Object>, Long> values) {
    this(total, threshold, values, Map.of());
  }

  public double thresholdOf(List<Object> key) {
    return ownThresholds.getOrDefault(key, threshold);
  }

  /** The keys whose true value is above this multiple, at least 1, of the threshold. */
  public List<List<Object>> keysAbove(double multiple) {
    return values.entrySet().stream()
        .filter(entry -> entry.getValue() > multiple * thresholdOf(entry.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
