package org.highwater.lab.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Entry.Delivery;
import org.highwater.lab.history.History;
import org.highwater.lab.history.PublishedAnswer;

/**
 * Checks the clients' one alert rule, and what their webhook received, against the answers of the
 * rule's query. That query's key is one field, and its hold-down is one epoch.
 */
final class AlertChecks {
  /** An answer that was read less than this before the rule's removal need not have been seen. */
  private static final long EVALUATED_WITHIN_MS = 10_000;

  /** One key's alert, from its firing to its end. */
  private static final class Incident {
    final JsonNode firing;
    long resolvedMs = Long.MAX_VALUE;

    Incident(JsonNode firing) {
      this.firing = firing;
    }

    long sinceEpoch() {
      return firing.path("since_epoch").asLong();
    }

    /** After an outage a newer answer can come first, and its alert then stands for the older. */
    boolean standsFor(PublishedAnswer answer) {
      return Epochs.closeMs(sinceEpoch()) <= Math.max(answer.closeMs(), answer.firstReadMs)
          && resolvedMs >= answer.closeMs();
    }
  }

  private final History history;
  private final Findings findings;
  private final Map<String, List<Incident>> byKey = new HashMap<>();

  AlertChecks(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  void run() {
    Call added = history.replied(Ask.ADD_RULE).stream().findFirst().orElse(null);
    if (added == null) {
      return;
    }
    long removedMs =
        history.calls(Ask.REMOVE_RULE).stream().mapToLong(Call::sentMs).min().orElse(history.endMs);
    checkRuleKept(added, removedMs);
    // A forced start ends every alert, and those of a revoked coordinator are another cluster's.
    if (history.forcedStarts.isEmpty()) {
      String query = added.requiredReply().path("query").asText();
      List<PublishedAnswer> answers =
          history.answers().filter(answer -> answer.name.query().equals(query)).toList();
      checkOrder(answers.stream().map(answer -> answer.cluster).collect(Collectors.toSet()));
      int forEpochs = added.requiredReply().path("for_epochs").asInt();
      byKey.forEach(
          (key, all) -> all.forEach(one -> checkTrue(key, one, answers, forEpochs, removedMs)));
      checkFired(answers, added.receivedMs(), forEpochs, removedMs);
    }
  }

  private void checkRuleKept(Call added, long removedMs) {
    String id = added.requiredReply().path("id").asText();
    List<Call> lists = history.replied(Ask.RULES);
    for (Call list : lists) {
      boolean isListed = list.requiredReply().findValuesAsText("id").contains(id);
      if (added.receivedMs() < list.sentMs() && list.receivedMs() < removedMs) {
        findings.check(Promise.RULE_KEPT, isListed, "%s", list);
      } else if (list == lists.getLast() && removedMs < list.sentMs()) {
        findings.check(Promise.RULE_KEPT, !isListed, "at the end, %s", list);
      }
    }
  }

  private void checkOrder(Set<String> clusters) {
    Map<String, JsonNode> byId = new HashMap<>();
    for (Delivery delivery : history.deliveries) {
      JsonNode alert = delivery.alert();
      if (!clusters.contains(alert.path("cluster").asText())) {
        continue;
      }
      JsonNode first = byId.putIfAbsent(alert.path("id").asText(), alert);
      if (first != null) {
        findings.check(
            Promise.ALERT_ORDER,
            Stream.of("incident", "state", "key")
                .allMatch(f -> first.path(f).equals(alert.path(f))),
            "%s has the id of %s",
            alert,
            first);
      } else {
        checkTurn(delivery);
      }
    }
    byKey.values().stream()
        .map(List::getLast)
        .forEach(
            last ->
                findings.check(
                    Promise.ALERT_ORDER,
                    last.resolvedMs != Long.MAX_VALUE,
                    "%s never ended",
                    last.firing));
  }

  private void checkTurn(Delivery delivery) {
    JsonNode alert = delivery.alert();
    String key = alert.path("key").valueStream().map(JsonNode::asText).findFirst().orElse("");
    Incident open =
        byKey.getOrDefault(key, List.of()).stream()
            .filter(incident -> incident.resolvedMs == Long.MAX_VALUE)
            .findAny()
            .orElse(null);
    if (alert.path("state").asText().equals("firing")) {
      findings.check(Promise.ALERT_ORDER, open == null, "%s came while its key was firing", alert);
      byKey.computeIfAbsent(key, none -> new ArrayList<>()).add(new Incident(alert));
    } else {
      boolean isFiring =
          open != null && open.firing.path("incident").equals(alert.path("incident"));
      findings.check(Promise.ALERT_ORDER, isFiring, "%s was not firing", alert);
      if (open != null) {
        open.resolvedMs = delivery.atMs();
      }
    }
  }

  private void checkTrue(
      String key, Incident incident, List<PublishedAnswer> answers, int forEpochs, long removedMs) {
    long since = incident.sinceEpoch();
    findings.check(
        Promise.ALERT_TRUE,
        isListedThroughout(key, answers, since, forEpochs),
        "the answers do not support %s",
        incident.firing);
    if (incident.resolvedMs < removedMs) {
      findings.check(
          Promise.ALERT_TRUE,
          answers.stream()
              .filter(a -> a.name.epoch() > since && a.closeMs() <= incident.resolvedMs)
              .anyMatch(answer -> !keysOf(answer).contains(key)),
          "%s ended at %d, while every answer listed it",
          incident.firing,
          incident.resolvedMs);
    }
  }

  /** Only an answer that is ok and has every switch is sure to raise a key. */
  private void checkFired(List<PublishedAnswer> answers, long addedMs, int forEpochs, long endMs) {
    List<PublishedAnswer> sure =
        answers.stream()
            .filter(a -> a.status.equals("ok") && a.contributors.containsAll(history.run.honest()))
            .filter(a -> Epochs.startMs(a.name.epoch()) > addedMs)
            .filter(a -> a.firstReadMs < endMs - EVALUATED_WITHIN_MS)
            .toList();
    for (PublishedAnswer answer : sure) {
      long last = answer.name.epoch();
      for (String key : keysOf(answer)) {
        if (isListedThroughout(key, sure, last - forEpochs + 1, forEpochs)) {
          findings.check(
              Promise.ALERT_FIRES,
              byKey.getOrDefault(key, List.of()).stream().anyMatch(one -> one.standsFor(answer)),
              "%s lists %s, which was not firing",
              answer.name,
              key);
        }
      }
    }
  }

  private static boolean isListedThroughout(
      String key, List<PublishedAnswer> answers, long fromEpoch, int epochs) {
    return LongStream.range(fromEpoch, fromEpoch + epochs)
        .allMatch(
            epoch ->
                answers.stream().anyMatch(a -> a.name.epoch() == epoch && keysOf(a).contains(key)));
  }

  private static List<String> keysOf(PublishedAnswer answer) {
    return answer.parse().keys().stream()
        .map(listed -> listed.key().getFirst().toString())
        .toList();
  }
}
