package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.plan.Envelope;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.History;
import org.highwater.lab.history.PublishedAnswer;
import org.highwater.lab.history.SavedLists;
import org.highwater.lab.oracle.Demand;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.traffic.Workload;

/**
 * Checks envelopes against the oracle's count of the traffic at all switches, and every degraded
 * answer and revision against the envelope that was in force in its epoch. No fault excuses one,
 * and neither does a storm.
 */
final class EnvelopeChecks {
  /** The promised fraction of first envelopes that cover the traffic before the request. */
  private static final double MIN_COVERED = 0.98;

  /** With fewer queries than this, two in a hundred is too few to tell from chance. */
  private static final int MIN_SAMPLE = 200;

  private final History history;
  private final Conditions conditions;
  private final Findings findings;

  /** Each query's envelopes as the lists gave them, by the epoch from which they hold. */
  private final Map<String, NavigableMap<Long, Envelope>> listed = new HashMap<>();

  /** An envelope, and when a client first had it. */
  private record Known(Envelope envelope, long sinceMs) {}

  EnvelopeChecks(History history, Conditions conditions, Findings findings) {
    this.history = history;
    this.conditions = conditions;
    this.findings = findings;
  }

  void run() {
    Replay traffic = Replay.of(Workload.parse(history.run.workload()));
    checkLists();
    checkCover(traffic);
    Map<Long, List<PublishedAnswer>> byEpoch =
        history
            .answers()
            .collect(Collectors.groupingBy(a -> a.name.epoch(), TreeMap::new, Collectors.toList()));
    byEpoch.forEach((epoch, answers) -> check(traffic, epoch, answers));
  }

  private void check(Replay traffic, long epoch, List<PublishedAnswer> answers) {
    List<AcknowledgedQuery> degraded =
        answers.stream().filter(EnvelopeChecks::isDegraded).map(this::queryOf).distinct().toList();
    List<Demand> demands = demands(traffic, epoch, degraded);
    String when = conditions.describe(epoch);
    for (PublishedAnswer answer : answers) {
      AcknowledgedQuery query = queryOf(answer);
      Demand demand = isDegraded(answer) ? demands.get(degraded.indexOf(query)) : null;
      Envelope envelope = inForce(query, epoch);
      findings.check(
          Promise.ENVELOPE,
          demand == null || !demand.isInside(envelope) || wasOutside(traffic, query, answer),
          "%s: %s (%s, from %s) had %s of %s: %s",
          when,
          answer.name,
          query.name(),
          answer.contributors,
          demand,
          describe(envelope),
          answer.reason);
    }
  }

  /** A window is inside the envelope only if its earlier epochs are too. */
  private boolean wasOutside(Replay traffic, AcknowledgedQuery query, PublishedAnswer answer) {
    return answer.reports.byEpoch().headMap(answer.name.epoch()).keySet().stream()
        .anyMatch(
            epoch ->
                !demands(traffic, epoch, List.of(query)).get(0).isInside(inForce(query, epoch)));
  }

  private void checkLists() {
    Map<String, Known> largest = new HashMap<>();
    history.queries.forEach(
        (id, query) -> largest.put(id, new Known(query.envelope(), query.acknowledgedMs())));
    for (Call list : history.calls(Ask.LIST)) {
      if (list.status() != 200) {
        continue;
      }
      for (JsonNode query : list.requiredReply().path("queries")) {
        String id = query.path("id").asText();
        Known known = largest.get(id);
        if (known == null || !query.has("envelope")) {
          continue;
        }
        Envelope envelope = History.envelopeOf(query);
        listed
            .computeIfAbsent(id, none -> new TreeMap<>())
            .putIfAbsent(query.at("/envelope/from_epoch").asLong(), envelope);
        Envelope owed =
            history.forcedStarts.leftOf(id, known.envelope(), known.sinceMs(), list.receivedMs());
        if (known.sinceMs() < list.sentMs()) {
          findings.check(
              Promise.ENVELOPE_KEPT,
              covers(envelope, owed),
              "%s listed %s with %s at %d, after %s",
              list.coordinator(),
              id,
              envelope,
              list.sentMs(),
              owed);
        }
        if (!covers(owed, envelope)) {
          largest.put(id, new Known(envelope, list.receivedMs()));
        }
      }
    }
  }

  private void checkCover(Replay traffic) {
    if (history.queries.size() < MIN_SAMPLE) {
      return;
    }
    List<String> low = new ArrayList<>();
    history.queries.values().stream()
        .collect(
            Collectors.groupingBy(
                query -> Epochs.at(query.requestedMs()) - 1, TreeMap::new, Collectors.toList()))
        .forEach(
            (epoch, queries) -> {
              List<Demand> demands = demands(traffic, epoch, queries);
              long count =
                  IntStream.range(0, queries.size())
                      .filter(i -> !demands.get(i).isInside(queries.get(i).envelope()))
                      .count();
              low.addAll(Collections.nCopies((int) count, conditions.describe(epoch)));
            });
    findings.check(
        Promise.ENVELOPE_COVERS,
        low.size() <= (1 - MIN_COVERED) * history.queries.size(),
        "%d of %d were lower, after %s",
        low.size(),
        history.queries.size(),
        low.stream()
            .collect(Collectors.groupingBy(when -> when, TreeMap::new, Collectors.counting())));
  }

  private List<Demand> demands(Replay traffic, long epoch, List<AcknowledgedQuery> queries) {
    return Demand.of(
        traffic,
        new SavedLists(history).contents(),
        epoch,
        history.run.honest(),
        queries.stream().map(AcknowledgedQuery::query).toList());
  }

  private Envelope inForce(AcknowledgedQuery query, long epoch) {
    Map.Entry<Long, Envelope> grown =
        listed.getOrDefault(query.id(), Collections.emptyNavigableMap()).floorEntry(epoch);
    return grown == null ? query.envelope() : query.envelope().raisedTo(grown.getValue());
  }

  private static boolean covers(Envelope larger, Envelope smaller) {
    return larger.total() >= smaller.total() && larger.busiestSwitch() >= smaller.busiestSwitch();
  }

  private static String describe(Envelope envelope) {
    return "%.0f in total and %.0f at one switch"
        .formatted(envelope.total(), envelope.busiestSwitch());
  }

  private AcknowledgedQuery queryOf(PublishedAnswer answer) {
    return requireNonNull(history.queries.get(answer.name.query()));
  }

  private static boolean isDegraded(PublishedAnswer answer) {
    return answer.status.equals("degraded");
  }
}
