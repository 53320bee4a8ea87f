package org.highwater.core.query;

import java.util.List;

/**
 * A heavy-hitter query: which keys have a measure above the threshold in an epoch, among the
 * traffic that passes the filter? {@code name} may be empty.
 *
 * @param epsilon the accuracy asked for, relative to the threshold
 * @param delta the chance allowed that anything in one answer is wrong
 */
public record Query(
    String name,
    List<KeyPart> key,
    Measure measure,
    Filter filter,
    Threshold threshold,
    double epsilon,
    double delta) {
  public static final double DEFAULT_DELTA = 1e-6;

  public Query {
    key = List.copyOf(key);
  }

  public Query withName(String other) {
    return new Query(other, key, measure, filter, threshold, epsilon, delta);
  }

  /** Whether the other has the same key and measure, which no edit changes. */
  public boolean canBeEditedTo(Query other) {
    return key.equals(other.key) && measure.equals(other.measure);
  }

  /** Whether it counts the same as the other, with no lower threshold and no tighter bound. */
  public boolean asksNoMoreThan(Query other) {
    return canBeEditedTo(other)
        && filter.equals(other.filter)
        && threshold.basis() == other.threshold.basis()
        && threshold.value() >= other.threshold.value()
        && epsilon >= other.epsilon
        && delta >= other.delta;
  }

  public Query withEpsilon(double other) {
    return new Query(name, key, measure, filter, threshold, other, delta);
  }

  public Query withFilter(Filter other) {
    return new Query(name, key, measure, other, threshold, epsilon, delta);
  }

  public Query withThreshold(double value) {
    return new Query(
        name, key, measure, filter, new Threshold(threshold.basis(), value), epsilon, delta);
  }

  /** The traffic that it counts: a key or an item that is a label leaves out what has none. */
  public Filter effectiveFilter() {
    return filter.withLabelsOf(key).withLabelsOf(measure.items());
  }

  public Query withDelta(double other) {
    return new Query(name, key, measure, filter, threshold, epsilon, other);
  }
}
