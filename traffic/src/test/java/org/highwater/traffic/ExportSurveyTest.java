package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.highwater.traffic.survey.ExportSurvey;
import org.highwater.traffic.survey.SourceAdvice;
import org.junit.jupiter.api.Test;

class ExportSurveyTest extends ScriptedRouter {
  private ExportSurvey survey = new ExportSurvey("ipfix://0.0.0.0:4739");

  @Override
  void send(long arrivalMs, byte[] datagram) {
    survey.accept(router, datagram, datagram.length, arrivalMs);
  }

  private SourceAdvice advice() {
    assertThat(survey.advice()).hasSize(1);
    return survey.advice().getFirst();
  }

  /** Two line cards, whose sampler is first described after 5 s, in a third domain. */
  private void exportLongFlows(int timeoutMs, boolean keepsStart) {
    run(
        130,
        ms -> {
          if (ms % 10_000 == 5_050) {
            export(6, OPTIONS, about(48, 1).with(34, 1_000));
          }
          for (int card = 1; card <= 2; card++) {
            export(card, FLOWS, flow(OTHER, 1).with(48, 1).with(10, 500L + card));
            if (ms > timeoutMs && ms % timeoutMs == 50) {
              export(
                  card,
                  FLOWS,
                  packets(VICTIM, 9)
                      .from(keepsStart ? 50 : ms - timeoutMs, ms)
                      .with(48, 1)
                      .with(10, 500L + card));
            }
          }
        });
  }

  @Test
  void aHealthyRouterNeedsNoChange() {
    exportLongFlows(10_000, false);
    assertThat(advice().yaml())
        .contains(
            "exporters: [\"192.0.2.1\"]",
            "Write 2, or more",
            "[501, 502]",
            "--max-sampling-rate 1000",
            "up to 10000 ms",
            "active_timeout_ms: FILL_IN");
    assertThat(advice().needsChanges()).as(advice().yaml()).isFalse();
  }

  @Test
  void aTimeoutThatIsTooLongIsNamed() {
    exportLongFlows(120_000, false);
    assertThat(advice().yaml())
        .contains("TO FIX: it holds flows for up to 120 s")
        .doesNotContain("active_timeout_ms:");
  }

  @Test
  void aTimeoutOfAMinuteNeedsNoChange() {
    exportLongFlows(60_000, false);
    assertThat(advice().yaml())
        .contains("up to 60000 ms")
        .doesNotContain("TO FIX", "sampling_rate:");
  }

  @Test
  void aRateThatIsStatedEveryTenMinutesMustBeStatedMoreOften() {
    run(
        100,
        ms -> {
          if (ms == 50) {
            export(1, OPTIONS, about(149, 1).with(34, 1_000).with(36, 60));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });
    assertThat(advice().yaml())
        .contains("TO FIX: exporter_rate_unconfirmed")
        .doesNotContain("sampling_rate: FILL_IN");
  }

  @Test
  void aRateThatIsStatedEveryMinuteIsPromisedIfFlowsLastAsLong() {
    run(
        130,
        ms -> {
          if (ms % 60_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(34, 1_000).with(36, 60));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });
    assertThat(advice().yaml())
        .contains("Write 1000", "\n  sampling_rate: FILL_IN")
        .doesNotContain("TO FIX");
  }

  @Test
  void aRepeatedStartIsNotTakenForALongTimeout() {
    exportLongFlows(10_000, true);
    assertThat(advice().yaml())
        .contains("repeats_flow_start: FILL_IN")
        .doesNotContain("holds flows");
  }

  @Test
  void uptimesWithoutABootNeedNetflow() {
    run(10, ms -> export(1, FLOWS, packets(VICTIM, 1).with(22, ms).with(21, ms)));

    assertThat(advice().yaml()).contains("TO FIX: frames_without_time", "NetFlow v9");
  }

  @Test
  void eachSflowAgentGetsItsOwnSource() {
    survey = new ExportSurvey("sflow://0.0.0.0:6343");
    for (String agent : List.of("192.0.2.1", "192.0.2.2")) {
      router = new InetSocketAddress(agent, 999);
      send(1_000, Sflow.datagram(0, Sflow.sample(7, 7, 4_096, 0, Sflow.RAW_TCP_V4)));
    }
    assertThat(survey.advice())
        .hasSize(2)
        .allSatisfy(
            each ->
                assertThat(each.yaml())
                    .contains("Write 1, or more", "[7]", "--max-sampling-rate 4096"));
  }

  @Test
  void membersOfABundleWithoutCountersAreStatedToSampleOnce() {
    survey = new ExportSurvey("sflow://0.0.0.0:6343");
    ScriptedSflowAgent agent = new ScriptedSflowAgent(1);
    agent.sample(1, 1_000, 2_000, 1);
    send(1_000, agent.flush(1_000).getFirst());
    agent.sample(2, 1_000, 2_000, 1);
    send(1_100, agent.flush(1_100).getFirst());
    assertThat(advice().yaml())
        .contains("\n  samples_packets_once: FILL_IN")
        .doesNotContain("TO FIX");
  }

  @Test
  void aPeriodicSamplersTrafficIsStatedToBeAperiodic() {
    run(
        10,
        ms -> {
          export(1, OPTIONS, about(149, 1).with(34, 1_000).with(35, 1).with(36, 60));
          export(1, FLOWS, flow(VICTIM, 1));
        });
    assertThat(advice().yaml())
        .contains("\n  traffic_is_aperiodic: FILL_IN")
        .doesNotContain("TO FIX");
  }

  @Test
  void anotherProtocolIsNamedAsDamage() {
    send(1_000, Sflow.datagram(0));
    assertThat(advice().yaml()).contains("datagrams_damaged").doesNotContain("streams:");
  }

  @Test
  void aProbesLongPacketsAreNamed() {
    run(10, ms -> export(1, SOFTFLOWDS, asSoftflowd(0, 1_500)));
    assertThat(advice().yaml())
        .contains("the switch must run on its host")
        .doesNotContain("max_packet_bytes");

    export(1, SOFTFLOWDS, asSoftflowd(0, 2_948));
    assertThat(advice().yaml()).contains("TO FIX: records_oversized", "max_packet_bytes: 9216");
  }

  /** Plain flows, with these options every so many seconds. */
  private String adviceFor(int seconds, LongFunction<Fields> options, Supplier<Fields> record) {
    survey = new ExportSurvey("ipfix://0.0.0.0:4739");
    run(
        130,
        ms -> {
          if (ms % (1_000L * seconds) == 50) {
            export(1, OPTIONS, options.apply(ms));
          }
          export(1, FLOWS, record.get());
        });
    return advice().yaml();
  }

  private static Fields unsampled(int activeSeconds, int idleSeconds) {
    return about(149, 1).with(34, 1).with(36, activeSeconds).with(37, idleSeconds);
  }

  @Test
  void twoLongTimeoutsGetTheirLine() {
    assertThat(adviceFor(10, ms -> unsampled(60, 60), () -> flow(VICTIM, 1)))
        .contains("\n  cuts_idle_flows: FILL_IN")
        .doesNotContain("TO FIX");
    assertThat(adviceFor(10, ms -> unsampled(60, 15), () -> flow(VICTIM, 1)))
        .doesNotContain("cuts_idle_flows");
  }

  @Test
  void lossesThatAreStatedTooSeldomNeedAChange() {
    String change = "TO FIX: exporter_losses_unconfirmed";
    assertThat(adviceFor(600, ms -> unsampled(10, 10).with(164, 5), () -> flow(VICTIM, 1)))
        .contains(change);
    assertThat(adviceFor(30, ms -> unsampled(60, 10).with(167, 5), () -> flow(VICTIM, 1)))
        .contains(change);
    assertThat(adviceFor(60, ms -> unsampled(10, 10).with(164, 5), () -> flow(VICTIM, 1)))
        .doesNotContain("TO FIX");
  }

  @Test
  void outCountsNeedALineOrAChangeUnlessTheyAreReplies() {
    assertThat(
            adviceFor(
                10, ms -> unsampled(10, 10), () -> flow(VICTIM, 1).with(24, 1).with(23, 1_400)))
        .doesNotContain("out_counts_are_forwarded");
    assertThat(
            adviceFor(10, ms -> unsampled(10, 10), () -> flow(VICTIM, 1).with(24, 1).with(23, 104)))
        .contains("\n  out_counts_are_forwarded: FILL_IN")
        .doesNotContain("TO FIX");
    assertThat(
            adviceFor(10, ms -> unsampled(10, 10), () -> flow(VICTIM, 1).with(24, 2).with(23, 104)))
        .contains("TO FIX: elements 23 and 24")
        .doesNotContain("out_counts_are_forwarded");
  }

  @Test
  void aSamplerThatTheRecordsOfSeveralPortsDoNotNameIsPromised() {
    assertThat(
            adviceFor(
                10,
                ms -> about(48, 1).with(50, 100).with(36, 10),
                () -> flow(VICTIM, 1).with(10, nowMs < 100_000 ? 1 : 2)))
        .contains("\n  all_monitors_sample: FILL_IN")
        .doesNotContain("TO FIX");
  }

  @Test
  void anAgentThatSamplesEgressIsNotAskedToStateThatItDoesNot() {
    survey = new ExportSurvey("sflow://0.0.0.0:6343");
    ScriptedSflowAgent agent = new ScriptedSflowAgent(1);
    for (int ms = 1_000; ms < 5_000; ms += 100) {
      agent.count(1, 1);
      agent.sample(1, 101, 9, 1);
      agent.sample(9, 101, 9, 1);
      agent.poll(1, 9);
      send(ms, agent.flush(ms).getFirst());
    }
    assertThat(advice().yaml()).doesNotContain("samples_packets_once", "TO FIX");
  }

  @Test
  void aRouterThatStatesNoRateIsAskedWhetherItEverSendsOne() {
    run(30, ms -> export(1, FLOWS, flow(VICTIM, 1)));

    assertThat(advice().yaml())
        .contains("\n  sampling_rate: FILL_IN", "\n  sends_no_sampling_rate: FILL_IN");
  }

  @Test
  void aFullCollectorsRoutersAreAllCheckedAndAnyBeyondTheLimitAreNotLeftOutInSilence() {
    for (int each = 0; each <= ExportSurvey.MAX_ROUTERS; each++) {
      assertThat(survey.leftOut()).isEmpty();
      router = new InetSocketAddress("10.0.%d.%d".formatted(each / 256, each % 256), 999);
      export(1, FLOWS, flow(VICTIM, 1));
    }

    assertThat(survey.advice()).hasSizeGreaterThanOrEqualTo(1_000);
    assertThat(survey.leftOut()).contains(router.getAddress());
  }
}
