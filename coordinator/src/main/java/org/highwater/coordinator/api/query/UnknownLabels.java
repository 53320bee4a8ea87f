package org.highwater.coordinator.api.query;

import java.util.List;
import java.util.stream.Stream;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Query;

/**
 * Warns of a filter's labels that their lists lack. Such a label matches nothing, so its query
 * would calmly answer zero. It is not refused, since a list may gain the label later.
 */
final class UnknownLabels {
  /** Warnings are saved with the query, so their number is bounded. */
  private static final int MAX_WARNINGS = 3;

  private UnknownLabels() {}

  static List<String> warningsFor(Query query, Plan plan) {
    return query.filter().listsRead().stream()
        .flatMap(
            condition ->
                plan.newestList(condition.list()).map(ListVersion::content).stream()
                    .flatMap(list -> warningsFor(condition, list)))
        .distinct()
        .limit(MAX_WARNINGS)
        .toList();
  }

  private static Stream<String> warningsFor(ListCondition condition, PrefixList list) {
    return condition.labels().stream()
        .filter(label -> list.lookup().numbersMeantBy(List.of(label)).isEmpty())
        .distinct()
        .sorted()
        .limit(MAX_WARNINGS)
        .map(
            label ->
                "The list %s has no label '%s', so that matches nothing.%s"
                    .formatted(condition.list(), label, suggestionFor(label, list)));
  }

  private static String suggestionFor(String label, PrefixList list) {
    return list.labels().stream()
        .filter(label::equalsIgnoreCase)
        .findFirst()
        .map(" Did you mean '%s'?"::formatted)
        .orElse("");
  }
}
