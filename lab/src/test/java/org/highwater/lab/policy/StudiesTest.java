package org.highwater.lab.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.highwater.lab.coverage.CoverageStudy;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Small forms of the studies. The oracle recounts every epoch, and a wrong answer throws. */
@Tag("slow")
class StudiesTest {
  private final StringWriter tables = new StringWriter();

  private Study study(String workload, int queries) {
    return new Study(Workload.parse(workload), queries, 1, 2, true, new PrintWriter(tables));
  }

  @Test
  void greedyQueriesAreRefusedBeforeAnyAnswerDegrades() {
    AdmissionStudy.Result result =
        new AdmissionStudy(study("kestrel,switches=4,load=0.2", 50)).run();
    assertThat(result.refused()).as("%s", tables).isZero();
    assertThat(result.notOk()).as("%s", tables).isZero();
    assertThat(result.greedy()).isBetween(5, 1_000);
    assertThat(result.greedyAgain()).isGreaterThan(result.greedy() * 2 / 3);
  }

  @Test
  void theMixOutlastsChurnAndAStormWithEnvelopesAboveItsTraffic() {
    CapacityStudy.Result result = new CapacityStudy(study("demo,switches=8,load=0.5", 200)).run();
    assertThat(result.fewestInStorm()).as("%s", tables).isGreaterThan(result.admitted() * 9 / 10);
    assertThat(result.lowEnvelopes()).as("%s", tables).isLessThan(result.envelopes() / 50);
    assertThat(result.notOkInside()).as("%s", tables).isZero();
  }

  @Test
  void reservedCountersAreEnoughOnBackboneLinks() {
    assertThat(
            new CapacityStudy(study("backbone,switches=6,load=0.5", 200))
                .runConfined()
                .notOkInside())
        .as("%s", tables)
        .isZero();
  }

  @Test
  void newEnvelopesCoverTheFirstEpochOfAStorm() {
    assertThat(new CoverageStudy(study("demo,switches=25,load=0.5", 500)).run())
        .as("%s", tables)
        .isTrue();
  }

  @Test
  void admittedQueriesAreOkAnywhereInsideTheirEnvelopes() {
    assertThat(new EnvelopeStudy(study("wide,switches=12,load=0.1", 200)).run())
        .as("%s", tables)
        .isZero();
  }

  @Test
  void everyPolicyIsTrueToItsBoundAndOursAnswersMost() {
    Map<Policy, EpochResult> outcomes =
        Comparison.run(study("demo,switches=8,load=0.5", 200), List.of(Policy.values()));
    EpochResult ours = outcomes.get(Policy.OURS);
    assertThat(ours.notOk()).as("%s", tables).isEmpty();
    assertThat(outcomes.get(Policy.FIXED_EVEN_MEMORY).ok()).isLessThan(ours.ok());
    assertThat(outcomes.get(Policy.EXACT).frameBytes()).isGreaterThan(2 * ours.frameBytes());
  }

  @Test
  void spreadAttacksAreListedInTheirFirstEpoch() {
    assertThat(new AttackStudy(study("demo,switches=40,load=0.2", 0)).run())
        .as("%s", tables)
        .isTrue();
  }
}
