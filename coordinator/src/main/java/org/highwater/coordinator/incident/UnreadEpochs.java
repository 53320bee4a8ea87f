package org.highwater.coordinator.incident;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.highwater.core.catalog.AnswerLog.Published;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.IncidentAlert;
import org.highwater.state.model.StreamEntry;
import org.jspecify.annotations.Nullable;

/** The epochs whose attacks must be worked out, because they have new answers or new alerts. */
final class UnreadEpochs {
  /** Reading so many positions of the stream from disk takes a few milliseconds. */
  private static final int PAGE = 2_048;

  /** An hour, which is how long answers are kept by default. */
  private static final int MAX_EPOCHS = 720;

  /**
   * A short outage's backlog is published within seconds. After this long, an attack that goes on
   * needs its follow-ups more than the order of its epochs. Chosen by hand.
   */
  static final long ORDER_MS = 30_000;

  /** An epoch with the revisions of its answers that belong together, by query. */
  record Whole(long epoch, Map<Long, Published> revisions) {
    /** Null if the query has no answer. */
    byte @Nullable [] read(AnswerState answers, long query) {
      Published chosen = revisions.get(query);
      return chosen == null
          ? answers.readLatest(query, epoch)
          : answers.read(query, epoch, chosen.revision());
    }
  }

  private final ClusterState state;

  /** An alert from before this was an earlier leader's to record. */
  private final long lookBackEpoch;

  private final NavigableMap<Long, Long> newsAtMs = new TreeMap<>();
  private Set<IncidentAlert> seenAlerts = Set.of();
  private long position;

  // The latest run of epochs that this leader saw published, each before the next one closed.
  private long timelyFromEpoch;
  private long timelyThroughEpoch = -1;

  /**
   * @param fromEpoch the first that an earlier leader may not have saved
   */
  UnreadEpochs(ClusterState state, long fromEpoch, long nowMs) {
    this.state = state;
    position = state.answers().lastPosition();
    long recentEpoch =
        Math.min(state.firstUnpublishedEpoch(), state.answers().highestEpoch())
            - IncidentTracker.REOPEN_EPOCHS;
    // A backlog may have been published just before this leader began to record.
    long recentMs = nowMs - (long) IncidentTracker.REOPEN_EPOCHS * Epochs.LENGTH_MS;
    lookBackEpoch =
        state.answers().epochsWrittenSince(recentMs).stream().reduce(recentEpoch, Math::min);
    addAll(
        Math.max(fromEpoch, state.answers().oldestEpoch()), state.answers().highestEpoch(), nowMs);
  }

  private void addAll(long first, long last, long nowMs) {
    LongStream.rangeClosed(Math.max(first, last - MAX_EPOCHS), last)
        .forEach(epoch -> newsAtMs.putIfAbsent(epoch, nowMs));
  }

  /**
   * Returns the oldest first. An epoch's answers are published one by one, and so are its
   * revisions. Read in between, a flood's /24 would lack the host that explains it, and be a second
   * attack. So an epoch is held back while an answer is due, and while its answers have different
   * switches and a revision may still be on its way.
   *
   * <p>After an outage the newest epoch is published first. Which incident an attack continues
   * depends on what came before, so an epoch also waits until the rules have read the earlier ones.
   * Epochs that came in time are no backlog, and a rule that has not read one has a slow
   * destination.
   *
   * @param matters whether a query's new answers can change an incident
   */
  List<Whole> take(KnownAlerts known, LongPredicate matters, long nowMs) {
    AnswerState answers = state.answers();
    Set<IncidentAlert> alerts =
        known.all().stream()
            .map(alert -> alert.toBuilder().clearResolvedEpoch().build())
            .collect(Collectors.toSet());
    long lastPosition = answers.lastPosition();
    long highest = answers.highestEpoch();
    alerts.stream()
        .filter(alert -> !seenAlerts.contains(alert))
        .mapToLong(IncidentAlert::getSinceEpoch)
        .min()
        .ifPresent(since -> addAll(Math.max(since, lookBackEpoch), highest, nowMs));
    seenAlerts = alerts;
    position = Math.max(position, alerts.isEmpty() ? lastPosition : answers.goneThroughPosition());
    while (position < lastPosition) {
      List<StreamEntry> page = answers.entriesAfter(position, PAGE).orElse(List.of());
      if (page.isEmpty()) {
        break;
      }
      page.stream()
          .filter(entry -> matters.test(entry.query()))
          .forEach(entry -> newsAtMs.put(entry.epoch(), nowMs));
      position = page.getLast().position();
    }
    if (highest > timelyThroughEpoch
        && nowMs < Epochs.closeMs(highest + 1)
        && state.latestOfAll(known.queries(), highest).isPresent()) {
      timelyFromEpoch = highest == timelyThroughEpoch + 1 ? timelyFromEpoch : highest;
      timelyThroughEpoch = highest;
    }
    long awaitedEpoch = firstAwaitedBy(known);
    List<Whole> ready = new ArrayList<>();
    newsAtMs.forEach(
        (epoch, atMs) ->
            state
                .latestOfAll(known.queries(), epoch)
                .filter(all -> haveSameSwitches(all) || nowMs - atMs >= Epochs.REVISION_MS)
                .filter(all -> epoch <= awaitedEpoch || nowMs - atMs >= ORDER_MS)
                .ifPresent(all -> ready.add(new Whole(epoch, all))));
    ready.forEach(whole -> newsAtMs.remove(whole.epoch()));
    return ready;
  }

  private long firstAwaitedBy(KnownAlerts known) {
    return known.awaitedEpochs().entrySet().stream()
        .filter(
            awaited ->
                state
                    .queries()
                    .find(awaited.getKey())
                    .filter(query -> query.planned().isActiveIn(awaited.getValue()))
                    .isPresent())
        .mapToLong(Map.Entry::getValue)
        .map(epoch -> epoch < timelyFromEpoch ? epoch : Math.max(epoch, timelyThroughEpoch + 1))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static boolean haveSameSwitches(Map<Long, Published> answers) {
    return answers.values().stream().map(Published::contributors).distinct().count() <= 1;
  }
}
