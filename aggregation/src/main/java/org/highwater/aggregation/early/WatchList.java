package org.highwater.aggregation.early;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.core.early.EarlySettings;
import org.highwater.wire.message.EarlyTuning;

/**
 * Re-tunes the local thresholds of one epoch. A key that is about to pass is <em>watched</em>:
 * every switch then reports all that it has of it. A key that has passed is reported no more.
 *
 * <p>Watching takes up to a message from each switch in each interval, and each change one to each
 * switch. So keys that grow slowly, or that had a notice in the last epoch, share a fixed number of
 * messages. Only a new flood is watched after those are spent.
 */
final class WatchList {

  /** A key is watched from so long before it is expected to pass, and dropped at twice that. */
  static final int LEAD_MS = 1_000;

  /** They take the coordinators about a second of processor time in all. */
  private static final int ROUTINE_MESSAGES = 32_000;

  /** Of all queries together, of each kind. It bounds the message that every switch is sent. */
  private static final int MAX_KEYS = 2 * EarlySettings.MAX_WATCHED_KEYS;

  /** In a larger fleet, a key that only a few switches report is left to its usual thresholds. */
  private static final int SMALL_FLEET = 100;

  private static final int FEW_SWITCHES = 3;

  private final long epoch;
  private final int switches;

  /** By query number. */
  private final Map<Long, Set<ByteString>> provenBefore;

  private Map<KeyProgress, Long> watchedSinceMs = Map.of();
  private long messages;
  private EarlyTuning tuning = EarlyTuning.getDefaultInstance();

  WatchList(long epoch, int switches, Map<Long, Set<ByteString>> provenBefore) {
    this.epoch = epoch;
    this.switches = switches;
    this.provenBefore = provenBefore;
  }

  EarlyTuning tuning() {
    return tuning;
  }

  /** Call it once in each interval. Returns whether the watched keys have changed. */
  boolean retune(Collection<QueryProgress> queries, long nowMs) {
    review(nowMs);
    Map<KeyProgress, Long> next = new HashMap<>();
    queries.stream()
        .flatMap(query -> candidatesOf(query, nowMs).stream())
        .sorted(byPrecedence(nowMs))
        .limit(MAX_KEYS)
        .forEach(key -> next.put(key, watchedSinceMs.getOrDefault(key, nowMs)));
    boolean changed = !next.keySet().equals(watchedSinceMs.keySet());
    watchedSinceMs = next;
    messages += (changed ? switches : 0) + (next.isEmpty() ? 0 : switches);
    tuning = describe(queries);
    return changed;
  }

  boolean isEmpty() {
    return watchedSinceMs.isEmpty();
  }

  private void review(long nowMs) {
    watchedSinceMs.forEach(
        (key, sinceMs) -> {
          if (nowMs - sinceMs > LEAD_MS + EarlySettings.intervalMs(switches)) {
            key.trustCredit();
          }
        });
  }

  private List<KeyProgress> candidatesOf(QueryProgress query, long nowMs) {
    query.rising.removeIf(key -> !key.passesWithin(2 * LEAD_MS, nowMs));
    return query.rising.stream()
        .filter(key -> switches <= SMALL_FLEET || key.switches() > FEW_SWITCHES)
        .filter(key -> messages < ROUTINE_MESSAGES || isNewFlood(query, key, nowMs))
        .sorted(byPrecedence(nowMs))
        .limit(EarlySettings.MAX_WATCHED_KEYS)
        .toList();
  }

  /** A flood would pass from nothing in 2 s. The pace is noisy, so a watched one is given 4 s. */
  private boolean isNewFlood(QueryProgress query, KeyProgress key, long nowMs) {
    int withinMs = (watchedSinceMs.containsKey(key) ? 4 : 2) * LEAD_MS;
    return key.pacePerMs(nowMs) * withinMs >= key.needed
        && !provenBefore.getOrDefault(query.query.number(), Set.of()).contains(key.key);
  }

  /** The fastest first. A watched key counts double, so that equal ones do not take turns. */
  private Comparator<KeyProgress> byPrecedence(long nowMs) {
    return Comparator.comparingDouble(
        key -> (watchedSinceMs.containsKey(key) ? -2 : -1) * key.pacePerMs(nowMs) / key.needed);
  }

  private EarlyTuning describe(Collection<QueryProgress> queries) {
    EarlyTuning.Builder all = EarlyTuning.newBuilder();
    int room = MAX_KEYS;
    for (QueryProgress query : queries) {
      EarlyTuning.Keys.Builder keys = EarlyTuning.Keys.newBuilder();
      query.rising.stream()
          .filter(watchedSinceMs::containsKey)
          .forEach(key -> keys.addWatched(key.key));
      query.proven.reversed().stream()
          .limit(Math.min(room, EarlySettings.MAX_WATCHED_KEYS))
          .forEach(keys::addProven);
      room -= keys.getProvenCount();
      if (keys.getWatchedCount() + keys.getProvenCount() > 0) {
        all.setEpoch(epoch).addQueries(keys.setEntry(query.query.entryId()));
      }
    }
    return messages > 0 ? all.setEpoch(epoch).build() : all.build();
  }
}
