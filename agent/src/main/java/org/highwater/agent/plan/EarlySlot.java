package org.highwater.agent.plan;

import java.util.List;
import org.highwater.core.early.EarlySettings;
import org.highwater.core.plan.PlannedQuery;

/** A query that gives early notices, as a switch runs it. */
public record EarlySlot(PlannedQuery query, EarlySettings settings) {

  static List<EarlySlot> among(List<PlannedQuery> queries) {
    return queries.stream()
        .filter(PlannedQuery::givesNotices)
        .map(query -> new EarlySlot(query, EarlySettings.of(query.query(), query.envelope())))
        .toList();
  }
}
