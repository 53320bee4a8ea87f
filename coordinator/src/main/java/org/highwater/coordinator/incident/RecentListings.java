package org.highwater.coordinator.incident;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * Tells from the answers of the epochs before whether a wider key is the tail of a flood that has
 * fallen under its own threshold. It caches which keys with alerts those answers listed, which are
 * a few hundred for each rule at most.
 */
final class RecentListings {
  /** A tail lasts at most a minute beyond its window, whatever hold-down its rule has. */
  private static final int TAIL_EPOCHS = 12;

  /** Enough for the tail of the longest window. */
  private static final int MAX_EPOCHS = 80;

  private record Key(long query, Target target) {
    static Key of(Sighting sighting) {
      return new Key(sighting.queryNumber(), sighting.target());
    }
  }

  /** The epoch that was used longest ago is first. */
  private final LinkedHashMap<Long, Set<Key>> listed = new LinkedHashMap<>();

  /**
   * Notes an epoch's sightings, and returns the judge of its tails.
   *
   * @param earlier reads the sightings of an epoch that is not remembered
   */
  AttackGrouping.Tails tailsIn(
      long epoch, List<Sighting> sightings, LongFunction<List<Sighting>> earlier) {
    remember(epoch, keysOf(sightings));
    return (wide, unlisted) -> {
      long oldest = epoch - TAIL_EPOCHS - wide.query().windowEpochs();
      for (long before = epoch - 1; before > oldest; before--) {
        Set<Key> keys = listed.get(before);
        keys = keys == null ? keysOf(earlier.apply(before)) : keys;
        remember(before, keys);
        if (keys.contains(Key.of(unlisted))) {
          return true;
        } else if (!wasListed(wide, keys)) {
          return false;
        }
      }
      return false;
    };
  }

  /** A range lists other lengths as a flood fades. */
  private static boolean wasListed(Sighting wide, Set<Key> keys) {
    return keys.contains(Key.of(wide))
        || (wide.query().isRange()
            && keys.stream()
                .filter(key -> key.query() == wide.queryNumber())
                .anyMatch(
                    key ->
                        key.target().covers(wide.target()) || wide.target().covers(key.target())));
  }

  private static Set<Key> keysOf(List<Sighting> sightings) {
    return sightings.stream()
        .filter(sighting -> sighting.isListed() && !sighting.alerts().isEmpty())
        .map(Key::of)
        .collect(Collectors.toSet());
  }

  private void remember(long epoch, Set<Key> keys) {
    listed.putLast(epoch, keys);
    if (listed.size() > MAX_EPOCHS) {
      listed.pollFirstEntry();
    }
  }
}
