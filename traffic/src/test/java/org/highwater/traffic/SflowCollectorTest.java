package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Octets.big;
import static org.highwater.traffic.Sflow.RAW_TCP_V4;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.highwater.core.flow.UnknownFields;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SflowCollectorTest extends DrivenCollector {
  private static final byte[] RAW_ARP =
      Sflow.tagged(1, big().ints(4, 1, 64, 4, 16).add(new byte[12]).ints(2, 0x0806, 1));

  private void startSflow(String edgePorts, byte[]... others) {
    List<String> listed = List.of(edgePorts.split(" "));
    edges =
        edgePorts.isEmpty()
            ? EdgeInterfaces.ALL
            : new EdgeInterfaces(
                listed,
                Stream.of("2", "3", "3000")
                    .filter(port -> !listed.contains(port))
                    .map(Long::valueOf)
                    .toList());
    startSflow(others);
  }

  private void startSflow(byte[]... others) {
    expectSflow();
    start();
    send(100, Sflow.datagram(0, Sflow.sample(7, 7, 100, 0, RAW_TCP_V4)));
    for (byte[] other : others) {
      send(100, other);
    }
    send(5_000, Sflow.datagram(1));
    given.clear();
  }

  @Test
  void sflowCountsAPacketOnlyWhereItEnters() {
    edges = new EdgeInterfaces(List.of("7"), List.of(8L));
    startSflow();
    Octets fields = big().ints(4, 99, 17).address("::1").address("::2").ints(4, 53, 54, 0, 0);
    send(
        6_000,
        Sflow.datagram(
            2,
            Sflow.sample(7, 7, 100, 0, Sflow.tagged(1001, big().ints(4, 1)), RAW_TCP_V4),
            Sflow.sample(9, 7, 100, 0, RAW_TCP_V4),
            Sflow.sample(8, 8, 100, 0, RAW_TCP_V4),
            Sflow.tagged(2, big().ints(4, 1, 2, 0)),
            Sflow.expandedSample(7, 10, Sflow.tagged(4, fields), RAW_TCP_V4)));
    send(10_000, Sflow.datagram(3));
    assertThat(given)
        .containsExactly(
            new Row(6_000, "192.0.2.1", "198.51.100.2", 1000, 443, 6, 0x12, 100, 4_000),
            new Row(6_000, "::1", "::2", 53, 54, 17, 0, 10, 990));
    assertThat(collector.isComplete(1)).isTrue();
    assertThat(collector.sampling(1).rate()).isEqualTo(100);
  }

  @Test
  void samplesThatTheCertificateDoesNotAllowLeaveTheSwitchOutAndSayWhatToDo() {
    maxSamplingRate = 99;
    startSflow();
    send(6_000, Sflow.datagram(2, Sflow.sample(7, 7, 100, 0, RAW_TCP_V4)));
    send(10_000, Sflow.datagram(3));
    assertThat(collector.isComplete(1)).isFalse();
    assertThat(collector.sampling(1).isSampled()).isFalse();
    assertThat(collector.problem(1))
        .contains("cert rotate --dir DIR --max-sampling-rate 100 ", "restart");
  }

  @Test
  void aSampleKeepsItsInputInterface() {
    startSflow();
    send(
        6_000,
        Sflow.datagram(
            2,
            Sflow.sample(9, 513, 100, 0, RAW_TCP_V4),
            Sflow.expandedSample(1 << 30, 100, RAW_TCP_V4)));
    assertThat(givenInterfaces).endsWith(513, 1 << 30);
  }

  /** pmacct sends this value unless it is given an index. */
  @Test
  void theValueForNoInputInterfaceIsNotAnIndex() {
    facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
    startSflow();
    send(
        6_000,
        Sflow.datagram(
            2,
            Sflow.sample(513, 513, 100, 0, RAW_TCP_V4),
            Sflow.sample(8, 0x3FFF_FFFF, 100, 0, RAW_TCP_V4)));
    assertThat(givenInterfaces).endsWith(513, 0);
  }

  private static byte[] packetOf(int bytes) {
    return Sflow.sample(7, 7, 100, 0, Sflow.tagged(3, big().ints(4, bytes, 6, 1, 2, 3, 4, 0, 0)));
  }

  @Test
  void jumboPacketsAreDeclaredAndLongerOnesBreakTheBound() {
    startSflow();
    send(6_000, Sflow.datagram(2, packetOf(1_500), packetOf(1_501)));
    send(10_000, Sflow.datagram(3, packetOf(9_217)));
    send(15_000, Sflow.datagram(4));
    assertThat(collector.isComplete(1)).as("not finalized when the long one came").isFalse();
    assertThat(collector.sampling(1).jumboBytes()).isEqualTo(150_100);
    assertThat(collector.problem(2)).contains("max_packet_bytes");
  }

  @Test
  void lostSamplesAreDeclaredForEveryEpochThatTheyMayBelongTo() {
    startSflow();
    send(6_000, Sflow.datagram(2, Sflow.sample(7, 7, 100, 3, RAW_TCP_V4)));
    send(10_100, Sflow.datagram(4));
    send(15_000, Sflow.datagram(5));
    assertThat(collector.isComplete(1)).isTrue();
    assertThat(collector.isComplete(2)).isTrue();
    assertThat(collector.sampling(1).lostPackets()).isEqualTo((3 + 18) * 100);
    assertThat(collector.sampling(2).lostPackets()).isEqualTo(18 * 100);
    assertThat(collector.sampling(2).jumboBytes()).as("most were lost").isEqualTo(1_800 * 9_216);
  }

  @Test
  void aRepeatedDatagramIsNotCountedTwice() {
    startSflow();
    send(6_000, Sflow.datagram(2, packetOf(100)));
    send(6_001, Sflow.datagram(2, packetOf(100)));
    assertThat(given).hasSize(1);
  }

  @Test
  void anOutageOrARestartLeavesTheSwitchOut() {
    for (int sequence : new int[] {50, -50}) {
      startSflow();
      send(6_000, Sflow.datagram(sequence, packetOf(100)));
      send(10_000, Sflow.datagram(sequence + 1));
      assertThat(collector.problem(1)).startsWith("sequence_gaps");
    }
  }

  @Test
  void aPausedListenerCannotTellWhenDatagramsArrived() {
    startSflow();
    runUntil(9_000);
    byte[] datagram = Sflow.datagram(2, Sflow.sample(7, 7, 100, 0, RAW_TCP_V4));
    collector.accept(ROUTER, datagram, datagram.length, 11_000);
    collector.drained(11_000);
    assertThat(collector.completeUntilMs()).isEqualTo(11_000);
    assertThat(collector.isComplete(1)).isFalse();
  }

  /** Every sample here left by port 9. Sampler 8 is on a member of the bundle 6. */
  @ParameterizedTest
  @CsvSource({
    "7, 7, true",
    "9, 7, true",
    "9, 5, false",
    "9, 0, false",
    "9, 9, true",
    "8, 6, true",
    "8, 7, true",
    "9, 0x3FFFFFFF, true"
  })
  void aSampleFromEgressSpoilsItsEpochUnlessItsInputIsKnownToBeSampled(
      int sampler, int input, boolean complete) {
    startSflow();
    send(6_000, Sflow.datagram(2, Sflow.sample(sampler, input, 100, 0, RAW_TCP_V4)));
    send(10_000, Sflow.datagram(3));
    assertThat(collector.isComplete(1)).isEqualTo(complete);
    assertThat(collector.problem(1).startsWith("records_unknown_direction")).isEqualTo(!complete);
  }

  /**
   * Sends one packet's samples, each as "sampler/input/output". Returns how often the packet is
   * counted, or -1 if its epoch is spoilt.
   */
  private int timesCounted(String edgePorts, String samples) {
    startSflow(edgePorts);
    byte[][] taken =
        Arrays.stream(samples.split(" ")).map(SflowCollectorTest::sampleAt).toArray(byte[][]::new);
    send(6_000, Sflow.datagram(2, taken));
    send(10_000, Sflow.datagram(3));
    return timesCounted();
  }

  private int timesCounted() {
    if (collector.isComplete(1)) {
      return given.size();
    }
    assertThat(collector.problem(1)).startsWith("records_unknown_direction");
    return -1;
  }

  /** With "arp:" in front, the frame has no IP header. */
  private static byte[] sampleAt(String ports) {
    byte[] frame = ports.startsWith("arp:") ? RAW_ARP : RAW_TCP_V4;
    long[] at =
        Arrays.stream(ports.replace("arp:", "").split("/")).mapToLong(Long::decode).toArray();
    return Sflow.tagged(1, big().ints(4, 0, at[0], 100, 0, 0, at[1], at[2], 1).add(frame));
  }

  /** 1000 and 2000 are bundles, and the output 0x80000002 means two ports. No port is polled. */
  @ParameterizedTest
  @CsvSource({
    "'', 1/1/2000, 1, 0",
    "'', 1/1/0x80000002, 1, 0",
    "'', 1/1000/2, 0, 1",
    "'', 1/1000/0, 0, 1",
    "'', 0/1/2, 0, 1",
    "'', 1/1/2000 2/1/2000, 1, 1",
    "'', 1/1/0x80000002 2/1/0x80000002, 1, 1",
    "'', 1/1/0 2/1/0, 1, 1",
    "1 1000, 1/1000/2, 0, 1",
    "1 1000, 1/1000/0x3FFFFFFF, 1, 0",
    "1, 1/1/2000 2/1/2000, 1, 1",
    "1 2, 1/1/2000 2/1/2000, 1, 1",
    "1 2, 1/1/0x80000002 2/1/0x80000002, 1, 1",
    "1 1000, 3/3000/2, 0, 0",
    "1000, 1/1000/2, 0, 1",
    "1 1000, 1/1000/0x80000002, 0, 1",
    "1 2 1000 2000, 1/1000/2000 2/1000/2000, 0, 2"
  })
  void aSampleThatNeitherItsInputNorItsOutputTookIsInTheBound(
      String edgePorts, String samples, int counted, int inBound) {
    assertThat(timesCounted(edgePorts, samples)).isEqualTo(counted);
    assertThat(collector.sampling(1).lostPackets()).isEqualTo(100L * inBound);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1/1000/2", "1/1000/0", "1/1000/0x80000002", "1/1000/2000", "0/1/2", "1/1/1"})
  void everySampleFromTheEdgeCountsIfOnlyIngressIsSampled(String sample) {
    facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
    assertThat(timesCounted("1 1000", sample)).isEqualTo(1);
  }

  /** Sub-agent 0 of agent 1 sends the first sample, and sub-agent 1 of this agent the second. */
  @ParameterizedTest
  @CsvSource({
    "1 2, 1/1/2, 1, 2/1/2, 1",
    "1, 1/1/2, 1, 2/1/2, 1",
    "1, 1/1/2, 2, 2/1/2, -1",
    "'', 1/1/2, 1, 2/2/1, 2",
    "'', 1/1000/3, 1, 2/1000/3, 2",
    "'', 1/1/3, 2, 2/1/3, 2"
  })
  void onlyOneAgentsSubAgentsShareTheirIngressPorts(
      String edgePorts, String first, int agent, String second, int times) {
    facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
    int address = 0x0a000000 + agent;
    startSflow(edgePorts, big().ints(4, 5, 1, address, 1, 0, 0, 1).add(sampleAt("8/8/9")).bytes());
    send(5_000, big().ints(4, 5, 1, address, 1, 1, 0, 0).bytes());
    send(6_000, Sflow.datagram(2, sampleAt(first)));
    send(6_000, big().ints(4, 5, 1, address, 1, 2, 0, 1).add(sampleAt(second)).bytes());
    send(10_000, Sflow.datagram(3));
    send(10_000, big().ints(4, 5, 1, address, 1, 3, 0, 0).bytes());
    assertThat(timesCounted()).isEqualTo(times);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1 2"})
  void aPacketThatTurnsRoundAtAPortWhichSamplesBothWaysIsInTheBound(String edgePorts) {
    assertThat(timesCounted(edgePorts, "2/2/1 1/2/1 1/1/1 1/1/1")).isEqualTo(1);
    assertThat(collector.sampling(1).lostPackets()).isEqualTo(200);
  }

  @Test
  void aPacketThatLeavesByAListedMemberOfAnUnlistedBundleIsNotCountedTwice() {
    assertThat(timesCounted("1 2", "2/1/2000 1/1/2000")).isIn(1, -1);
  }

  @Test
  void samplingThatHasLeftAPortsIngressIsSoonNoticed() {
    assertThat(timesCounted("1", "1/1/2" + " 2/1/2".repeat(31))).isEqualTo(-1);
  }

  @Test
  void aPacketThatIsSampledOnlyOnEgressIsNotLeftOutUnseen() {
    assertThat(timesCounted("1", "2/1/2")).isIn(1, -1);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1/1/2 2/1/2, 1",
    "1, 2/3/2, 0",
    "1, 1/1/2 1/2/1, 1",
    "1 2, 1/1/2 1/2/1, -1",
    "1, arp:1/1/2 2/1/2, 0",
    "1, arp:2/1/2, 0"
  })
  void aSampleFromEgressIsLeftOutOnlyIfItsEdgePortIsSampledOnIngress(
      String edgePorts, String samples, int times) {
    assertThat(timesCounted(edgePorts, samples)).isEqualTo(times);
  }

  /**
   * One packet enters by port 2, a member of the bundle 1, and is sampled both ways. Or two packets
   * enter by the ports 1 and 2, and are sampled only as they leave, one by the member 2 of the
   * bundle 2000. No count is right for both.
   */
  @Test
  void samplesThatFitTwoDifferentCountsSpoilTheirEpoch() {
    assertThat(timesCounted("1 2", "2/1/2000 9/2/9")).isEqualTo(-1);
  }

  /** The bundle 1000 gives one sample of its own, and then its member 1 gives so many. */
  private int timesCountedAfterAMove(int samples) {
    return timesCounted("1 1000", "1000/1000/2" + " 1/1000/2".repeat(samples));
  }

  @Test
  void samplingThatHasMovedToABundlesMembersIsNoticed() {
    assertThat(timesCountedAfterAMove(1_001)).isEqualTo(-1);
  }

  /** Each packet of port 1 is flooded to 48 ports, and all ports sample both ways at random. */
  @Test
  void aRouterThatSamplesFloodedPacketsOnEgressCountsNoneTwiceAndSaysWhyItIsMissing() {
    startSflow("1");
    SplittableRandom random = new SplittableRandom(1);
    int entered = 0;
    for (int sequence = 2; sequence <= 502; sequence++) {
      byte[][] samples = new byte[20][];
      for (int at = 0; at < samples.length; at++) {
        int sampler = entered == 0 ? 1 : random.nextInt(1, 50);
        entered += sampler == 1 ? 1 : 0;
        samples[at] = sampleAt(sampler + "/1/0x80000030");
      }
      send(4_980 + 10 * sequence, Sflow.datagram(sequence, samples));
    }
    assertThat(given).hasSize(entered);
    assertThat(timesCounted()).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"1/1000/2 arp:1/1000/0x80000002, 1", "1/1000/2 arp:1/1000/0, 1"})
  void aFloodedFrameWithoutIpFromABundleCostsNoEpoch(String samples, int times) {
    facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
    assertThat(timesCounted("1 1000", samples)).isEqualTo(times);
  }

  @ParameterizedTest
  @CsvSource({"0x3fffffff, 0, false", "0x3fffffff, 9000, true", "7, 0, true"})
  void aProbesLongPacketMayBeMergedOnesUnlessJumbosAreStated(int port, int stated, boolean counts) {
    probeIsWatched = true;
    maxPacketBytes = stated;
    expectSflow();
    start();
    byte[] packet = Sflow.tagged(3, big().ints(4, 2_948, 6, 1, 2, 8, 443, 0, 0));
    byte[] head = big().ints(4, 0, 7, 100, 0, 0, port, 0x3fff_ffff, 1).bytes();
    send(100, Sflow.datagram(0, Sflow.tagged(1, big().add(head).add(RAW_TCP_V4))));
    send(5_000, Sflow.datagram(1));
    send(6_000, Sflow.datagram(2, Sflow.tagged(1, big().add(head).add(packet))));
    send(10_000, Sflow.datagram(3));
    assertThat(collector.isComplete(1)).as(collector.problem(1)).isEqualTo(counts);
  }

  @Test
  void sampledFieldsOfIcmpHaveNoPorts() {
    startSflow();
    byte[] ping = Sflow.tagged(3, big().ints(4, 84, 1, 1, 2, 8, 2_048, 0, 0));
    send(6_000, Sflow.datagram(2, Sflow.sample(7, 7, 100, 0, ping)));
    assertThat(given).containsExactly(new Row(6_000, "0.0.0.1", "0.0.0.2", 0, 0, 1, 0, 100, 8_400));
  }

  /** The first 128 bytes of UDP behind a routing header of 104. */
  private static byte[] cutHeader() {
    byte[] packet = Frames.v6(43, big().ints(1, 17, 12).add(new byte[102]).bytes(), new byte[8]);
    return Sflow.tagged(
        1, big().ints(4, 12, packet.length, 0, 128).add(Arrays.copyOf(packet, 128)));
  }

  @ParameterizedTest
  @CsvSource({
    "100, 18, 18, ''",
    "100, 200, 18, src_port or dst_port",
    "1, 1, 0, src_port or dst_port"
  })
  void samplesThatAreCutBeforeTheirPortsAreInTheBound(
      int rate, int samples, int lost, String unknown) {
    startSflow();
    byte[][] cut =
        Collections.nCopies(samples, Sflow.sample(7, 7, rate, 0, cutHeader()))
            .toArray(byte[][]::new);
    send(5_000, Sflow.datagram(2));
    send(6_000, Sflow.datagram(3, cut));
    send(11_100, Sflow.datagram(4));
    assertThat(collector.isComplete(1)).isTrue();
    assertThat(collector.sampling(1).lostPackets()).isEqualTo(100L * lost);
    assertThat(given).hasSize(samples - lost);
    assertThat(collector.unknownFields(1)).isZero();
    assertThat(UnknownFields.describe(collector.countedLoss(1).unreadFields())).isEqualTo(unknown);
    assertThat(collector.countedLoss(1).partlyRead().packets())
        .isBetween(
            (long) rate * (samples - lost),
            100L * collector.sampling(1).rate() + 2L * rate * (samples - lost));
    assertThat(collector.lackingFields()).isZero();
  }

  @Test
  void aSampleThatAlsoListsItsFieldsIsReadFromThose() {
    startSflow();
    Octets fields = big().ints(4, 152, 17).address("::1").address("::2").ints(4, 123, 53, 0, 0);
    send(
        6_000, Sflow.datagram(2, Sflow.sample(7, 7, 100, 0, cutHeader(), Sflow.tagged(4, fields))));
    assertThat(given).containsExactly(new Row(6_000, "::1", "::2", 123, 53, 17, 0, 100, 15_200));
  }
}
