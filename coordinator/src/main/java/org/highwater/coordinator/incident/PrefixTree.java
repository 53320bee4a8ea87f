package org.highwater.coordinator.incident;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.highwater.core.query.Prefix;

/** Steps in the binary tree of prefixes. */
final class PrefixTree {
  private PrefixTree() {}

  /** Splits items that are sorted by address into those under each prefix of this length. */
  static <T> Collection<List<T>> split(List<T> items, Function<T, Prefix> prefixOf, int length) {
    return items.stream()
        .collect(
            Collectors.groupingBy(
                item -> prefixOf.apply(item).withLength(length),
                LinkedHashMap::new,
                Collectors.toList()))
        .values();
  }

  /** Every other address of both families: the siblings of the prefix and of its ancestors. */
  static List<Prefix> allBut(Prefix prefix) {
    List<Prefix> others = new ArrayList<>(List.of(new Prefix(!prefix.v6(), 0, 0, 0)));
    for (int length = 1; length <= prefix.length(); length++) {
      int bit = (prefix.v6() ? 128 : 32) - length;
      long high = prefix.high() ^ (bit >= 64 ? 1L << (bit - 64) : 0);
      long low = prefix.low() ^ (bit < 64 ? 1L << bit : 0);
      others.add(new Prefix(prefix.v6(), high, low, length));
    }
    return others;
  }
}
