package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.highwater.core.answer.Answer;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/** The log of a {@link LocalMerge}. It takes whatever it is offered, and keeps it in memory. */
final class LocalLog implements AnswerLog {
  /** By epoch and then by query, every revision. */
  private final Map<Long, Map<Long, List<Answer>>> answers = new ConcurrentHashMap<>();

  long keysOnDisk = Long.MAX_VALUE;
  private long openEpoch;
  private Catalog catalog = Catalog.EMPTY;

  /** Takes this epoch's answers from now on, and forgets those that it had. */
  void open(long epoch, Catalog then) {
    openEpoch = epoch;
    catalog = then;
    answers.put(epoch, new ConcurrentHashMap<>());
  }

  /** Of the open epoch, by query. */
  Map<Long, Answer> newestAnswers() {
    return requireNonNull(answers.get(openEpoch)).values().stream()
        .map(List::getLast)
        .collect(Collectors.toMap(Answer::query, answer -> answer));
  }

  private List<Answer> revisions(long query, long epoch) {
    return answers.getOrDefault(epoch, Map.of()).getOrDefault(query, List.of());
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public boolean caughtUp() {
    return true;
  }

  @Override
  public boolean inTouch() {
    return true;
  }

  @Override
  public long keysOnDisk() {
    return keysOnDisk;
  }

  @Override
  public long firstUnpublishedEpoch(long query) {
    return revisions(query, openEpoch).isEmpty() ? openEpoch : openEpoch + 1;
  }

  @Override
  public @Nullable Published latest(long query, long epoch) {
    List<Answer> all = revisions(query, epoch);
    return all.isEmpty()
        ? null
        : new Published(all.getLast().revision(), all.getLast().contributorsOfLastEpoch());
  }

  @Override
  public @Nullable Answer answer(long query, long epoch, int revision) {
    return revisions(query, epoch).stream()
        .filter(each -> each.revision() == revision)
        .findAny()
        .orElse(null);
  }

  @Override
  public byte @Nullable [] pane(long query, long epoch, int revision) {
    List<Answer> all = revisions(query, epoch);
    return revision < all.size() ? requireNonNull(all.get(revision).pane()).content() : null;
  }

  @Override
  public CompletableFuture<Void> propose(List<Answer> offered, Catalog madeBy) {
    Map<Long, List<Answer>> ofEpoch = requireNonNull(answers.get(openEpoch));
    offered.forEach(
        answer ->
            ofEpoch.computeIfAbsent(answer.query(), _ -> new CopyOnWriteArrayList<>()).add(answer));
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void yieldLead() {}
}
