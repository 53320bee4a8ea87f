package org.highwater.lab.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * The acknowledged queries of a finished run, and every answer that was read. The simulation and
 * the clients of real processes each fill one. It passes no judgement itself.
 */
public class AnswerHistory {
  /** When the run stopped waiting for answers and revisions. */
  public final long endMs;

  public final Map<String, AcknowledgedQuery> queries = new LinkedHashMap<>();

  /** Every text that was read under each name. There should be one. */
  public final Map<AnswerName, List<PublishedAnswer>> texts = new LinkedHashMap<>();

  public AnswerHistory(long endMs) {
    this.endMs = endMs;
  }

  public final void add(PublishedAnswer answer) {
    texts.computeIfAbsent(answer.name, none -> new ArrayList<>(1)).add(answer);
  }

  /** Null if it was never read. */
  public @Nullable PublishedAnswer answer(AnswerName name) {
    List<PublishedAnswer> read = texts.get(name);
    return read == null ? null : read.get(0);
  }

  /** Every text of every revision of the acknowledged queries. */
  public Stream<PublishedAnswer> answers() {
    return texts.values().stream()
        .flatMap(List::stream)
        .filter(answer -> queries.containsKey(answer.name.query()));
  }

  public NavigableMap<Long, List<PublishedAnswer>> answersByEpoch() {
    return answers()
        .collect(Collectors.groupingBy(a -> a.name.epoch(), TreeMap::new, Collectors.toList()));
  }

  public AcknowledgedQuery queryOf(PublishedAnswer answer) {
    return requireNonNull(queries.get(answer.name.query()));
  }

  /** The version of its query that the answer should be for. */
  public AcknowledgedQuery.Version versionOf(PublishedAnswer answer) {
    return queryOf(answer).versionIn(answer.name.epoch());
  }

  /** The last revision of the answer that had been read by then. */
  public PublishedAnswer revisedBy(PublishedAnswer answer, long atMs) {
    PublishedAnswer next = answer(answer.name.withRevision(answer.name.revision() + 1));
    return next == null || next.firstReadMs > atMs ? answer : revisedBy(next, atMs);
  }

  public PublishedAnswer lastRevision(PublishedAnswer answer) {
    return revisedBy(answer, Long.MAX_VALUE);
  }

  /** How long after their close a coordinator had shown all of these answers. */
  public long waitMs(List<PublishedAnswer> answers, String coordinator) {
    return answers.stream()
        .mapToLong(answer -> answer.readAtMs.getOrDefault(coordinator, endMs) - answer.closeMs())
        .max()
        .orElseThrow();
  }

  /** The revisions 0 that are owed, by epoch. */
  public NavigableMap<Long, List<AnswerName>> due() {
    NavigableMap<Long, List<AnswerName>> due = new TreeMap<>();
    for (AcknowledgedQuery query : queries.values()) {
      for (long e = query.firstEpoch(); e <= Math.min(query.lastEpoch(), lastEpoch()); e++) {
        if (!wasGivenUp(query, e)) {
          due.computeIfAbsent(e, none -> new ArrayList<>()).add(new AnswerName(query.id(), e, 0));
        }
      }
    }
    return due;
  }

  /** Gives the action each epoch's due answers that were read, if there are any. */
  public void forEachAnsweredEpoch(BiConsumer<Long, List<PublishedAnswer>> action) {
    due()
        .forEach(
            (epoch, names) -> {
              List<PublishedAnswer> answers =
                  names.stream().map(this::answer).filter(Objects::nonNull).toList();
              if (!answers.isEmpty()) {
                action.accept(epoch, answers);
              }
            });
  }

  /** The last epoch whose deadline passed within the run. */
  public final long lastEpoch() {
    return Epochs.at(endMs - Epochs.DEADLINE_MS) - 1;
  }

  /** Whether an operator gave up that answer by forcing a start. */
  boolean wasGivenUp(AcknowledgedQuery query, long epoch) {
    return false;
  }
}
