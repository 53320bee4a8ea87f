package org.highwater.lab.micro;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.highwater.agent.Switch;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.live.Datagrams;
import org.highwater.lab.live.IpfixExporter;
import org.highwater.lab.live.LiveFeed;
import org.highwater.lab.live.PcapWriter;
import org.highwater.lab.live.SflowAgent;
import org.highwater.traffic.RecordSource;
import org.highwater.traffic.SourceOptions;
import org.highwater.traffic.Sources;
import org.highwater.traffic.Traces;
import org.highwater.traffic.ipfix.IpfixWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The processor time that a real {@link Switch} takes for a record from each kind of input, with
 * the mix installed. It runs in real time, on a part of a full link's packets. The time is that of
 * the switch's thread and its listener's, with their system calls; the sender's is left out.
 */
@Command(name = "InputBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class InputBenchmark implements Callable<Integer> {
  private static final int SFLOW_RATE = 64;

  enum Input {
    IPFIX_FILE,
    PCAP_FILE,
    IPFIX,
    SFLOW,
    /**
     * Needs root and tcpreplay, and an otherwise idle veth pair named "far" and "near". The packets
     * are sent over and over, as fast as one core can.
     */
    CAPTURE
  }

  @Mixin LinkOptions link = new LinkOptions();

  @Option(names = "--input", description = "One of ${COMPLETION-CANDIDATES}.")
  Input input = Input.IPFIX_FILE;

  @Option(names = "--load", description = "The part of a full link's packets.")
  double load = 0.05;

  @Option(
      names = "--rival",
      description = "Time ${COMPLETION-CANDIDATES} on the live input instead.")
  Rival.@Nullable Program rival;

  private final AtomicLong sent = new AtomicLong();
  private @Nullable Thread sender;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new InputBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rival != null) {
      timeRival(rival);
      return 0;
    }
    StandInCoordinator coordinator = link.coordinator();
    Path file = Files.createTempFile("highwater-", ".trace");
    try (Switch node = coordinator.switchOn(open(file), Clock.SYSTEM)) {
      long lastNs = processorNs();
      long lastWholeNs = wholeProcessNs();
      long lastEpoch = 0;
      for (int shown = 0; shown < link.epochs; ) {
        coordinator.speak(Clock.SYSTEM.unixMs());
        Thread.sleep(node.poll());
        if (Epochs.at(Clock.SYSTEM.unixMs()) > lastEpoch) {
          lastEpoch = Epochs.at(Clock.SYSTEM.unixMs());
          long tookNs = processorNs() - lastNs;
          lastNs += tookNs;
          long wholeNs = wholeProcessNs() - lastWholeNs;
          lastWholeNs += wholeNs;
          long records = coordinator.stats().getRecords();
          if (records > 0) {
            System.out.printf(
                "epoch %d: %d records, %d ns each, %d with the JVM's threads; %d drops so far %s%n",
                ++shown,
                records,
                tookNs / records,
                wholeNs / records,
                droppedDatagrams(),
                coordinator.stats().getProblem());
          }
        }
      }
    } finally {
      ProcessHandle.current().children().forEach(ProcessHandle::destroy);
      Files.delete(file);
    }
    return 0;
  }

  /** It is taken to have counted all that was sent. */
  private void timeRival(Rival.Program program) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("highwater-");
    int port = Datagrams.freePort();
    String where = input == Input.CAPTURE ? "near" : Integer.toString(port);
    try (Rival other =
        new Rival(program, input.name().toLowerCase(Locale.ROOT), where, directory)) {
      Thread.sleep(Epochs.LENGTH_MS);
      switch (input) {
        case CAPTURE -> sendFrames(directory.resolve("frames.pcap"));
        case IPFIX, SFLOW -> startExport(port);
        default -> throw new IllegalArgumentException("--rival needs live input");
      }
      for (int epoch = 1; epoch <= link.epochs; epoch++) {
        long beforeNs = other.processorNs();
        long before = framesSoFar();
        long sentBefore = sent.get();
        Thread.sleep(Epochs.LENGTH_MS);
        long records = input == Input.CAPTURE ? framesSoFar() - before : sent.get() - sentBefore;
        System.out.printf(
            "epoch %d: %d records, %d ns each; %d drops so far%n",
            epoch, records, (other.processorNs() - beforeNs) / records, droppedDatagrams());
      }
    } finally {
      ProcessHandle.current().children().forEach(ProcessHandle::destroy);
      Cluster.erase(directory);
    }
  }

  private static long framesSoFar() throws IOException {
    return Files.readAllLines(Path.of("/proc/net/dev")).stream()
        .map(line -> line.strip().split("[: ]+", -1))
        .filter(fields -> fields[0].equals("near"))
        .mapToLong(fields -> Long.parseLong(fields[2]))
        .sum();
  }

  private void sendFrames(Path file) throws IOException {
    PcapWriter.writeFile(packetsFrom(0), file);
    new ProcessBuilder(
            "tcpreplay",
            "-q",
            "--no-flow-stats",
            "--preload-pcap",
            "--topspeed",
            "--loop=0",
            "-i",
            "far",
            file.toString())
        .inheritIO()
        .start();
  }

  private void startExport(int port) {
    sender = Thread.ofPlatform().daemon().start(new FutureTask<>(() -> export(port)));
  }

  /** Linux counts them for all UDP sockets of the network namespace. */
  private static long droppedDatagrams() throws IOException {
    List<List<String>> udp =
        Files.readAllLines(Path.of("/proc/net/snmp")).stream()
            .filter(line -> line.startsWith("Udp:"))
            .map(line -> List.of(line.split(" ", -1)))
            .toList();
    return Long.parseLong(udp.getLast().get(udp.getFirst().indexOf("RcvbufErrors")));
  }

  /** With the compiler and the garbage collector, and without the sender. */
  private long wholeProcessNs() {
    long senderNs =
        sender == null
            ? 0
            : ManagementFactory.getThreadMXBean().getThreadCpuTime(sender.threadId());
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() - senderNs;
  }

  private static long processorNs() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return threads.getCurrentThreadCpuTime()
        + Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().startsWith("traffic-"))
            .mapToLong(thread -> threads.getThreadCpuTime(thread.threadId()))
            .sum();
  }

  private RecordSource open(Path file) throws IOException {
    return switch (input) {
      case IPFIX_FILE -> {
        writeIpfix(packetsFrom(0), file);
        yield replay(file);
      }
      case PCAP_FILE -> {
        PcapWriter.writeFile(packetsFrom(0), file);
        yield replay(file);
      }
      case CAPTURE -> {
        sendFrames(file);
        yield new Sources(Clock.SYSTEM).open("capture://near", SourceOptions.DEFAULTS);
      }
      case IPFIX -> listen("ipfix", LiveFeed.unsampled(500));
      case SFLOW -> listen("sflow", SourceOptions.DEFAULTS);
    };
  }

  private RecordSource packetsFrom(long epoch) {
    return folded(link.workload().withLoad(load).source(link.id(), epoch, epoch + link.epochs + 2));
  }

  /**
   * Unless the mix is run, IPv4 destinations are hashed into 198.18.0.0/15, the network whose hosts
   * FastNetMon counts.
   */
  private RecordSource folded(RecordSource packets) {
    if (rival == null && link.only.isEmpty()) {
      return packets;
    }
    return new RecordSource() {
      @Override
      public void read(RecordBatch batch) {
        packets.read(batch);
        for (int row = 0; row < batch.size; row++) {
          if (!Header.isV6(batch.header[row])) {
            batch.dstLow[row] = 0xc612_0000L | Hashing.scramble(batch.dstLow[row]) >>> 47;
          }
        }
      }

      @Override
      public void skipTo(long unixMs) {
        packets.skipTo(unixMs);
      }

      @Override
      public void close() {
        packets.close();
      }
    };
  }

  private static RecordSource replay(Path file) throws IOException {
    return Traces.open(file, Epochs.closeMs(Epochs.at(Clock.SYSTEM.unixMs() + 500)));
  }

  private static void writeIpfix(RecordSource packets, Path file) throws IOException {
    RecordBatch batch = new RecordBatch();
    try (IpfixWriter writer = IpfixWriter.create(file)) {
      for (packets.read(batch); batch.size > 0; packets.read(batch)) {
        writer.write(batch);
      }
    }
  }

  private RecordSource listen(String scheme, SourceOptions options) throws IOException {
    int port = Datagrams.freePort();
    RecordSource source = new Sources(Clock.SYSTEM).open(scheme + "://127.0.0.1:" + port, options);
    startExport(port);
    return source;
  }

  /** Sends each packet at its time, and returns how many they were. */
  private long export(int port) throws IOException, InterruptedException {
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        RecordSource packets = folded(link.workload().withLoad(load).source(link.id()))) {
      IpfixExporter flows = new IpfixExporter(Datagrams.over(socket, port));
      SflowAgent samples = new SflowAgent(Datagrams.over(socket, port), SFLOW_RATE);
      if (input == Input.IPFIX) {
        flows.sendTemplates();
      }
      packets.skipTo(Clock.SYSTEM.unixMs());
      RecordBatch batch = new RecordBatch();
      for (packets.read(batch); batch.size > 0; packets.read(batch)) {
        Thread.sleep(Math.max(0, batch.timeMs[batch.size - 1] - Clock.SYSTEM.unixMs()));
        sent.addAndGet(batch.size);
        for (int row = 0; row < batch.size; row++) {
          if (input == Input.IPFIX) {
            flows.add(batch, row, batch.timeMs[row]);
          } else {
            samples.addHeader(batch, row);
          }
        }
      }
    }
    return sent.get();
  }
}
