package org.highwater.lab.simulation.invariant;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.answer.Answer;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.lab.check.Findings;
import org.highwater.lab.history.AnswerHistory;
import org.highwater.lab.oracle.CountedReports;
import org.highwater.lab.simulation.cluster.Observations;
import org.highwater.lab.simulation.cluster.Question;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.cluster.Traffic;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.Faults;

/** A finished run: what was done to the cluster, what was seen of it, and the exact counts. */
public final class Evidence {
  /** An epoch that a query is owed an answer for, with the revisions that it got. */
  record Expected(Observations.Asked asked, long epoch, List<Observations.Revision> revisions) {
    @Override
    public String toString() {
      return new Observations.Slot(asked.planned().number(), epoch).toString();
    }
  }

  private record Count(Question question, CountedReports reports) {}

  final SimulatedCluster cluster;
  final Observations seen;
  final AnswerHistory history;
  final Faults faults;
  final long endMs;
  private final Map<Count, Question.Truth> truths = new HashMap<>();

  public Evidence(SimulatedCluster cluster, Faults faults) {
    this.cluster = cluster;
    this.faults = faults;
    seen = cluster.seen;
    endMs = cluster.timeline.nowMs();
    history = seen.history();
  }

  public Findings check(List<Invariant> invariants) {
    Findings findings = new Findings();
    invariants.forEach(invariant -> invariant.check(this, findings));
    return findings;
  }

  /**
   * Lets the run go on while an answer lacks a switch and late frames are still arriving, since a
   * full uplink takes minutes to send a backlog. A storm can stop a backlog for several epochs. The
   * run ends at once if an answer lacks a switch that can have no long backlog.
   */
  public static Evidence afterBacklogs(SimulatedCluster cluster, Faults faults) {
    Evidence calm = new Evidence(cluster, faults);
    if (!calm.check(List.of(Invariant.ofReportsWithoutBacklogs())).broken().isEmpty()) {
      return calm;
    }
    while (true) {
      Evidence evidence = new Evidence(cluster, faults);
      if (evidence.endMs > cluster.seen.uplinks.lastLateFrameMs + Epochs.LATE_REPORT_MS
          || evidence.endMs > faults.endMs() + Epochs.LONGEST_CLAIM_MS) {
        return evidence;
      }
      if (evidence.check(List.of(Invariant.ofLostReports())).broken().isEmpty()) {
        return evidence;
      }
      cluster.timeline.runUntil(evidence.endMs + Epochs.LENGTH_MS);
    }
  }

  /** Every epoch of every acknowledged query whose deadline passed within the run. */
  List<Expected> expected() {
    List<Expected> expected = new ArrayList<>();
    long lastEpoch = history.lastEpoch();
    for (Observations.Asked asked : seen.queries.values()) {
      PlannedQuery planned = asked.planned();
      for (long e = planned.firstEpoch(); e <= Math.min(lastEpoch, planned.lastEpoch()); e++) {
        expected.add(new Expected(asked, e, seen.revisions(planned.number(), e)));
      }
    }
    return expected;
  }

  Observations.Asked asked(Answer answer) {
    return requireNonNull(seen.queries.get(answer.query()));
  }

  boolean leaveAMajority(List<Fault> faults) {
    // Where most coordinators have no vote, a site is no more than a voter. It may fail alone.
    boolean isOneSite =
        cluster.scenario == Scenario.MANY_SITES
            && faults.stream().filter(fault -> fault.failures() > 0).count() == 1
            && faults.stream().anyMatch(fault -> fault.kind().isOfASite());
    return isOneSite || Faults.failures(faults) <= cluster.voters.size() / 2;
  }

  Question.Truth truth(Question question, CountedReports reports) {
    return truths.computeIfAbsent(
        new Count(question, reports),
        count -> {
          List<Traffic.Flow> flows = new ArrayList<>();
          count
              .reports()
              .byEpoch()
              .forEach(
                  (epoch, counted) ->
                      counted.stream()
                          .forEach(device -> flows.addAll(cluster.traffic.flows(device, epoch))));
          return count.question().count(flows, seen.labelsIn(count.reports().byEpoch().lastKey()));
        });
  }
}
