package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.traffic.Frames.TCP;
import static org.highwater.traffic.Frames.TCP_V4;
import static org.highwater.traffic.Frames.ownSection;
import static org.highwater.traffic.Frames.packetAt;
import static org.highwater.traffic.Frames.pcapHeader;
import static org.highwater.traffic.Frames.pcapPacket;
import static org.highwater.traffic.Frames.rawInterface;
import static org.highwater.traffic.Frames.tcpV4Row;

import java.io.FileOutputStream;
import java.io.OutputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.SourceOptions.Exports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real pipes and sockets, with a clock that the test moves. */
@Timeout(60)
class LiveSourcesIT {
  @TempDir Path dir;

  private final List<Row> given = new ArrayList<>();
  private volatile long nowMs = 1_000;

  private void readUntil(RecordSource source, BooleanSupplier done) throws InterruptedException {
    for (given.addAll(Row.drain(source)); !done.getAsBoolean(); given.addAll(Row.drain(source))) {
      Thread.sleep(2);
    }
  }

  private RecordSource openPipe() throws Exception {
    return openPipe(SourceOptions.DEFAULTS);
  }

  private RecordSource openPipe(SourceOptions options) throws Exception {
    Programs.run("mkfifo", dir.resolve("pipe"));
    return new Sources(Clock.of(() -> nowMs)).open(dir.resolve("pipe").toString(), options);
  }

  private OutputStream pipeWriter() throws Exception {
    OutputStream pipe = new FileOutputStream(dir.resolve("pipe").toFile());
    pipe.write(Octets.join(ownSection(), rawInterface(false)));
    return pipe;
  }

  @Test
  void aPipeIsCompleteOnlyWhileItsCaptureRuns() throws Exception {
    try (RecordSource source = openPipe()) {
      assertThat(Row.drain(source)).as("with no writer yet").isEmpty();
      try (OutputStream pipe = pipeWriter()) {
        pipe.write(packetAt(1_000, TCP_V4));
        readUntil(source, () -> given.size() == 1);
        nowMs = 15_300;
        pipe.write(packetAt(15_100, new byte[40]));
        readUntil(source, () -> source.completeUntilMs(nowMs++) >= 15_000);
        assertThat(source.quality(0).complete()).isFalse();
        assertThat(source.quality(1)).isEqualTo(InputQuality.EXACT);
        assertThat(source.quality(2)).as("an idle link").isEqualTo(InputQuality.EXACT);

        pipe.write(Octets.join(packetAt(14_000, TCP_V4), packetAt(15_000, TCP_V4)));
        readUntil(source, () -> given.size() == 2);
        assertThat(given).containsExactly(tcpV4Row(1_000), tcpV4Row(15_000));
        assertThat(source.counters()).containsEntry("records_late", 1L);
        assertThat(source.quality(3).complete()).isFalse();
      }
      readUntil(source, () -> !source.quality(99).complete());
    }
  }

  @Test
  void aNamedPipeOutlivesWritersThatEndBeforeTheirFirstByte() throws Exception {
    try (RecordSource source = openPipe()) {
      for (int writer = 0; writer < 3; writer++) {
        new FileOutputStream(dir.resolve("pipe").toFile()).close();
        // Writers that follow at once can pass for one.
        Thread.sleep(100);
        assertThat(Row.drain(source)).isEmpty();
      }
      try (OutputStream pipe = pipeWriter()) {
        pipe.write(packetAt(1_000, TCP_V4));
        readUntil(source, () -> given.size() == 1);
      }
    }
  }

  @Test
  void aNamedPipeTakesAnotherWriterAfterOneThatWasKilled() throws Exception {
    try (RecordSource source = openPipe()) {
      try (OutputStream pipe = pipeWriter()) {
        pipe.write(Octets.join(packetAt(1_000, TCP_V4), new byte[5]));
        readUntil(source, () -> given.size() == 1);
      }
      readUntil(source, () -> !source.quality(99).complete());
      nowMs = 12_000;
      try (OutputStream pipe = pipeWriter()) {
        pipe.write(packetAt(12_000, TCP_V4));
        readUntil(source, () -> given.size() == 2);
        nowMs = 21_000;
        pipe.write(packetAt(21_000, TCP_V4));
        readUntil(source, () -> given.size() == 3);
        assertThat(source.quality(1).complete()).isFalse();
        assertThat(source.quality(2).complete()).isFalse();
        assertThat(source.quality(3)).isEqualTo(InputQuality.EXACT);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"tcpdump -Z root -U --immediate-mode -ni lo -w -", "dumpcap -q -i lo -w - -f"})
  void anotherCaptureProgramIsRefusedWithTheLineToSet(String program) throws Exception {
    try (RecordSource source = openPipe();
        DatagramSocket link = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      String command = "exec %s 'udp port %d' > \"$0\"".formatted(program, link.getLocalPort());
      Process capture =
          new ProcessBuilder("sh", "-c", command, dir.resolve("pipe").toString()).start();
      try {
        assertThatThrownBy(
                () -> {
                  while (true) {
                    link.send(new DatagramPacket(new byte[1], 1, link.getLocalSocketAddress()));
                    source.check();
                    Thread.sleep(10);
                  }
                })
            .hasMessageContaining("set 'from: capture://CARD'");
      } finally {
        capture.destroyForcibly();
      }
    }
  }

  @Test
  void aListenerBeginsAgainWhenItsClockIsSetBack() throws Exception {
    nowMs = 3_600_000;
    try (RecordSource source =
        new Sources(Clock.of(() -> nowMs)).open("sflow://127.0.0.1:0", SourceOptions.DEFAULTS)) {
      nowMs = 6_000;
      assertThat(source.rewind()).isTrue();
      nowMs = 40_000;
      readUntil(source, () -> source.completeUntilMs(nowMs) >= 10_000);
      assertThat(source.completeUntilMs(nowMs)).isLessThanOrEqualTo(nowMs);
    }
  }

  @Test
  void aRecordAheadOfTheOthersCostsAPipeOnlyItsPresentEpoch() throws Exception {
    try (RecordSource source = openPipe();
        OutputStream pipe = pipeWriter()) {
      pipe.write(packetAt(1_000, TCP_V4));
      readUntil(source, () -> given.size() == 1);
      nowMs = 6_000;
      for (int second : new int[] {6, 26, 6}) {
        pipe.write(packetAt(1_000L * second, TCP_V4));
      }
      readUntil(source, () -> given.size() == 3);
      assertThat(given).extracting(Row::timeMs).containsExactly(1_000L, 6_000L, 6_000L);
      assertThat(source.quality(1).complete()).isFalse();
      assertThat(source.problem()).startsWith("records_early");
      assertThat(source.quality(2).complete()).isTrue();

      // Too little ahead to be dropped, this one makes the switch seal before the last is read.
      nowMs = 14_800;
      pipe.write(Octets.join(packetAt(15_000, TCP_V4), packetAt(14_000, TCP_V4)));
      readUntil(source, () -> given.size() == 5);
      assertThat(source.quality(2).complete()).isFalse();
      assertThat(source.quality(3).complete()).isTrue();
    }
  }

  @Test
  void aReplayThatJumpsAheadAndBackGivesUpTheEpochsBetween() throws Exception {
    SourceOptions shifted = new SourceOptions(1, List.of(), null, 512, Exports.DEFAULTS);
    try (RecordSource source = openPipe(shifted);
        OutputStream pipe = pipeWriter()) {
      for (int second : new int[] {6, 26, 6}) {
        pipe.write(packetAt(1_000L * second, TCP_V4));
      }
      readUntil(source, () -> given.size() == 3);
      assertThat(source.quality(1).complete() || source.quality(4).complete()).isFalse();
      assertThat(source.quality(5).complete()).isTrue();
    }
  }

  @Test
  void aFullQueueMakesTheWriterWaitAndDamageComesLast() throws Exception {
    SourceOptions replay = new SourceOptions(1, List.of(), null, 8_192, Exports.DEFAULTS);
    try (RecordSource source = openPipe(replay)) {
      CompletableFuture<Void> written = new CompletableFuture<>();
      new Thread(() -> writeManyAndThenHalf(written)).start();
      RecordBatch batch = new RecordBatch();
      int[] records = {0};
      assertThatThrownBy(
              () -> {
                while (true) {
                  source.read(batch);
                  records[0] += batch.size;
                  Thread.sleep(1);
                }
              })
          .hasMessageEndingWith("byte 4000072: a block header is cut short");
      assertThat(records[0]).isEqualTo(50_000);
      written.get();
    }
  }

  private void writeManyAndThenHalf(CompletableFuture<Void> written) {
    try (OutputStream pipe = pipeWriter()) {
      for (int i = 0; i < 50_000; i++) {
        pipe.write(packetAt(1_000, TCP_V4));
      }
      pipe.write(new byte[8]);
      written.complete(null);
    } catch (Exception e) {
      written.completeExceptionally(e);
    }
  }

  /** Its times are from its own start, and for IPFIX also absolute in three forms. */
  @ParameterizedTest
  @ValueSource(strings = {"5", "9", "10", "10 -A sec", "10 -A milli", "10 -A micro"})
  void softflowdExportsIntoAListener(String version) throws Exception {
    long second = System.currentTimeMillis() / 1000 - 3;
    Octets capture = Octets.big().add(pcapHeader(true, false, 1));
    List<Row> expected = new ArrayList<>();
    for (int port = 1; port <= 300; port++) {
      byte[] tcp = TCP.clone();
      tcp[0] = (byte) (port >>> 8);
      tcp[1] = (byte) port;
      boolean v6 = port % 3 == 0 && !version.equals("5");
      byte[] frame =
          v6
              ? Frames.ethernet(Frames.v6(6, tcp), 0x86dd)
              : Frames.ethernet(Frames.v4(6, 0, tcp), 0x800);
      byte[] packet = pcapPacket(true, second, 0, frame);
      capture.add(packet, packet);
      Row one = Row.read(pcapHeader(true, false, 1), packet).get(0);
      expected.add(new Row(0, one.src(), one.dst(), port, 443, 6, 0x12, 2, 2 * one.bytes()));
    }
    Path file = Files.write(dir.resolve("traffic.pcap"), capture.bytes());
    SourceOptions options =
        new SourceOptions(
            0,
            List.of(),
            20_000,
            512,
            new Exports(List.of(), true, 1, 0, false, 1_500, 1, 0, true, Set.of()));
    nowMs = 0;
    AtomicInteger clockReads = new AtomicInteger();
    // Version 9 is placed by its arrival, so any wait of the listener for a core would make its
    // flows as much later. The clock stands still until they have been read.
    long stillMs = System.currentTimeMillis();
    Clock clock =
        Clock.of(
            () -> {
              clockReads.incrementAndGet();
              return version.equals("9") && nowMs == 0
                  ? stillMs
                  : System.currentTimeMillis() + nowMs;
            });

    try (ExportSource source =
        (ExportSource) new Sources(clock).open("ipfix://127.0.0.1:0", options)) {
      List<Object> arguments = new ArrayList<>(List.of("-d", "-6", "-c", "none", "-r", file));
      arguments.addAll(
          List.of(
              "-p", dir.resolve("pid"), "-n", "127.0.0.1:" + ((UdpListener) source.feed()).port()));
      arguments.addAll(List.of(("-v " + version).split(" ")));
      Programs.run("softflowd", arguments.toArray());
      long exportedMs = clock.unixMs();
      // A step of the clock amid the datagrams would make them look like two exports. There are
      // under 20, and the listener reads the clock for each, and also whenever it finds none.
      clockReads.set(0);
      readUntil(source, () -> clockReads.get() > 100);
      nowMs = 25_000;
      readUntil(source, () -> source.completeUntilMs(0) >= Epochs.closeMs(Epochs.at(exportedMs)));

      assertThat(source.counters().keySet())
          .contains("exporter_arrivals")
          .isSubsetOf("exporter_arrivals", "frames_unwatched");
      assertThat(given.stream().map(row -> row.at(0)))
          .containsExactlyInAnyOrderElementsOf(expected);
      long earliestMs = second * 1000 - (version.equals("9") ? 1_001 : version.equals("5") ? 2 : 1);
      assertThat(given)
          .allSatisfy(row -> assertThat(row.timeMs()).isBetween(earliestMs, second * 1000 + 1));
    }
  }

  @Test
  void routersOnOnePortGetTheirOwnDatagramsAndOnlyAStrangerIsNamed() throws Exception {
    Sources sources = new Sources(Clock.SYSTEM);
    try (ExportSource first = listenTo(sources, "127.0.0.2")) {
      int port = ((UdpListener) first.feed()).port();
      sendSample("127.0.1.3", port);
      sendSample("127.0.0.2", port);
      readUntil(first, () -> first.counters().containsKey("exporter_arrivals"));
      try (ExportSource second = listenTo(sources, "127.0.1.0/24")) {
        first.check();
        sendSample("127.0.0.9", port);
        sendSample("127.0.1.3", port);
        readUntil(second, () -> second.counters().containsKey("exporter_arrivals"));
        assertThat(first.counters()).doesNotContainKey("datagrams_not_allowed");
        assertThat(second.counters()).containsEntry("datagrams_not_allowed", 1L);
      }
    }
  }

  @Test
  void aSampleOnASharedPortKeepsItsTimeOfArrivalHoweverLateItsSwitchReads() throws Exception {
    nowMs = 1_000;
    Sources sources = new Sources(Clock.of(() -> nowMs));
    try (ExportSource late = listenTo(sources, "127.0.0.2");
        ExportSource prompt = listenTo(sources, "127.0.0.3")) {
      int port = ((UdpListener) late.feed()).port();
      late.check();
      sendSample("127.0.0.2", port);
      sendSample("127.0.0.3", port);
      readUntil(prompt, () -> given.size() == 1);
      nowMs = 9_000;
      readUntil(late, () -> given.size() == 2);

      assertThat(given).extracting(Row::timeMs).containsOnly(1_000L);
    }
  }

  @Test
  void theLossesOfAnEpochThatIsMissingAreNotPassedOnToAdmission() throws Exception {
    nowMs = 1_000;
    try (ExportSource source = listenTo(new Sources(Clock.of(() -> nowMs)), "127.0.0.1");
        DatagramSocket agent = new DatagramSocket()) {
      agent.connect(InetAddress.getLoopbackAddress(), ((UdpListener) source.feed()).port());
      for (int sequence : new int[] {0, 500}) {
        byte[] datagram = Sflow.datagram(sequence, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4));
        agent.send(new DatagramPacket(datagram, datagram.length));
      }
      readUntil(source, () -> source.counters().containsKey("samples_lost"));
      assertThat(source.quality(0))
          .isEqualTo(new InputQuality(false, new InputSampling(100, 1_500, 0, 0)));
    }
  }

  private static ExportSource listenTo(Sources sources, String exporter) throws Exception {
    Exports exports =
        new Exports(List.of(exporter), false, 0, 0, false, 1_500, 1, 1, false, Set.of());
    return (ExportSource)
        sources.open("sflow://127.0.0.1:0", new SourceOptions(0, List.of(), null, 512, exports));
  }

  private static void sendSample(String from, int port) throws Exception {
    byte[] datagram = Sflow.datagram(0, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4));
    try (DatagramSocket socket = new DatagramSocket(new InetSocketAddress(from, 0))) {
      socket.send(
          new DatagramPacket(datagram, datagram.length, InetAddress.getLoopbackAddress(), port));
    }
  }

  @Test
  void refusesOptionsThatCannotWork() {
    SourceOptions byName = new SourceOptions(0, List.of("eth0"), 0, 512, Exports.DEFAULTS);
    Sources sources = new Sources(Clock.SYSTEM);
    assertThatThrownBy(() -> sources.open("sflow://0.0.0.0:6343", SourceOptions.DEFAULTS))
        .hasMessageContaining("must name its exporters");
    assertThatThrownBy(() -> sources.open("sflow://127.0.0.1:0", byName))
        .hasMessageContaining("ifIndex");
    assertThatThrownBy(() -> Sources.check("capture://eth1", byName))
        .hasMessageContaining("edge_interfaces");
    assertThatThrownBy(() -> sources.open("udp://127.0.0.1:0", SourceOptions.DEFAULTS))
        .hasMessageContaining("must begin with");
  }
}
