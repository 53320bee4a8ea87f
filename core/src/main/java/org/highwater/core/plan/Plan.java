package org.highwater.core.plan;

import java.util.List;

/**
 * Everything that switches must measure, for every epoch from {@code validFromEpoch} on.
 *
 * <p>A cancelled query stays in the plan until its answers are past revising, so that a switch that
 * is catching up still measures it. When it leaves, {@code validFromEpoch} rises above its last
 * epoch: the plan holds exactly the queries with {@code lastEpoch >= validFromEpoch}.
 *
 * @param version rises with every change, and is never below the Unix millisecond of that change,
 *     so that a new or restored cluster's plans supersede an earlier cluster's
 * @param baseVersion the version at which this cluster was formed or restored; a switch with an
 *     older plan needs the whole plan, not the changes
 * @param secret seeds the hashes that all switches must agree on
 * @param switches how many are enrolled
 * @param queries by rising number
 */
public record Plan(
    long version,
    long baseVersion,
    long validFromEpoch,
    long secret,
    int switches,
    List<PlannedQuery> queries) {
  public static final Plan NONE = new Plan(0, 0, 0, 0, 0, List.of());

  public Plan {
    queries = List.copyOf(queries);
  }

  public List<PlannedQuery> activeIn(long epoch) {
    return queries.stream().filter(query -> query.isActiveIn(epoch)).toList();
  }
}
