package org.highwater.core.query;

import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A set of whole numbers, held as disjoint ranges so that it can span 32 bits. */
public final class NumberSet {
  /** From the first number of each range to its last. */
  private final TreeMap<Long, Long> ranges = new TreeMap<>();

  public static NumberSet of(List<WideRange> ranges) {
    NumberSet set = new NumberSet();
    ranges.forEach(range -> set.add(range.low(), range.high()));
    return set;
  }

  /** Sorted, and with gaps between them. */
  public List<WideRange> ranges() {
    return ranges.entrySet().stream()
        .map(range -> new WideRange(range.getKey(), range.getValue()))
        .toList();
  }

  /** Adds nothing if {@code low} is above {@code high}. */
  public NumberSet add(long low, long high) {
    if (low <= high) {
      long first = low;
      long last = high;
      for (var touching = ranges.floorEntry(last + 1);
          touching != null && touching.getValue() >= first - 1;
          touching = ranges.floorEntry(last + 1)) {
        first = Math.min(first, touching.getKey());
        last = Math.max(last, touching.getValue());
        ranges.remove(touching.getKey());
      }
      ranges.put(first, last);
    }
    return this;
  }

  /** The other numbers from 0 to {@code max}. */
  public NumberSet complement(long max) {
    NumberSet others = new NumberSet();
    long next = 0;
    for (var range : ranges.entrySet()) {
      others.add(next, range.getKey() - 1);
      next = range.getValue() + 1;
    }
    return others.add(next, max);
  }

  public NumberSet intersection(NumberSet other, long max) {
    NumberSet lacking = complement(max);
    other.complement(max).forEachRange(lacking::add);
    return lacking.complement(max);
  }

  /** Whether it holds every number from 0 to {@code max}. */
  public boolean covers(long max) {
    return ranges.getOrDefault(0L, -1L) >= max;
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public void forEachRange(BiConsumer<Long, Long> action) {
    ranges.forEach(action);
  }
}
