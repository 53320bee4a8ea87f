package org.highwater.core.query;

import java.util.List;
import java.util.Objects;
import org.highwater.core.time.Epochs;

/**
 * A heavy-hitter query: which keys have a measure above the threshold in a window, among the
 * traffic that passes the filter? {@code name} may be empty. So may {@code key}, for a total: its
 * one key is all that traffic.
 *
 * @param epsilon the accuracy asked for, relative to the threshold
 * @param delta the chance allowed that anything in one answer is wrong
 * @param windowEpochs how many epochs an answer covers, up to {@link #MAX_WINDOW_EPOCHS}
 * @param limit how many keys an answer lists at most, or {@link #NO_LIMIT}
 * @param early whether a key that has passed the threshold is announced before its epoch closes
 * @param keepDays for how many days its series is kept; 0 if it has none
 */
public record Query(
    String name,
    List<KeyPart> key,
    Measure measure,
    Filter filter,
    Threshold threshold,
    double epsilon,
    double delta,
    int windowEpochs,
    int limit,
    boolean early,
    int keepDays) {
  public static final double DEFAULT_DELTA = 1e-6;
  public static final int MAX_WINDOW_EPOCHS = 60;
  public static final int NO_LIMIT = 0;
  public static final int MAX_LIMIT = 1000;
  public static final int MAX_KEEP_DAYS = 400;

  public Query {
    key = List.copyOf(key);
  }

  /** Over one epoch, with no limit and no early notices. */
  public Query(
      String name,
      List<KeyPart> key,
      Measure measure,
      Filter filter,
      Threshold threshold,
      double epsilon,
      double delta) {
    this(name, key, measure, filter, threshold, epsilon, delta, 1, NO_LIMIT, false, 0);
  }

  /** Whether an answer covers more than one epoch. */
  public boolean hasWindow() {
    return windowEpochs > 1;
  }

  /** Whether its keys have a destination's address or prefix. */
  public boolean listsDestinations() {
    return key.stream().anyMatch(part -> part.field() == Field.DST_IP && !part.isLabel());
  }

  /** Whether one of its keys can have a destination that is wider than a host. */
  public boolean listsDestinationPrefixes() {
    return key.stream()
        .filter(part -> part.field() == Field.DST_IP && !part.isLabel())
        .anyMatch(part -> part.shortest(false) < 32 || part.shortest(true) < 128);
  }

  /** Whether its key is a range of prefixes, which is then the key's only part. */
  public boolean isRange() {
    return !key.isEmpty() && key.getFirst().isRange();
  }

  /**
   * The chance of error that a bound may divide among keys by their parts of the traffic. In a
   * range of prefixes, all traffic is in one key of each length.
   */
  public double deltaOfEachLength() {
    if (!isRange()) {
      return delta;
    }
    KeyPart range = key.getFirst();
    int lengths =
        1
            + Math.max(
                range.v4Length() - range.shortest(false), range.v6Length() - range.shortest(true));
    return Math.max(Double.MIN_VALUE, delta / lengths);
  }

  /** Whether its epochs are rolled into a series. */
  public boolean isKept() {
    return keepDays > 0;
  }

  /** Whether each of its answers is saved with a pane, for later windows or for its series. */
  public boolean hasPanes() {
    return hasWindow() || isKept();
  }

  /** Whether a pair must then have the same hash from one epoch to the next. */
  public boolean countsPairsAcrossEpochs() {
    return hasWindow() && measure.isDistinct();
  }

  public int windowSeconds() {
    return windowEpochs * Epochs.LENGTH_MS / 1000;
  }

  public boolean hasLimit() {
    return limit != NO_LIMIT;
  }

  public Query withName(String other) {
    return new Query(
        other,
        key,
        measure,
        filter,
        threshold,
        epsilon,
        delta,
        windowEpochs,
        limit,
        early,
        keepDays);
  }

  /**
   * Whether the other has the same key, measure, window, notices and series, which no edit changes.
   */
  public boolean canBeEditedTo(Query other) {
    return key.equals(other.key)
        && measure.equals(other.measure)
        && windowEpochs == other.windowEpochs
        && early == other.early
        && keepDays == other.keepDays;
  }

  /** Whether it counts the same as the other, with no lower threshold and no tighter bound. */
  public boolean asksNoMoreThan(Query other) {
    return canBeEditedTo(other)
        && filter.equals(other.filter)
        && threshold.isSameKindAs(other.threshold)
        && Objects.equals(threshold.byLabel(), other.threshold.byLabel())
        && (!other.hasLimit() || (hasLimit() && limit <= other.limit))
        && threshold.stated() >= other.threshold.stated()
        && threshold.atLeast() >= other.threshold.atLeast()
        && epsilon >= other.epsilon
        && delta >= other.delta;
  }

  public Query withEpsilon(double other) {
    return new Query(
        name, key, measure, filter, threshold, other, delta, windowEpochs, limit, early, keepDays);
  }

  public Query withFilter(Filter other) {
    return new Query(
        name, key, measure, other, threshold, epsilon, delta, windowEpochs, limit, early, keepDays);
  }

  public Query withThreshold(double value) {
    return withThreshold(threshold.withValue(value));
  }

  /** The query in which no key's threshold is below this. */
  public Query withThresholdRaisedTo(double least) {
    return withThreshold(threshold.raisedTo(least));
  }

  public Query withThreshold(Threshold other) {
    return new Query(
        name, key, measure, filter, other, epsilon, delta, windowEpochs, limit, early, keepDays);
  }

  public Query withWindowEpochs(int other) {
    return new Query(
        name, key, measure, filter, threshold, epsilon, delta, other, limit, early, keepDays);
  }

  public Query withLimit(int other) {
    return new Query(
        name,
        key,
        measure,
        filter,
        threshold,
        epsilon,
        delta,
        windowEpochs,
        other,
        early,
        keepDays);
  }

  public Query withEarly(boolean other) {
    return new Query(
        name,
        key,
        measure,
        filter,
        threshold,
        epsilon,
        delta,
        windowEpochs,
        limit,
        other,
        keepDays);
  }

  public Query withKeepDays(int other) {
    return new Query(
        name, key, measure, filter, threshold, epsilon, delta, windowEpochs, limit, early, other);
  }

  /** The traffic that it counts: a key or an item that is a label leaves out what has none. */
  public Filter effectiveFilter() {
    return filter.withLabelsOf(key).withLabelsOf(measure.items());
  }

  /** The prefix lists that its key, items, filter or threshold name, each once. */
  public List<String> listNames() {
    Filter counted = effectiveFilter();
    ListColumn column = threshold.byLabel();
    return (column == null ? counted : counted.withLabelsOf(List.of(column.part()))).listNames();
  }

  /** How many keys an answer lists if so many reach the threshold. */
  public double listedOf(double keys) {
    return hasLimit() ? Math.min(limit, keys) : keys;
  }

  public Query withDelta(double other) {
    return new Query(
        name,
        key,
        measure,
        filter,
        threshold,
        epsilon,
        other,
        windowEpochs,
        limit,
        early,
        keepDays);
  }
}
