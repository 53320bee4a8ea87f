package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Frames.TCP_V4;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.core.flow.InputLoss;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The limits of a piped pcap in docs/reference/input-limits.md. In each, a faulty writer and a
 * healthy one see different traffic in epoch 1, and write the same bytes at the same times until 11
 * s. The healthy one must by then be sealed for the first answer.
 */
class PipeLimitsTest extends DrivenPipe {
  private static final int SEALED_BY_MS = 11_000;

  /** A packet of the wire, and when it is written. */
  private record Packet(long timeMs, int bytes, long writtenMs) {
    Packet(long timeMs, int bytes) {
      this(timeMs, bytes, timeMs);
    }

    Packet writtenAt(long laterMs) {
      return new Packet(timeMs, bytes, laterMs);
    }

    byte[] inPcap() {
      byte[] headers = ByteBuffer.wrap(TCP_V4.clone()).putShort(2, (short) bytes).array();
      return Octets.ordered(true)
          .ints(4, timeMs / 1_000, timeMs % 1_000 * 1_000, headers.length, bytes)
          .add(headers)
          .bytes();
    }
  }

  private static final Packet FIRST = new Packet(6_000, 1_500);
  private static final Packet LAST = new Packet(9_999, 1_500);

  /** Returns what the switch has received when it seals epoch 1. */
  private List<String> play(Stream<Packet> written) throws Exception {
    close();
    given.clear();
    nowMs = 1_000;
    open();
    beginPcap();
    List<String> received = new ArrayList<>();
    for (Packet packet : Stream.concat(written, Stream.of(new Packet(SEALED_BY_MS, 40))).toList()) {
      if (packet.writtenMs() <= SEALED_BY_MS) {
        deliver(packet);
        received.add(nowMs + " " + HexFormat.of().formatHex(packet.inPcap()));
      }
    }
    readUntil(() -> isSealedWhole(1));
    return received;
  }

  private void deliver(Packet packet) throws Exception {
    nowMs = packet.writtenMs();
    write(packet.inPcap());
    awaitReader();
  }

  /** Leaves the source in the faulty history. */
  private void assertIndistinguishable(
      List<Packet> traffic, UnaryOperator<Stream<Packet>> fault, List<Packet> healthy)
      throws Exception {
    assertThat(traffic).isNotEqualTo(healthy);
    List<String> fromHealthy = play(healthy.stream());
    assertThat(source.quality(1)).isEqualTo(InputQuality.EXACT);
    assertThat(
            given.subList(1, given.size() - 1).stream()
                .map(row -> new Packet(row.timeMs(), (int) row.bytes())))
        .containsExactlyElementsOf(
            healthy.stream().map(each -> new Packet(each.timeMs(), each.bytes())).toList());
    assertThat(play(fault.apply(traffic.stream()))).isEqualTo(fromHealthy);
  }

  @Test
  @ExpectedToFail(
      value = "I-20: drops before a remote tcpdump are in no bound",
      withExceptions = AssertionError.class)
  void dropsBeforeAWriterThatKeepsUpLeaveNoEpochExact() throws Exception {
    beginPcap();
    deliver(FIRST);
    assertNotSealedAsExact();
  }

  private void assertNotSealedAsExact() throws Exception {
    deliver(new Packet(SEALED_BY_MS, 40));
    given.addAll(Row.drain(source));
    assertThat(isSealedWhole(1) && source.quality(1).equals(InputQuality.EXACT)).isFalse();
  }

  /**
   * Either tcpdump stands still from 7 s to 7.2 s, with a buffer of 8 frames. Or the traffic has a
   * lull, and ssh's connection loses the last segment before it, which TCP sends again after 200
   * ms.
   */
  @Test
  void aSmallBufferThatOverflowsInAShortPauseLooksLikeALullAndARetransmission() throws Exception {
    List<Packet> steady = everyFiveMs(6_500, 7_500).toList();
    List<Packet> withLull =
        Stream.of(
                everyFiveMs(6_500, 7_000),
                everyFiveMs(7_000, 7_040).map(each -> each.writtenAt(7_200)),
                everyFiveMs(7_200, 7_500))
            .flatMap(part -> part)
            .toList();

    assertIndistinguishable(steady, all -> pause(all.toList(), 7_000, 7_200, 8), withLull);
  }

  private static Stream<Packet> everyFiveMs(long fromMs, long untilMs) {
    return LongStream.range(fromMs / 5, untilMs / 5).mapToObj(step -> new Packet(5 * step, 1_500));
  }

  private static Stream<Packet> pause(List<Packet> all, long fromMs, long untilMs, int buffer) {
    List<Packet> written = new ArrayList<>();
    int room = buffer;
    for (Packet each : all) {
      if (each.timeMs() < fromMs || each.timeMs() >= untilMs) {
        written.add(each);
      } else if (room-- > 0) {
        written.add(each.writtenAt(untilMs));
      }
    }
    return written.stream();
  }

  @Test
  void twoSegmentsThatWereMergedAreNotCountedAsOne() throws Exception {
    beginPcap();
    deliver(new Packet(6_000, 2_960));
    assertNotSealedAsExact();
    assertThat(source.problem()).contains("add 'max_packet_bytes: 9216'");
  }

  /**
   * Each packet has 1,072 bytes of data, and its pseudo-header has the sum 0xf081. The last is
   * single.
   */
  @ParameterizedTest
  @CsvSource({"0xf081, 2, 10", "0xf081, 1, 0", "0x1234, 2, 0"})
  void segmentsThatWereMergedIntoASmallPacketAreInTheBound(int checksum, int ids, int hidden)
      throws Exception {
    beginPcap();
    for (int each = 0; each <= 10; each++) {
      nowMs = 6_000L + each;
      ByteBuffer packet = ByteBuffer.wrap(new Packet(nowMs, 1_112).inPcap());
      packet
          .slice(16, 40)
          .putShort(4, (short) (ids * each))
          .putInt(24, 1_072 * each)
          .putShort(36, (short) (each < 10 ? checksum : 0x1234));
      write(packet.array());
      awaitReader();
    }
    deliver(new Packet(SEALED_BY_MS, 40));
    readUntil(() -> isSealedWhole(1));
    assertThat(source.quality(1).loss()).isEqualTo(InputLoss.dropped(hidden, 40L * hidden));
  }

  @Test
  void soAreThoseOfAConnectionsLastPacket() throws Exception {
    beginPcap();
    nowMs = 6_000;
    write(
        ByteBuffer.wrap(new Packet(nowMs, 1_112).inPcap())
            .putShort(16 + 36, (short) 0xf081)
            .array());
    awaitReader();
    assertNotSealedAsExact();
  }

  /** From ::2 to ::3, so that its pseudo-header has the sum 11 and its length. */
  private void writeIpv6WithAPartialChecksum(int payloadBytes) throws Exception {
    int length = 20 + payloadBytes;
    Octets packet = Octets.big().ints(4, 6L << 28).ints(2, length).ints(1, 6, 64);
    packet.address("::2").address("::3").ints(2, 1, 80, 0, 0, 0, 0, 0x5010, 1, 11L + length, 0);
    write(Octets.ordered(true).ints(4, 6, 0, 60, 40L + length).add(packet.bytes()).bytes());
  }

  /** A virtual card leaves that checksum in bare acknowledgements too. One may be chance. */
  @ParameterizedTest
  @CsvSource({"0, 999", "1, 999", "2, 0"})
  void soAreThoseOverIpv6UnlessTheCardIsVirtual(int bare, int hidden) throws Exception {
    beginPcap();
    nowMs = 6_000;
    writeIpv6WithAPartialChecksum(1_000);
    for (int each = 0; each < bare; each++) {
      writeIpv6WithAPartialChecksum(0);
    }
    awaitReader();
    deliver(new Packet(SEALED_BY_MS, 40));
    readUntil(() -> isSealedWhole(1));
    assertThat(source.quality(1).loss().dropped().packets()).isEqualTo(hidden);
  }

  /** Between the addresses 2 and 3, so that its pseudo-header has the sum 22 and its length. */
  private void writeUdp(boolean v6, int port, int checksum) throws Exception {
    Octets packet =
        v6
            ? Octets.big()
                .ints(4, 6L << 28)
                .ints(2, 1_008)
                .ints(1, 17, 64)
                .address("::2")
                .address("::3")
            : Octets.big()
                .ints(2, 0x4500, 1_028, 0, 0x4000)
                .ints(1, 64, 17)
                .ints(2, 0)
                .ints(4, 2, 3);
    byte[] headers = packet.ints(2, port, 53, 1_008, checksum).bytes();
    write(
        Octets.ordered(true)
            .ints(4, 6, 0, headers.length, headers.length + 1_000L)
            .add(headers)
            .bytes());
  }

  /** A virtual card leaves the partial checksum in all of a flow's datagrams. One may be chance. */
  @ParameterizedTest
  @CsvSource({
    "false, 1, 0x1234, 4, 381",
    "true, 1, 0x1234, 4, 381",
    "false, 1, 0x1234, 1, 0",
    "false, 1, 1030, 3, 0",
    "true, 2, 0x1234, 3, 0",
    "false, 1, 0, 3, 0"
  })
  void soAreMergedDatagramsOnceAFlowHasHadBothKindsOfChecksum(
      boolean v6, int firstPort, int firstChecksum, int partial, int hidden) throws Exception {
    beginPcap();
    nowMs = 6_000;
    for (int each = 0; each < 256; each++) {
      writeUdp(v6, firstPort, firstChecksum);
    }
    for (int each = 0; each < partial; each++) {
      writeUdp(v6, 1, 1_030);
    }
    awaitReader();
    deliver(new Packet(SEALED_BY_MS, 40));
    readUntil(() -> isSealedWhole(1));
    assertThat(source.quality(1).loss().dropped().packets()).isEqualTo(hidden);
  }

  @Test
  @ExpectedToFail(
      value = "I-36: in a pipe, a small merged packet whose checksum shows nothing counts as one",
      withExceptions = AssertionError.class)
  void soAreThoseThatACardMergedAndGaveAWholeChecksum() throws Exception {
    beginPcap();
    deliver(new Packet(6_000, 1_112));
    assertNotSealedAsExact();
  }

  @Test
  void aJumboFrameCountsIfTheOperatorHasStatedThem() throws Exception {
    close();
    open(PipeGapsTest.TRUSTING);
    beginPcap();
    deliver(new Packet(6_000, 2_960));
    deliver(new Packet(SEALED_BY_MS, 40));
    readUntil(() -> isSealedWhole(1));
    assertThat(source.quality(1)).isEqualTo(InputQuality.EXACT);
  }

  @Test
  @ExpectedToFail(
      value = "I-16: a pipe's first very late packet is in no answer",
      withExceptions = AssertionError.class)
  void theFirstStragglerIsInItsEpochOrSpoilsIt() throws Exception {
    beginPcap();
    deliver(new Packet(SEALED_BY_MS, 40));
    given.addAll(Row.drain(source));
    boolean sealed = isSealedWhole(1);
    deliver(LAST.writtenAt(SEALED_BY_MS + 1));
    assertThat(sealed && source.counters().containsKey("records_late"))
        .as("sealed as whole before a packet of its own")
        .isFalse();
  }

  @Test
  void aStragglerGuardsLaterEpochs() throws Exception {
    Packet straggler = LAST.writtenAt(SEALED_BY_MS + 1);
    play(Stream.of(FIRST));

    deliver(straggler);
    assertThat(source.counters()).containsEntry("records_late", 1L);
    deliver(new Packet(21_000, 40));
    deliver(new Packet(19_999, 1_500, 21_001));
    deliver(new Packet(22_000, 40));
    readUntil(() -> isSealedWhole(3));
    assertThat(given).extracting(Row::timeMs).endsWith(19_999L, 21_000L, 22_000L);
  }

  @Test
  void aWriterThatFollowsAnotherWithoutAnEndCostsOnlyTheEpochsBetween() throws Exception {
    beginPcap();
    deliver(FIRST);
    nowMs = 11_500;
    write(Frames.pcapHeader(true, false, 101));
    deliver(new Packet(12_000, 40));
    deliver(new Packet(17_000, 40));
    deliver(new Packet(21_000, 40));

    readUntil(() -> isSealedWhole(3));
    assertThat(source.counters()).containsEntry("capture_restarts", 1L);
    assertThat(source.qualitySoFar(1).complete()).isFalse();
    assertThat(source.qualitySoFar(2).complete()).isFalse();
  }
}
