package org.highwater.agent.classify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers different sets of filters from 0. A <em>row</em> has a bit for each filter. */
final class FilterSets {
  private final Map<BitSet, Integer> numbers = new HashMap<>();
  private final List<BitSet> rows = new ArrayList<>();

  /** So many rows, each with the filters that leave the field free. */
  static BitSet[] free(List<? extends List<?>> constraints, int count) {
    BitSet free = new BitSet();
    for (int filter = 0; filter < constraints.size(); filter++) {
      free.set(filter, constraints.get(filter).isEmpty());
    }
    BitSet[] rows = new BitSet[count];
    Arrays.setAll(rows, unused -> (BitSet) free.clone());
    return rows;
  }

  /** The caller may change the row afterwards. */
  int numberOf(BitSet row) {
    Integer number = numbers.get(row);
    if (number == null) {
      number = rows.size();
      rows.add((BitSet) row.clone());
      numbers.put(rows.get(number), number);
    }
    return number;
  }

  int[] numbersOf(BitSet[] some) {
    return Arrays.stream(some).mapToInt(this::numberOf).toArray();
  }

  BitSet get(int number) {
    return rows.get(number);
  }

  int size() {
    return rows.size();
  }
}
