package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.History;
import org.highwater.lab.history.PublishedAnswer;

/**
 * Checks what is still promised for an epoch that an outage excuses from the deadline and its
 * contributors.
 */
final class OutageChecks {
  /** An overdue answer may wait this long for the switches' backlog, and then has a deadline. */
  private static final long OVERDUE_WITHIN_MS = 10_000 + Epochs.DEADLINE_MS;

  private final History history;
  private final Conditions conditions;
  private final Findings findings;

  OutageChecks(History history, Conditions conditions, Findings findings) {
    this.history = history;
    this.conditions = conditions;
    this.findings = findings;
  }

  void run() {
    history.forEachAnsweredEpoch(
        (epoch, answers) -> {
          checkOverdue(epoch, answers);
          checkNewQueries(epoch, answers);
          checkQueriesWithLists(epoch, answers);
        });
  }

  /** The time counts from the first return of a majority that then lasts. */
  private void checkOverdue(long epoch, List<PublishedAnswer> answers) {
    if (!conditions.owingDeadline(epoch).isEmpty()) {
      return;
    }
    long closeMs = Epochs.closeMs(epoch);
    long readMs = answers.stream().mapToLong(answer -> answer.firstReadMs).max().orElseThrow();
    conditions.outages().stream()
        .mapToLong(Conditions.Outage::readyMs)
        .filter(readyMs -> readyMs >= closeMs && readyMs < history.run.endMs() - OVERDUE_WITHIN_MS)
        .filter(readyMs -> !conditions.majority(readyMs + 1, readyMs + OVERDUE_WITHIN_MS).isEmpty())
        .min()
        .ifPresent(
            backMs ->
                findings.check(
                    Promise.OVERDUE,
                    readMs - backMs <= OVERDUE_WITHIN_MS,
                    "%s: read %d ms after the majority was back",
                    conditions.describe(epoch),
                    readMs - backMs));
  }

  /**
   * A switch that ends up in every older query's answer lost no report: it can only lack the plan.
   */
  private void checkNewQueries(long epoch, List<PublishedAnswer> answers) {
    DeviceSet inAllOlder =
        answers.stream()
            .filter(answer -> history.queryOf(answer).firstEpoch() < epoch)
            .map(this::lastContributors)
            .reduce(DeviceSet::intersect)
            .orElse(null);
    for (PublishedAnswer answer : answers) {
      AcknowledgedQuery query = history.queryOf(answer);
      if (inAllOlder == null || query.firstEpoch() != epoch) {
        continue;
      }
      DeviceSet owed = inAllOlder;
      for (long e = Epochs.at(query.requestedMs()); e <= epoch; e++) {
        owed = owed.intersect(conditions.healthySwitches(e));
      }
      DeviceSet absent = owed.minus(lastContributors(answer));
      findings.check(
          Promise.NEW_QUERY,
          absent.isEmpty(),
          "%s: %s, acknowledged at %d, never got %s",
          conditions.describe(epoch),
          query.id(),
          query.acknowledgedMs(),
          absent);
    }
  }

  /** Likewise, one that ends up in every other query's answer can only lack the list. */
  private void checkQueriesWithLists(long epoch, List<PublishedAnswer> answers) {
    Map<Boolean, List<PublishedAnswer>> byUse =
        answers.stream()
            .collect(
                Collectors.partitioningBy(
                    answer -> !history.versionOf(answer).query().listNames().isEmpty()));
    DeviceSet owed =
        requireNonNull(byUse.get(false)).stream()
            .map(this::lastContributors)
            .reduce(DeviceSet::intersect)
            .orElse(DeviceSet.EMPTY);
    for (PublishedAnswer answer : requireNonNull(byUse.get(true))) {
      DeviceSet absent = owed.minus(lastContributors(answer));
      // A change is made up to two epochs before its first.
      for (long e = epoch - 2; e <= epoch; e++) {
        absent = absent.intersect(conditions.healthySwitches(e));
      }
      findings.check(
          Promise.LIST_SWITCHES,
          absent.isEmpty(),
          "%s: %s never got %s",
          conditions.describe(epoch),
          answer.name,
          absent);
    }
  }

  private DeviceSet lastContributors(PublishedAnswer answer) {
    return history.lastRevision(answer).contributors;
  }
}
