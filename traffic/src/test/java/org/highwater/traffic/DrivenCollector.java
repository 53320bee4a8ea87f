package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
import org.highwater.core.query.Prefix;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.capture.MiscountedFrames.Kind;
import org.highwater.traffic.collector.Collector;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.collector.KnownStreams;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.export.Protocol;

/** A collector on a virtual clock. Times are from 0, so epoch 1 is from 5,000 to 10,000 ms. */
abstract class DrivenCollector {
  static final InetSocketAddress ROUTER = new InetSocketAddress("192.0.2.1", 999);

  InetSocketAddress router = ROUTER;
  Protocol protocol = Protocol.FLOWS;
  EdgeInterfaces edges = EdgeInterfaces.ALL;
  boolean trustSilence;
  int samplingRate = 1;
  int maxSamplingRate = Integer.MAX_VALUE;
  int delayMs = 2_000;
  int longestDelayMs;
  boolean timeoutStated = true;
  int activeTimeoutMs;
  int longestRecordMs;
  int bufferBytes = 1 << 20;
  int maxPacketBytes;
  int streams;
  boolean ipv4Only = true;

  /** Whether the switch watches a probe's card, on which only ordinary frames pass. */
  boolean probeIsWatched;

  final Set<StatedFact> facts = EnumSet.noneOf(StatedFact.class);

  // Two facts that the operator of most of these routers of flows has stated.
  boolean metersOnlyIngress = true;
  boolean sendsNoRate = true;

  Counters counters;
  Collector collector;
  List<Row> given;
  List<Integer> givenInterfaces;

  /** The routing fields that each record has, as text. */
  final List<String> givenRouting = new ArrayList<>();

  long nowMs;

  void expectSflow() {
    protocol = Protocol.SFLOW;
    delayMs = 0;
    longestDelayMs = 0;
    samplingRate = 0;
  }

  void start() {
    start(new KnownStreams());
  }

  void start(KnownStreams known) {
    List<Prefix> allowed = List.of(new Prefix(false, 0, 0xc0000200L, 24));
    Set<StatedFact> stated = new HashSet<>(facts);
    if (protocol == Protocol.FLOWS && metersOnlyIngress) {
      stated.add(StatedFact.SAMPLES_PACKETS_ONCE);
    }
    if (sendsNoRate) {
      stated.add(StatedFact.SENDS_NO_SAMPLING_RATE);
    }
    counters = new Counters();
    collector =
        new Collector(
            new CollectorSettings(
                protocol,
                allowed,
                edges,
                delayMs,
                Math.max(delayMs, longestDelayMs),
                timeoutStated,
                activeTimeoutMs,
                longestRecordMs,
                trustSilence,
                samplingRate,
                maxSamplingRate,
                maxPacketBytes,
                bufferBytes,
                streams,
                ipv4Only,
                false,
                stated),
            known,
            counters,
            0);
    given = new ArrayList<>();
    givenInterfaces = new ArrayList<>();
    nowMs = 0;
  }

  void runUntil(long untilMs) {
    RecordBatch batch = new RecordBatch();
    do {
      nowMs = Math.min(untilMs, nowMs + 100);
      if (probeIsWatched) {
        collector.miscounted(router, Map.of(Kind.ANY, 1_000L), nowMs);
      }
      collector.drained(nowMs);
      for (collector.poll(batch); batch.size > 0; collector.poll(batch)) {
        given.addAll(Row.of(batch));
        givenRouting.addAll(routingOf(batch));
        Arrays.stream(batch.inIf, 0, batch.size).forEach(givenInterfaces::add);
      }
    } while (nowMs < untilMs);
  }

  void send(long arrivalMs, byte[] datagram) {
    runUntil(arrivalMs);
    collector.accept(router, datagram, datagram.length, arrivalMs);
    runUntil(arrivalMs);
  }

  /** The epoch is complete, and its count of packets and its bound leave room for each truth. */
  void assertBoundHolds(long epoch, long... truths) {
    assertThat(collector.isComplete(epoch)).as(collector.problem(epoch)).isTrue();
    long sum =
        given.stream()
            .filter(row -> Epochs.at(row.timeMs()) == epoch)
            .mapToLong(Row::packets)
            .sum();
    for (long truth : truths) {
      assertThat(truth).isBetween(sum, sum + collector.countedLoss(epoch).dropped().packets());
    }
  }

  static List<String> routingOf(RecordBatch batch) {
    return IntStream.range(0, batch.size)
        .mapToObj(
            row ->
                Field.ROUTING.stream()
                    .filter(field -> batch.shows(field, row))
                    .map(
                        field ->
                            field.label() + "=" + Integer.toUnsignedLong(batch.column(field)[row]))
                    .collect(Collectors.joining(" ")))
        .toList();
  }
}
