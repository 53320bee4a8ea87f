package org.highwater.aggregation.publish;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;

/**
 * The next merge that would add a switch to some published answers of one epoch.
 *
 * @param queries empty if there is none
 * @param reports those to merge: all that are held, or for an extension those that are added
 */
record OwedRevision(Trigger trigger, List<PlannedQuery> queries, Reports reports) {
  /**
   * What a merge reads.
   *
   * @param earlierMeasurements by query, the id of one that stands in for its own
   */
  record Reports(BitSet switches, Map<Long, Long> earlierMeasurements) {
    Reports(BitSet switches) {
      this(switches, Map.of());
    }
  }

  /**
   * @param available the switches whose reports are held
   * @param inVain those that were merged, and improved no answer
   * @param planVersions those that the merged reports were made by
   */
  static OwedRevision of(
      AnswerLog log,
      Plan plan,
      long epoch,
      BitSet available,
      Set<Reports> inVain,
      Set<Long> planVersions) {
    DeviceSet held = DeviceSet.copyOf(available);
    Map<Reports, OwedRevision> extensions = new LinkedHashMap<>();
    OwedRevision whole =
        new OwedRevision(Trigger.REVISION, new ArrayList<>(), new Reports(available));
    // Thousands of answers share a few sets.
    IdentityHashMap<DeviceSet, List<PlannedQuery>> byContributors = new IdentityHashMap<>();
    for (PlannedQuery query : plan.activeIn(epoch)) {
      AnswerLog.Published latest = log.latest(query.number(), epoch);
      if (latest != null && log.takesRevisions(query, epoch)) {
        byContributors
            .computeIfAbsent(
                latest.contributors(),
                counted -> {
                  if (counted.containsAll(held)) {
                    return new ArrayList<>();
                  }
                  return held.containsAll(counted)
                      ? whole.queries
                      : extensions.computeIfAbsent(
                              new Reports(held.minus(counted).toBitSet()), OwedRevision::adding)
                          .queries;
                })
            .add(query);
      }
    }
    if (!whole.queries.isEmpty() && !inVain.contains(whole.reports)) {
      return whole;
    }
    extensions.keySet().removeAll(inVain);
    return extensions.values().stream()
        .findFirst()
        .or(
            () ->
                afterEdits(log, plan, epoch, held, planVersions)
                    .filter(each -> !inVain.contains(each.reports))
                    .findFirst())
        .orElseGet(() -> adding(new Reports(new BitSet())));
  }

  /**
   * A report of an earlier measurement can only extend an answer, and after that so can any other.
   * Each measurement that some switch has made is tried in turn.
   */
  private static Stream<OwedRevision> afterEdits(
      AnswerLog log, Plan plan, long epoch, DeviceSet held, Set<Long> planVersions) {
    record Turn(DeviceSet lacking, int number) {}
    Map<Turn, List<PlannedQuery>> turns = new LinkedHashMap<>();
    Map<DeviceSet, List<PlannedQuery>> byOwn = new LinkedHashMap<>();
    Map<Long, Set<Long>> made = new HashMap<>();
    Map<Long, Integer> counts = new HashMap<>();
    for (PlannedQuery query : plan.asMeasuredEarlier(epoch).reversed()) {
      AnswerLog.Published latest = log.latest(query.number(), epoch);
      if (latest != null
          && log.takesRevisions(query, epoch)
          && !latest.contributors().containsAll(held)
          && made.computeIfAbsent(query.number(), number -> measuredBy(plan, number, planVersions))
              .contains(query.measurement().id())) {
        Turn turn =
            new Turn(
                held.minus(latest.contributors()), counts.merge(query.number(), 1, Integer::sum));
        turns.computeIfAbsent(turn, _ -> new ArrayList<>()).add(query);
        if (turn.number == 1) {
          byOwn.computeIfAbsent(turn.lacking, _ -> new ArrayList<>()).add(query);
        }
      }
    }
    Stream.Builder<OwedRevision> all = Stream.builder();
    turns.forEach(
        (turn, queries) ->
            all.add(
                afterEdit(
                    queries,
                    turn.lacking,
                    queries.stream()
                        .collect(
                            Collectors.toMap(
                                PlannedQuery::number, each -> each.measurement().id())))));
    byOwn.forEach((lacking, queries) -> all.add(afterEdit(queries, lacking, Map.of())));
    return all.build();
  }

  /** The ids of the measurements that switches with these versions of the plan make for a query. */
  private static Set<Long> measuredBy(Plan plan, long number, Set<Long> planVersions) {
    return planVersions.stream()
        .flatMap(known -> plan.versionAsOf(number, known).stream())
        .map(had -> had.measurement().id())
        .collect(Collectors.toSet());
  }

  private static OwedRevision afterEdit(
      List<PlannedQuery> queries, DeviceSet lacking, Map<Long, Long> measurements) {
    return new OwedRevision(
        Trigger.MISSED_EDIT, queries, new Reports(lacking.toBitSet(), measurements));
  }

  private static OwedRevision adding(Reports reports) {
    return new OwedRevision(Trigger.EXTENSION, new ArrayList<>(), reports);
  }
}
