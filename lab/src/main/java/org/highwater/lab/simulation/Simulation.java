package org.highwater.lab.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.invariant.Evidence;
import org.highwater.lab.simulation.invariant.Invariant;
import org.highwater.lab.simulation.world.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * One run of real switches and coordinators on one thread in virtual time. The seed decides
 * everything, so a run that fails can be replayed as often as it takes to see why.
 */
public final class Simulation {
  /**
   * Long enough after the last fault for every revision to be made, unless a switch has a backlog.
   */
  private static final int CALM_MS = 19_000;

  /**
   * @param traceHash of every message read and every command committed, with their times
   * @param checks how often each promise was checked
   * @param violations the first of each promise that was broken
   */
  public record Result(
      long seed,
      Scenario scenario,
      List<FaultKind> kinds,
      long traceHash,
      long virtualMs,
      List<Fault> faults,
      Map<Promise, Long> checks,
      List<String> violations) {}

  private Simulation() {}

  /**
   * @param kinds those that the faults are drawn from
   * @param narrator is told what happens, a line at a time; null for nobody
   */
  public static Result run(
      long seed, Scenario scenario, List<FaultKind> kinds, @Nullable Consumer<String> narrator) {
    if (scenario == Scenario.UNHEALTHY_FLEET) {
      return BacklogRun.drawn(seed, kinds, narrator).finish();
    }
    SplittableRandom random = new SplittableRandom(seed);
    Timeline timeline = new Timeline(narrator);
    SimulatedCluster cluster = new SimulatedCluster(scenario, timeline, random.split());
    Faults faults = new Faults(cluster, kinds, random.split());
    Operator operator = new Operator(cluster, random.split());
    operator.workUntil(faults.endMs());
    operator.aimAt(faults.turnsMs());
    Map<Promise, Long> checks = Map.of();
    List<String> violations = new ArrayList<>();
    try {
      timeline.runUntil(faults.endMs() + CALM_MS);
      Findings findings = Evidence.afterBacklogs(cluster, faults).check(Invariant.of(scenario));
      checks = findings.checked();
      violations.addAll(findings.violations());
    } catch (RuntimeException e) {
      violations.add(describe(e, timeline));
    }
    long virtualMs = timeline.nowMs() - Timeline.START_MS;
    return new Result(
        seed, scenario, kinds, timeline.hash(), virtualMs, faults.all(), checks, violations);
  }

  static String describe(RuntimeException e, Timeline timeline) {
    return "Threw: at %s, %s in %s"
        .formatted(
            Timeline.label(timeline.nowMs()),
            e,
            Arrays.stream(e.getStackTrace()).limit(4).toList());
  }
}
