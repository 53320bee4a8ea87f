package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the classifier's rows in one array, each distinct row once. */
final class RowTable {
  private final int words;
  private final Map<BitSet, Integer> offsets = new LinkedHashMap<>();

  RowTable(int filters) {
    words = (filters + Long.SIZE - 1) / Long.SIZE;
  }

  int words() {
    return words;
  }

  /** Where the row for this set of filters begins. The set must not change afterwards. */
  int offsetOf(BitSet filters) {
    return offsets.computeIfAbsent(filters, unused -> offsets.size() * words);
  }

  /** A row for each of {@code classes} classes, with the filters that leave the field free. */
  static BitSet[] freeRows(List<? extends List<?>> constraints, int classes) {
    BitSet free = new BitSet();
    for (int filter = 0; filter < constraints.size(); filter++) {
      free.set(filter, constraints.get(filter).isEmpty());
    }
    BitSet[] rows = new BitSet[classes];
    Arrays.setAll(rows, unused -> (BitSet) free.clone());
    return rows;
  }

  int[] offsetsOf(BitSet[] rows) {
    return Arrays.stream(rows).mapToInt(this::offsetOf).toArray();
  }

  long[] build() {
    long[] rows = new long[offsets.size() * words];
    offsets.forEach(
        (filters, offset) -> {
          long[] bits = filters.toLongArray();
          System.arraycopy(bits, 0, rows, offset, bits.length);
        });
    return rows;
  }
}
