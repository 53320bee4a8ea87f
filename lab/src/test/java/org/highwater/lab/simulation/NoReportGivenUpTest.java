package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded runs of the faults that make reports wait. {@code -Dseeds=1000} runs more of them. */
@Tag("slow")
class NoReportGivenUpTest {
  private static final List<FaultKind> KINDS =
      List.of(
          FaultKind.KILL_TWO_COORDINATORS,
          FaultKind.PAUSE_TWO_COORDINATORS,
          FaultKind.KILL_ALL_COORDINATORS,
          FaultKind.NO_MAJORITY,
          FaultKind.CUT_MINORITY,
          FaultKind.CUT_SWITCH,
          FaultKind.PAUSE_SWITCH,
          FaultKind.KILL_SWITCH,
          FaultKind.DRAIN_TWO_COORDINATORS,
          FaultKind.SHORT_DISKS);

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReportThatStillExistsIsRevised(long seed) {
    assertThatNoneIsGivenUp(KINDS, seed);
  }

  /** Another kind gives every seed other faults. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyReportThatStillExistsIsRevisedAcrossSeals(long seed) {
    assertThatNoneIsGivenUp(
        Stream.concat(KINDS.stream(), Stream.of(FaultKind.SEAL)).toList(), seed);
  }

  private static void assertThatNoneIsGivenUp(List<FaultKind> kinds, long seed) {
    Timeline timeline = new Timeline(null);
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedCluster cluster = new SimulatedCluster(Scenario.STANDARD, timeline, random.split());
    Faults faults = new Faults(cluster, kinds, random.split());
    Operator operator = new Operator(cluster, random.split());
    operator.workUntil(faults.endMs());
    operator.editAt(faults.turnsMs());
    timeline.runUntil(faults.endMs() + 45_000);

    Findings findings = new Evidence(cluster, faults).check(List.of(Invariant.ofReportsGivenUp()));

    assertThat(findings.checked()).containsKey(Promise.NOT_LOST);
    assertThat(findings.violations()).as("%s", faults.all()).isEmpty();
  }
}
