package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.collector.KnownStreams;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A setting gives what no export shows, and never shortens the wait for what one will show. */
class StatedFactsTest extends ScriptedRouter {
  private static final long NEVER = -1;

  /** Outlasts each run, as the file does. */
  private final KnownStreams saved = new KnownStreams();

  @Override
  void start() {
    start(saved);
  }

  @BeforeEach
  void makeRoom() {
    bufferBytes = 8 << 20;
    sendsNoRate = false;
  }

  /** The router goes from 1 in 1,000 to 1 in 100 at 22 s, and says so at 79 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConfiguredRateWaitsForTheRoutersNextOptions(boolean recordsNameAnotherSampler) {
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    samplingRate = 1_000;
    run(
        120,
        ms -> {
          if (ms == 50 || ms == 19_050 || ms == 79_050) {
            export(1, OPTIONS, about(48, 1).with(34, ms < 22_000 ? 1_000 : 100));
          }
          int sampler = recordsNameAnotherSampler ? 2 : 1;
          export(1, FLOWS, flow(VICTIM, ms < 22_000 ? 1 : 10).with(48, sampler));
        });

    assertThat(counted(2, VICTIM)).isEqualTo(50_000);
    assertThat(LongStream.range(4, 16)).noneMatch(collector::isComplete);
  }

  @Test
  void aConfiguredRateHidesNoChangeBetweenOptionsThatComeSeldom() {
    samplingRate = 1_000;
    run(
        230,
        ms -> {
          if (ms == 19_050) {
            export(1, OPTIONS, about(149, 1).with(34, 1_000));
          }
          export(1, FLOWS, flow(VICTIM, ms < 22_000 ? 1 : 10));
        });

    assertThat(counted(2, VICTIM)).isEqualTo(50_000);
    assertThat(LongStream.range(4, 46)).noneMatch(collector::isComplete);
    assertMissing(20, "exporter_rate_unconfirmed");
  }

  /** The router samples 1 in 100, and first says so 59 s after the switch has started. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void aStaleConfiguredRateScalesNothingBeforeOptionsThatWereAnnounced(int configured) {
    samplingRate = configured;
    run(
        70,
        ms -> {
          if (ms == 50) {
            send(ms, Ipfix.message(1, 0, Ipfix.optionsTemplate(OPTIONS, 149, 4, 34, 4)));
          }
          if (ms == 59_050) {
            export(1, OPTIONS, about(149, 1).with(34, 100));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });

    assertThat(LongStream.range(0, 11)).noneMatch(collector::isComplete);
  }

  /** The router samples 1 in {@code rate}, and sends its options' template only with them. */
  private void stateRateAt(long statedMs, int rate, int seconds) {
    run(
        seconds,
        ms -> {
          if (ms == statedMs) {
            export(1, OPTIONS, about(149, 1).with(34, rate));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void aRestartedSwitchWaitsForTheOptionsOfARouterThatHasSentThemBefore(int configured) {
    samplingRate = configured;
    stateRateAt(50, configured, 20);
    stateRateAt(NEVER, 100, 3);

    stateRateAt(59_050, 100, 70);

    assertThat(LongStream.range(0, 11)).noneMatch(collector::isComplete);
  }

  @Test
  void aRestartedSwitchCountsFromItsStartOnceTheOptionsAgree() {
    samplingRate = 1_000;
    stateRateAt(50, 1_000, 20);

    stateRateAt(29_050, 1_000, 35);

    assertThat(counted(2, VICTIM)).isEqualTo(50_000);
  }

  @Test
  void aRateThatOptionsRefutedIsNotBelievedAfterARestartButACorrectedOneIs() {
    samplingRate = 1_000;
    sendsNoRate = true;
    stateRateAt(50, 100, 20);

    stateRateAt(NEVER, 100, 200);
    assertThat(LongStream.range(0, 40)).noneMatch(collector::isComplete);

    samplingRate = 100;
    stateRateAt(NEVER, 100, 70);
    assertThat(counted(2, VICTIM)).isEqualTo(5_000);
  }

  /** The router samples 1 in 100, and first says so after this long. */
  @ParameterizedTest
  @ValueSource(ints = {75_050, 200_050})
  void anUntrueRateScalesNothingOnAFirstStart(int statedMs) {
    samplingRate = 1_000;

    stateRateAt(statedMs, 100, statedMs / 1_000 + 10);

    assertThat(LongStream.range(0, Epochs.at(statedMs))).noneMatch(collector::isComplete);
  }

  @Test
  void aTrueRateCountsFromAFirstStartOnceTheOptionsAgree() {
    samplingRate = 100;

    stateRateAt(75_050, 100, 80);

    assertThat(counted(2, VICTIM)).isEqualTo(5_000);
  }

  @Test
  void aRouterThatSendsNoRateCountsAtOnceIfThatIsStatedAndIsOtherwiseAskedForIt() {
    samplingRate = 1_000;
    stateRateAt(NEVER, 1_000, 110);
    assertMissing(2, "exporter_rate_unconfirmed");
    assertThat(collector.problem(2)).contains(StatedFact.SENDS_NO_SAMPLING_RATE.line());

    sendsNoRate = true;
    stateRateAt(NEVER, 1_000, 20);
    assertThat(counted(2, VICTIM)).isEqualTo(50_000);
  }

  @Test
  void aRateOfOneNeedsNoFurtherFact() {
    stateRateAt(NEVER, 1, 20);

    assertThat(counted(2, VICTIM)).isEqualTo(50);
  }

  /** Options give one template's rate once, and the switch restarts. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRateThatATemplatesOptionsRefutedIsNotBelievedAfterARestart(boolean statedToSendNone) {
    samplingRate = 1_000;
    sendsNoRate = statedToSendNone;
    run(
        20,
        ms -> {
          if (ms == 50) {
            export(1, OPTIONS, about(145, FLOWS).with(34, 100));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });

    stateRateAt(NEVER, 100, 120);

    assertThat(LongStream.range(0, 24)).noneMatch(collector::isComplete);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_000})
  void aRateInOneTemplatesRecordsRefutesTheSettingForOthersUnlessItAgrees(int stated) {
    samplingRate = 1_000;
    sendsNoRate = true;
    run(
        30,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1).with(34, stated));
          export(1, FLOWS + 1, flow(VICTIM, 1));
        });

    assertThat(collector.isComplete(3)).isEqualTo(stated == samplingRate);
  }

  /**
   * Two facts are untrue, and until 75 s the datagrams are those of a router of which they hold.
   */
  @Test
  void theEpochsThatRestedOnARefutedRateAreNamed() {
    samplingRate = 1_000;
    sendsNoRate = true;
    long refutedMs = 75_050;
    run(
        (int) (refutedMs / 1_000) + 20,
        ms -> {
          if (ms == refutedMs) {
            export(1, OPTIONS, about(149, 1).with(34, 100));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });

    long lastDoubtful =
        LongStream.range(0, Epochs.at(refutedMs)).filter(collector::isComplete).max().orElseThrow();
    assertThat(counted(lastDoubtful, VICTIM)).isEqualTo(50_000);
    assertThat(collector.problem(lastDoubtful + 1))
        .contains("wrongly in epochs 1 to %d (".formatted(lastDoubtful))
        .doesNotContain("earlier runs");
    assertThat(counters.get(Counter.SAMPLING_RATE_REFUTED)).isOne();
  }

  @Test
  void earlierRunsThatRestedOnARefutedRateAreNamed() {
    sendsNoRate = true;
    samplingRate = 1_000;
    stateRateAt(NEVER, 100, 30);

    stateRateAt(12_050, 100, 40);

    assertThat(collector.problem(2)).contains("may be scaled wrongly", "earlier runs, before");
  }

  @Test
  void aRateThatIsRefutedBeforeAnyEpochRestsOnItRaisesNoDoubt() {
    samplingRate = 1_000;

    stateRateAt(1_050, 100, 30);

    assertThat(counters.get(Counter.EXPORTER_RATE_CHANGES)).isOne();
    assertThat(counters.get(Counter.SAMPLING_RATE_REFUTED)).isZero();
  }

  @Test
  void aRouterWithAnEmptyTableOfSamplersIsUnsampledIfItIsStatedToSendNoRate() {
    sendsNoRate = true;
    run(
        70,
        ms -> {
          if (ms == 50) {
            send(ms, Ipfix.message(1, 0, Ipfix.optionsTemplate(OPTIONS, 149, 4, 34, 4)));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });

    assertThat(counted(2, VICTIM)).isEqualTo(50);
  }

  /** A flood from 11 to 25 s is exported after 15 s of idleness. */
  private void holdAFloodForBothTimeouts(int seconds) {
    delayMs = 17_000;
    run(
        seconds,
        ms -> {
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(36, 15).with(37, 15));
          }
          export(
              1,
              FLOWS,
              ms == 40_050 ? packets(VICTIM, 14_000).from(11_000, 25_000) : flow(OTHER, 1));
        });
  }

  @Test
  void anExportDelayBelowBothTimeoutsHidesNoFlood() {
    holdAFloodForBothTimeouts(70);

    assertThat(counted(2, VICTIM)).isEqualTo(4_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportDelayShortensTheWaitOnlyIfIdleFlowsAreStatedToBeCut(boolean stated) {
    if (stated) {
      facts.add(StatedFact.CUTS_IDLE_FLOWS);
    }
    holdAFloodForBothTimeouts(35);

    assertThat(collector.isComplete(2)).isEqualTo(stated);
  }

  /** A direction of -1 is left out of the record. */
  private void exportWithDirection(int direction, int output) {
    metersOnlyIngress = false;
    run(
        30,
        ms -> {
          Fields record = flow(VICTIM, 1).with(10, 501).with(14, output);
          export(1, FLOWS, direction < 0 ? record : record.with(61, direction));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 255})
  void forwardedFlowsWithoutADirectionCountOnlyIfPacketsAreStatedToBeMeteredOnce(int direction) {
    exportWithDirection(direction, 502);
    assertMissing(4, "records_without_direction");
    assertThat(collector.problem(4)).contains(StatedFact.SAMPLES_PACKETS_ONCE.line());

    facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
    exportWithDirection(direction, 502);
    assertThat(counted(4, VICTIM)).isEqualTo(50);
  }

  /** The router meters both ways, so each flow is exported twice. An input of 0 is left out. */
  @ParameterizedTest
  @ValueSource(ints = {0, 501})
  void flowsWithNeitherADirectionNorAnOutputCountOnlyIfPacketsAreStatedToBeMeteredOnce(int input) {
    metersOnlyIngress = false;
    Supplier<Fields> record = () -> input == 0 ? flow(VICTIM, 1) : flow(VICTIM, 1).with(10, input);
    run(30, ms -> export(1, FLOWS, record.get(), record.get()));
    assertMissing(4, "records_without_direction");

    metersOnlyIngress = true;
    run(30, ms -> export(1, FLOWS, record.get()));
    assertThat(counted(4, VICTIM)).isEqualTo(50);
  }

  @ParameterizedTest
  @CsvSource({"0, 502", "255, 0"})
  void aFlowFromIngressOrWithoutAnOutputNeedsNoFact(int direction, int output) {
    exportWithDirection(direction, output);

    assertThat(counted(4, VICTIM)).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3_000})
  void timeoutsOfZeroMeanNoFlowCacheUntilALongFlowRefutesThat(int flowMs) {
    timeoutStated = false;
    delayMs = 17_000;
    longestDelayMs = CollectorSettings.MAX_DELAY_MS;
    run(
        70,
        ms -> {
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, about(145, FLOWS).with(36, 0).with(37, 0));
          }
          export(1, FLOWS, packets(VICTIM, 1).from(ms - (ms == 10_050 ? flowMs : 0), ms));
        });

    if (flowMs == 0) {
      assertThat(counted(4, VICTIM)).isEqualTo(50);
    } else {
      assertMissing(4, "exporter_timeout_unknown");
    }
  }

  /** It may have held a flood from epoch 2 until 47 s, and dies at 35 s. */
  @Test
  void aRouterThatFallsSilentBeforeBothTimeoutsHavePassedIsMissing() {
    activeTimeoutMs = 15_000;
    delayMs = 17_000;
    longestDelayMs = CollectorSettings.MAX_DELAY_MS;
    run(35, ms -> export(1, FLOWS, flow(OTHER, 1)));
    runUntil(120_000);

    assertMissing(2, "exporter_silences");
  }
}
