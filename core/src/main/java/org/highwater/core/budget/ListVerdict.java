package org.highwater.core.budget;

import java.util.Map;
import java.util.Optional;

/**
 * What admission makes of a new version of a prefix list.
 *
 * @param objection why the standing queries would not fit with it; empty if they would
 * @param roomLeft with that version; empty if it adds so little that it needs no room
 * @param costs by number, what its users would then need of the coordinators' budgets
 */
public record ListVerdict(
    Optional<Objection> objection, Optional<Cost> roomLeft, Map<Long, Cost> costs) {
  public static final ListVerdict CHEAP =
      new ListVerdict(Optional.empty(), Optional.empty(), Map.of());

  /** The number of a query that the version would break, and a sentence that says how. */
  public record Objection(long query, String detail) {}
}
