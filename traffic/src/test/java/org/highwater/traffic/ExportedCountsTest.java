package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Ipfix.message;
import static org.highwater.traffic.Ipfix.optionsTemplate;
import static org.highwater.traffic.Ipfix.set;
import static org.highwater.traffic.Ipfix.shorts;
import static org.highwater.traffic.Ipfix.template;
import static org.highwater.traffic.Octets.big;
import static org.highwater.traffic.Octets.join;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flow records whose counts or times do not mean quite what they seem to. */
class ExportedCountsTest extends DrivenCollector {
  /** The epoch from 10 to 15 s. */
  private static final int EPOCH = 2;

  private static final int SAMPLER = 48;
  private static final int INTERFACE = 10;

  /** The number of an element that is not read. */
  private static final int PADDING = 210;

  private static final byte[] SOFTFLOWD =
      join(optionsTemplate(300, 143, 2, 160, 2, 305, 2, 306, 2), set(300, shorts(7, 1, 1, 0)));

  private int uptimeAtStartMs = 337;

  /** Sends these sets every second, with so many records in them. */
  private void exportEverySecond(int records, LongFunction<byte[]> setsAt) {
    start();
    for (int second = 1; second <= 30; second++) {
      long ms = second * 1_000L;
      send(ms, message(1, (long) second * records, setsAt.apply(ms)));
    }
  }

  /** A template that ends with this element, and its record of one packet. */
  private static byte[] packet(int id, long ms, long bytes, int element, int value) {
    Octets record = big().ints(8, ms).ints(4, 1, 2).ints(1, 17).ints(4, 1, bytes, value);
    return join(
        template(id, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, element, 4), set(id, record.bytes()));
  }

  private static byte[] rate(int element, int value, int rate) {
    return join(optionsTemplate(300, element, 2, 34, 2), set(300, shorts(value, rate)));
  }

  private long packetsIn(long epoch) {
    return given.stream()
        .filter(row -> Epochs.at(row.timeMs()) == epoch)
        .mapToLong(Row::packets)
        .sum();
  }

  private void assertCounted(long packets) {
    assertThat(collector.isComplete(EPOCH)).as(collector.problem(EPOCH)).isTrue();
    assertThat(packetsIn(EPOCH)).isEqualTo(packets);
  }

  private void assertMissing(long epoch, String why) {
    assertThat(collector.isComplete(epoch)).isFalse();
    assertThat(collector.problem(epoch)).startsWith(why);
  }

  @Test
  void anInterfaceDoesNotTakeTheRateOfAnother() {
    samplingRate = 0;
    exportEverySecond(2, ms -> join(rate(INTERFACE, 1, 100), packet(256, ms, 100, INTERFACE, 2)));
    assertMissing(EPOCH, "records_unknown_rate");
  }

  @Test
  void anInterfaceTakesTheRateOfAnotherOnlyIfThatIsPromisedAndAllMonitorsSample() {
    samplingRate = 100;
    exportEverySecond(2, ms -> join(rate(INTERFACE, 1, 100), packet(256, ms, 100, INTERFACE, 2)));
    assertThat(collector.isComplete(EPOCH)).isFalse();

    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    exportEverySecond(2, ms -> join(rate(INTERFACE, 1, 100), packet(256, ms, 100, INTERFACE, 2)));
    assertCounted(500);
  }

  /** The options name a bundle's member, and the records the bundle. */
  @ParameterizedTest
  @CsvSource({"1, 100", "100, 1000", "100, 1"})
  void aPromiseDoesNotOutliveTheRateThatTheRouterStates(int promised, int then) {
    samplingRate = promised;
    exportEverySecond(
        2,
        ms ->
            join(
                rate(INTERFACE, 1, ms < 3_000 ? promised : then),
                packet(256, ms, 100, INTERFACE, 2)));
    assertMissing(EPOCH, "records_");
  }

  /** The options describe sampler 1. The records name another, or only an idle template does. */
  @ParameterizedTest
  @CsvSource({"48, 1000", "210, 1000", "48, 100", "210, 100"})
  void aPromiseDoesNotOutliveTheStatedRateWhereTemplatesNameSamplers(int element, int stated) {
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    samplingRate = 100;
    byte[] idle = template(257, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, SAMPLER, 4);
    exportEverySecond(
        2, ms -> join(idle, rate(SAMPLER, 1, stated), packet(256, ms, 100, element, 2)));
    if (stated == samplingRate) {
      assertCounted(500);
    } else {
      assertMissing(EPOCH, "records_unknown_rate");
    }
  }

  /** The sampled monitor is idle, so only its template shows it. */
  @Test
  void aMonitorThatNamesNoSamplerDoesNotTakeTheRateOfOneThatDoes() {
    samplingRate = 0;
    byte[] sampled = template(257, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, SAMPLER, 4);
    exportEverySecond(
        2, ms -> join(sampled, rate(SAMPLER, 1, 100), packet(256, ms, 100, INTERFACE, 2)));
    assertMissing(EPOCH, "records_unknown_rate");
  }

  @Test
  void monitorsThatEachHaveARateAreCounted() {
    samplingRate = 0;
    exportEverySecond(
        4,
        ms ->
            join(
                rate(SAMPLER, 1, 100),
                rate(INTERFACE, 2, 1),
                packet(256, ms, 100, SAMPLER, 1),
                packet(257, ms, 100, INTERFACE, 2)));
    assertCounted(505);
  }

  /** Interface 0 is none. */
  @ParameterizedTest
  @CsvSource({"48, 1, 10, 2", "10, 0, 10, 2", "10, 1, 10, 0", "10, 1, 210, 0"})
  void theOnlyRateAppliesIfAllMonitorsAreStatedToSample(int scope, int of, int element, int value) {
    samplingRate = 0;
    exportEverySecond(2, ms -> join(rate(scope, of, 100), packet(256, ms, 100, element, value)));
    assertThat(counters.snapshot()).containsKey("records_without_sampler");

    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    exportEverySecond(2, ms -> join(rate(scope, of, 100), packet(256, ms, 100, element, value)));
    assertCounted(500);
  }

  /** Exports 1,400 packets at 16 s, with their times in these elements, beside one a second. */
  private void exportFlow(int startElement, long start, int endElement, long end) {
    delayMs = 7_000;
    byte[] template = template(257, startElement, 4, endElement, 4, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4);
    byte[] flow = big().ints(4, start, end, 1, 2).ints(1, 17).ints(4, 1_400, 140_000).bytes();
    start();
    for (int second = 1; second <= 40; second++) {
      long ms = second * 1_000L;
      byte[] more = second == 16 ? join(template, set(257, flow)) : new byte[0];
      send(
          ms,
          message(1, second > 16 ? second + 1 : second, packet(256, ms, 100, PADDING, 0), more));
    }
  }

  /** The flow runs from 14.5 to 15.9 s. */
  @ParameterizedTest
  @CsvSource({"150, 14, 151, 15", "161, 1400, 151, 15", "150, 14, 153, 15900"})
  void aFlowInWholeSecondsCannotBeSplitAtAClose(
      int startElement, long start, int endElement, long end) {
    exportFlow(startElement, start, endElement, end);
    assertBoundHolds(2, 5 + 500);
    assertBoundHolds(3, 5 + 900);
    assertThat(LongStream.of(1, 4)).allMatch(collector::isComplete);
  }

  @Test
  void oneInMillisecondsCan() {
    exportFlow(152, 14_500, 153, 15_900);
    assertCounted(505);
    assertThat(packetsIn(3)).isEqualTo(905);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 14})
  void oneInWholeSecondsInsideAnEpochIsExact(int start) {
    exportFlow(150, start, 151, 14);
    assertCounted(1_405);
  }

  /** Exports a packet every second, which came in by the interface of that second. */
  private void exportV5(IntUnaryOperator interfaceAt) {
    start();
    for (int second = 1; second <= 30; second++) {
      long ms = second * 1_000L;
      long uptimeMs = ms + uptimeAtStartMs;
      Octets datagram = big().ints(2, 5, 1).ints(4, uptimeMs, second, 0, second, 0);
      datagram
          .ints(4, 1, 2, 3)
          .ints(2, interfaceAt.applyAsInt(second), 0)
          .ints(4, 1, 100, uptimeMs, uptimeMs);
      send(ms, datagram.ints(2, 1, 53).ints(1, 0, 0, 17, 0).ints(4, 0, 0).bytes());
    }
  }

  /** Beside each exported packet, the router has passed one of IPv6. */
  @Test
  void aDualStackRouterThatExportsNetflowV5IsNotTakenToBeWhole() {
    ipv4Only = false;
    exportV5(second -> 0);
    assertMissing(EPOCH, "exporter_without_ipv6");
    assertThat(collector.problem(EPOCH)).contains("families: [ipv4]");
  }

  @Test
  void netflowV5CountsIfAnotherStreamHasTheRoutersIpv6() {
    exportV5BesideIpv6();
    assertCounted(10);
  }

  /** A clock of whole seconds may give the uptime 10,000 to a packet from just before the close. */
  @Test
  void uptimesOfWholeSecondsMoveOnlyThePacketsAtACloseIntoTheBound() {
    uptimeAtStartMs = 0;
    exportV5BesideIpv6();
    assertCountedAndBounded(9, 2);

    ipv4Only = true;
    exportWithEdge(true, "7", second -> 0);
    assertMissing(EPOCH, "records_unknown_interface");
    exportWithEdge(true, "0", second -> 0);
    assertCountedAndBounded(4, 2);
    exportWithEdge(true, "7", second -> second % 2 * 7);
    assertCountedAndBounded(2, 4);
    exportWithEdge(true, "7", second -> second % 2 * 8);
    assertCounted(0);
  }

  private void assertCountedAndBounded(long counted, long bounded) {
    assertCounted(counted);
    assertThat(collector.countedLoss(EPOCH).dropped())
        .isEqualTo(new InputLoss.Amount(bounded, 100 * bounded));
  }

  private void exportV5BesideIpv6() {
    ipv4Only = false;
    byte[] template = template(256, 153, 8, 27, 16, 28, 16, 4, 1, 2, 4, 1, 4);
    exportV5(
        second -> {
          Octets record =
              big()
                  .ints(8, second * 1_000L)
                  .address("::1")
                  .address("::2")
                  .ints(1, 17)
                  .ints(4, 1, 100);
          send(second * 1_000L, message(1, second, template, set(256, record.bytes())));
          return 0;
        });
  }

  /** Exports one packet of TCP every second. */
  private void exportTcp(byte[] options, String source, int bytes) {
    byte[] template = template(256, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4);
    exportEverySecond(
        1,
        ms -> {
          Octets record = big().ints(8, ms).address(source).ints(4, 2).ints(1, 6).ints(4, 1, bytes);
          return join(options, template, set(256, record.bytes()));
        });
  }

  @Test
  void packetsThatWereMergedBeforeSoftflowdSawThemAreNotCountedAsOne() {
    exportTcp(SOFTFLOWD, "10.0.0.1", 29_012);
    assertMissing(EPOCH, "records_oversized");
  }

  @ParameterizedTest
  @CsvSource({"10.0.0.1, 9216, 9216", "127.0.0.1, 29012, 0"})
  void statedJumboFramesAndLoopbacksPacketsAreWhole(String source, int bytes, int stated) {
    probeIsWatched = true;
    maxPacketBytes = stated;
    exportTcp(SOFTFLOWD, source, bytes);
    assertCounted(5);
  }

  @Test
  void mergedPacketsAreNotCountedAsOneBehindAnExporterOtherThanSoftflowd() {
    exportTcp(new byte[0], "10.0.0.1", 29_012);
    assertMissing(EPOCH, "records_oversized");
  }

  private void exportWithEdge(boolean v5, String edge, IntUnaryOperator interfaceAt) {
    edges = new EdgeInterfaces(List.of(edge), List.of(8L));
    if (v5) {
      exportV5(interfaceAt);
    } else {
      exportEverySecond(
          1, ms -> packet(256, ms, 100, INTERFACE, interfaceAt.applyAsInt((int) (ms / 1_000))));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExporterThatNamesNoInterfaceIsNotAllTransit(boolean v5) {
    exportWithEdge(v5, "7", second -> 0);
    assertMissing(EPOCH, "records_unknown_interface");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interfaceZeroMayBeListedOrBeARoutersOwnPackets(boolean v5) {
    exportWithEdge(v5, "0", second -> 0);
    assertCounted(5);
    exportWithEdge(v5, "7", second -> second % 2 * 7);
    assertCounted(2);
    exportWithEdge(v5, "7", second -> second % 2 * 8);
    assertCounted(0);
  }

  /** All of it entered by interface 7. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void edgeTrafficWhoseInterfaceIsSometimesUnknownIsNotLeftOut(boolean v5) {
    exportWithEdge(v5, "7", second -> second % 2 * 7);
    assertCounted(2);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.dropped(3, 300));

    samplingRate = 100;
    exportWithEdge(v5, "7", second -> second % 2 * 7);
    assertCounted(200);
    assertThat(collector.sampling(EPOCH).lostPackets()).isEqualTo(300);
  }
}
