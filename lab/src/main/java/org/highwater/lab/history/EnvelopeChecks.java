package org.highwater.lab.history;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.highwater.lab.oracle.Demand;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.traffic.Workload;

/**
 * Holds every degraded answer and revision against the envelope in its query's 201, by the oracle's
 * count of the traffic at all switches. No fault excuses one, and neither does a storm.
 */
final class EnvelopeChecks {
  private final History history;
  private final Conditions conditions;
  private final Findings findings;

  EnvelopeChecks(History history, Conditions conditions, Findings findings) {
    this.history = history;
    this.conditions = conditions;
    this.findings = findings;
  }

  void run() {
    Replay traffic = Replay.of(Workload.parse(history.run.workload()));
    Map<Long, List<Published>> byEpoch =
        history
            .answers()
            .collect(Collectors.groupingBy(a -> a.name.epoch(), TreeMap::new, Collectors.toList()));
    byEpoch.forEach((epoch, answers) -> check(traffic, epoch, answers));
  }

  private void check(Replay traffic, long epoch, List<Published> answers) {
    List<Saved> degraded =
        answers.stream().filter(EnvelopeChecks::isDegraded).map(this::queryOf).distinct().toList();
    List<Demand> demands =
        Demand.of(
            traffic, epoch, history.run.enrolled(), degraded.stream().map(Saved::query).toList());
    String when = conditions.describe(epoch);
    for (Published answer : answers) {
      Saved query = queryOf(answer);
      Demand demand = isDegraded(answer) ? demands.get(degraded.indexOf(query)) : null;
      findings.check(
          Promise.ENVELOPE,
          demand == null || !demand.isInside(query.envelope()),
          "%s: %s (%s, from %s) had %s of %s: %s",
          when,
          answer.name,
          query.name(),
          answer.contributors,
          demand,
          query.envelope(),
          answer.reason);
    }
  }

  private Saved queryOf(Published answer) {
    return history.queries.get(answer.name.query());
  }

  private static boolean isDegraded(Published answer) {
    return answer.status.equals("degraded");
  }
}
