package org.highwater.core.query;

import java.util.OptionalLong;

/** A query has a number inside the system, and the id {@code q-<number>} outside it. */
public final class QueryIds {
  private QueryIds() {}

  public static String of(long number) {
    return "q-" + number;
  }

  /** Empty if no query could have this id. */
  public static OptionalLong number(String id) {
    return id.matches("q-[1-9][0-9]{0,17}")
        ? OptionalLong.of(Long.parseLong(id.substring(2)))
        : OptionalLong.empty();
  }
}
