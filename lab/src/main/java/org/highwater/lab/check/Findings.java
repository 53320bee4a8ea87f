package org.highwater.lab.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How often each promise was put to the test, and how it failed. */
public final class Findings {
  private final Map<Promise, Long> checked = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> broken = new EnumMap<>(Promise.class);

  public void check(
      Promise promise, boolean holds, String otherwise, @Nullable Object... arguments) {
    checked.merge(promise, 1L, Long::sum);
    if (!holds) {
      broken
          .computeIfAbsent(promise, none -> new ArrayList<>())
          .add(String.format(Locale.ROOT, otherwise, arguments));
    }
  }

  /** Makes one check of many answers, and keeps the first of their faults. */
  void checkNone(Promise promise, String where, List<String> faults) {
    String first = faults.isEmpty() ? "" : faults.getFirst();
    check(promise, faults.isEmpty(), "%s: %d answers; %s", where, faults.size(), first);
  }

  /** How often each promise was checked, for those that were. */
  public Map<Promise, Long> checked() {
    return checked;
  }

  public Map<Promise, List<String>> broken() {
    return broken;
  }

  /** The first failure of each broken promise, after that promise's name. */
  public List<String> violations() {
    return broken.entrySet().stream()
        .map(failures -> failures.getKey() + ": " + failures.getValue().getFirst())
        .toList();
  }
}
