package org.highwater.lab.micro;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.highwater.agent.Switch;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.lab.live.Datagrams;
import org.highwater.lab.live.IpfixExporter;
import org.highwater.lab.live.LiveFeed;
import org.highwater.lab.live.SflowAgent;
import org.highwater.traffic.RecordSource;
import org.highwater.traffic.SourceOptions;
import org.highwater.traffic.Sources;
import org.highwater.traffic.Traces;
import org.highwater.traffic.ipfix.IpfixWriter;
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
    /** Needs root and tcpreplay, and an otherwise idle veth pair named "far" and "near". */
    CAPTURE
  }

  @Mixin LinkOptions link = new LinkOptions();

  @Option(names = "--input", description = "One of ${COMPLETION-CANDIDATES}.")
  Input input = Input.IPFIX_FILE;

  @Option(names = "--load", description = "The part of a full link's packets.")
  double load = 0.05;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new InputBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    StandInCoordinator coordinator = link.coordinator();
    Path file = Files.createTempFile("highwater-", ".trace");
    try (Switch node = coordinator.switchOn(open(file), Clock.SYSTEM)) {
      long lastNs = processorNs();
      long lastEpoch = 0;
      for (int shown = 0; shown < link.epochs; ) {
        coordinator.speak(Clock.SYSTEM.unixMs());
        Thread.sleep(node.poll());
        if (Epochs.at(Clock.SYSTEM.unixMs()) > lastEpoch) {
          lastEpoch = Epochs.at(Clock.SYSTEM.unixMs());
          long tookNs = processorNs() - lastNs;
          lastNs += tookNs;
          long records = coordinator.stats().getRecords();
          if (records > 0) {
            System.out.printf(
                "epoch %d: %d records, %.0f ns each %s%n",
                ++shown, records, (double) tookNs / records, coordinator.stats().getProblem());
          }
        }
      }
    } finally {
      ProcessHandle.current().children().forEach(ProcessHandle::destroy);
      Files.delete(file);
    }
    return 0;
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
        PcapFile.write(packetsFrom(0), file);
        yield replay(file);
      }
      case CAPTURE -> {
        PcapFile.write(packetsFrom(0), file);
        RecordSource source =
            new Sources(Clock.SYSTEM).open("capture://near", SourceOptions.DEFAULTS);
        new ProcessBuilder(List.of("tcpreplay", "-q", "-i", "far", file.toString()))
            .inheritIO()
            .start();
        yield source;
      }
      case IPFIX -> listen("ipfix", LiveFeed.unsampled(500));
      case SFLOW -> listen("sflow", SourceOptions.DEFAULTS);
    };
  }

  private RecordSource packetsFrom(long epoch) {
    return link.workload().withLoad(load).source(link.id(), epoch, epoch + link.epochs + 2);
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
    int port;
    try (DatagramSocket probe = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    RecordSource source = new Sources(Clock.SYSTEM).open(scheme + "://127.0.0.1:" + port, options);
    Thread.ofPlatform().daemon().start(new FutureTask<>(() -> export(port)));
    return source;
  }

  /** Sends each packet at its time, and returns how many they were. */
  private long export(int port) throws IOException, InterruptedException {
    long sent = 0;
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        RecordSource packets = link.workload().withLoad(load).source(link.id())) {
      IpfixExporter flows = new IpfixExporter(Datagrams.over(socket, port));
      SflowAgent samples = new SflowAgent(Datagrams.over(socket, port), SFLOW_RATE);
      if (input == Input.IPFIX) {
        flows.sendTemplates();
      }
      packets.skipTo(Clock.SYSTEM.unixMs());
      RecordBatch batch = new RecordBatch();
      for (packets.read(batch); batch.size > 0; packets.read(batch)) {
        Thread.sleep(Math.max(0, batch.timeMs[batch.size - 1] - Clock.SYSTEM.unixMs()));
        for (int row = 0; row < batch.size; row++, sent++) {
          if (input == Input.IPFIX) {
            flows.add(batch, row, batch.timeMs[row]);
          } else {
            samples.add(batch, row, (int) batch.bytes[row]);
          }
        }
      }
    }
    return sent;
  }
}
