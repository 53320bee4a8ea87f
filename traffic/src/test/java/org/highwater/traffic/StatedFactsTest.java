package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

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
  }

  /** The router goes from 1 in 1,000 to 1 in 100 at 22 s, and says so at 79 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConfiguredRateWaitsForTheRoutersNextOptions(boolean recordsNameAnotherSampler) {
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
  void aConfiguredRateDoesNotWaitForOptionsThatCannotComeInTime() {
    samplingRate = 1_000;
    run(
        330,
        ms -> {
          if (ms % 300_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(34, 1_000));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });

    assertThat(counted(63, VICTIM)).isEqualTo(50_000);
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
    stateRateAt(50, 100, 20);

    stateRateAt(NEVER, 100, 200);
    assertThat(LongStream.range(0, 40)).noneMatch(collector::isComplete);

    samplingRate = 100;
    stateRateAt(NEVER, 100, 70);
    assertThat(counted(2, VICTIM)).isEqualTo(5_000);
  }

  /** Nothing tells this router from one that sends no options, whose switch must not wait. */
  @Test
  void aConfiguredRateIsBelievedAtOnceOfARouterThatHasNeverMentionedRates() {
    samplingRate = 1_000;

    stateRateAt(NEVER, 1_000, 20);

    assertThat(counted(2, VICTIM)).isEqualTo(50_000);
  }

  /** Until 75 s its datagrams are those of the router above, whose answers are right. */
  @ParameterizedTest
  @CsvSource({"-1, 1", "19050, 3"})
  void theEpochsThatRestedOnARefutedRateAreNamed(long confirmedMs, long firstDoubtful) {
    samplingRate = 1_000;
    long refutedMs = confirmedMs == NEVER ? 75_050 : 200_050;
    run(
        (int) (refutedMs / 1_000) + 20,
        ms -> {
          if (ms == confirmedMs || ms == refutedMs) {
            export(1, OPTIONS, about(149, 1).with(34, ms == confirmedMs ? 1_000 : 100));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });

    long lastDoubtful =
        LongStream.range(0, Epochs.at(refutedMs)).filter(collector::isComplete).max().orElseThrow();
    assertThat(counted(lastDoubtful, VICTIM)).isEqualTo(50_000);
    assertThat(collector.problem(lastDoubtful + 1))
        .contains("wrongly in epochs %d to %d (".formatted(firstDoubtful, lastDoubtful))
        .doesNotContain("earlier runs");
    assertThat(counters.get(Counter.SAMPLING_RATE_REFUTED)).isOne();
  }

  @Test
  void earlierRunsThatRestedOnARefutedRateAreNamed() {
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
  void aConfiguredRateHoldsFromTheStartIfTheFirstMinuteBringsNoOptions() {
    samplingRate = 1_000;
    run(
        70,
        ms -> {
          if (ms == 50) {
            send(ms, Ipfix.message(1, 0, Ipfix.optionsTemplate(OPTIONS, 149, 4, 34, 4)));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });

    assertThat(counted(2, VICTIM)).isEqualTo(50_000);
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
