package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flow records that give a wrong count if they are taken as they stand. */
class MisleadingRecordsTest extends ScriptedRouter {
  @Test
  void theLossesOfLineCardsAddUp() {
    run(
        30,
        ms -> {
          export(1, FLOWS, flow(VICTIM, 1));
          for (int card = 1; card <= 2; card++) {
            export(1, OPTIONS, about(141, card << 8).with(164, ms < 22_000 ? 0 : 7));
          }
        });
    assertThat(counted(4, VICTIM)).isEqualTo(50);
    assertThat(collector.countedLoss(4).dropped().packets()).isEqualTo(14);
  }

  @Test
  void aRecordOfNoPacketsIsNoPair() {
    run(30, ms -> export(1, FLOWS, flow(OTHER, 1), flow(VICTIM, 0)));
    assertThat(counted(4, OTHER)).isEqualTo(50);
    assertThat(given).noneMatch(row -> row.dst().equals(VICTIM));
  }

  private Fields atOnePort(int direction) {
    return flow(VICTIM, 1).with(10, 5).with(14, 5).with(61, direction);
  }

  @Test
  void aRouterWithOnePortCountsEachPacketOnce() {
    run(30, ms -> export(1, FLOWS, atOnePort(0), atOnePort(1)));
    assertThat(counted(4, VICTIM)).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void softflowdCountsBothSidesOfAConversation(boolean overNetflow) {
    probeIsWatched = true;
    netflow = overNetflow;
    run(30, ms -> export(1, SOFTFLOWDS, asSoftflowd(0, 100), asSoftflowd(1, 100)));
    assertThat(counted(4, VICTIM)).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 1000", "1, 3, 1100", "100, 20, 280000"})
  void theFirstAndLastPacketsCountAtTheirOwnTimesAndRoundingsCancel(
      int rate, int packets, long beforeTheClose) {
    samplingRate = rate;
    delayMs = 17_000;
    run(
        50,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1));
          for (int port = 0; port < 1_000 && ms == 28_050; port++) {
            export(1, FLOWS, packets(VICTIM, packets).with(7, port).from(24_700, 27_700));
          }
        });
    assertThat(counted(4, VICTIM)).isBetween(beforeTheClose - 2, beforeTheClose + 2);
    assertThat(counted(4, VICTIM) + counted(5, VICTIM)).isEqualTo(1_000L * rate * packets);
  }

  @ParameterizedTest
  @CsvSource({"200, true", "900, false"})
  void aClockThatIsVisiblyAheadIsNotBelieved(int aheadMs, boolean complete) {
    run(
        30,
        ms -> {
          nowMs += aheadMs;
          byte[] datagram = datagram(1, FLOWS, packets(VICTIM, 1).from(ms, ms));
          nowMs = ms;
          send(ms, datagram);
        });
    assertThat(collector.isComplete(4)).isEqualTo(complete);
  }

  private static Fields atUptime(String destination, long uptimeMs) {
    return packets(destination, 1).with(22, uptimeMs).with(21, uptimeMs);
  }

  @Test
  void framesWithoutIpAreSkipped() {
    Fields zeros =
        new Fields()
            .with(8, 0)
            .with(12, 0)
            .with(4, 0)
            .with(2, 9)
            .with(1, 900)
            .from(1, 1)
            .with(60, 0);
    run(30, ms -> export(1, FLOWS, flow(VICTIM, 1).with(60, 4), zeros));
    assertThat(counted(4, VICTIM)).isEqualTo(50);
    assertThat(given).allMatch(row -> row.dst().equals(VICTIM));
  }

  @Test
  void aCountOfBytesThatHasWrappedCostsItsEpoch() {
    run(
        30,
        ms -> {
          Fields key = new Fields().with(8, OTHER).with(12, VICTIM).with(4, 17).from(ms, ms);
          long packets = ms == 22_050 ? 2_880_000 : 2_800_000;
          export(1, FLOWS, key.with(2, packets).with(1, packets * 1_500));
        });
    assertThat(counted(2, VICTIM)).isEqualTo(50 * 2_800_000);
    assertMissing(4, "records_overflowed");
  }

  @Test
  void countsThatAreScaledAlreadyAreNotScaledAgain() {
    samplingRate = 7;
    run(30, ms -> export(1, FLOWS, flow(VICTIM, 7 * (1 + ms / 100 % 50))));
    assertMissing(4, "records_scaled_already");
    run(30, ms -> export(1, FLOWS, flow(VICTIM, 1 + ms / 100 % 50)));
    assertThat(counted(4, VICTIM)).isEqualTo(7 * 1_275);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "9, 450"})
  void outCountsThatMayBeRepliesAreInTheBound(int outPackets, int bound) {
    facts.add(StatedFact.OUT_COUNTS_ARE_FORWARDED);
    run(
        30,
        ms -> export(1, FLOWS, flow(VICTIM, 1).with(24, outPackets).with(23, 100L * outPackets)));
    assertThat(counted(4, VICTIM)).isEqualTo(50);
    assertThat(collector.countedLoss(4).dropped().packets()).isEqualTo(bound);
  }

  @Test
  void aNetflowV5HeaderWithoutNanosecondsPlacesNoFlowEarly() {
    run(
        30,
        ms -> {
          long uptimeMs = UPTIME_AT_START_MS + ms;
          long endMs = uptimeMs - 500;
          int packets = ms == 20_950 ? 1_000 : 1;
          send(
              ms,
              Octets.big()
                  .ints(2, 5, 1)
                  .ints(4, uptimeMs, ms / 1_000, 0, ms / 100, 0)
                  .address(OTHER)
                  .address(VICTIM)
                  .address("192.0.2.9")
                  .ints(4, 0, packets, 100L * packets, endMs, endMs, 0)
                  .ints(1, 0, 0, 17, 0)
                  .ints(4, 0, 0)
                  .bytes());
        });
    assertThat(counted(4, VICTIM)).isEqualTo(1_049);
  }

  @Test
  void anEpochWaitsForLossesThatAreStatedOnceAMinute() {
    longestDelayMs = CollectorSettings.MAX_DELAY_MS;
    bufferBytes = 8 << 20;
    run(
        70,
        ms -> {
          export(1, FLOWS, flow(VICTIM, 1));
          if (ms % 60_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(164, ms / 100));
          }
        });
    assertThat(counted(2, VICTIM)).isEqualTo(50);
    assertThat(collector.countedLoss(2).dropped().packets()).isEqualTo(600);
  }

  @Test
  void aSamplerThatNoRecordNamesIsNotTakenForThatOfTwoMonitors() {
    LongConsumer twoMonitors =
        ms -> {
          export(1, OPTIONS, about(48, 1).with(50, 100));
          export(1, FLOWS, flow(OTHER, 1));
          export(1, FLOWS + 1, flow(VICTIM, 1));
        };
    samplingRate = 0;
    run(30, twoMonitors);
    assertMissing(4, "records_without_sampler");
    samplingRate = 100;
    run(30, twoMonitors);
    assertThat(counted(4, VICTIM)).isEqualTo(5_000);
  }

  @Test
  void aReplacedSamplerIsForgotten() {
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    replaceASampler(sampler -> about(130, 1).with(48, sampler));
  }

  @Test
  void aReplacedSamplerThatIsItsOwnScopeIsForgottenIfAllMonitorsSample() {
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    replaceASampler(sampler -> about(48, sampler));
  }

  private void replaceASampler(LongFunction<Fields> scopeOf) {
    samplingRate = 0;
    run(
        90,
        ms -> {
          if (ms % 10_000 == 50) {
            long sampler = ms < 30_000 ? 1 : 2;
            export(1, OPTIONS, scopeOf.apply(sampler).with(50, 100 * sampler));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });
    assertThat(counted(13, VICTIM)).isEqualTo(10_000);
  }

  @Test
  void theBootBeforeARestartDatesNoFlow() {
    run(
        20,
        ms -> {
          export(1, OPTIONS, about(149, 1).with(160, 1));
          export(1, FLOWS, atUptime(VICTIM, ms - 1));
        });
    restartNumbers();
    for (long ms = 22_050; ms < 50_000; ms += 100) {
      runUntil(ms);
      if (ms > 27_000) {
        export(1, OPTIONS, about(149, 1).with(160, 21_000));
      }
      export(1, FLOWS, atUptime(VICTIM, ms - 21_000));
    }
    assertThat(counted(7, VICTIM)).isEqualTo(50);
  }

  @Test
  void aSparseFlowsRepeatedStartIsNoAge() {
    longestRecordMs = 10_000;
    longestDelayMs = CollectorSettings.MAX_DELAY_MS;
    bufferBytes = 8 << 20;
    run(
        400,
        ms ->
            export(
                1,
                FLOWS,
                ms % 55_000 == 28_050 ? packets(OTHER, 1).from(28_050, ms) : flow(VICTIM, 1)));
    assertThat(LongStream.range(20, 60)).allMatch(collector::isComplete);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10})
  void scaledCountsOfFewSamplesAreNotScaledAgain(int mostSamples) {
    samplingRate = 1_000;
    run(30, ms -> export(1, FLOWS, flow(VICTIM, 1_000 * (1 + ms / 100 % mostSamples)).with(7, ms)));
    assertMissing(1, "records_scaled_already");

    run(30, ms -> export(1, FLOWS, flow(VICTIM, 1 + ms / 100 % mostSamples).with(7, ms)));
    assertThat(counted(4, VICTIM)).isEqualTo(25_000L * (1 + mostSamples));
  }

  @Test
  void oneMonitorMayHaveATemplateForEachProtocol() {
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    exportTwoProtocols(sampler -> about(130, 1).with(48, sampler));
  }

  @Test
  void aMonitorWhoseSamplerIsItsOwnScopeMayHaveATemplateForEachProtocolIfAllSample() {
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    exportTwoProtocols(sampler -> about(48, sampler));
  }

  private void exportTwoProtocols(LongFunction<Fields> scopeOf) {
    samplingRate = 0;
    run(
        30,
        ms -> {
          export(1, OPTIONS, scopeOf.apply(1).with(50, 100));
          export(1, FLOWS, flow(VICTIM, 1).with(7, 53).with(11, 53));
          Fields icmp = new Fields().with(8, OTHER).with(12, VICTIM).with(4, 1).with(32, 0x800);
          export(1, FLOWS + 1, icmp.with(2, 1).with(1, 84).from(ms, ms));
        });

    assertThat(counted(4, VICTIM)).isEqualTo(10_000);
  }

  @Test
  void repliesThatEqualTheirRequestsAreInTheBoundOnceOthersHaveShownWhatTheyAre() {
    facts.add(StatedFact.OUT_COUNTS_ARE_FORWARDED);
    run(
        30,
        ms ->
            export(
                1,
                FLOWS,
                flow(OTHER, 5).with(24, 7).with(23, 700),
                flow(VICTIM, 90).with(24, 90).with(23, 9_000)));

    assertThat(counted(4, VICTIM)).isEqualTo(4_500);
    assertThat(collector.countedLoss(4).dropped().packets()).isEqualTo(50 * 97);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 9_050})
  void oneUnscaledRecordDoesNotHideThatOthersAreScaled(int unscaledMs) {
    samplingRate = 1_000;
    run(
        30,
        ms -> export(1, FLOWS, flow(VICTIM, ms == unscaledMs ? 1 : 1_000 * (1 + ms / 100 % 10))));

    assertMissing(4, "records_scaled_already");
  }

  /** The flow has 2 packets of 100 bytes. */
  @ParameterizedTest
  @CsvSource({"2, 208, 0", "2, 2800, 100", "1, 1400, 50", "1, 40, 50"})
  void theLineOnOutCountsCoversOnlyThoseThatAreLikeTheFlows(int packets, int bytes, int bound) {
    facts.add(StatedFact.OUT_COUNTS_ARE_FORWARDED);
    run(30, ms -> export(1, FLOWS, flow(VICTIM, 2).with(24, packets).with(23, bytes)));

    assertThat(counted(4, VICTIM)).isEqualTo(100);
    assertThat(collector.countedLoss(4).dropped().packets()).isEqualTo(bound);
  }
}
