package org.highwater.coordinator.admit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.highwater.core.query.Prefix;

/** A filter's prefixes, sorted so that a long list costs little more to search than a short one. */
final class PrefixSet {
  /** None inside another, so only the last that starts at or before an address can hold it. */
  private final List<Prefix> outermost = new ArrayList<>();

  PrefixSet(List<Prefix> prefixes) {
    Comparator<Prefix> byStart = (a, b) -> compare(a, b.v6(), b.high(), b.low());
    for (Prefix prefix :
        prefixes.stream().sorted(byStart.thenComparingInt(Prefix::length)).toList()) {
      if (!contains(prefix.v6(), prefix.high(), prefix.low())) {
        outermost.add(prefix);
      }
    }
  }

  boolean contains(boolean v6, long high, long low) {
    int before = -1;
    int after = outermost.size();
    while (after - before > 1) {
      int middle = (before + after) >>> 1;
      if (compare(outermost.get(middle), v6, high, low) <= 0) {
        before = middle;
      } else {
        after = middle;
      }
    }
    return before >= 0 && outermost.get(before).contains(v6, high, low);
  }

  private static int compare(Prefix prefix, boolean v6, long high, long low) {
    if (prefix.v6() != v6) {
      return v6 ? -1 : 1;
    }
    return prefix.high() != high
        ? Long.compareUnsigned(prefix.high(), high)
        : Long.compareUnsigned(prefix.low(), low);
  }
}
