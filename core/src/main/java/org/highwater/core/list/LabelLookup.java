package org.highwater.core.list;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One version of a list, decoded once for those who resolve many filters against it. A label then
 * takes a binary search. It needs about 150 bytes for each prefix, so switches do not use it.
 * Immutable.
 */
public final class LabelLookup {
  /** Sorted, so that label {@code n} is at {@code n - 1}. */
  private final List<String> labels;

  /**
   * The numbers of the few labels that are not spelt as their {@link VisibleText}, by that text.
   */
  private final Map<String, List<Integer>> oddlySpelt = new HashMap<>();

  private final LabelTable table;

  LabelLookup(PrefixList list) {
    labels = list.labels();
    table = list.table();
    for (int at = 0; at < labels.size(); at++) {
      String visible = VisibleText.of(labels.get(at));
      if (!visible.equals(labels.get(at))) {
        oddlySpelt.computeIfAbsent(visible, _ -> new ArrayList<>()).add(at + 1);
      }
    }
  }

  public LabelTable table() {
    return table;
  }

  /** The numbers of the list's labels among {@link PrefixList#labelsMeantBy} these. */
  public BitSet numbersMeantBy(List<String> written) {
    BitSet numbers = new BitSet();
    for (String label : written) {
      int exact = Collections.binarySearch(labels, label);
      if (exact >= 0) {
        numbers.set(exact + 1);
      } else {
        String visible = VisibleText.of(label);
        int plain = Collections.binarySearch(labels, visible);
        if (plain >= 0) {
          numbers.set(plain + 1);
        }
        oddlySpelt.getOrDefault(visible, List.of()).forEach(numbers::set);
      }
    }
    return numbers;
  }
}
