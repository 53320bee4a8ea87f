package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.History;

/** Checks submissions, offers, edits, cancels and lists against each other. */
final class QueryChecks {
  /**
   * From the guarantees. The checker keeps its own copy, so that a change to the product cannot
   * loosen it.
   */
  private static final long FIRST_EPOCH_WITHIN_MS = 10_000;

  /** How long a cancelled query and its answers must be kept. */
  static final long RETENTION_MS = 3_600_000;

  private final History history;
  private final Conditions conditions;
  private final Findings findings;

  QueryChecks(History history, Conditions conditions, Findings findings) {
    this.conditions = conditions;
    this.history = history;
    this.findings = findings;
  }

  void run() {
    Set<String> refused = new HashSet<>();
    history
        .attempts(Ask.SUBMIT)
        .forEach(
            (name, attempts) -> {
              History.firstReply(attempts, 201).ifPresent(saved -> checkRetries(saved, attempts));
              if (History.firstReply(attempts, 201).isEmpty()
                  && History.firstReply(attempts, 422).isPresent()) {
                refused.add(name);
              }
            });
    for (AcknowledgedQuery query : history.queries.values()) {
      checkFirstEpoch(query.id(), query.firstEpoch(), query.requestedMs(), query.acknowledgedMs());
    }
    history.attempts(Ask.EDIT).values().forEach(this::checkEdit);
    history.replied(Ask.EXPLAIN_OFFER).forEach(this::checkOffer);
    history.attempts(Ask.CANCEL).forEach(this::checkCancel);
    for (Call list : history.calls(Ask.LIST)) {
      if (list.status() == 200) {
        checkList(list, refused);
      }
    }
  }

  private void checkRetries(Call saved, List<Call> attempts) {
    String id = saved.requiredReply().path("id").asText();
    findings.check(
        Promise.QUERY_KEPT,
        requireNonNull(history.queries.get(id)).name().equals(saved.subject()),
        "%s was given to both %s and %s",
        id,
        history.queries.get(id).name(),
        saved.subject());
    checkSameOutcome(saved, attempts);
  }

  /** A refusal is final too, so no request may have both outcomes. */
  private void checkSameOutcome(Call saved, List<Call> attempts) {
    for (Call retry : attempts) {
      if (retry != saved && (retry.status() == saved.status() || retry.status() == 422)) {
        findings.check(
            Promise.IDEMPOTENT,
            retry.requiredReply().equals(saved.reply()),
            "%s got %s at %s, but %s said %d %s",
            saved.subject(),
            saved.reply(),
            saved.coordinator(),
            retry.coordinator(),
            retry.status(),
            retry.reply());
      }
    }
  }

  private void checkEdit(List<Call> attempts) {
    Call saved = History.firstReply(attempts, 200).orElse(null);
    if (saved == null) {
      return;
    }
    JsonNode reply = saved.requiredReply();
    checkSameOutcome(saved, attempts);
    long fromEpoch = reply.path("from_epoch").asLong();
    checkFirstEpoch(saved.subject(), fromEpoch, attempts.get(0).sentMs(), saved.receivedMs());
    for (Call list : history.replied(Ask.LIST)) {
      for (JsonNode listed : list.requiredReply().path("queries")) {
        if (list.sentMs() > saved.receivedMs() && listed.path("id").equals(reply.path("id"))) {
          findings.check(
              Promise.QUERY_KEPT,
              listed.path("version").asInt() >= reply.path("version").asInt(),
              "%s listed %s at %d, after version %s",
              list.coordinator(),
              listed,
              list.sentMs(),
              reply.path("version"));
        }
      }
    }
  }

  /** Another client may have taken the room, and each epoch brings new traffic. */
  private void checkOffer(Call explained) {
    long refusedMs =
        history.calls(Ask.SUBMIT).stream()
            .filter(call -> call.subject().equals(explained.subject()))
            .mapToLong(Call::sentMs)
            .min()
            .orElseThrow();
    long epoch = Epochs.at(refusedMs);
    boolean wasRoomTaken =
        Stream.of(Ask.SUBMIT, Ask.EDIT)
            .flatMap(ask -> history.calls(ask).stream())
            .filter(call -> call.status() != 422)
            .anyMatch(
                call -> call.sentMs() <= explained.receivedMs() && call.receivedMs() > refusedMs);
    if (!wasRoomTaken
        && epoch == Epochs.at(explained.receivedMs())
        && !conditions.isStormy(epoch)) {
      findings.check(
          Promise.OFFER,
          explained.requiredReply().path("verdict").asText().equals("fits"),
          "%s: %s offered %s, and then said %s",
          conditions.describe(epoch),
          explained.coordinator(),
          explained.request(),
          explained.reply());
    }
  }

  private void checkFirstEpoch(String what, long epoch, long requestedMs, long acknowledgedMs) {
    long startMs = Epochs.startMs(epoch);
    findings.check(
        Promise.FIRST_EPOCH,
        startMs >= requestedMs && startMs <= acknowledgedMs + FIRST_EPOCH_WITHIN_MS,
        "%s starts at %d; it was asked for at %d and acknowledged at %d",
        what,
        startMs,
        requestedMs,
        acknowledgedMs);
  }

  private void checkCancel(String id, List<Call> attempts) {
    long closed = Epochs.at(attempts.get(0).sentMs()) - 1;
    for (Call call : attempts) {
      if (call.status() == 200) {
        long last = call.requiredReply().path("last_epoch").asLong();
        long agreed = requireNonNull(history.queries.get(id)).lastEpoch();
        findings.check(
            Promise.LAST_EPOCH,
            last >= closed && last == agreed,
            "%s ends with %d at %s; the first reply said %d, and %d had closed",
            id,
            last,
            call.coordinator(),
            agreed,
            closed);
      }
      findings.check(
          Promise.NO_FALSE_404,
          call.status() != 404,
          "%s did not know %s at %d",
          call.coordinator(),
          id,
          call.sentMs());
    }
  }

  private void checkList(Call list, Set<String> refused) {
    Map<String, JsonNode> listed = new HashMap<>();
    Map<String, List<String>> idsByName = new HashMap<>();
    for (JsonNode query : list.requiredReply().path("queries")) {
      String id = query.path("id").asText();
      listed.put(id, query);
      idsByName.computeIfAbsent(query.path("name").asText(), none -> new ArrayList<>()).add(id);
    }
    for (String name : refused) {
      findings.check(
          Promise.REFUSAL, !idsByName.containsKey(name), "%s was refused, and is listed", name);
    }
    for (AcknowledgedQuery query : history.queries.values()) {
      if (query.acknowledgedMs() < list.sentMs()
          && !history.forcedStarts.mayBeLost(query, list.receivedMs())
          && list.receivedMs() - RETENTION_MS < query.cancelledMs()) {
        JsonNode found = listed.get(query.id());
        findings.check(
            Promise.QUERY_KEPT,
            found != null && agrees(query, found, list.sentMs()),
            "%s listed %s as %s at %d",
            list.coordinator(),
            query.id(),
            found,
            list.sentMs());
        List<String> ids = idsByName.getOrDefault(query.name(), List.of());
        findings.check(Promise.IDEMPOTENT, ids.size() <= 1, "%s became %s", query.name(), ids);
      }
    }
  }

  private static boolean agrees(AcknowledgedQuery query, JsonNode listed, long atMs) {
    boolean ended = listed.hasNonNull("last_epoch");
    return listed.path("name").asText().equals(query.name())
        && listed.path("first_epoch").asLong() == query.firstEpoch()
        && (ended || query.cancelledMs() >= atMs)
        && (!ended
            || query.cancelledMs() == Long.MAX_VALUE
            || listed.get("last_epoch").asLong() == query.lastEpoch());
  }
}
