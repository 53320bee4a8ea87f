package org.highwater.coordinator.incident;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.highwater.coordinator.alert.AlertKeys;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.state.message.Amount;
import org.highwater.state.message.IncidentAlert;

/**
 * What one query's answer says about one target. The figures are for the query's whole window.
 *
 * @param estimate 0 if the answer does not list it, so that only its upper bound is known
 * @param alerts those of its keys whose times include the answer's epoch
 */
record Sighting(
    long queryNumber,
    Query query,
    Target target,
    double estimate,
    double lower,
    double upper,
    double threshold,
    List<IncidentAlert> alerts) {
  /** An upper bound of some traffic, over so many epochs. */
  record Bound(Measure.Kind kind, double upper, int epochs) {}

  /**
   * The Internet's MTU. A flood of larger packets may get a second incident for its prefix, which
   * does less harm than a large attack that gets none.
   */
  private static final int LARGEST_PACKET_BYTES = 1_500;

  /** An IPv4 header alone. */
  private static final int SMALLEST_PACKET_BYTES = 20;

  /**
   * One for each target that the answer lists, or that has an alert in its hold-down.
   *
   * @param alerts the query's, by key
   */
  static List<Sighting> allIn(Answer answer, Query asked, Map<String, List<IncidentAlert>> alerts) {
    // A total has no target, so its alerts begin no incident.
    if (asked.key().isEmpty()) {
      return List.of();
    }
    // A window that is still filling is as long as what it covers.
    Query query = asked.withWindowEpochs(answer.coveredEpochs());
    AlertKeys keys = new AlertKeys(query);
    Map<Target, Sighting> byTarget = new LinkedHashMap<>();
    for (ListedKey listed : answer.keys()) {
      Target target = Target.of(query, listed.key());
      Sighting sighting =
          new Sighting(
              answer.query(),
              query,
              target,
              listed.estimate(),
              listed.lower(),
              listed.upper(),
              AlertKeys.thresholdOf(listed, answer),
              alerts.getOrDefault(keys.of(listed.key()), List.of()));
      byTarget.merge(target, sighting, Sighting::plus);
    }
    if (query.key().size() == 1) {
      double upper =
          Objects.requireNonNullElse(
              answer.unlistedUpper(), (1 + query.epsilon()) * answer.threshold());
      List<Target> listed = query.isRange() ? List.copyOf(byTarget.keySet()) : List.of();
      for (String key : alerts.keySet()) {
        Target target = Target.of(query, List.of(key));
        if (listed.stream().anyMatch(target::covers)) {
          // A range does not bound a prefix around a listed one.
          continue;
        }
        byTarget.putIfAbsent(
            target,
            new Sighting(
                answer.query(), query, target, 0, 0, upper, answer.threshold(), List.of()));
      }
    }
    return List.copyOf(byTarget.values());
  }

  boolean isListed() {
    return estimate > 0;
  }

  boolean isComparableTo(Sighting other) {
    return query.measure().equals(other.query.measure())
        && query.windowEpochs() == other.query.windowEpochs();
  }

  Bound bound() {
    return new Bound(query.measure().kind(), upper, query.windowEpochs());
  }

  /**
   * The most of this sighting, in its own unit and window, that traffic within all these bounds
   * explains. A distinct count says nothing about a volume, so by itself it explains none.
   */
  double mostExplainedBy(Stream<Bound> bounds) {
    return bounds
        .filter(bound -> bound.kind() != Measure.Kind.DISTINCT || query.measure().isDistinct())
        .mapToDouble(this::mostFrom)
        .min()
        .orElse(0);
  }

  /** The other traffic is taken to have gone on at its rate for the rest of a longer window. */
  private double mostFrom(Bound other) {
    double inWindow = other.upper() * Math.max(1, (double) query.windowEpochs() / other.epochs());
    boolean countsBytes = query.measure().kind() == Measure.Kind.BYTES;
    // A packet brings at most one distinct value.
    return switch (other.kind()) {
      case BYTES -> countsBytes ? inWindow : inWindow / SMALLEST_PACKET_BYTES;
      case PACKETS -> countsBytes ? inWindow * LARGEST_PACKET_BYTES : inWindow;
      case DISTINCT -> inWindow;
    };
  }

  /** Together with other traffic in the same answer, which may have the same distinct values. */
  Sighting plus(Sighting other) {
    boolean isDistinct = query.measure().isDistinct();
    return new Sighting(
        queryNumber,
        query,
        target,
        isDistinct ? Math.max(estimate, other.estimate) : estimate + other.estimate,
        isDistinct ? Math.max(lower, other.lower) : lower + other.lower,
        Math.min(Double.MAX_VALUE, upper + other.upper),
        threshold,
        other.alerts.isEmpty()
            ? alerts
            : Stream.concat(alerts.stream(), other.alerts.stream()).toList());
  }

  /** Whether {@link #amountIn} is a sum's mean over a window, which one epoch may far exceed. */
  boolean isMean() {
    return !query.measure().isDistinct() && query.windowEpochs() > 1;
  }

  Amount amountIn(long epoch) {
    int epochs = isMean() ? query.windowEpochs() : 1;
    return Amount.newBuilder()
        .setEpoch(epoch)
        .setEstimate(estimate / epochs)
        .setLower(lower / epochs)
        .setUpper(upper / epochs)
        .build();
  }
}
