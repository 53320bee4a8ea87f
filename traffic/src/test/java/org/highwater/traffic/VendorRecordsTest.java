package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records as real routers and the specifications lay them out. */
class VendorRecordsTest extends ScriptedRouter {
  private static final String SEGMENT = "2001:db8:1:2:3:4:5:6";
  private static final byte[] FRAME = Frames.ethernet(Frames.TCP_V4, 0x800);

  /** IPv4 in SRv6, IPv6 in IPv4, GRE either way, and a version that names the outer header. */
  @ParameterizedTest
  @CsvSource({
    "true, 4, 0, true",
    "true, 4, 4, true",
    "false, 4, 0, true",
    "true, 43, 0, true",
    "false, 41, 0, false",
    "false, 41, 6, false",
    "true, 41, 0, false",
    "true, 47, 0, true",
    "false, 47, 0, false",
    "false, 47, 6, true"
  })
  void aTunnelCountsUnderItsOuterAddresses(
      boolean v6First, int proto, int version, boolean outerV6) {
    run(
        20,
        ms -> {
          Fields record = v6First ? new Fields() : new Fields().with(8, OTHER).with(12, VICTIM);
          record = record.with(27, "2001:db8::1").with(28, SEGMENT).with(8, OTHER).with(12, VICTIM);
          export(
              1,
              FLOWS,
              record.with(4, proto).with(60, version).with(2, 1).with(1, 100).from(ms, ms));
        });
    assertThat(counted(2, outerV6 ? SEGMENT : VICTIM)).isEqualTo(50);
    assertThat(counted(2, outerV6 ? VICTIM : SEGMENT)).isZero();
  }

  /** Beside single packets, 1,000 flow from 14.9 to 15.9 s. The stamps advance in these steps. */
  private void exportBurst(int startElement, int endElement, int stepMs, int phaseMs) {
    delayMs = 4_000;
    long offsetMs = startElement == 22 ? UPTIME_AT_START_MS : 0;
    LongUnaryOperator stamp = ms -> offsetMs + ms - Math.floorMod(ms - phaseMs, stepMs);
    run(
        40,
        ms -> {
          if (ms > 1_000) {
            boolean burst = ms == 17_050;
            export(
                1,
                FLOWS,
                packets(burst ? VICTIM : OTHER, burst ? 1_000 : 1)
                    .with(startElement, stamp.applyAsLong(burst ? 14_900 : ms))
                    .with(endElement, stamp.applyAsLong(burst ? 15_900 : ms)));
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"22, 21, 0", "152, 153, 0", "152, 153, 437"})
  void millisecondsThatAdvanceInWholeSecondsAreNotSplitAtAClose(int start, int end, int phaseMs) {
    netflow = true;
    exportBurst(start, end, 1_000, phaseMs);
    assertBoundHolds(2, 50 + 100);
    assertBoundHolds(3, 50 + 900);
  }

  @Test
  void secondsThatBeginAtACloseStillPlaceShortFlows() {
    exportBurst(152, 153, 1_000, 0);
    assertThat(counted(5, OTHER)).isEqualTo(50);
  }

  @Test
  void aSecondThatSpansACloseCannotPlaceEvenOnePacket() {
    exportBurst(152, 153, 1_000, 437);
    assertBoundHolds(5, 50, 45, 55);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 100})
  void finerStampsAreSplit(int stepMs) {
    exportBurst(152, 153, stepMs, 0);
    assertThat(counted(2, VICTIM)).isEqualTo(100);
    assertThat(counted(3, VICTIM)).isEqualTo(900);
  }

  @Test
  void aLoneFlowInWholeSecondsIsNotSplitEither() {
    delayMs = 4_000;
    run(
        30,
        ms -> {
          export(1, OPTIONS, about(149, 1).with(41, 0));
          if (ms % 10_000 == 7_050) {
            export(1, FLOWS, packets(VICTIM, 1_000).from(ms - 3_050, ms - 2_050));
          }
        });
    assertBoundHolds(2, 10, 990);
  }

  @Test
  void aWithdrawalOverUdpIsIgnored() {
    start();
    send(100, Ipfix.message(1, 0, Ipfix.PLAIN, Ipfix.set(2, Ipfix.shorts(256, 0))));
    send(200, Ipfix.message(1, 0, Ipfix.set(256, Ipfix.plain(200, 1))));
    assertThat(counters.snapshot())
        .containsKey("exporter_arrivals")
        .doesNotContainKey("sets_without_template");
  }

  @Test
  void aNetflowV9StreamMayChangeItsSourcePort() {
    netflow = true;
    run(
        20,
        ms -> {
          router = new InetSocketAddress(ROUTER.getAddress(), (int) ms);
          export(1, FLOWS, flow(VICTIM, 1));
        });
    assertThat(counted(2, VICTIM)).isEqualTo(50);
  }

  @Test
  void twoNetflowV9ProbesWhoseNumbersKeepStepAreBothCounted() {
    netflow = true;
    run(
        20,
        ms -> {
          byte[] datagram = datagram(1, FLOWS, flow(VICTIM, 1));
          for (int port : ms == 50 ? new int[] {1} : new int[] {2, 1}) {
            router = new InetSocketAddress(ROUTER.getAddress(), port);
            send(ms, datagram);
          }
        });
    assertThat(counted(2, VICTIM)).isEqualTo(100);
  }

  @Test
  void natEventsBesideFlowsCostNothing() {
    run(
        20,
        ms -> {
          export(1, FLOWS + 1, new Fields().with(8, OTHER).with(12, VICTIM).with(230, 1));
          export(1, FLOWS, flow(VICTIM, 1));
        });
    assertThat(counted(2, VICTIM)).isEqualTo(50);
  }

  /** An 802.11 frame, or a section that begins inside its frame. */
  @ParameterizedTest
  @CsvSource({"408, 2", "409, 14"})
  void aSectionThatIsNotTheStartOfAnEthernetFrameIsNotReadAsOne(int element, int value) {
    run(20, ms -> export(1, FLOWS, new Fields().with(315, FRAME).with(element, value)));
    assertThat(given).isEmpty();
    assertThat(counters.snapshot()).containsEntry("frames_unknown_link", 200L);
  }

  @ParameterizedTest
  @CsvSource({"34, false", "54, true"})
  void paddingAfterASectionIsNotReadAsPorts(int exportedBytes, boolean hasPorts) {
    byte[] padded = Arrays.copyOf(Arrays.copyOf(FRAME, exportedBytes), 128);
    run(
        20,
        ms ->
            export(1, FLOWS, new Fields().with(408, 1).with(410, exportedBytes).with(315, padded)));
    assertThat(counted(2, "198.51.100.2")).isEqualTo(50);
    assertThat(counters.snapshot().containsKey("frames_fields_cut")).isNotEqualTo(hasPorts);
  }

  /** An edge flow may be in its cache for half an hour. */
  @Test
  void aStreamOfOnlyTransitMustStateItsTimeoutToo() {
    timeoutStated = false;
    delayMs = 17_000;
    edges = new EdgeInterfaces(List.of("7"), List.of(8L));
    run(
        110,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1).with(10, 8));
          if (ms > 50_000 && ms % 10_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(36, 10));
            export(1, FLOWS, packets(VICTIM, 9).from(ms - 10_000, ms).with(10, 8));
          }
        });
    assertMissing(2, "exporter_timeout_unknown");
    assertThat(counted(14, VICTIM)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {FLOWS, FLOWS + 1})
  void oldTransitShowsALongTimeoutOnlyOfItsOwnMonitor(int template) {
    delayMs = 17_000;
    edges = new EdgeInterfaces(List.of("7"));
    run(
        120,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1).with(10, 7));
          if (ms == 70_050) {
            export(1, template, packets(VICTIM, 9).from(ms - 60_000, ms).with(10, 8));
          }
        });
    assertThat(collector.isComplete(16)).isEqualTo(template != FLOWS);
  }

  /** Every minute a flow of 20 s gives two records, which both have its first start. */
  private void repeatStarts(boolean statesTimeout) {
    delayMs = 17_000;
    longestDelayMs = 25_000;
    run(
        180,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1));
          if (statesTimeout && ms % 10_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(36, 10));
          }
          if (ms % 60_000 == 10_050 || ms % 60_000 == 20_050) {
            export(1, FLOWS, packets(VICTIM, 10_000).from(ms - ms % 60_000, ms - 50));
          }
        });
  }

  @Test
  void aRepeatedStartThatNoSettingAnnouncedIsNotSpreadOverTheWholeFlow() {
    repeatStarts(false);
    assertMissing(24, "records_without_start");
    assertMissing(27, "records_without_start");
    assertThat(collector.problem(24)).contains("repeats_flow_start: true");
  }

  @Test
  void aRouterThatStatesItsTimeoutNeedsNoSettingForRepeatedStarts() {
    repeatStarts(true);
    assertThat(LongStream.range(24, 28).map(epoch -> counted(epoch, VICTIM))).containsOnly(5_000L);
  }

  @Test
  void aFlowThatIsOlderThanTheSwitchDoesNotKeepSuchARouterOut() {
    delayMs = 17_000;
    longestDelayMs = 25_000;
    run(
        400,
        ms -> {
          if (ms > 300_000) {
            export(1, OPTIONS, about(149, 1).with(36, 10));
            export(1, FLOWS, flow(OTHER, 1));
            if (ms % 10_000 == 50) {
              export(1, FLOWS, packets(VICTIM, 10_000).from(50, ms));
            }
          }
        });
    assertThat(LongStream.range(66, 74).map(epoch -> counted(epoch, VICTIM))).containsOnly(5_000L);
  }

  private static Fields seen(Fields flow, int input, int output, int direction) {
    return flow.with(10, input).with(14, output).with(61, direction);
  }

  @Test
  void aRouterThatMarksBothDirectionsCountsEachPacketOnceEvenIfItTurnsRound() {
    run(
        20,
        ms -> {
          for (int direction : new int[] {1, 0}) {
            export(
                1,
                FLOWS,
                seen(flow(VICTIM, 1), 1, 2, direction),
                seen(flow(OTHER, 1), 1, 1, direction));
          }
        });
    assertThat(counted(2, VICTIM)).isEqualTo(50);
    assertThat(counted(2, OTHER)).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void ipv6ThatIsSeenOnlyLeavingIsNotCoveredByAMonitorOfIpv4(int rate) {
    samplingRate = rate;
    run(
        20,
        ms -> {
          export(1, FLOWS, seen(flow(VICTIM, 1), 1, 2, 0));
          Fields v6 = new Fields().with(27, "2001:db8::1").with(28, SEGMENT).with(4, 17);
          export(1, FLOWS + 1, seen(v6.with(2, 1).with(1, 100).from(ms, ms), 1, 2, 1));
        });
    assertMissing(2, "records_unknown_direction");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20, 200})
  void independentSamplersOfBothDirectionsRaiseNoAlarm(int ticksPerSample) {
    samplingRate = 100;
    SplittableRandom random = new SplittableRandom(ticksPerSample);
    run(
        1_010,
        ms -> {
          export(1, FLOWS, seen(flow(OTHER, 1), 3, 2, 0));
          for (int direction = 0; direction < 2; direction++) {
            if (ms == 50 || random.nextInt(ticksPerSample) == 0) {
              export(1, FLOWS, seen(flow(VICTIM, 1), 1, 2, direction));
            }
          }
        });
    assertThat(LongStream.range(1, 200)).allMatch(collector::isComplete);
  }

  @Test
  void aMonitorThatLeavesTheIngressJustBeforeACloseIsMissedInThatEpoch() {
    run(
        20,
        ms -> {
          for (int direction = ms < 14_500 ? 0 : 1; direction < 2; direction++) {
            export(1, FLOWS, seen(flow(VICTIM, 1), 1, 2, direction));
          }
        });
    assertThat(counted(1, VICTIM)).isEqualTo(50);
    assertMissing(2, "records_unknown_direction");
  }

  /** One flow runs from 10 to 100 s. Its two caches cut it 7 s apart. */
  @Test
  void cachesThatCutAFlowAtDifferentTimesRaiseNoAlarm() {
    delayMs = 17_000;
    long[] exportedMs = {10_000, 10_000};
    run(
        150,
        ms -> {
          export(1, FLOWS, seen(flow(OTHER, 1), 3, 2, 0));
          for (int direction = 0; direction < 2; direction++) {
            long endMs = Math.min(ms, 100_000);
            if (ms % 15_000 == 50 + 7_000L * direction && endMs > exportedMs[direction]) {
              Fields part = packets(VICTIM, endMs - exportedMs[direction]);
              export(1, FLOWS, seen(part.from(exportedMs[direction], endMs), 1, 2, direction));
              exportedMs[direction] = endMs;
            }
          }
        });
    assertThat(LongStream.range(2, 20).map(epoch -> counted(epoch, VICTIM))).containsOnly(5_000L);
    assertThat(counted(21, VICTIM)).isZero();
  }

  @Test
  void ipv4ThatIsRepeatedAsMappedIpv6IsNoTunnel() {
    byte[] source = Octets.big().ints(4, 0, 0, 0xffff).address(OTHER).bytes();
    byte[] destination = Octets.big().ints(4, 0, 0, 0xffff).address(VICTIM).bytes();
    run(
        30,
        ms -> {
          Fields addresses =
              new Fields().with(27, source).with(28, destination).with(8, OTHER).with(12, VICTIM);
          export(1, FLOWS, addresses.with(4, 17).with(2, 1).with(1, 100).from(ms, ms));
        });

    assertThat(counted(3, VICTIM)).isEqualTo(50);
  }

  @Test
  void theOtherDirectionOfABiflowFromInterfaceZeroIsInTheBound() {
    edges = new EdgeInterfaces(List.of("1"));
    run(
        30,
        ms ->
            export(
                1, FLOWS, flow(VICTIM, 1).with(10, 1).with(14, 0).reverse(2, 2).reverse(1, 300)));

    assertThat(counted(3, VICTIM)).isEqualTo(50);
    assertThat(collector.countedLoss(3)).isEqualTo(InputLoss.dropped(100, 15_000));
  }

  @Test
  void twoSelectorsInTurnAreNotTakenForOne() {
    samplingRate = 0;
    run(
        30,
        ms -> {
          export(1, OPTIONS + 1, about(301, 7).with(302, 1).with(302, 2));
          export(1, OPTIONS, about(302, 1).with(34, 10), about(302, 2).with(34, 10));
          export(1, FLOWS, flow(VICTIM, 1).with(301, 7));
        });

    assertMissing(3, "records_unknown_rate");
  }

  @Test
  void aPromisedRateMayFillAllSixteenBitsOfNetflowV5() {
    samplingRate = 20_000;
    run(
        30,
        ms -> {
          Octets header =
              Octets.big()
                  .ints(2, 5, 1)
                  .ints(4, ms, ms / 1_000, ms % 1_000 * 1_000_000, ms / 100)
                  .ints(2, 0, 20_000);
          Octets flow =
              Octets.big()
                  .address(OTHER)
                  .address(VICTIM)
                  .address("192.0.2.9")
                  .ints(4, 0, 1, 100, ms, ms, 0, 17 << 8, 0, 0);
          send(ms, header.add(flow.bytes()).bytes());
        });

    assertThat(counted(3, VICTIM)).isEqualTo(50 * 20_000);
  }

  @Test
  void aPacketSectionThatStandsForSeveralPacketsIsNotCountedAsOne() {
    run(
        30,
        ms ->
            export(1, FLOWS, new Fields().with(2, ms == 17_050 ? 20 : 1).with(313, Frames.TCP_V4)));

    assertMissing(3, "sets_unusable");
    assertThat(counted(4, "198.51.100.2")).isEqualTo(50);
  }

  /** As softflowd did with seven flows: a record every 2 s, and then one that is 1.7 s late. */
  @Test
  void aProbeThatMissesItsScanSpoilsTheOpenEpochs() {
    delayMs = 17_000;
    run(
        120,
        ms -> {
          long dueMs = ms == 61_750 ? 60_050 : ms;
          if (ms > 12_000 && ms != 60_050 && dueMs % 2_000 == 50) {
            export(1, FLOWS, packets(VICTIM, 2_000).from(dueMs - 11_000, dueMs - 9_000));
          }
        });
    assertMissing(11, "exporter_stalls");
    assertMissing(12, "exporter_stalls");
    assertThat(counted(6, VICTIM)).isEqualTo(5_000);
    assertThat(counted(13, VICTIM)).isEqualTo(5_000);
  }

  /** Nokia's l2-ip template names only physical ports. */
  @Test
  void physicalPortsStandInForInterfacesOnceTheListIsSeenToNameThem() {
    LongConsumer twoPorts =
        ms -> export(1, FLOWS, flow(VICTIM, 1).with(252, 7), flow(OTHER, 1).with(252, 8));
    edges = new EdgeInterfaces(List.of("7"), List.of(8L));
    run(30, twoPorts);
    assertThat(counted(3, VICTIM)).isEqualTo(50);
    assertThat(counted(3, OTHER)).isZero();
    assertThat(givenInterfaces).containsOnly(7);

    edges = new EdgeInterfaces(List.of("1007"), List.of(8L, 1008L));
    run(30, twoPorts);
    assertMissing(3, "records_unknown_interface");
  }

  @Test
  void aRecordOfArpCostsNoEpoch() {
    run(
        30,
        ms -> {
          export(1, FLOWS, flow(VICTIM, 1));
          export(1, FLOWS + 1, new Fields().with(256, 0x0806).with(2, 1));
        });
    assertThat(counted(4, VICTIM)).isEqualTo(50);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0, 1", "100, 1, 100, 0", "100, 200, 0, 40000"})
  void oneOddFlowTakesNoSwitchOutOfQueriesOnPorts(
      int rate, int packets, long lost, long partlyRead) {
    samplingRate = rate;
    run(
        30,
        ms -> {
          boolean odd = ms == 22_050;
          export(
              1,
              FLOWS,
              new Fields()
                  .with(8, OTHER)
                  .with(12, VICTIM)
                  .with(4, odd ? 132 : 17)
                  .with(7, odd ? 0 : 53)
                  .with(11, odd ? 0 : 53)
                  .with(2, odd ? packets : 1)
                  .with(1, 100L * (odd ? packets : 1))
                  .from(ms, ms));
        });
    assertThat(collector.unknownFields(4)).isZero();
    assertThat(counted(4, VICTIM)).isEqualTo(rate * (49L + packets) - lost);
    assertThat(collector.sampling(4).lostPackets()).isEqualTo(lost);
    assertThat(collector.countedLoss(4).partlyRead().packets()).isEqualTo(partlyRead);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExporterMayCountItsTemplatesInItsSequence(boolean losesOne) {
    run(
        30,
        ms -> {
          byte[] message = datagram(1, FLOWS, flow(VICTIM, 1));
          ByteBuffer.wrap(message).putInt(8, (int) (2 * (ms / 100)));
          if (!losesOne || ms != 22_050) {
            send(ms, message);
          }
        });

    assertThat(counted(2, VICTIM)).isEqualTo(50);
    assertThat(collector.isComplete(4)).isEqualTo(!losesOne);
  }

  @Test
  void probesWithOneSourceIdAndNeighbouringNumbersAreToldApart() {
    netflow = true;
    streams = 3;
    run(
        30,
        ms -> {
          for (int probe = 0; probe < 3; probe++) {
            router = new InetSocketAddress(ROUTER.getAddress(), 1_000 + probe);
            byte[] packet = datagram(1, FLOWS, flow(VICTIM, 1));
            send(ms, ByteBuffer.wrap(packet).putInt(12, (int) (ms / 100 + probe)).array());
          }
        });

    assertThat(counted(4, VICTIM)).isEqualTo(150);
  }

  @Test
  void aRouterWithWholeSecondsContributes() {
    delayMs = 17_000;
    run(
        60,
        ms ->
            export(
                1,
                FLOWS,
                packets(VICTIM, 9)
                    .with(150, Math.max(1, ms / 1_000 - 3))
                    .with(151, Math.max(1, ms / 1_000))));
    assertThat(counted(4, VICTIM)).isPositive();
  }

  /** Flows of up to 15 s, sampled or not, whose seconds begin at any point of the true ones. */
  @ParameterizedTest
  @CsvSource({"0, 1", "437, 1", "999, 1", "437, 100"})
  void theTrafficOfARouterWithWholeSecondsIsWithinTheBound(int phaseMs, int rate) {
    delayMs = 18_000;
    samplingRate = rate;
    SplittableRandom random = new SplittableRandom(phaseMs);
    LongUnaryOperator stamp = ms -> ms - Math.floorMod(ms - phaseMs, 1_000);
    long[] truth = new long[30];
    run(
        120,
        ms -> {
          export(1, OPTIONS, about(149, 1).with(41, 0));
          if (ms > 18_000 && ms % 3_000 == 50) {
            long endMs = ms - 1_000 - random.nextInt(1_000);
            long startMs = endMs - random.nextInt(1, 14_000);
            LongStream.range(startMs, endMs).forEach(each -> truth[(int) Epochs.at(each)] += rate);
            export(
                1,
                FLOWS,
                packets(VICTIM, endMs - startMs)
                    .with(7, ms / 100)
                    .from(stamp.applyAsLong(startMs), stamp.applyAsLong(endMs)));
          }
        });

    for (int epoch = 10; epoch < 20; epoch++) {
      assertBoundHolds(epoch, truth[epoch]);
      assertThat(counted(epoch, VICTIM)).isGreaterThan(truth[epoch] / 2);
    }
  }
}
