package org.highwater.coordinator.api.query;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;

/**
 * Warns of a filter's labels that their lists lack. Such a label matches nothing, so its query
 * would calmly answer zero. It is not refused, since a list may gain the label later.
 */
public final class UnknownLabels {
  /** Warnings are saved with the query, so their number is bounded. */
  private static final int MAX_WARNINGS = 3;

  private UnknownLabels() {}

  static List<String> warningsFor(Query query, Plan plan) {
    return warningsFor(query, name -> plan.newestList(name).map(ListVersion::content));
  }

  /** For the standing queries that match a label which this version of a list takes away. */
  public static List<String> warningsForImport(String list, PrefixList content, Plan plan) {
    return plan.standing().stream()
        .filter(planned -> planned.uses(list))
        .flatMap(
            planned -> {
              List<String> before = warningsFor(planned.query(), plan);
              return warningsFor(
                      planned.query(),
                      name -> Optional.of(content).filter(any -> name.equals(list)))
                  .stream()
                  .filter(warning -> !before.contains(warning))
                  .map(warning -> QueryIds.of(planned.number()) + ": " + warning);
            })
        .distinct()
        .toList();
  }

  /**
   * @param lists finds a list's content by its name
   */
  public static List<String> warningsFor(
      Query query, Function<String, Optional<PrefixList>> lists) {
    return query.filter().listsRead().stream()
        .flatMap(
            condition ->
                lists.apply(condition.list()).stream()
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
