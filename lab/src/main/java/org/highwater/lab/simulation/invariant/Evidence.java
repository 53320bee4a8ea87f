package org.highwater.lab.simulation.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.lab.oracle.CountedReports;
import org.highwater.lab.simulation.cluster.Observations;
import org.highwater.lab.simulation.cluster.Question;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.cluster.Traffic;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.world.Host;

/** A finished run: what was done to the cluster, what was seen of it, and the exact counts. */
public final class Evidence {
  /** An epoch that a query is owed an answer for, with the revisions that it got. */
  record Expected(Observations.Asked asked, long epoch, List<Observations.Revision> revisions) {
    long closeMs() {
      return Epochs.closeMs(epoch);
    }

    @Override
    public String toString() {
      return new Observations.Slot(asked.planned().number(), epoch).toString();
    }
  }

  private record Count(Question question, CountedReports reports) {}

  /** For the answer to reach a coordinator, for that to notice it, and for the write. */
  private static final int WRITTEN_WITHIN_MS = 500;

  final SimulatedCluster cluster;
  final Observations seen;
  final Faults faults;
  final long endMs;
  private final Map<Count, Question.Truth> truths = new HashMap<>();

  public Evidence(SimulatedCluster cluster, Faults faults) {
    this.cluster = cluster;
    this.faults = faults;
    seen = cluster.seen;
    endMs = cluster.timeline.nowMs();
  }

  /** Every epoch of every acknowledged query whose deadline passed within the run. */
  List<Expected> expected() {
    List<Expected> expected = new ArrayList<>();
    long lastEpoch = Epochs.at(endMs - Epochs.DEADLINE_MS) - 1;
    for (Observations.Asked asked : seen.queries.values()) {
      PlannedQuery planned = asked.planned();
      for (long e = planned.firstEpoch(); e <= Math.min(lastEpoch, planned.lastEpoch()); e++) {
        expected.add(new Expected(asked, e, seen.revisions(planned.number(), e)));
      }
    }
    return expected;
  }

  /** Whether its send buffer holds only a few epochs. */
  boolean isBusy(Host device) {
    int id = device.identity().switchId();
    return cluster.traffic.isBusy(id) || cluster.traffic.isPadding(id);
  }

  /**
   * Whether several coordinators died, and with them may have gone the last copy of a report that
   * this switch's revision needs: one that was on no disk yet, and whose own switch died too, or
   * had no room to keep it.
   */
  boolean mayHaveLostEveryCopy(Expected expected, Host late, long untilMs) {
    List<Fault> kills =
        faults.during(Epochs.startMs(expected.epoch()), untilMs).stream()
            .filter(fault -> fault.kind().kills())
            .toList();
    if (Faults.failures(kills) < 2 || expected.revisions().isEmpty()) {
      return false;
    }
    long firstKillMs =
        kills.stream().filter(f -> f.failures() > 0).mapToLong(Fault::startMs).min().orElseThrow();
    DeviceSet contributors =
        expected.revisions().get(expected.revisions().size() - 1).contributors();
    return cluster.switches.stream()
        .filter(each -> each == late || contributors.contains(each.identity().switchId()))
        .filter(each -> isBusy(each) || Faults.impair(kills, each))
        .anyMatch(each -> firstKillMs <= onDiskMs(expected, each));
  }

  /** A report is written just after the first answer, or within an epoch if it came later. */
  private long onDiskMs(Expected expected, Host device) {
    long answeredMs = expected.revisions().get(0).committedMs();
    return seen.uplinks.arrivals.stream()
        .filter(arrival -> arrival.from() == device && arrival.epoch() == expected.epoch())
        .filter(arrival -> arrival.atMs() > answeredMs)
        .mapToLong(arrival -> arrival.atMs() + Epochs.LENGTH_MS)
        .reduce(answeredMs + WRITTEN_WITHIN_MS, Math::max);
  }

  void forEachAnswer(BiConsumer<Expected, Answer> check) {
    for (Expected expected : expected()) {
      expected.revisions().forEach(revision -> check.accept(expected, revision.answer()));
    }
  }

  Question.Truth truth(Expected expected, Answer answer) {
    return truth(expected.asked().question(), CountedReports.of(answer));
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
          return count.question().count(flows);
        });
  }
}
