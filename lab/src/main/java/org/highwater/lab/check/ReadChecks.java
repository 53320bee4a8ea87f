package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.History;
import org.highwater.lab.history.PublishedAnswer;

/** Checks that no read of an answer, a history or a {@code latest} misses what was read before. */
final class ReadChecks {
  private final History history;
  private final Findings findings;
  private final Map<String, List<PublishedAnswer>> firstRevisions;

  ReadChecks(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    firstRevisions =
        history
            .answers()
            .filter(answer -> answer.name.revision() == 0)
            .collect(Collectors.groupingBy(answer -> answer.name.query()));
  }

  void run() {
    checkReads();
    history.calls(Ask.LATEST).stream()
        .filter(call -> List.of(200, 404, 410).contains(call.status()))
        .forEach(this::checkLatest);
    history.replied(Ask.HISTORY).forEach(this::checkHistory);
  }

  private void checkReads() {
    Map<String, PublishedAnswer> byPath = new HashMap<>();
    history.texts.forEach((name, texts) -> byPath.put(name.toString(), texts.get(0)));
    for (Call read : history.calls(Ask.READ)) {
      PublishedAnswer known = byPath.get(read.subject());
      if (known != null
          && known.firstReadMs <= read.sentMs()
          && read.receivedMs() < known.closeMs() + QueryChecks.RETENTION_MS) {
        findings.check(
            Promise.NO_FALSE_404,
            read.status() != 404
                && (read.status() != 410
                    || history.forcedStarts.mayBeLost(known, read.receivedMs())),
            "%s said %d for %s at %d, %d ms after it was read elsewhere",
            read.coordinator(),
            read.status(),
            read.subject(),
            read.sentMs(),
            read.sentMs() - known.firstReadMs);
        findings.check(
            Promise.FINAL,
            read.status() != 200 || read.requiredReply().asLong() == known.digest,
            "%s gave another text for %s",
            read.coordinator(),
            read.subject());
      }
    }
  }

  /** It may pass over newer answers only while the newest of them still lacks a switch. */
  private void checkLatest(Call call) {
    PublishedAnswer newest =
        readBefore(call).max(Comparator.comparingLong(a -> a.name.epoch())).orElse(null);
    if (newest == null) {
      return;
    }
    long beforeMs = call.sentMs() - 1;
    PublishedAnswer given =
        call.status() == 200 ? history.answer(call.requiredReply().asLong()) : null;
    findings.check(
        Promise.LATEST,
        given != null
            && (history.revisedBy(given, beforeMs) == given
                || history.forcedStarts.mayBeLost(
                    history.revisedBy(given, beforeMs), call.receivedMs()))
            && (given.name.epoch() >= newest.name.epoch()
                || !history
                    .revisedBy(newest, beforeMs)
                    .contributors
                    .containsAll(history.run.honest())),
        "%s gave %s at %d, after %s had been read",
        call.coordinator(),
        given == null ? call.status() : given.name,
        call.sentMs(),
        newest.name);
  }

  private void checkHistory(Call call) {
    JsonNode reply = call.requiredReply();
    Set<Long> given =
        reply.findValues("epoch").stream().map(JsonNode::asLong).collect(Collectors.toSet());
    long fromEpoch = requireNonNull(call.request()).asLong();
    long nextPage = reply.path("next_epoch").asLong(Long.MAX_VALUE);
    List<Long> absent =
        readBefore(call)
            .map(answer -> answer.name.epoch())
            .filter(epoch -> fromEpoch <= epoch && epoch < nextPage && !given.contains(epoch))
            .toList();
    findings.check(
        Promise.HISTORY,
        absent.isEmpty(),
        "%s left %s out of the history of %s at %d",
        call.coordinator(),
        absent,
        call.subject(),
        call.sentMs());
  }

  private Stream<PublishedAnswer> readBefore(Call call) {
    return firstRevisions.getOrDefault(call.subject(), List.of()).stream()
        .filter(answer -> answer.firstReadMs < call.sentMs())
        .filter(answer -> !history.forcedStarts.mayBeLost(answer, call.receivedMs()));
  }
}
