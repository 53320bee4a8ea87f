package org.highwater.coordinator.alert;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The early notices of the last few epochs, which each rule reads at its own pace. Thread-safe. */
final class Notices {
  /** By then its answer has been published, and raises the alert itself. */
  private static final int KEPT_EPOCHS = 3;

  /** Proof that a key has passed its threshold in an epoch that has no answer yet. */
  record Notice(long epoch, List<String> keyParts, double lower, double threshold) {}

  private record Name(long epoch, List<String> keyParts) {}

  private final Map<Long, Map<Name, Notice>> byQuery = new HashMap<>();

  /** Returns whether it is news. No rule could follow more keys than are kept. */
  synchronized boolean add(long query, Notice notice) {
    Map<Name, Notice> held = byQuery.computeIfAbsent(query, none -> new LinkedHashMap<>());
    return held.size() < KEPT_EPOCHS * AlertTracker.MAX_KEYS
        && held.putIfAbsent(new Name(notice.epoch(), notice.keyParts()), notice) == null;
  }

  /** In the order in which they came. */
  synchronized List<Notice> of(long query) {
    return List.copyOf(byQuery.getOrDefault(query, Map.of()).values());
  }

  synchronized void expire(long presentEpoch) {
    for (Map<Name, Notice> held : byQuery.values()) {
      held.keySet().removeIf(name -> name.epoch() <= presentEpoch - KEPT_EPOCHS);
    }
    byQuery.values().removeIf(Map::isEmpty);
  }
}
