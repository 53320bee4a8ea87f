package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.AnswerName;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Entry.Sighting;
import org.highwater.lab.history.History;
import org.highwater.lab.history.PublishedAnswer;

/** Checks every reading of an answer against every other: that it exists, and stays as it was. */
final class AnswerChecks {
  private final History history;
  private final Findings findings;

  AnswerChecks(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  void run(Conditions conditions) {
    history.due().forEach((epoch, names) -> checkPresent(names, conditions.describe(epoch)));
    history.texts.forEach(
        (name, texts) ->
            findings.check(
                Promise.FINAL, texts.size() == 1, "%s has %d texts", name, texts.size()));
    history.answers().forEach(this::checkPlace);
    checkClusters();
    checkReads();
    checkStreams();
  }

  private void checkPresent(List<AnswerName> names, String when) {
    for (AnswerName name : names) {
      findings.check(
          Promise.EVERY_EPOCH, history.answer(name) != null, "%s: %s has none", when, name.query());
    }
  }

  private void checkPlace(PublishedAnswer answer) {
    AnswerName name = answer.name;
    AcknowledgedQuery query = history.queries.get(name.query());
    findings.check(
        Promise.LIFETIME,
        name.epoch() >= requireNonNull(query).firstEpoch()
            && (!query.isCancelled() || name.epoch() <= query.lastEpoch()),
        "%s is outside %d to %d",
        name,
        query.firstEpoch(),
        query.lastEpoch());
    findings.check(
        Promise.NOT_EARLY,
        answer.firstReadMs >= answer.closeMs() - Conditions.CLOCK_TOLERANCE_MS,
        "%s was read %d ms before the close",
        name,
        answer.closeMs() - answer.firstReadMs);
    findings.check(
        Promise.PUBLISHED_AT,
        answer.firstReadMs >= answer.publishedAtMs - Conditions.CLOCK_TOLERANCE_MS,
        "%s was read at %d, and says %d",
        name,
        answer.firstReadMs,
        answer.publishedAtMs);
    if (name.revision() > 0) {
      PublishedAnswer before = history.answer(name.withRevision(name.revision() - 1));
      findings.check(
          Promise.REVISIONS,
          before != null && answer.reports.isStrictSupersetOf(before.reports),
          "%s has %s, after %s",
          name,
          answer.contributors,
          before == null ? "none" : before.contributors);
    }
  }

  private void checkClusters() {
    String first = history.answers().map(answer -> answer.cluster).findFirst().orElse("");
    history
        .answers()
        .forEach(
            answer -> {
              String running = history.forcedStarts.clusterAt(answer.publishedAtMs).orElse(first);
              findings.check(
                  Promise.CLUSTER,
                  !answer.cluster.isEmpty() && answer.cluster.equals(running),
                  "%s names cluster '%s', and was published by '%s'",
                  answer.name,
                  answer.cluster,
                  running);
              findings.check(
                  Promise.NO_FALSE_404,
                  !history.forcedStarts.wasForgotten(answer),
                  "%s is not on the disk of a coordinator that served it",
                  answer.name);
            });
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

  /**
   * All readers began at the same epoch, and an id resumes on any coordinator. So each must have
   * read the same events in the same order, up to those that came as the clients stopped.
   */
  private void checkStreams() {
    List<Sighting> longest =
        history.streams.values().stream()
            .map(this::withoutLost)
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of());
    Set<Long> digests = new HashSet<>();
    int owed = 0;
    for (int i = 0; i < longest.size(); i++) {
      Sighting seen = longest.get(i);
      findings.check(
          Promise.STREAM,
          digests.add(seen.digest()),
          "%s repeats %s",
          seen.reader(),
          describe(seen));
      PublishedAnswer answer = history.answer(seen.digest());
      if (answer != null && answer.firstReadMs < history.run.endMs() - Epochs.DEADLINE_MS) {
        owed = i + 1;
      }
    }
    for (String reader : history.attempts(Ask.FOLLOW).keySet()) {
      checkStream(
          reader, withoutLost(history.streams.getOrDefault(reader, List.of())), longest, owed);
    }
  }

  /** A reader that was behind at a forced start never gets these. */
  private List<Sighting> withoutLost(List<Sighting> stream) {
    return stream.stream()
        .filter(
            seen -> {
              PublishedAnswer answer = history.answer(seen.digest());
              return answer == null || !history.forcedStarts.mayBeLost(answer, Long.MAX_VALUE);
            })
        .toList();
  }

  private void checkStream(String reader, List<Sighting> stream, List<Sighting> longest, int owed) {
    for (int i = 0; i < stream.size(); i++) {
      Sighting seen = stream.get(i);
      Sighting other = longest.get(i);
      if (seen.digest() != other.digest() || !seen.eventId().equals(other.eventId())) {
        findings.check(
            Promise.STREAM,
            false,
            "%s read %s where %s read %s",
            reader,
            describe(seen),
            other.reader(),
            describe(other));
        return;
      }
    }
    findings.check(
        Promise.STREAM,
        stream.size() >= owed,
        "%s got %d of %d events",
        reader,
        stream.size(),
        owed);
  }

  private String describe(Sighting seen) {
    PublishedAnswer answer = history.answer(seen.digest());
    return "event %s (%s) from %s at %d"
        .formatted(
            seen.eventId(), answer == null ? "?" : answer.name, seen.coordinator(), seen.atMs());
  }
}
