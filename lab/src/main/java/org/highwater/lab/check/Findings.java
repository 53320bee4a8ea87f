package org.highwater.lab.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How often each promise was put to the test, and how it failed. */
final class Findings {
  private final Map<Promise, Long> checked = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> broken = new EnumMap<>(Promise.class);

  void check(Promise promise, boolean holds, String otherwise, @Nullable Object... arguments) {
    checked.merge(promise, 1L, Long::sum);
    if (!holds) {
      broken
          .computeIfAbsent(promise, none -> new ArrayList<>())
          .add(String.format(Locale.ROOT, otherwise, arguments));
    }
  }

  long checked(Promise promise) {
    return checked.getOrDefault(promise, 0L);
  }

  Map<Promise, List<String>> broken() {
    return broken;
  }
}
