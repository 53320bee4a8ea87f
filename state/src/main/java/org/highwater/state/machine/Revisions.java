package org.highwater.state.machine;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog.Published;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.state.message.AnswerHead;
import org.highwater.state.message.SavedAnswers;
import org.highwater.state.store.PaneTable;
import org.jspecify.annotations.Nullable;

/**
 * Decides which offered answers are published, so that a published one never changes. It is a
 * compare-and-set on the revision number: the first offer of revision 0 wins, and revision n + 1 is
 * taken only after n, and only if it has all of n's contributors and at least one more. For a
 * window these are the contributors of its last epoch, and {@link PaneTable} checks the others.
 *
 * <p>For that it remembers the newest revision of every answer in the epochs that are not yet
 * finalized. A finalized epoch takes nothing more. A <em>settled</em> one takes nothing more for a
 * query that keeps a series, whose points are due sooner than a silent switch is given up.
 */
final class Revisions {
  private final ConcurrentNavigableMap<Long, Map<Long, Published>> byEpoch =
      new ConcurrentSkipListMap<>();

  /** For the queries that have an answer; any other still waits for its first epoch. */
  private final Map<Long, Long> firstUnpublished = new ConcurrentHashMap<>();

  /**
   * By their text, the sets of contributors since the last tick. Answers share them, since a set is
   * as large as its highest id, and an outage leaves hundreds of epochs open at once.
   */
  private final Map<String, DeviceSet> recentSets = new HashMap<>();

  private volatile long finalizedBelowEpoch;
  private volatile long settledBelowEpoch;

  Revisions(SavedAnswers saved) {
    finalizedBelowEpoch = saved.getFinalizedBelowEpoch();
    settledBelowEpoch = Math.max(finalizedBelowEpoch, saved.getSettledBelowEpoch());
    firstUnpublished.putAll(saved.getFirstUnpublishedMap());
    List<DeviceSet> sets = saved.getContributorSetsList().stream().map(DeviceSet::parse).toList();
    for (AnswerHead head : saved.getHeadsList()) {
      put(head, sets.get(head.getContributors()));
    }
  }

  /** Null if there is none, or if the epoch is finalized. */
  @Nullable Published latest(long query, long epoch) {
    Map<Long, Published> answers = byEpoch.get(epoch);
    return answers == null ? null : answers.get(query);
  }

  long firstUnpublishedEpoch(PlannedQuery query) {
    long first = firstUnpublished.getOrDefault(query.number(), query.firstEpoch());
    return Math.max(first, finalizedBelowEpoch);
  }

  /** The oldest epoch that any query lacks an answer for; {@code Long.MAX_VALUE} if none ever. */
  long firstUnpublishedEpoch(Plan plan) {
    long oldest = Long.MAX_VALUE;
    for (PlannedQuery query : plan.queries()) {
      long first = firstUnpublishedEpoch(query);
      if (first <= query.lastEpoch()) {
        oldest = Math.min(oldest, first);
      }
    }
    return oldest;
  }

  long finalizedBelowEpoch() {
    return finalizedBelowEpoch;
  }

  long settledBelowEpoch() {
    return settledBelowEpoch;
  }

  /** Whether the answer is the next revision, as defined above. */
  boolean isNext(PlannedQuery query, AnswerHead head, DeviceSet contributors) {
    long firstOpen = query.query().isKept() ? settledBelowEpoch : finalizedBelowEpoch;
    if (head.getEpoch() < firstOpen || !query.isActiveIn(head.getEpoch())) {
      return false;
    }
    Published before = latest(head.getQuery(), head.getEpoch());
    return before == null
        ? head.getRevision() == 0 && head.getEpoch() >= firstUnpublishedEpoch(query)
        : head.getRevision() == before.revision() + 1
            && contributors.isStrictSupersetOf(before.contributors());
  }

  /** Records the answer as the newest. */
  void accept(PlannedQuery query, AnswerHead head, DeviceSet contributors) {
    put(head, contributors);
    long first = firstUnpublishedEpoch(query);
    while (latest(query.number(), first) != null) {
      first++;
    }
    firstUnpublished.put(query.number(), first);
  }

  /** The query gets no answer for any earlier epoch that lacks one. */
  void skipTo(PlannedQuery query, long epoch) {
    firstUnpublished.put(query.number(), Math.max(epoch, firstUnpublishedEpoch(query)));
  }

  /** For epochs that have no answer. Returns whether any of them was closed. */
  boolean reopenFrom(long epoch) {
    boolean wasClosed = epoch < settledBelowEpoch;
    finalizedBelowEpoch = Math.min(finalizedBelowEpoch, epoch);
    settledBelowEpoch = Math.min(settledBelowEpoch, epoch);
    return wasClosed;
  }

  void settleBelow(long epoch) {
    settledBelowEpoch = Math.max(settledBelowEpoch, epoch);
  }

  void finalizeBelow(long epoch) {
    settleBelow(epoch);
    finalizedBelowEpoch = Math.max(finalizedBelowEpoch, epoch);
    byEpoch.headMap(finalizedBelowEpoch).clear();
    recentSets.clear();
    firstUnpublished.values().removeIf(first -> first < finalizedBelowEpoch);
  }

  void saveTo(SavedAnswers.Builder saved) {
    Map<String, Integer> sets = new LinkedHashMap<>();
    for (Map.Entry<Long, Map<Long, Published>> epoch : byEpoch.entrySet()) {
      for (Map.Entry<Long, Published> answer : new TreeMap<>(epoch.getValue()).entrySet()) {
        String contributors = answer.getValue().contributors().toString();
        saved.addHeads(
            AnswerHead.newBuilder()
                .setEpoch(epoch.getKey())
                .setQuery(answer.getKey())
                .setRevision(answer.getValue().revision())
                .setContributors(sets.computeIfAbsent(contributors, set -> sets.size())));
      }
    }
    saved
        .addAllContributorSets(sets.keySet())
        .putAllFirstUnpublished(new TreeMap<>(firstUnpublished))
        .setFinalizedBelowEpoch(finalizedBelowEpoch)
        .setSettledBelowEpoch(settledBelowEpoch > finalizedBelowEpoch ? settledBelowEpoch : 0);
  }

  private void put(AnswerHead head, DeviceSet contributors) {
    DeviceSet shared = recentSets.computeIfAbsent(contributors.toString(), text -> contributors);
    byEpoch
        .computeIfAbsent(head.getEpoch(), epoch -> new ConcurrentHashMap<>())
        .put(head.getQuery(), new Published(head.getRevision(), shared));
  }
}
