package org.highwater.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.cluster.UnhealthyFleet;
import org.highwater.lab.simulation.fault.BacklogFaults;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.invariant.BacklogsEnd;
import org.highwater.lab.simulation.invariant.Evidence;
import org.highwater.lab.simulation.invariant.Invariant;
import org.highwater.lab.simulation.world.Timeline;
import org.jspecify.annotations.Nullable;

/** One simulated run of an {@link UnhealthyFleet}, which goes on until its backlogs have ended. */
final class BacklogRun {
  /** The cluster has answered by then. With a lagging switch, the faults wait for its lag too. */
  private static final int FIRST_FAULT_MS = 40_000;

  /**
   * The faults' epochs must be finished this long after the last of them. That is the ten minutes
   * for which a silent switch may be awaited, and two for the lag and the revision.
   */
  private static final int PATIENCE_MS = 720_000;

  /** And so many times the faults' span more, which a switch at 60% of its uplink needs. */
  private static final int BACKLOG_FACTOR = 4;

  private final long seed;
  private final SplittableRandom random;
  private final Timeline timeline;
  private final SimulatedCluster cluster;
  private final Faults faults = new Faults();
  private final BacklogsEnd backlogsEnd;
  private List<FaultKind> kinds = List.of();
  private final long firstFaultMs;
  private long nextMs;
  private int backlogFactor = BACKLOG_FACTOR;

  BacklogRun(long seed, UnhealthyFleet fleet, @Nullable Consumer<String> narrator) {
    this.seed = seed;
    int lagMs = fleet.lag() == UnhealthyFleet.Lag.NONE ? 0 : UnhealthyFleet.LAG_MS;
    firstFaultMs = Timeline.START_MS + FIRST_FAULT_MS + lagMs;
    nextMs = firstFaultMs;
    random = new SplittableRandom(seed);
    timeline = new Timeline(narrator);
    cluster = new SimulatedCluster(Scenario.UNHEALTHY_FLEET, timeline, random.split());
    fleet.applyTo(cluster);
    backlogsEnd = new BacklogsEnd(cluster, fleet);
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
  }

  /** With the fleet and the faults that the seed chooses. */
  static BacklogRun drawn(long seed, List<FaultKind> kinds, @Nullable Consumer<String> narrator) {
    return drawn(seed, UnhealthyFleet.drawn(new SplittableRandom(~seed)), kinds, narrator);
  }

  /** With the faults that the seed chooses. */
  static BacklogRun drawn(
      long seed, UnhealthyFleet fleet, List<FaultKind> kinds, @Nullable Consumer<String> narrator) {
    BacklogRun run = new BacklogRun(seed, fleet, narrator);
    run.timeline.tell(fleet::toString);
    run.kinds = kinds;
    BacklogFaults.draw(run.cluster, run.faults, kinds, run.nextMs, run.random.split());
    return run;
  }

  /**
   * Adds a fault that begins when the last one has ended.
   *
   * @param target the switch that it strikes, or whose site or coordinator it does
   */
  BacklogRun then(FaultKind kind, int target, long lastingMs) {
    faults.add(cluster, kind, target, nextMs, lastingMs, random.split());
    nextMs += lastingMs;
    return this;
  }

  /** Moves the next fault's start. A negative time makes it overlap the last one. */
  BacklogRun after(long ms) {
    nextMs += ms;
    return this;
  }

  /** For a switch that can spare only one part in so many of its uplink for a backlog. */
  BacklogRun sparingOneIn(int parts) {
    backlogFactor = parts;
    return this;
  }

  Simulation.Result finish() {
    Map<Promise, Long> checks = Map.of();
    List<String> violations = new ArrayList<>();
    try {
      runUntilCalm();
      Findings findings =
          new Evidence(cluster, faults)
              .check(
                  Stream.concat(Invariant.ofSavedAndTrueAnswers().stream(), Stream.of(backlogsEnd))
                      .toList());
      checks = findings.checked();
      findings
          .broken()
          .forEach(
              (promise, failures) ->
                  violations.add(
                      "%s: %s (%d in all)"
                          .formatted(promise, failures.getFirst(), failures.size())));
    } catch (RuntimeException e) {
      violations.add(Simulation.describe(e, timeline));
    }
    long virtualMs = timeline.nowMs() - Timeline.START_MS;
    return new Simulation.Result(
        seed,
        cluster.scenario,
        kinds,
        timeline.hash(),
        virtualMs,
        faults.all(),
        checks,
        violations);
  }

  /** How often a coordinator has dropped frames that its switches may have to send again. */
  double evictions() {
    return cluster.seen.metrics.stream()
        .mapToDouble(each -> each.get("highwater.epochs.evicted").counter().count())
        .sum();
  }

  private void runUntilCalm() {
    long spanMs = faults.endMs() - firstFaultMs;
    long giveUpMs = faults.endMs() + PATIENCE_MS + backlogFactor * spanMs;
    timeline.runUntil(faults.endMs());
    while (cluster.seen.firstRevisableEpoch() <= Epochs.at(faults.endMs())
        && timeline.nowMs() < giveUpMs) {
      timeline.runUntil(timeline.nowMs() + Epochs.LENGTH_MS);
    }
    timeline.runUntil(timeline.nowMs() + BacklogsEnd.CALM_MS);
  }
}
