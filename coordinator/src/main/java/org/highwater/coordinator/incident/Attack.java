package org.highwater.coordinator.incident;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.query.Prefix;
import org.highwater.state.message.IncidentAlert;

/**
 * The sightings of one epoch that have one cause.
 *
 * @param direct of the target, or of its parts; never empty
 * @param indirect of wider keys that pass their thresholds only because of it. More are added while
 *     an epoch is being grouped
 */
record Attack(Target target, List<Sighting> direct, List<Sighting> indirect) {
  static Attack on(Target target, List<Sighting> own, List<Attack> parts) {
    Attack whole = new Attack(target, new ArrayList<>(own), new ArrayList<>());
    for (Attack part : parts) {
      whole.direct.addAll(part.direct);
      whole.indirect.addAll(part.indirect);
    }
    return whole;
  }

  Prefix prefix() {
    return requireNonNull(target.prefix());
  }

  /**
   * Whether a range of prefixes lists it, or parts of it. Such keys move as the traffic changes.
   */
  boolean isListedByRange() {
    return direct.stream().anyMatch(sighting -> sighting.query().isRange());
  }

  /** For each query, the sum of what it lists. */
  Collection<Sighting> totals() {
    return direct.stream()
        .collect(Collectors.toMap(Sighting::queryNumber, one -> one, Sighting::plus, TreeMap::new))
        .values();
  }

  /** Whether the query's total is that of the target, and not of some keys or traffic inside it. */
  boolean isMeasuredWholeBy(long query) {
    return direct.stream()
            .filter(one -> one.queryNumber() == query)
            .filter(one -> one.query().key().size() == target.fields().size())
            .filter(one -> one.target().passesWhole(one.query().filter()))
            .mapToDouble(one -> partOfTarget(one.target()))
            .sum()
        >= 1;
  }

  /** One query's keys do not overlap, and powers of two add up exactly. */
  private double partOfTarget(Target key) {
    if (target.covers(key)) {
      return Math.scalb(1.0, prefix().length() - requireNonNull(key.prefix()).length());
    }
    return key.equals(target) ? 1 : 0;
  }

  /** Its traffic in the other's unit, by the query that sees most of it. */
  Optional<Sighting> sizeBeside(Sighting other) {
    return totals().stream()
        .filter(other::isComparableTo)
        .max(Comparator.comparingDouble(Sighting::estimate));
  }

  /** The most of a wider key's traffic that it explains. */
  double mostOf(Sighting wide) {
    return sizeBeside(wide)
        .map(Sighting::upper)
        .orElseGet(() -> wide.mostExplainedBy(totals().stream().map(Sighting::bound)));
  }

  Stream<IncidentAlert> directAlerts() {
    return direct.stream().flatMap(sighting -> sighting.alerts().stream());
  }

  Stream<IncidentAlert> alerts() {
    return Stream.concat(
        directAlerts(),
        indirect.stream()
            .flatMap(sighting -> sighting.alerts().stream())
            .map(alert -> alert.toBuilder().setIndirect(true).build()));
  }

  /** Of its first alert; empty if it has raised none. */
  OptionalLong sinceEpoch() {
    return alerts().mapToLong(IncidentAlert::getSinceEpoch).min();
  }
}
