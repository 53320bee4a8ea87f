package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Exporters whose kind or statements show that they may miscount. The truth must be in the bound,
 * or the switch missing. Each exports a record every 100 ms, so 50 in an epoch.
 */
class MiscountingExportersTest extends ScriptedRouter {
  private static final int EPOCH = 4;

  private void assertMissingOrInBound(long truth, ToLongFunction<Row> measure, long lost) {
    if (collector.isComplete(EPOCH)) {
      long sum =
          given.stream().filter(row -> Epochs.at(row.timeMs()) == EPOCH).mapToLong(measure).sum();
      assertThat(truth).isBetween(sum, sum + lost);
    }
  }

  private void assertPackets(long truth) {
    assertMissingOrInBound(truth, Row::packets, collector.countedLoss(EPOCH).dropped().packets());
  }

  /** Of two packets it skips the one with two VLAN tags. */
  @Test
  void framesThatAProbeSkipsAreNotLeftOutUnseen() {
    run(40, ms -> export(1, SOFTFLOWDS, asSoftflowd(0, 100)));
    assertPackets(100);
  }

  @Test
  void twoSmallMergedPacketsAreNotCountedAsOne() {
    run(40, ms -> export(1, SOFTFLOWDS, asSoftflowd(0, 2 * 576 - 28)));

    assertPackets(100);
  }

  @Test
  void twoMergedPacketsAreNotCountedAsOne() {
    probeIsWatched = true;
    run(30, ms -> export(1, SOFTFLOWDS, asSoftflowd(0, 2 * 1_488 - 28)));
    assertPackets(100);
  }

  @Test
  void softflowdsBytesAreThoseOfTheIpPackets() {
    probeIsWatched = true;
    run(30, ms -> export(1, SOFTFLOWDS, asSoftflowd(0, 46).with(7, 53).with(11, 53)));

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50);
    assertThat(given).allMatch(row -> row.bytes() == 28);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.dropped(0, 50 * 18));
  }

  @ParameterizedTest
  @CsvSource({"47, 0", "1500, 0", "9000, 9000"})
  void aProbesPacketThatIsNeitherPaddedNorMergedIsExact(int bytes, int stated) {
    probeIsWatched = true;
    maxPacketBytes = stated;
    run(30, ms -> export(1, SOFTFLOWDS, asSoftflowd(0, bytes)));

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50);
    assertThat(given).allMatch(row -> row.bytes() == bytes);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.NONE);
  }

  @Test
  void aLabelIsNotAmongAPacketsBytes() {
    run(40, ms -> export(1, SOFTFLOWDS, asSoftflowd(0, 104)));

    assertMissingOrInBound(50 * 100, Row::bytes, collector.countedLoss(EPOCH).dropped().bytes());
  }

  /** They are those of later fragments, unless the router gave up, which nothing shows. */
  @ParameterizedTest
  @CsvSource({"8, 12, 203.0.113.1, 17", "8, 12, 203.0.113.1, 6", "27, 28, 2001:db8::1, 17"})
  void aRoutersPortsOfZeroAreBelieved(int source, int destination, String address, int proto) {
    run(
        30,
        ms -> {
          Fields key = new Fields().with(source, address).with(destination, address).with(4, proto);
          export(
              1, FLOWS, key.with(7, 0).with(11, 0).with(6, 0).with(2, 1).with(1, 99).from(ms, ms));
        });

    assertThat(collector.isComplete(EPOCH)).isTrue();
    assertThat(collector.unknownFields(EPOCH)).isZero();
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.NONE);
  }

  /** The records' uptimes are 5 s behind the header's, as those of flows that idled would be. */
  @Test
  void aLineCardsUptimesAreTakenToBeOnItsHeadersClock() {
    netflow = true;
    delayMs = 17_000;
    run(
        60,
        ms -> {
          long stamp = UPTIME_AT_START_MS + ms - 5_000;
          export(1, FLOWS, packets(VICTIM, ms == 27_050 ? 9 : 1).with(22, stamp).with(21, stamp));
        });

    assertThat(counted(4, VICTIM)).isEqualTo(58);
  }

  /**
   * The header's uptime is cut to seconds, and may have wrapped. The records' uptimes are finer. A
   * burst comes 600 ms before a close.
   */
  @ParameterizedTest
  @CsvSource({"100, 0", "100, 704", "1000, 0"})
  void aHeadersCoarseUptimeMovesNoFinelyTimedBurstOverAClose(int everyMs, int wrappedMs) {
    netflow = true;
    delayMs = 17_000;
    run(
        60,
        ms -> {
          if (ms % everyMs == 50) {
            long bootMs = 100 - UPTIME_AT_START_MS;
            long stamp = (ms == 34_050 ? 24_400 : ms - 7) - bootMs + wrappedMs;
            Fields flow =
                packets(VICTIM, ms == 34_050 ? 1_000 : 1).with(22, stamp - 3).with(21, stamp);
            ByteBuffer datagram = ByteBuffer.wrap(datagram(1, FLOWS, flow));
            send(ms, datagram.putInt(4, (int) ((ms - bootMs) / 1_000 * 1_000 + wrappedMs)).array());
          }
        });

    assertBoundHolds(4, 1_000 + 5_000 / everyMs);
    assertBoundHolds(5, 5_000 / everyMs);
  }

  @Test
  void anUnsampledMonitorIsNeverScaled() {
    samplingRate = 0;
    run(
        30,
        ms -> {
          export(1, OPTIONS, about(48, 1).with(50, 100));
          export(1, FLOWS, flow(VICTIM, 1_000));
        });
    assertPackets(50_000);
  }

  private void describeASamplerOfTheWholeDevice(int input) {
    samplingRate = 0;
    run(
        30,
        ms -> {
          export(1, OPTIONS, about(130, 1).with(48, 1).with(50, 100));
          export(1, FLOWS, flow(VICTIM, 1_001).with(10, input));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aSamplerOfTheWholeDeviceScalesRecordsThatNameNoneOnlyIfThatIsStated(int input) {
    describeASamplerOfTheWholeDevice(input);
    assertMissing(EPOCH, "records_without_sampler");

    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    describeASamplerOfTheWholeDevice(input);
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(5_005_000);
  }

  /** The options are in the flows' domain, or in one of their own. */
  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void monitorsOfSeveralPortsShareAnUnnamedSamplerOnlyByPromise(int optionsDomain) {
    LongConsumer script =
        ms -> {
          export(optionsDomain, OPTIONS, about(48, 1).with(50, 100));
          export(1, FLOWS, flow(OTHER, 3).with(10, 1), flow(VICTIM, 7).with(10, 2));
        };
    samplingRate = 0;
    run(30, script);
    assertMissing(EPOCH, "records_without_sampler");
    assertThat(collector.problem(EPOCH)).contains("add 'all_monitors_sample: true'");

    samplingRate = 100;
    run(30, script);
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(35_000);
  }

  private void sampleOneInTwo(int element, LongUnaryOperator modeAt) {
    samplingRate = 0;
    run(
        30,
        ms -> {
          export(
              1,
              OPTIONS,
              about(149, 1).with(element, modeAt.applyAsLong(ms)).with(305, 1).with(306, 1));
          export(1, FLOWS, flow(OTHER, 1_000));
        });
  }

  /** Every second packet is to the victim, and the sampler always picks the other. */
  @ParameterizedTest
  @CsvSource({"304", "35", "49"})
  void aPeriodicSamplerInStepWithItsTrafficHidesNoKey(int element) {
    sampleOneInTwo(element, ms -> 1);
    assertThat(collector.isComplete(EPOCH)).isFalse();
    assertThat(collector.problem(EPOCH)).contains(StatedFact.TRAFFIC_IS_APERIODIC.line());
  }

  @Test
  void aSamplerThatNamesNoAlgorithmHidesNoKey() {
    sampleOneInTwo(304, ms -> 0);
    assertThat(collector.isComplete(EPOCH)).isFalse();
    assertThat(collector.problem(EPOCH)).contains(StatedFact.TRAFFIC_IS_APERIODIC.line());

    facts.add(StatedFact.TRAFFIC_IS_APERIODIC);
    sampleOneInTwo(304, ms -> 0);
    assertThat(counted(EPOCH, OTHER)).isEqualTo(100_000);
  }

  @Test
  void aPeriodicSamplerCountsWhereTheTrafficIsStatedToBeAperiodic() {
    facts.add(StatedFact.TRAFFIC_IS_APERIODIC);
    sampleOneInTwo(304, ms -> 1);
    assertThat(counted(EPOCH, OTHER)).isEqualTo(100_000);
  }

  @Test
  void aPeriodicSamplerCountsOnceItIsMadeRandom() {
    sampleOneInTwo(49, ms -> ms < 10_000 ? 1 : 2);
    assertThat(counted(EPOCH, OTHER)).isEqualTo(100_000);
  }

  /** From 10 s on it ignores one packet of two, which it would say after ten minutes. */
  @Test
  void lossesThatAreStatedEveryTenMinutesAreNotTakenForNone() {
    longestDelayMs = CollectorSettings.MAX_DELAY_MS;
    bufferBytes = 8 << 20;
    run(
        120,
        ms -> {
          if (ms == 50) {
            export(1, OPTIONS, about(149, 1).with(164, 0));
          }
          export(1, FLOWS, flow(VICTIM, ms < 10_000 ? 2 : 1));
        });
    assertPackets(100);
  }

  /** Packets of 1,500 bytes, whose count wraps to 68 bytes each. */
  @Test
  void aCountOfBytesThatMayHaveWrappedIsInTheBound() {
    run(
        30,
        ms ->
            export(
                1,
                FLOWS,
                new Fields()
                    .with(8, OTHER)
                    .with(12, VICTIM)
                    .with(4, 17)
                    .from(ms, ms)
                    .with(2, 3_000_000)
                    .with(1, 4_500_000_000L)));
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50 * 3_000_000);
    assertMissingOrInBound(
        50 * 4_500_000_000L, Row::bytes, collector.countedLoss(EPOCH).dropped().bytes());
  }

  @ParameterizedTest
  @CsvSource({"4, 2900000", "8, 9000000"})
  void aCountOfBytesThatCannotHaveWrappedIsExact(int width, long packets) {
    maxPacketBytes = 1_500;
    byte[] bytes = Octets.big().ints(width, 68 * packets).bytes();
    run(
        30,
        ms ->
            export(
                1,
                FLOWS,
                new Fields()
                    .with(8, OTHER)
                    .with(12, VICTIM)
                    .with(4, 17)
                    .from(ms, ms)
                    .with(2, packets)
                    .with(1, bytes)));

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50 * packets);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.NONE);
  }

  @Test
  void repliesThatAllEqualTheirRequestsAreInTheBound() {
    run(30, ms -> export(1, FLOWS, flow(VICTIM, 1).with(24, 1).with(23, 100)));

    assertPackets(100);
  }

  @ParameterizedTest
  @CsvSource({"23, 100", "24, 1"})
  void repliesWithOnlyOneCountAreInTheBoundUnlessItIsOfForwardedTraffic(int element, int count) {
    LongConsumer script = ms -> export(1, FLOWS, flow(VICTIM, 1).with(element, count));
    run(30, script);
    assertPackets(100);
    assertThat(collector.isComplete(EPOCH)).isEqualTo(element == 23);

    facts.add(StatedFact.OUT_COUNTS_ARE_FORWARDED);
    run(30, script);
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.NONE);
  }

  /** The uptime ticks 300 ms into each second. A burst comes from 24.4 to 24.5 s. */
  @Test
  void aHeaderWhoseUptimeIsInWholeSecondsDoesNotMoveABurstOverAClose() {
    netflow = true;
    delayMs = 17_000;
    LongUnaryOperator uptime = ms -> (UPTIME_AT_START_MS + ms - 300) / 1_000 * 1_000;
    run(
        60,
        ms -> {
          long stamp = uptime.applyAsLong(ms == 27_150 ? 24_400 : ms - 2_000);
          Fields flow = packets(VICTIM, ms == 27_150 ? 1_000 : 1).with(22, stamp).with(21, stamp);
          ByteBuffer datagram = ByteBuffer.wrap(datagram(1, FLOWS, flow));
          send(ms, datagram.putInt(4, (int) uptime.applyAsLong(ms)).array());
        });

    assertBoundHolds(4, 1_050);
    assertBoundHolds(5, 49);
  }

  @Test
  void cardsWithDifferentRatesNeedOnlyTheLineThatAllMonitorsSample() {
    samplingRate = 0;
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    run(
        30,
        ms -> {
          for (int card = 1; card <= 2; card++) {
            export(card, OPTIONS, about(48, 1).with(50, 100L * card));
            export(
                card, FLOWS, flow(OTHER, 3).with(10, 10L * card), flow(VICTIM, 7).with(10, card));
          }
        });

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(350 * 300);
  }

  @Test
  void manyOutBytesWithoutPacketsHaveNotWrapped() {
    run(30, ms -> export(1, FLOWS, flow(VICTIM, 1).with(23, 60_000_001)));

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 5000, records_early",
    "-7200000, -7195000, frames_without_time",
    "-7200000, -7200000, frames_without_time"
  })
  void cardsWhoseUptimesCannotBeTheHeadersKeepTheSwitchMissing(int first, int second, String why) {
    runTwoCards(first, second);

    assertThat(LongStream.range(1, 13)).noneMatch(collector::isComplete);
    assertMissing(12, why);
  }

  @Test
  void twoCardsOnTheHeadersClockBothCount() {
    runTwoCards(0, 0);

    assertThat(counted(12, VICTIM)).isEqualTo(100);
  }

  /** One stream has two cards. Each exports its flows at once, by its own uptime. */
  private void runTwoCards(int first, int second) {
    netflow = true;
    delayMs = 17_000;
    run(
        90,
        ms -> {
          for (int offsetMs : new int[] {first, second}) {
            long stamp = UPTIME_AT_START_MS + ms + offsetMs;
            export(1, FLOWS, packets(VICTIM, 1).with(22, stamp - 7).with(21, stamp));
          }
        });
  }

  @Test
  void uptimesOfZeroFiveMinutesAfterABootKeepTheSwitchMissing() {
    netflow = true;
    delayMs = 17_000;
    run(
        90,
        ms -> {
          byte[] datagram = datagram(1, FLOWS, packets(VICTIM, 1).with(22, 0).with(21, 0));
          send(ms, ByteBuffer.wrap(datagram).putInt(4, (int) (300_000 + ms)).array());
        });

    assertThat(LongStream.range(1, 13)).noneMatch(collector::isComplete);
  }

  /** The second of the two packets may be a later fragment, which nothing shows. */
  @Test
  void aRoutersPortsAreBelievedForAllOfAFlowsPackets() {
    run(30, ms -> export(1, FLOWS, flow(VICTIM, 2).with(7, 53).with(11, 53)));

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(100);
    assertThat(given).allMatch(row -> row.dstPort() == 53);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.NONE);
  }
}
