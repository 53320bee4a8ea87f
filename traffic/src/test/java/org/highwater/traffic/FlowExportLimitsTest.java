package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.collector.CollectorSettings;
import org.junit.jupiter.api.Test;

/**
 * The limits of docs/reference/input-limits.md. In each, a faulty exporter and a healthy one see
 * different traffic, and send the same bytes at the same times. The healthy one must be counted.
 */
class FlowExportLimitsTest extends ScriptedRouter {
  private static final int EPOCH = 4;

  /** What an exporter can know of a packet. */
  private record Packet(int card, String destination, int port, int bytes) {}

  private static final Packet PLAIN = new Packet(1, VICTIM, 53, 100);
  private static final Packet ELSEWHERE = new Packet(1, OTHER, 53, 100);

  /** The packets of each 100 ms, and what the exporter makes of them. */
  private record History(List<Packet> traffic, UnaryOperator<Stream<Packet>> meter) {
    static History healthy(Packet... traffic) {
      return new History(List.of(traffic), all -> all);
    }
  }

  private final List<String> received = new ArrayList<>();

  @Override
  void send(long arrivalMs, byte[] datagram) {
    received.add(arrivalMs + " " + HexFormat.of().formatHex(datagram));
    super.send(arrivalMs, datagram);
  }

  private List<String> receivedIn(Runnable history) {
    received.clear();
    history.run();
    return List.copyOf(received);
  }

  private void play(History history) {
    run(40, ms -> history.meter().apply(history.traffic().stream()).forEach(this::exportPacket));
  }

  private void exportPacket(Packet packet) {
    Fields key =
        new Fields()
            .with(8, OTHER)
            .with(12, packet.destination())
            .with(4, 17)
            .with(7, packet.port())
            .with(11, packet.port());
    export(packet.card(), FLOWS, key.with(2, 1).with(1, packet.bytes()).from(nowMs, nowMs));
    export(packet.card(), OPTIONS, about(48, 1).with(34, samplingRate));
  }

  private void assertIndistinguishable(History faulty, History healthy) {
    assertThat(faulty.traffic()).isNotEqualTo(healthy.traffic());
    assertThat(receivedIn(() -> play(faulty))).isEqualTo(receivedIn(() -> play(healthy)));
    assertThat(counted(EPOCH, VICTIM) + counted(EPOCH, OTHER))
        .isEqualTo(50L * healthy.traffic().size());
    assertThat(
            given.stream()
                .map(
                    row ->
                        new Packet(
                            1, row.dst(), row.dstPort(), (int) (row.bytes() / row.packets()))))
        .hasSameElementsAs(healthy.traffic());
    assertThat(collector.unknownFields(EPOCH)).isZero();
  }

  @Test
  void aLastDatagramThatWasLostLooksLikeAQuietProbe() {
    assertThat(receivedIn(() -> fallSilent(true))).isEqualTo(receivedIn(() -> fallSilent(false)));
    assertMissing(4, "exporter_silences");
  }

  private void fallSilent(boolean losesADatagram) {
    longestDelayMs = CollectorSettings.MAX_DELAY_MS;
    run(
        120,
        ms -> {
          if (ms < 20_000) {
            export(1, FLOWS, flow(VICTIM, 1));
          } else if (ms == 22_050 && losesADatagram) {
            assertThat(datagram(1, FLOWS, flow(VICTIM, 1_000))).isNotEmpty();
          }
        });
  }

  @Test
  void aLossBeforeTheFirstStatementLooksLikeLessTraffic() {
    assertIndistinguishable(
        new History(List.of(PLAIN, PLAIN), all -> all.limit(1)), History.healthy(PLAIN));
  }

  @Test
  void aLineCardThatWasNeverHeardOrCountedLooksLikeNone() {
    assertIndistinguishable(
        new History(
            List.of(PLAIN, new Packet(2, OTHER, 53, 100)),
            all -> all.filter(each -> each.card() == 1)),
        History.healthy(PLAIN));
  }

  @Test
  void aFamilyWithoutAMonitorLooksLikeNoSuchTraffic() {
    assertIndistinguishable(
        new History(
            List.of(PLAIN, new Packet(1, "2001:db8::1", 53, 100)),
            all -> all.filter(each -> !each.destination().contains(":"))),
        History.healthy(PLAIN));
  }

  /** The sampler picks the first of two packets. */
  @Test
  void undeclaredFlowSamplingLooksLikePacketSampling() {
    samplingRate = 2;
    assertIndistinguishable(
        new History(List.of(PLAIN, ELSEWHERE, ELSEWHERE), all -> all.filter(PLAIN::equals)),
        new History(List.of(PLAIN, PLAIN), all -> all.limit(1)));
  }

  private void exportFromPortOne(Stream<String> destinations, int direction) {
    destinations.forEach(
        each -> export(1, FLOWS, flow(each, 1).with(10, 1).with(14, 2).with(61, direction)));
  }

  private void forward(
      List<String> entering,
      Predicate<String> monitored,
      UnaryOperator<Stream<String>> forwarding) {
    run(
        40,
        ms -> {
          exportFromPortOne(entering.stream().filter(monitored), 0);
          exportFromPortOne(forwarding.apply(entering.stream()), 1);
        });
  }

  @Test
  void aFilterOnIngressLooksLikeARouterThatCopiesPackets() {
    assertThat(receivedIn(() -> forward(List.of(VICTIM, OTHER), VICTIM::equals, all -> all)))
        .isEqualTo(
            receivedIn(
                () ->
                    forward(
                        List.of(VICTIM),
                        any -> true,
                        all -> all.flatMap(each -> Stream.of(each, OTHER)))));
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50);
  }

  /** The sampler on egress picks a packet each second. */
  private void sampleBothWays(int seconds, long monitoredUntilMs, LongPredicate ingressPicks) {
    samplingRate = 100;
    run(
        seconds,
        ms -> {
          if (ms % 1_000 == 50) {
            exportFromPortOne(
                Stream.of(VICTIM).filter(any -> ms < monitoredUntilMs && ingressPicks.test(ms)), 0);
            exportFromPortOne(Stream.of(VICTIM), 1);
          }
        });
  }

  @Test
  void aSampledMonitorThatHasJustLeftTheIngressLooksUnlucky() {
    assertThat(receivedIn(() -> sampleBothWays(28, 20_000, ms -> true)))
        .isEqualTo(receivedIn(() -> sampleBothWays(28, Long.MAX_VALUE, ms -> ms < 20_000)));
    assertThat(collector.isComplete(EPOCH)).isTrue();

    sampleBothWays(70, 20_000, ms -> true);
    assertMissing(10, "records_unknown_direction");
  }

  /** Single packets, and perhaps one flow that begins at 10 s and is cut at this timeout. */
  private void exportWithTimeout(int seconds, long timeoutMs, boolean hasLongFlow) {
    delayMs = 17_000;
    run(
        seconds,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1));
          if (hasLongFlow && ms > 10_050 && (ms - 10_050) % timeoutMs == 0) {
            export(1, FLOWS, packets(VICTIM, timeoutMs).from(ms - timeoutMs, ms));
          }
        });
  }

  @Test
  void aFlowThatARaisedTimeoutStillHoldsLooksLikeNoFlow() {
    assertThat(receivedIn(() -> exportWithTimeout(130, 120_000, true)))
        .isEqualTo(receivedIn(() -> exportWithTimeout(130, 10_000, false)));
    assertThat(counted(EPOCH, OTHER)).isEqualTo(50);
  }

  @Test
  void theFirstRecordOfAHeldFlowIsShownAndGuardsLaterEpochs() {
    exportWithTimeout(400, 120_000, true);
    LongStream.range(Epochs.at(115_000), Epochs.at(380_000))
        .forEach(epoch -> assertMissing(epoch, "records_late"));
  }

  /** Once a second by its uptime, the router exports a packet of that moment. */
  private void exportUptimes(long bootMs, long transitMs) {
    byte[] template =
        Ipfix.set(0, Ipfix.shorts(256, 7, 22, 4, 21, 4, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4));
    start();
    for (int second = 1; second < 40; second++) {
      long uptimeMs = 1_000L * second + 10;
      long sentMs = bootMs + uptimeMs;
      Octets record =
          Octets.big().ints(4, uptimeMs, uptimeMs, 1).address(VICTIM).ints(1, 17).ints(4, 1, 100);
      send(
          sentMs + transitMs,
          Ipfix.netflow(
              uptimeMs, sentMs / 1_000, second, template, Ipfix.set(256, record.bytes())));
    }
  }

  @Test
  void aPathThatIsAlwaysSlowLooksLikeALaterBoot() {
    assertThat(receivedIn(() -> exportUptimes(5_000, 600)))
        .isEqualTo(receivedIn(() -> exportUptimes(5_600, 0)));
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(5);
    assertThat(given).allMatch(row -> row.timeMs() % 1_000 == 610);
  }

  /** Each second, the router exports a flow that began so long after a whole second. */
  private void exportFlowsAfter(long fractionMs, LongUnaryOperator stamp) {
    delayMs = 17_000;
    run(
        60,
        ms -> {
          if (ms > 5_000 && ms % 1_000 == 50) {
            long startMs = ms - 4_050 + ms / 1_000 % 2 + fractionMs;
            export(
                1,
                FLOWS,
                packets(VICTIM, 10)
                    .from(stamp.applyAsLong(startMs), stamp.applyAsLong(startMs + 2_000)));
          }
        });
  }

  @Test
  void wholeSecondsThatWanderLookLikeFlowsOnATimer() {
    assertThat(receivedIn(() -> exportFlowsAfter(700, ms -> ms / 1_000 * 1_000 + ms / 1_000 % 2)))
        .isEqualTo(receivedIn(() -> exportFlowsAfter(0, ms -> ms)));
    // One flow ends a millisecond after the close, with a packet.
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(49);
  }

  @Test
  void flowsOfManyLengthsAreNotTakenToBeOnOneTimer() {
    delayMs = 17_000;
    run(
        60,
        ms -> {
          if (ms > 10_000 && ms % 1_000 == 50) {
            long endMs = ms - 2_050 + ms / 1_000 % 2;
            export(1, FLOWS, packets(VICTIM, 10).from(endMs - 1_000 - ms % 5_000 + 50, endMs));
          }
        });

    assertBoundHolds(EPOCH, 48, 50, 52);
  }

  /** The second of two line cards exports what it has while it works. */
  private void exportFromTwoCards(LongPredicate hasTraffic, LongPredicate works) {
    streams = 2;
    delayMs = 17_000;
    run(
        60,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1));
          if (hasTraffic.test(ms) && works.test(ms)) {
            export(2, FLOWS, flow(VICTIM, 1));
          }
        });
  }

  @Test
  void aLineCardThatStopsMeteringAndResumesItsNumbersLooksIdle() {
    LongPredicate outsideTheEpoch = ms -> Epochs.at(ms) != EPOCH;

    assertThat(receivedIn(() -> exportFromTwoCards(ms -> true, outsideTheEpoch)))
        .isEqualTo(receivedIn(() -> exportFromTwoCards(outsideTheEpoch, ms -> true)));
    assertThat(counted(EPOCH, OTHER)).isEqualTo(50);
  }
}
