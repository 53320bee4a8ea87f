package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.invariant.Evidence;
import org.highwater.lab.simulation.invariant.Invariant;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The coordinators lose their majority amid storms that leave two uplinks no room for backlogs. */
@Tag("slow")
class OutagesOnFullUplinksTest {
  private static final List<FaultKind> OUTAGES =
      List.of(FaultKind.KILL_ALL_COORDINATORS, FaultKind.NO_MAJORITY);

  /**
   * In the last four, a full uplink has more of a closed epoch left than it can send by the cutoff.
   */
  @ParameterizedTest
  @ValueSource(longs = {2, 10, 159, 168, 231, 253})
  void anEpochThatAnOutageMadeLateCostsNoSwitchInTheNext(long seed) {
    assertOnlyLateReportsSuffer(seed);
  }

  @Test
  void healthySwitchesContributeWithoutExcuses() {
    LongStream.rangeClosed(11, 50).parallel().forEach(this::assertOnlyLateReportsSuffer);
  }

  /** About one seed in ten fails. */
  @Test
  @ExpectedToFail(
      value = "K-17: on a full uplink, a report that must be sent again can be revised late",
      withExceptions = AssertionError.class)
  void lateReportsAreRevisedInTime() {
    for (long seed = 10; seed <= 400; seed++) {
      assertThat(violations(seed)).noneMatch(this::isOfLateReports);
    }
  }

  /** In these, a backlog is still being sent 19 s after the last fault. */
  @ParameterizedTest
  @ValueSource(longs = {38, 84, 100, 253})
  void aBacklogThatAStormHoldsUpIsNotLost(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Timeline timeline = new Timeline(null);
    var cluster = new SimulatedCluster(Scenario.FULL_UPLINKS, timeline, random.split());
    Faults faults = new Faults(cluster, OUTAGES, random.split());
    Operator operator = new Operator(cluster, random.split());
    operator.workUntil(faults.endMs());
    operator.aimAt(faults.turnsMs());
    timeline.runUntil(faults.endMs() + 60_000);

    Findings findings = new Evidence(cluster, faults).check(List.of(Invariant.ofLostReports()));
    assertThat(findings.checked()).containsKey(Promise.NOT_LOST);
    assertThat(findings.violations()).isEmpty();
  }

  private void assertOnlyLateReportsSuffer(long seed) {
    assertThat(violations(seed)).as("seed %d", seed).allMatch(this::isOfLateReports);
  }

  private List<String> violations(long seed) {
    return Simulation.run(seed, Scenario.FULL_UPLINKS, OUTAGES, null).violations();
  }

  private boolean isOfLateReports(String violation) {
    return violation.startsWith(Promise.LATE_REPORTS.name());
  }
}
