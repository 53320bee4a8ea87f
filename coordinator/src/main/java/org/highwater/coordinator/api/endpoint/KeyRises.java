package org.highwater.coordinator.api.endpoint;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.time.Epochs;

/**
 * Compares the keys of two answers. It remembers the last minutes' results, since every request
 * asks for the same ones while a router is overdue. Any thread may use it.
 */
final class KeyRises {
  private static final int REMEMBERED_EPOCHS = 3 * Epochs.MAX_REVISABLE_EPOCHS;

  private record Pair(long query, int laterRevision, long earlierEpoch, int earlierRevision) {}

  private final Function<Answer, List<ListedKey>> keysOf;
  private final NavigableMap<Long, Map<Pair, Boolean>> byLaterEpoch = new ConcurrentSkipListMap<>();

  KeyRises(Function<Answer, List<ListedKey>> keysOf) {
    this.keysOf = keysOf;
  }

  /**
   * Whether keeping the earlier answer would hide far more of some key than giving it up would.
   * Twice is chosen by hand, so that keys of like size may come and go.
   */
  boolean anyShowsMore(List<Answer> laterOnes, Answer earlier) {
    byLaterEpoch.headMap(earlier.epoch() - REMEMBERED_EPOCHS).clear();
    List<ListedKey> then = null;
    for (Answer later : laterOnes) {
      Map<Pair, Boolean> known =
          byLaterEpoch.computeIfAbsent(later.epoch(), first -> new ConcurrentHashMap<>());
      Pair pair = new Pair(later.query(), later.revision(), earlier.epoch(), earlier.revision());
      Boolean showsMore = known.get(pair);
      if (showsMore == null) {
        then = then == null ? keysOf.apply(earlier) : then;
        List<ListedKey> now = keysOf.apply(later);
        showsMore =
            greatestExcess(now, then, earlier.threshold())
                > 2 * greatestExcess(then, now, later.threshold());
        known.put(pair, showsMore);
      }
      if (showsMore) {
        return true;
      }
    }
    return false;
  }

  private static double greatestExcess(
      List<ListedKey> keys, List<ListedKey> others, double unlisted) {
    Map<List<Object>, Double> most =
        others.stream().collect(Collectors.toMap(ListedKey::key, ListedKey::upper, Math::max));
    return keys.stream()
        .mapToDouble(
            key ->
                key.lower()
                    - most.getOrDefault(key.key(), requireNonNullElse(key.threshold(), unlisted)))
        .reduce(0, Math::max);
  }
}
