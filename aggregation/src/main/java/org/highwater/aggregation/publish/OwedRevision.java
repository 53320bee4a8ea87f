package org.highwater.aggregation.publish;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;

/**
 * The next merge that would add a switch to some published answers of one epoch.
 *
 * @param queries empty if there is none
 * @param switches those to merge: all that are held, or for an extension those that are added
 */
record OwedRevision(Trigger trigger, List<PlannedQuery> queries, BitSet switches) {
  /**
   * @param available the switches whose reports are held
   * @param inVain the sets of switches that were merged, and improved no answer
   */
  static OwedRevision of(
      AnswerLog log, Plan plan, long epoch, BitSet available, Set<BitSet> inVain) {
    DeviceSet held = DeviceSet.copyOf(available);
    Map<BitSet, OwedRevision> extensions = new LinkedHashMap<>();
    OwedRevision whole = new OwedRevision(Trigger.REVISION, new ArrayList<>(), available);
    // Thousands of answers share a few sets.
    IdentityHashMap<DeviceSet, List<PlannedQuery>> byContributors = new IdentityHashMap<>();
    for (PlannedQuery query : plan.activeIn(epoch)) {
      AnswerLog.Published latest = log.latest(query.number(), epoch);
      if (latest != null) {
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
                              held.minus(counted).toBitSet(), OwedRevision::adding)
                          .queries;
                })
            .add(query);
      }
    }
    if (!whole.queries.isEmpty() && !inVain.contains(available)) {
      return whole;
    }
    extensions.keySet().removeAll(inVain);
    return extensions.values().stream().findFirst().orElseGet(() -> adding(new BitSet()));
  }

  private static OwedRevision adding(BitSet switches) {
    return new OwedRevision(Trigger.EXTENSION, new ArrayList<>(), switches);
  }
}
