package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.highwater.aggregation.window.UnsavedPanes;
import org.highwater.core.answer.Answer;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.time.TimeBudget;
import org.jspecify.annotations.Nullable;

/**
 * The merged epochs of one window that wait for earlier ones. A backlog's epochs are merged side by
 * side, but each answer counts the panes before it. So consecutive ones are answered in one task
 * and proposed together, as a group commit, of which the log keeps none after one that it refuses.
 */
final class WindowQueue {
  /** A proposal takes no further answer beyond about this size. */
  private static final int PROPOSAL_BYTES = 1 << 20;

  private static final int BYTES_PER_KEY = 100;

  private static final class Waiting {
    final Merge merge;
    final int revision;
    final Function<UnsavedPanes, Optional<Answer>> answer;
    final CompletableFuture<Integer> proposed = new CompletableFuture<>();

    /** When the epoch that it follows was last being merged. */
    long awaitedMs;

    Waiting(Merge merge, int revision, Function<UnsavedPanes, Optional<Answer>> answer) {
      this.merge = merge;
      this.revision = revision;
      this.answer = answer;
      awaitedMs = merge.host.clock().monotonicMs();
    }
  }

  private final long query;
  private final List<Waiting> waiting = new ArrayList<>();

  /** The first of the answers that are being made or proposed. */
  private @Nullable Waiting busyWith;

  WindowQueue(long query) {
    this.query = query;
  }

  /** Completes with the number of answers that were proposed, once the log has decided. */
  CompletableFuture<Integer> add(
      Merge merge, int revision, Function<UnsavedPanes, Optional<Answer>> answer) {
    Waiting added = new Waiting(merge, revision, answer);
    waiting.add(added);
    waiting.sort(Comparator.comparingLong(each -> each.merge.request.getEpoch()));
    return added.proposed;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /**
   * @param isMerging by epoch, whether a merge of it runs here
   */
  void tick(LongPredicate isMerging, long nowMs) {
    waiting.removeIf(each -> each.merge.isStopped() || each.proposed.isDone());
    if (waiting.contains(busyWith)) {
      return;
    }
    for (Waiting each : waiting) {
      long earlier = each.merge.request.getFollowsEpoch();
      AnswerLog.Published latest = each.merge.host.log().latest(query, earlier);
      if (latest != null && latest.revision() >= awaitedRevision(each)) {
        answerFrom(each);
        return;
      } else if (isMerging.test(earlier)) {
        each.awaitedMs = nowMs;
      } else if (nowMs - each.awaitedMs > TimeBudget.PAUSE_TOLERANCE_MS) {
        each.proposed.complete(0);
      }
    }
  }

  private int awaitedRevision(Waiting by) {
    return by.merge.request.getFollowsRevisionsOrThrow(query);
  }

  private void answerFrom(Waiting first) {
    List<Waiting> run = new ArrayList<>(List.of(first));
    for (Waiting each : waiting) {
      if (each.merge.request.getFollowsEpoch() == run.getLast().merge.request.getEpoch()
          && awaitedRevision(each) == run.getLast().revision
          && each.merge.catalog.equals(first.merge.catalog)) {
        run.add(each);
      }
    }
    busyWith = first;
    first.merge.run(
        () -> first.merge.offer(answers(run)),
        decided ->
            decided.whenCompleteAsync(
                (count, failure) -> {
                  if (failure == null) {
                    run.subList(0, count).forEach(each -> each.proposed.complete(1));
                    first.proposed.complete(0);
                  } else {
                    first.proposed.completeExceptionally(failure);
                  }
                },
                first.merge.host.owner()));
  }

  private static List<Answer> answers(List<Waiting> run) {
    List<Answer> answers = new ArrayList<>();
    UnsavedPanes earlier = new UnsavedPanes();
    for (long bytes = 0; answers.size() < run.size() && bytes < PROPOSAL_BYTES; ) {
      Answer answer = run.get(answers.size()).answer.apply(earlier).orElse(null);
      if (answer == null) {
        break;
      }
      answers.add(answer);
      bytes += requireNonNull(answer.pane()).content().length;
      bytes += (long) BYTES_PER_KEY * answer.keys().size();
    }
    return answers;
  }
}
