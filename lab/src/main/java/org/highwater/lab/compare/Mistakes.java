package org.highwater.lab.compare;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.core.query.Query;
import org.highwater.lab.oracle.Truth;

/**
 * How a list of keys does against the query's own epsilon. Keys inside the band count neither way.
 *
 * @param due keys above the band
 * @param missed those of them that are not listed
 * @param wrongly keys below the band that are listed
 */
record Mistakes(long due, long missed, long wrongly) {
  static final Mistakes NONE = new Mistakes(0, 0, 0);

  /** The truth must have been asked about the listed keys. */
  static Mistakes of(Query query, Truth truth, Collection<List<Object>> listed) {
    Set<List<Object>> keys = new HashSet<>(listed);
    List<List<Object>> due = truth.keysAbove(1 + query.epsilon());
    double least = (1 - query.epsilon()) * truth.threshold();
    return new Mistakes(
        due.size(),
        due.stream().filter(key -> !keys.contains(key)).count(),
        keys.stream().filter(key -> requireNonNull(truth.values().get(key)) < least).count());
  }

  /**
   * A distinct count cannot be scaled up from a packet sample, so a sampler is given the cut-off
   * that turns out best in hindsight, afresh in each epoch. No operator could do as well.
   */
  static Mistakes atBestCutOff(Query query, Truth truth, Map<List<Object>, Long> seen) {
    Mistakes now = of(query, truth, List.of());
    Mistakes best = now;
    Map<Long, List<List<Object>>> byCount = new TreeMap<>(Comparator.reverseOrder());
    seen.forEach((key, count) -> byCount.computeIfAbsent(count, c -> new ArrayList<>()).add(key));
    for (List<List<Object>> next : byCount.values()) {
      Mistakes alone = of(query, truth, next);
      now = now.plus(new Mistakes(0, alone.missed - alone.due, alone.wrongly));
      best = now.missed + now.wrongly < best.missed + best.wrongly ? now : best;
    }
    return best;
  }

  Mistakes plus(Mistakes other) {
    return new Mistakes(due + other.due, missed + other.missed, wrongly + other.wrongly);
  }
}
