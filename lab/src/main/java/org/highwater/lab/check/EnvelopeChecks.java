package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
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

  private final Replay traffic;
  private final NavigableMap<Long, List<PublishedAnswer>> byEpoch;

  /** Each version's envelopes as the lists gave them, by the epoch from which they hold. */
  private final Map<VersionName, NavigableMap<Long, Envelope>> listed = new HashMap<>();

  /** For each epoch, the traffic of the queries that have a degraded answer in it. */
  private final Map<Long, Map<String, Demand>> degradedDemands = new HashMap<>();

  /** An envelope never shrinks within a version, but each new version is given its own. */
  private record VersionName(String query, int number) {}

  /** An envelope, and when a client first had it. */
  private record Known(Envelope envelope, long sinceMs) {}

  EnvelopeChecks(History history, Conditions conditions, Findings findings) {
    this.history = history;
    this.conditions = conditions;
    this.findings = findings;
    traffic = Replay.of(Workload.parse(history.run.workload()));
    byEpoch = history.answersByEpoch();
  }

  void run() {
    checkLists();
    checkCover();
  }

  /** A window is inside the envelope only if all its epochs are. Call this after {@link #run}. */
  Optional<String> objectionToDegraded(PublishedAnswer answer) {
    AcknowledgedQuery query = history.queryOf(answer);
    long epoch = answer.name.epoch();
    Demand demand =
        requireNonNull(degradedDemands.computeIfAbsent(epoch, this::ofDegraded).get(query.id()));
    Envelope envelope = inForce(query, epoch);
    if (!demand.isInside(envelope)
        || answer.reports.byEpoch().headMap(epoch).keySet().stream()
            .anyMatch(e -> !demands(e, List.of(query)).get(0).isInside(inForce(query, e)))) {
      return Optional.empty();
    }
    return Optional.of(
        "(%s, from %s) in %s had %s of %s"
            .formatted(
                query.name(),
                answer.contributors,
                conditions.describe(epoch),
                demand,
                describe(envelope)));
  }

  private Map<String, Demand> ofDegraded(long epoch) {
    List<AcknowledgedQuery> degraded =
        requireNonNull(byEpoch.get(epoch)).stream()
            .filter(answer -> answer.status.equals("degraded"))
            .map(history::queryOf)
            .distinct()
            .toList();
    List<Demand> demands = demands(epoch, degraded);
    return IntStream.range(0, degraded.size())
        .boxed()
        .collect(Collectors.toMap(i -> degraded.get(i).id(), demands::get));
  }

  private void checkLists() {
    Map<VersionName, Known> largest = new HashMap<>();
    history.queries.forEach(
        (id, query) ->
            largest.put(
                new VersionName(id, 1),
                new Known(query.first().envelope(), query.acknowledgedMs())));
    for (Call edit : history.replied(Ask.EDIT)) {
      JsonNode saved = edit.requiredReply();
      largest.putIfAbsent(
          new VersionName(saved.path("id").asText(), saved.path("version").asInt()),
          new Known(History.envelopeOf(saved), edit.receivedMs()));
    }
    for (Call list : history.replied(Ask.LIST)) {
      for (JsonNode query : list.requiredReply().path("queries")) {
        String id = query.path("id").asText();
        if (!history.queries.containsKey(id) || !query.has("envelope")) {
          continue;
        }
        VersionName version = new VersionName(id, query.path("version").asInt(1));
        Envelope envelope = History.envelopeOf(query);
        Known known = largest.computeIfAbsent(version, _ -> new Known(envelope, list.receivedMs()));
        listed
            .computeIfAbsent(version, none -> new TreeMap<>())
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
          largest.put(version, new Known(envelope, list.receivedMs()));
        }
      }
    }
  }

  private void checkCover() {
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
              List<Demand> demands = demands(epoch, queries);
              long count =
                  IntStream.range(0, queries.size())
                      .filter(i -> !demands.get(i).isInside(queries.get(i).first().envelope()))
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

  private List<Demand> demands(long epoch, List<AcknowledgedQuery> queries) {
    return Demand.of(
        traffic,
        new SavedLists(history).contents(),
        epoch,
        history.run.honest(),
        queries.stream().map(query -> query.versionIn(epoch).query()).toList());
  }

  private Envelope inForce(AcknowledgedQuery query, long epoch) {
    AcknowledgedQuery.Version version = query.versionIn(epoch);
    Map.Entry<Long, Envelope> grown =
        listed
            .getOrDefault(
                new VersionName(query.id(), version.number()), Collections.emptyNavigableMap())
            .floorEntry(epoch);
    return grown == null ? version.envelope() : version.envelope().raisedTo(grown.getValue());
  }

  private static boolean covers(Envelope larger, Envelope smaller) {
    return larger.total() >= smaller.total() && larger.busiestSwitch() >= smaller.busiestSwitch();
  }

  private static String describe(Envelope envelope) {
    return "%.0f in total and %.0f at one switch"
        .formatted(envelope.total(), envelope.busiestSwitch());
  }
}
