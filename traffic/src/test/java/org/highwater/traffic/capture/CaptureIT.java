package org.highwater.traffic.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.traffic.capture.VirtualLink.run;
import static org.highwater.traffic.capture.VirtualLink.send;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputLoss.Amount;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;
import org.highwater.traffic.SourceOptions;
import org.highwater.traffic.Sources;
import org.highwater.traffic.capture.VirtualLink.Offload;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The switch's own capture, on real rings and virtual cards. Each test has a thread of its own. */
@Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CaptureIT {
  private static final int FIN = 0x01;
  private static final int SYN = 0x02;
  private static final int PSH = 0x08;
  private static final int ACK = 0x10;
  private static final int CWR = 0x80;

  private record Key(int port, int flags) {}

  private final Map<Key, Amount> counted = new HashMap<>();
  private final RecordBatch batch = new RecordBatch();
  private long clockOffsetMs;

  /** If not 0, the clocks show this Unix time, and move only when the test moves them. */
  private long heldMs;

  private long monotonicAheadMs;
  private long lastEpoch;
  private int records;
  private RecordSource source;

  private final Clock clock =
      new Clock() {
        @Override
        public long unixMs() {
          return heldMs != 0 ? heldMs : Clock.SYSTEM.unixMs() + clockOffsetMs;
        }

        @Override
        public long monotonicMs() {
          return heldMs != 0 ? heldMs + monotonicAheadMs : Clock.SYSTEM.monotonicMs();
        }
      };

  private RecordSource open(String cards) throws IOException {
    return new Sources(clock).open("capture://" + cards, SourceOptions.DEFAULTS);
  }

  private void begin(String commands) throws Throwable {
    VirtualLink.enter();
    run(commands);
    source = open("near");
  }

  @AfterEach
  void close() {
    source.close();
  }

  private void readUntil(BooleanSupplier done) throws InterruptedException {
    do {
      source.read(batch);
      for (int row = 0; row < batch.size; row++, records++) {
        assertThat(Epochs.at(batch.timeMs[row]) >= lastEpoch).as("in the order of epochs").isTrue();
        lastEpoch = Epochs.at(batch.timeMs[row]);
        counted.merge(
            new Key(Header.dstPort(batch.header[row]), Header.tcpFlags(batch.header[row])),
            new Amount(batch.packets[row], batch.bytes[row]),
            (one, other) ->
                new Amount(one.packets() + other.packets(), one.bytes() + other.bytes()));
      }
      Thread.sleep(batch.size == 0 ? 2 : 0);
    } while (batch.size > 0 || !done.getAsBoolean());
  }

  /** Reads all that has been sent, and accounts for its losses. */
  private void catchUp() throws InterruptedException {
    Thread.sleep(120);
    readUntil(() -> true);
    long untilMs = clock.unixMs() + 50;
    readUntil(() -> source.completeUntilMs(clock.unixMs()) > untilMs);
  }

  private InputQuality settled(long epoch) throws InterruptedException {
    readUntil(
        () ->
            source.completeUntilMs(clock.unixMs()) >= Epochs.closeMs(epoch)
                && source.isSettled(epoch));
    return source.quality(epoch);
  }

  private static byte[] frame(String tags, byte[] packet) {
    byte[] link = HexFormat.of().parseHex("020000000002020000000001" + tags);
    return ByteBuffer.allocate(Math.max(60, link.length + packet.length))
        .put(link)
        .put(packet)
        .array();
  }

  private static byte[] v4(int proto, byte[] payload) {
    int length = 20 + payload.length;
    ByteBuffer packet =
        ByteBuffer.allocate(length).putInt(0x4500_0000 | (length > 0xffff ? 0 : length));
    packet.putInt(0x4000).putInt(0x4000_0000 | proto << 16).putInt(0xc000_0201).putInt(0xc633_6402);
    int sum = 0;
    for (int at = 0; at < 20; at += 2) {
      sum += packet.getChar(at);
    }
    return packet.putShort(10, (short) ~(sum % 0xffff)).put(payload).array();
  }

  private static byte[] v6(int next, byte[] payload) {
    ByteBuffer packet = ByteBuffer.allocate(40 + payload.length).putInt(0x6000_0000);
    packet
        .putShort((short) (payload.length > 0xffff ? 0 : payload.length))
        .put((byte) next)
        .put((byte) 64);
    packet.putLong(0x2001_0db8L << 32).putLong(1).putLong(0x2001_0db8L << 32).putLong(2);
    return packet.put(payload).array();
  }

  private static byte[] tcp(int port, int flags, int payloadBytes) {
    return ByteBuffer.allocate(20 + payloadBytes)
        .putInt(999 << 16 | port)
        .putLong(0)
        .putShort((short) (0x5000 | flags))
        .array();
  }

  private static byte[] udp(int port, int payloadBytes) {
    return ByteBuffer.allocate(8 + payloadBytes)
        .putInt(999 << 16 | port)
        .putInt((8 + payloadBytes) << 16 | 1)
        .array();
  }

  private static void sendSyns(String card, String tags, int port, int copies) throws IOException {
    send(card, frame(tags, v4(6, tcp(port, SYN, 0))), Offload.NONE, copies);
  }

  private static Amount syns(long packets) {
    return new Amount(packets, 40 * packets);
  }

  @Test
  void whatEntersCountsUnderAnyTagsWithoutPaddingAndWhatLeavesDoesNot() throws Throwable {
    begin("true");
    List<String> tags =
        List.of(
            "0800",
            "810000640800",
            "81000064810000c80800",
            "88a80064810000c80800",
            "88470001004000020140");
    for (String each : tags) {
      sendSyns("far", each, 1, 1_000);
    }
    sendSyns("near", "0800", 2, 1_000);
    send("far", frame("88cc", new byte[50]), Offload.NONE, 10);
    catchUp();
    assertThat(counted).isEqualTo(Map.of(new Key(1, SYN), syns(5_000)));
    assertThat(source.counters())
        .as("Linux discards the tagged ones afterwards")
        .isEqualTo(Map.of("frames_not_ip", 10L));
  }

  @Test
  void anIdleLinkIsProvenIdle() throws Throwable {
    begin("true");
    long began = Epochs.at(clock.unixMs());
    assertThat(source.quality(began - 1).complete()).isFalse();
    assertThat(settled(began + 1)).isEqualTo(InputQuality.EXACT);
    assertThat(counted).isEmpty();
  }

  /** The kernel's grace period passes in real time, which the held clock does not show. */
  private static void awaitGracePeriod() throws InterruptedException {
    for (Thread each : Thread.getAllStackTraces().keySet()) {
      if (each.getName().equals("capture-fence")) {
        each.join();
      }
    }
  }

  /** The clock moves by one millisecond for each poll, so the load on this host does not matter. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void anEpochIsSettledWithAllItsPacketsWithinATenthOfASecond(int packets) throws Throwable {
    begin("true");
    sendSyns("far", "0800", 1, packets);
    monotonicAheadMs = clock.monotonicMs() - clock.unixMs();
    heldMs = clock.unixMs();
    long epoch = Epochs.at(heldMs);
    Thread.sleep(200);

    for (; !source.isSettled(epoch); heldMs++) {
      source.read(batch);
      records += batch.size;
      if (heldMs >= Epochs.closeMs(epoch)) {
        awaitGracePeriod();
      }
    }

    assertThat(heldMs - Epochs.closeMs(epoch)).isBetween(40L, 100L);
    assertThat(records).isEqualTo(packets);
    assertThat(source.counters()).isEmpty();
  }

  /**
   * Linux cuts the frames up, which is the truth; or leaves them whole; or cuts and merges them.
   */
  @ParameterizedTest
  @ValueSource(strings = {"cut", "whole", "gro"})
  void mergedFramesCountAsThePacketsOfTheWire(String way) throws Throwable {
    String cut = "ethtool -K far tso off tx-udp-segmentation off";
    begin(
        switch (way) {
          case "cut" -> cut;
          case "gro" -> cut + "; ethtool -K near gro on rx-udp-gro-forwarding on";
          default -> "true";
        });
    send(
        "far",
        frame("0800", v4(6, tcp(1, ACK | PSH | FIN, 19 * 1_400 + 700))),
        new Offload(1, 1_400, 34, 16),
        2);
    send("far", frame("86dd", v6(6, tcp(2, ACK | PSH, 10 * 100))), new Offload(4, 100, 54, 16), 2);
    send("far", frame("0800", v4(17, udp(3, 19 * 1_200 + 700))), new Offload(5, 1_200, 34, 6), 2);
    send(
        "far",
        frame("0800", v4(6, tcp(4, ACK | CWR, 5 * 1_400))),
        new Offload(0x81, 1_400, 34, 16),
        1);
    send(
        "far",
        frame("810000640800", v4(6, tcp(5, ACK, 3 * 1_400))),
        new Offload(1, 1_400, 38, 16),
        1);
    catchUp();
    assertThat(counted)
        .isEqualTo(
            Map.of(
                new Key(1, ACK), new Amount(38, 38 * 1_440),
                new Key(1, ACK | PSH | FIN), new Amount(2, 2 * 740),
                new Key(2, ACK), new Amount(18, 18 * 160),
                new Key(2, ACK | PSH), new Amount(2, 2 * 160),
                new Key(3, 0), new Amount(40, 38 * 1_228 + 2 * 728),
                new Key(4, ACK | CWR), new Amount(1, 1_440),
                new Key(4, ACK), new Amount(4, 4 * 1_440),
                new Key(5, ACK), new Amount(3, 3 * 1_440)));
    assertThat(records == 108)
        .as("%d records for 108 packets", records)
        .isEqualTo(way.equals("cut"));
    assertThat(source.counters()).isEmpty();
  }

  @Test
  void mergedFramesOfBigTcpCountAsThePacketsOfTheWire() throws Throwable {
    begin("ip link set dev far gso_max_size 185000");
    send("far", frame("86dd", v6(6, tcp(1, ACK, 48 * 1_400))), new Offload(4, 1_400, 54, 16), 1);
    catchUp();
    assertThat(counted).isEqualTo(Map.of(new Key(1, ACK), new Amount(48, 48 * 1_460)));
    assertThat(records).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void whatFullRingsDropIsCountedExactlyAndKeepsTheSwitch(int queues) throws Throwable {
    begin(
        "ip link del dev near; ip link add name near numrxqueues %d type veth peer name far; ip link set dev near up; ip link set dev far up"
            .formatted(queues));
    assertThat(Files.readAllLines(Path.of("/proc/thread-self/net/packet")))
        .as("a heading, a ring for each queue and one for long frames")
        .hasSize(queues + 2);
    long first = Epochs.at(clock.unixMs()) + 1;
    readUntil(() -> clock.unixMs() > Epochs.startMs(first) + 300);
    sendSyns("near", "0800", 2, 100_000);
    sendSyns("far", "0800", 1, 400_000);
    catchUp();
    long dropped = 400_000 - counted.get(new Key(1, SYN)).packets();
    assertThat(dropped).isBetween(1L, 200_000L);
    assertThat(source.counters()).isEqualTo(Map.of("capture_drops", dropped));
    assertThat(source.quality(first))
        .isEqualTo(InputQuality.EXACT.plus(InputLoss.dropped(dropped, 1_522 * dropped)));

    catchUp();
    sendSyns("far", "0800", 3, 150_000);
    catchUp();
    // A ring of a fanout group drops one frame as it fills, before the next takes over.
    assertThat(counted.get(new Key(3, SYN)).packets())
        .as("the rings have all their room again")
        .isGreaterThan(150_000L - queues);
  }

  @Test
  void droppedMergedFramesAreWithinTheBoundToo() throws Throwable {
    begin("true");
    send("far", frame("0800", v4(17, udp(1, 20 * 100))), new Offload(5, 100, 34, 6), 60_000);
    long epoch = Epochs.at(clock.unixMs());
    catchUp();
    Amount seen = counted.get(new Key(1, 0));
    Amount bound = source.quality(epoch).loss().dropped();
    assertThat(1_200_000 - seen.packets()).isBetween(1L, bound.packets());
    assertThat(1_200_000 * 128 - seen.bytes()).isBetween(1L, bound.bytes());
  }

  @Test
  void headersBeyondTheSnapshotWidenTheBound() throws Throwable {
    begin("true");
    byte[] options = Arrays.copyOf(new byte[] {17, 39}, 328);
    send("far", frame("86dd", v6(60, options)), Offload.NONE, 1);
    catchUp();
    assertThat(counted).isEqualTo(Map.of(new Key(0, 0), new Amount(1, 368)));
    assertThat(source.quality(lastEpoch).loss())
        .isEqualTo(InputLoss.partlyRead(UnknownFields.PORTS, 1, 382));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ip link set dev near down; ip link set dev near up; ip link set dev far down; ip link set dev far up",
        "ip link set dev far down; ip link set dev far up",
        "ip link del dev near"
      })
  void aCardThatWasDownOrAwayIsAGapAndThenCountsAgain(String fault) throws Throwable {
    begin("true");
    long epoch = Epochs.at(clock.unixMs());
    run(fault);
    catchUp();
    assertThat(source.quality(epoch).complete()).isFalse();
    assertThat(source.problem()).startsWith("card_down");
    if (fault.contains("del")) {
      VirtualLink.addPair("far", "near");
      catchUp();
    }
    Map<String, Long> events = source.counters();
    sendSyns("far", "0800", 1, 1_000);
    catchUp();
    assertThat(counted).isEqualTo(Map.of(new Key(1, SYN), syns(1_000)));
    assertThat(source.counters()).isEqualTo(events);
    assertThat(source.quality(Epochs.at(clock.unixMs()) + 1)).isEqualTo(InputQuality.EXACT);
  }

  @Test
  void severalCardsCountTogether() throws Throwable {
    VirtualLink.enter();
    VirtualLink.addPair("far2", "near2");
    run("ip link set dev lo up");
    source = open("near,near2,lo");
    for (String card : List.of("far", "far2", "lo")) {
      sendSyns(card, "0800", 1, 500);
    }
    catchUp();
    assertThat(counted).isEqualTo(Map.of(new Key(1, SYN), syns(1_500)));
  }

  @Test
  void aCardThatLaterJoinsACapturedBridgeIsAGap() throws Throwable {
    VirtualLink.enter();
    bridgeSecondPair();
    source = open("br0,near");
    run("ip link set dev near master br0");
    awaitForwarding();
    catchUp();
    long epoch = Epochs.at(clock.unixMs()) + 1;
    readUntil(() -> Epochs.at(clock.unixMs()) >= epoch);
    sendSyns("far", "0800", 1, 500);
    catchUp();

    assertThat(counted).as("seen twice").containsEntry(new Key(1, SYN), syns(1_000));
    assertThat(source.quality(epoch).complete()).isFalse();
    assertThat(source.counters()).containsKey("cards_stacked");
  }

  private static void bridgeSecondPair() throws IOException, InterruptedException {
    VirtualLink.addPair("far2", "near2");
    run("ip link add name br0 up type bridge mcast_snooping 0; ip link set dev near2 master br0");
  }

  /** A bridge forwards only once Linux has told it of its ports' carriers. */
  private static void awaitForwarding() throws IOException, InterruptedException {
    run("until [ $(bridge link | grep -c forwarding) = 2 ]; do sleep 0.05; done");
  }

  /** A bridge stands in for the mirror, and cannot pass frames of over 1,000 bytes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void whatAMirrorDropsLooksLikeLessTraffic(int dropped) throws Throwable {
    VirtualLink.enter();
    bridgeSecondPair();
    run("ip link set dev far mtu 1000 master br0");
    awaitForwarding();
    source = open("near");
    sendSyns("far2", "0800", 1, 500);
    send("far2", frame("0800", v4(6, tcp(2, ACK, 1_400))), Offload.NONE, dropped);
    catchUp();

    assertThat(counted).isEqualTo(Map.of(new Key(1, SYN), syns(500)));
    assertThat(source.counters()).isEmpty();
  }

  /** In the driver, a veth counts the program's verdicts. Otherwise it counts all as received. */
  @ParameterizedTest
  @CsvSource({"true, 1, 50", "true, 3, 50", "true, 1, 0", "false, 1, 50", "false, 1, 0"})
  void whatAnXdpProgramTakesIsInTheBound(boolean inDriver, int verdict, long taken)
      throws Throwable {
    VirtualLink.enter();
    XdpFilter.attach("near", inDriver ? XdpFilter.NATIVE : XdpFilter.GENERIC, verdict);
    source = open("near");
    catchUp();
    sendSyns("far", "0800", 1, 100);
    send("far", frame("0800", v4(6, tcp(2, ACK, 1_000))), Offload.NONE, (int) taken);
    catchUp();

    assertThat(counted).isEqualTo(Map.of(new Key(1, SYN), syns(100)));
    assertThat(source.counters()).isEqualTo(taken == 0 ? Map.of() : Map.of("card_drops", taken));
  }

  @Test
  void aStepOfTheClockIsAGapAndTheCaptureGoesOnAfterIt() throws Throwable {
    begin("true");
    clockOffsetMs = 3_600_000;
    catchUp();
    assertThat(source.quality(Epochs.at(clock.unixMs()) - 1).complete()).isFalse();
    assertThat(source.problem()).startsWith("listener_clock_steps");

    clockOffsetMs = 0;
    assertThat(source.rewind()).isTrue();
    sendSyns("far", "0800", 1, 100);
    catchUp();
    assertThat(counted).isEqualTo(Map.of(new Key(1, SYN), syns(100)));
    assertThat(source.quality(Epochs.at(clock.unixMs()) + 1)).isEqualTo(InputQuality.EXACT);

    sendSyns("far", "0800", 2, 100);
    clockOffsetMs = -3_600_000;
    catchUp();
    assertThat(counted).as("frames from before the step do not hold it up").hasSize(1);
    assertThat(source.counters()).containsEntry("records_early", 100L);
  }

  /** A VXLAN card counts an error if only a packet's outer header says that it met congestion. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ip link add name upper type bridge; ip link set dev lower master upper",
        "ip link add link lower name upper type macvlan"
      })
  void dropsAtTheCardBeneathCountToo(String addUpper) throws Throwable {
    VirtualLink.enter();
    run("ip link set dev lo up; ip link add name lower type vxlan id 1 dstport 4789");
    run(addUpper + "; ip link set dev lower up; ip link set dev upper up");
    run("until ip link show dev upper | grep -q LOWER_UP; do sleep 0.05; done");
    source = open("upper");
    catchUp();
    long first = Epochs.at(clock.unixMs());

    byte[] inner = frame("0800", v4(6, tcp(1, SYN, 0)));
    byte[] tunnelled =
        ByteBuffer.allocate(8 + inner.length).putLong(0x0800_0000_0000_0100L).put(inner).array();
    try (DatagramChannel socket = DatagramChannel.open(StandardProtocolFamily.INET)) {
      socket.setOption(StandardSocketOptions.IP_TOS, 3);
      for (int copy = 0; copy < 5; copy++) {
        socket.send(ByteBuffer.wrap(tunnelled), new InetSocketAddress("127.0.0.1", 4789));
      }
    }
    catchUp();
    assertThat(source.counters()).containsEntry("card_drops", 5L);
    assertThat(LongStream.rangeClosed(first, Epochs.at(clock.unixMs())))
        .anyMatch(epoch -> source.quality(epoch).loss().dropped().packets() >= 5);
  }

  @Test
  void refusesCardsThatCannotGiveRightCounts() throws Throwable {
    begin("ip link add name br0 type bridge; ip link set dev near master br0");
    assertThatThrownBy(() -> open("any")).hasMessageContaining("name the cards at the edge");
    assertThatThrownBy(() -> open("eth9")).hasMessageContaining("no network card eth9");
    assertThatThrownBy(() -> open("")).hasMessageContaining("not the name");
    assertThatThrownBy(() -> open("near,near")).hasMessageContaining("only once");
    assertThatThrownBy(() -> open("br0,near")).hasMessageContaining("near is beneath br0");
  }
}
