package org.highwater.traffic.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.highwater.traffic.capture.VirtualLink.run;
import static org.highwater.traffic.capture.VirtualLink.send;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;
import org.highwater.traffic.SourceOptions;
import org.highwater.traffic.Sources;
import org.highwater.traffic.capture.VirtualLink.Offload;
import org.highwater.traffic.packet.FrameParser;
import org.highwater.traffic.packet.LinkType;
import org.highwater.traffic.xdp.DigestRing;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real program in a veth's driver. Each test has a thread and a namespace of its own. */
@Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class XdpCaptureIT {
  private static final String ADDRESSES = "020000000002020000000001";
  private static final String V4_AND_TCP = "0800450000280000400040060000c0000201c6336402";
  private static final byte[] SYN =
      hex(ADDRESSES + V4_AND_TCP + "03e70001" + "0".repeat(16) + "5002" + "0".repeat(24));

  private final List<RecordSource> sources = new ArrayList<>();
  private final RecordBatch batch = new RecordBatch();
  private final List<List<Long>> records = new ArrayList<>();

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }

  private RecordSource open(String spec) throws IOException {
    sources.add(new Sources(Clock.SYSTEM).open(spec, SourceOptions.DEFAULTS));
    return sources.getLast();
  }

  @AfterEach
  void close() {
    sources.forEach(RecordSource::close);
  }

  private static void assertAttached(boolean attached) throws Exception {
    run("test $(ip link show dev near | grep -c prog/xdp) = " + (attached ? 1 : 0));
  }

  private static void list(RecordBatch batch, List<List<Long>> into) {
    for (int row = 0; row < batch.size; row++) {
      into.add(
          List.of(
              batch.srcHigh[row],
              batch.srcLow[row],
              batch.dstHigh[row],
              batch.dstLow[row],
              batch.header[row],
              batch.packets[row],
              batch.bytes[row]));
    }
    batch.size = 0;
  }

  private void readUntil(RecordSource source, BooleanSupplier done) throws InterruptedException {
    for (source.read(batch); batch.size > 0 || !done.getAsBoolean(); source.read(batch)) {
      Thread.sleep(batch.size == 0 ? 2 : 0);
      list(batch, records);
    }
  }

  /** Reads all that has been sent, and accounts for its losses. */
  private void catchUp(RecordSource source) throws InterruptedException {
    long untilMs = Clock.SYSTEM.unixMs() + 300;
    readUntil(source, () -> source.completeUntilMs(Clock.SYSTEM.unixMs()) > untilMs);
  }

  /** The ring is so small that entries of every kind run over its end. */
  @Test
  void generatedAndDamagedFramesGiveTheRecordsOfTheJavaParser() throws Throwable {
    VirtualLink.enter();
    run("ip link set dev far mtu 9000; ip link set dev near mtu 9000");
    Random random = new Random(61);
    byte[] copy = new byte[DigestRing.COPIED_BYTES];
    List<List<Long>> expected = new ArrayList<>();
    int digests = 0;
    try (CardStates states = new CardStates();
        XdpTap tap = new XdpTap(states, states.of("near").index(), 1, 16 << 10);
        NativeSocket far = new NativeSocket(PacketRing.AF_PACKET);
        Arena arena = Arena.ofConfined()) {
      PacketRing.bind(far, states.of("far").index());
      DigestRing ring = tap.queues.getFirst().digests;
      MemorySegment message = arena.allocate(10_000);
      for (int sent = 0; sent < 200_000; sent++) {
        byte[] frame = OddFrames.next(random);
        MemorySegment.copy(frame, 0, message, ValueLayout.JAVA_BYTE, 0, frame.length);
        long beforeNs = System.nanoTime();
        far.write(message.asSlice(0, frame.length));
        while (!ring.hasNext()) {
          Thread.sleep(1);
        }
        assertThat(ring.timeNs()).isBetween(beforeNs - 250_000_000, System.nanoTime());
        int captured = Math.min(frame.length, copy.length);
        if (ring.isDigest()) {
          digests++;
          ring.takeDigests(batch, 0);
          list(batch, records);
          assertThat(
                  FrameParser.parse(LinkType.ETHERNET, frame, 0, captured, frame.length, 0, batch))
              .isEqualTo(FrameParser.Outcome.RECORD);
          list(batch, expected);
          assertThat(records).as(() -> HexFormat.of().formatHex(frame)).isEqualTo(expected);
          records.clear();
          expected.clear();
        } else {
          assertThat(ring.takeFrame(copy)).isEqualTo(frame.length);
          assertThat(Arrays.mismatch(copy, 0, captured, frame, 0, captured)).isNegative();
        }
      }
      assertThat(ring.hasNext()).isFalse();
      assertThat(digests).isBetween(50_000, 150_000);
    }
  }

  /** Linux cuts the merged frame up before the program sees it. */
  @Test
  void itCountsWhatAPacketRingBehindItCounts() throws Throwable {
    VirtualLink.enter();
    RecordSource xdp = open("xdp://near");
    RecordSource behind = open("capture://near");
    assertAttached(true);
    long beganMs = Clock.SYSTEM.unixMs();
    send("far", SYN, Offload.NONE, 1_000);
    send("near", SYN, Offload.NONE, 1_000);
    for (String tags : List.of("88a80064810000c8", "8100000181000002810000c8")) {
      send("far", hex(ADDRESSES + tags + HexFormat.of().formatHex(SYN, 12, 60)), Offload.NONE, 100);
    }
    send("far", hex(ADDRESSES + "88cc" + "0".repeat(100)), Offload.NONE, 10);
    byte[] merged = Arrays.copyOf(SYN, 54 + 10 * 100);
    ByteBuffer.wrap(merged).putShort(16, (short) (merged.length - 14));
    send("far", merged, new Offload(1, 100, 34, 16), 2);

    catchUp(xdp);
    List<List<Long>> digested = List.copyOf(records);
    records.clear();
    catchUp(behind);

    assertThat(digested).hasSize(1_220).containsExactlyInAnyOrderElementsOf(records);
    assertThat(xdp.counters()).isEqualTo(Map.of("frames_not_ip", 10L));
    assertThat(xdp.quality(Epochs.at(beganMs)).loss()).isEqualTo(InputLoss.NONE);
    xdp.close();
    assertAttached(false);
  }

  /** Each of the 64 rings holds about 31,000 digests, and the sender moves between queues. */
  @Test
  void whatFullRingsDropIsCountedExactly() throws Throwable {
    VirtualLink.enter();
    run(
        "ip link del dev near; ip link add name near numrxqueues 64 type veth peer name far numtxqueues 64;"
            + " ip link set dev near up; ip link set dev far up");
    RecordSource source = open("xdp://near");
    assertAttached(true);
    long first = Epochs.at(Clock.SYSTEM.unixMs());
    byte[] other = SYN.clone();
    for (int port = 0; port < 100; port++) {
      other[34] = (byte) port;
      send("far", other, Offload.NONE, 10);
    }
    send("far", SYN, Offload.NONE, 100_000);
    catchUp(source);

    long dropped = 101_000L - records.size();
    assertThat(dropped).isBetween(1L, 101_000L - source.ringRecords());
    assertThat(source.counters()).isEqualTo(Map.of("capture_drops", dropped));
    assertThat(LongStream.rangeClosed(first, Epochs.at(Clock.SYSTEM.unixMs())))
        .anyMatch(
            epoch ->
                source.quality(epoch).loss().equals(InputLoss.dropped(dropped, 1_522 * dropped)));
    assertThat(records.stream().map(each -> Header.srcPort(each.get(4))).distinct()).hasSize(100);
  }

  /** A veth's queue holds 256 frames, and Linux cuts this one into 400 at once. */
  @ParameterizedTest(name = "with its peer in another namespace: {0}")
  @ValueSource(booleans = {false, true})
  void whatAVethDropsBeforeTheProgramIsCounted(boolean apart) throws Throwable {
    VirtualLink.enter();
    byte[] merged = Arrays.copyOf(SYN, 54 + 400 * 100);
    ByteBuffer.wrap(merged).putShort(16, (short) (merged.length - 14));
    RecordSource source = apart ? inNewNamespaceWithNear("xdp://near") : open("xdp://near");
    send("far", merged, new Offload(1, 100, 34, 16), 1);
    catchUp(source);

    assertThat(records).hasSizeBetween(1, 399);
    assertThat(source.counters()).isEqualTo(Map.of("capture_drops", 400L - records.size()));
  }

  /** The source's sockets keep that namespace, so this thread can read it afterwards. */
  private RecordSource inNewNamespaceWithNear(String spec) throws Exception {
    Path ours = Path.of("/proc/thread-self").toRealPath().resolve("ns/net");
    FutureTask<RecordSource> opening =
        new FutureTask<>(
            () -> {
              assertThatCode(VirtualLink::unshare).doesNotThrowAnyException();
              run(
                  "nsenter --net=%s ip link set dev near netns $$; ip link set dev near up"
                      .formatted(ours));
              return open(spec);
            });
    Thread.ofPlatform().start(opening);
    return opening.get();
  }

  @Test
  void aCardThatIsMadeAnewIsAGapAndThenHasTheProgramAgain() throws Throwable {
    VirtualLink.enter();
    RecordSource source = open("xdp://near");
    run("ip link del dev near");
    VirtualLink.addPair("far", "near");
    catchUp(source);
    assertThat(source.counters()).containsOnlyKeys("card_down");
    assertAttached(true);

    send("far", SYN, Offload.NONE, 100);
    catchUp(source);
    assertThat(records).hasSize(100);
    assertThat(source.quality(Epochs.at(Clock.SYSTEM.unixMs()) + 1)).isEqualTo(InputQuality.EXACT);
  }

  @Test
  void packetRingsServeWhereTheProgramIsRefused() throws Throwable {
    VirtualLink.enter();
    run("ip link set dev lo up");
    XdpFilter.attach("near", XdpFilter.NATIVE, 1);
    RecordSource source = open("xdp://near,lo");
    send("far", SYN, Offload.NONE, 100);
    send("lo", SYN, Offload.NONE, 100);
    catchUp(source);

    assertThat(records).hasSize(200);
    assertThat(source.counters()).isEmpty();
  }

  @Test
  void theProgramEndsWithAProcessThatIsKilled() throws Throwable {
    VirtualLink.enter();
    String java = ProcessHandle.current().info().command().orElseThrow();
    Process holder =
        new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), getClass().getName())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(holder.inputReader(UTF_8).lines().anyMatch("open"::equals)).isTrue();
      assertAttached(true);
    } finally {
      holder.destroyForcibly().waitFor();
    }
    assertAttached(false);
  }

  /** The process that is killed. */
  public static void main(String[] args) throws Exception {
    try (RecordSource source =
        new Sources(Clock.SYSTEM).open("xdp://near", SourceOptions.DEFAULTS)) {
      System.out.println("open");
      Thread.sleep(100_000);
    }
  }
}
