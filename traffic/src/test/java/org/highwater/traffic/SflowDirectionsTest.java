package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.flow.InputLoss;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ports 1 and 2 face peers, by the subinterfaces 101 and 102. Port 9 faces the core. */
class SflowDirectionsTest extends DrivenSflowCollector {
  private void forward(int in, int out, boolean bothWays) {
    int input = in == 9 ? in : 100 + in;
    int output = out == 9 ? out : 100 + out;
    agent.count(in, 5);
    agent.sample(in, input, output, 5);
    agent.sample(out, input, output, bothWays ? 5 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "'', true, 2000",
    "'', false, 2000",
    "1 2 101 102, true, 1500",
    "101 102, true, 1500",
    "101 102, false, 1500"
  })
  void subinterfacesCountOnceWithNoStatedFact(String edgePorts, boolean bothWays, long packets) {
    run(
        edgePorts,
        1,
        6,
        ms -> {
          forward(1, 9, bothWays);
          forward(9, 1, bothWays);
          forward(1, 2, bothWays);
          forward(2, 9, bothWays);
          pollEverySecond(ms, 1, 2, 9);
        });

    assertThat(missing(6)).isEmpty();
    assertThat(packetsIn(4)).isEqualTo(packets);
    assertThat(collector.countedLoss(4)).isEqualTo(InputLoss.NONE);
  }

  @Test
  void trafficBetweenTwoSubinterfacesOfOnePortIsInTheBound() {
    run(
        "",
        1,
        4,
        ms -> {
          forward(1, 9, true);
          agent.count(1, 1);
          agent.sample(1, 101, 111, 2);
          pollEverySecond(ms, 1, 9);
        });

    assertThat(packetsIn(3)).isEqualTo(500);
    assertBoundHolds(3, 600);
  }

  @Test
  void anUnlistedPortBeneathTheEdgeIsCheckedAgainstItsCounters() {
    facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
    run(
        "101",
        1,
        6,
        ms -> {
          forward(1, 9, false);
          agent.count(1, 20);
          pollEverySecond(ms, 1, 9);
        });

    assertThat(collector.problem(5)).startsWith("ports_unbalanced").contains("port 1 counted");
  }

  @Test
  void aSampleFromEgressRefutesTheWordThatOnlyIngressIsSampled() {
    facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
    run(
        "",
        1,
        4,
        ms -> {
          forward(1, 2, ms >= 11_000);
          agent.enter(3, 1);
          agent.sample(9, 3, 9, ms >= 12_000 ? 1 : 0);
        });

    assertThat(missing(4)).containsExactly(2L);
    assertThat(packetsIn(1)).isEqualTo(600);
    assertBoundHolds(4, 600);
  }

  /** Port 2 is a member of the bundle 9, which is called Ethernet. Port 1 is not yet polled. */
  @Test
  void aPortThatSamplesItselfIsNotCountedAgainAtAMemberOfAMislabelledBundle() {
    run(
        "",
        1,
        4,
        ms -> {
          agent.enter(1, 5);
          agent.sample(2, 1, 9, 5);
          pollEverySecond(ms, 2, 9);
        });

    assertThat(packetsIn(3)).isEqualTo(500);
    assertBoundHolds(3, 500);
  }

  /** At 10 s port 1 leaves the bundle 101, and then sends all its traffic to it. */
  @Test
  void aPortThatHasLeftItsBundleCountsAgainAfterTenMinutes() {
    run(
        "",
        1,
        126,
        ms -> {
          agent.count(1, 1);
          agent.sample(1, ms < 10_000 ? 101 : 1, ms < 10_000 ? 9 : 101, 1);
          pollEverySecond(ms, 1, 9);
        });

    assertBoundHolds(60, 100);
    assertThat(packetsIn(125)).isEqualTo(100);
  }

  /** Port 2 is a member of the bundle 9, which is called Ethernet, and samples egress. */
  @Test
  void aSubinterfacesTrafficIsNotCountedAgainAtAMemberOfAMislabelledBundle() {
    run(
        "",
        1,
        4,
        ms -> {
          agent.count(1, 5);
          agent.sample(1, 101, 9, 5);
          agent.sample(2, 101, 9, 5);
          agent.poll(ms == 0 ? new int[] {1, 2, 9} : new int[0]);
        });

    assertBoundHolds(3, 500);
  }
}
