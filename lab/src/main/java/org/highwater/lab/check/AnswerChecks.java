package org.highwater.lab.check;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.AnswerName;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Sighting;
import org.highwater.lab.history.History;
import org.highwater.lab.history.PublishedAnswer;
import org.highwater.lab.history.SavedLists;

/** Checks when and from which cluster answers were read, and every stream against every other. */
final class AnswerChecks {
  private final History history;
  private final Findings findings;

  AnswerChecks(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  void run() {
    history.unreadable.forEach(text -> findings.check(Promise.FORM, false, "no answer: %s", text));
    history.answers().forEach(this::checkTime);
    checkListVersions();
    checkClusters();
    checkStreams();
  }

  private void checkListVersions() {
    SavedLists lists = new SavedLists(history);
    for (PublishedAnswer answer : history.answers().toList()) {
      if (!history.versionOf(answer).query().listNames().isEmpty()) {
        int version = lists.versionIn(answer.name.epoch());
        Map<String, Integer> stated = answer.parse().lists();
        findings.check(
            Promise.LIST_EPOCH,
            stated.equals(Map.of(SavedLists.NAME, version)),
            "%s is by %s, and not by version %d",
            answer.name,
            stated,
            version);
      }
    }
  }

  private void checkTime(PublishedAnswer answer) {
    AnswerName name = answer.name;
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
    for (Sighting seen : longest) {
      findings.check(
          Promise.STREAM,
          digests.add(seen.digest()),
          "%s repeats %s",
          seen.reader(),
          describe(seen));
    }
    for (String reader : history.attempts(Ask.FOLLOW).keySet()) {
      checkStream(
          reader,
          withoutLost(history.streams.getOrDefault(reader, List.of())),
          longest.stream().filter(seen -> isFollowedBy(reader, seen)).toList());
    }
  }

  private boolean isFollowedBy(String reader, Sighting seen) {
    PublishedAnswer answer = history.answer(seen.digest());
    return !reader.startsWith(Sighting.ONLY)
        || (answer != null && reader.equals(Sighting.ONLY + answer.name.query()));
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

  private void checkStream(String reader, List<Sighting> stream, List<Sighting> longest) {
    int owed = 0;
    for (int i = 0; i < longest.size(); i++) {
      PublishedAnswer answer = history.answer(longest.get(i).digest());
      if (answer != null && answer.firstReadMs < history.endMs - Epochs.DEADLINE_MS) {
        owed = i + 1;
      }
    }
    for (int i = 0; i < stream.size(); i++) {
      Sighting seen = stream.get(i);
      Sighting other = i < longest.size() ? longest.get(i) : null;
      if (other == null
          || seen.digest() != other.digest()
          || !seen.eventId().equals(other.eventId())) {
        findings.check(
            Promise.STREAM,
            false,
            "%s read %s where the longest stream has %s",
            reader,
            describe(seen),
            other == null ? "no more" : describe(other));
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
