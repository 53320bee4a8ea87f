package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.History;

/** Checks what is shown of the prefix list, a switch's name, tokens and the audit log. */
final class ChangeChecks {
  /** How long a coordinator that is in contact may take to hear that a token was revoked. */
  private static final long REVOKED_WITHIN_MS = 1_000;

  /** The clients read no more of the audit log than this. */
  private static final int AUDIT_ENTRIES = 10_000;

  private final History history;
  private final Conditions conditions;
  private final Findings findings;

  ChangeChecks(History history, Conditions conditions, Findings findings) {
    this.conditions = conditions;
    this.history = history;
    this.findings = findings;
  }

  void run() {
    check(
        Ask.PUT_LIST,
        Ask.SHOW_LIST,
        (sent, shown) ->
            sent.path("entries").equals(shown.path("entries"))
                && sent.at("/columns/limit").equals(shown.at("/columns/limit")));
    check(
        Ask.NAME_SWITCH,
        Ask.SHOW_NAME,
        (sent, shown) -> sent.at("/names/0").equals(shown.at("/devices/0/name")));
    history.calls(Ask.READ_WITH_TOKEN).forEach(this::checkToken);
    history.calls(Ask.WRITE_WITH_TOKEN).forEach(this::checkToken);
    history.replied(Ask.AUDIT).forEach(this::checkAudit);
  }

  /** One client issues a token, uses it, revokes it and uses it again, one step after another. */
  private void checkToken(Call use) {
    if (use.status() == 0 || use.status() == 503) {
      return;
    }
    long revokedMs =
        history.replied(Ask.REVOKE_TOKEN).stream()
            .filter(call -> call.requiredReply().path("id").asText().equals(use.subject()))
            .mapToLong(Call::receivedMs)
            .min()
            .orElse(Long.MAX_VALUE);
    boolean isRevoked = revokedMs <= use.sentMs();
    if (!isRevoked
        || use.ask() == Ask.WRITE_WITH_TOKEN
        || (use.sentMs() > revokedMs + REVOKED_WITHIN_MS
            && conditions.majority(revokedMs, use.receivedMs()).contains(use.coordinator()))) {
      findings.check(Promise.TOKENS, isRevoked == (use.status() == 401), "%s", use);
    }
  }

  /** The logs are read one after another, so each may be longer than the first. */
  private void checkAudit(Call audit) {
    List<JsonNode> entries = entriesOf(audit);
    List<JsonNode> first = entriesOf(history.replied(Ask.AUDIT).getFirst());
    Set<String> words =
        entries.stream()
            .flatMap(entry -> Stream.of(entry.path("subject").asText().split("[^\\w-]+")))
            .collect(Collectors.toSet());
    List<String> absent =
        history.queries.values().stream()
            .filter(query -> !history.forcedStarts.mayBeLost(query, audit.receivedMs()))
            .map(AcknowledgedQuery::id)
            .filter(id -> entries.size() < AUDIT_ENTRIES && !words.contains(id))
            .toList();
    boolean agrees = Collections.indexOfSubList(entries, first) == 0;
    findings.check(
        Promise.AUDIT,
        agrees && absent.isEmpty(),
        "the log of %s %s the first, and lacks %s",
        audit.coordinator(),
        agrees ? "agrees with" : "differs from",
        absent);
  }

  private static List<JsonNode> entriesOf(Call audit) {
    return audit.requiredReply().path("entries").valueStream().toList();
  }

  private void check(Ask change, Ask show, BiPredicate<JsonNode, JsonNode> agree) {
    for (Call shown : history.calls(show)) {
      history.calls(change).stream()
          .filter(call -> call.sentMs() <= shown.sentMs())
          .reduce((earlier, later) -> later)
          .filter(last -> last.status() / 100 == 2 && shown.status() == 200)
          .ifPresent(
              last ->
                  findings.check(
                      Promise.CHANGE_KEPT,
                      agree.test(requireNonNull(last.request()), shown.requiredReply()),
                      "%s at %s at %d does not show the change that was acknowledged at %d",
                      show,
                      shown.coordinator(),
                      shown.sentMs(),
                      last.receivedMs()));
    }
  }
}
