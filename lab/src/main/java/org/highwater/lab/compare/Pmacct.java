package org.highwater.lab.compare;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;

/**
 * pmacct's {@code nfacctd}, with a print plugin for each aggregate. Its bins by timestamp cannot be
 * shorter than a minute, so it bins by arrival, and its delay is set to purge as an epoch closes.
 */
final class Pmacct implements AutoCloseable {
  private static final String SETTINGS =
      """
      nfacctd_ip: 127.0.0.1
      nfacctd_port: %d
      nfacctd_pipe_size: 67108864
      nfacctd_renormalize: true
      nfacctd_disable_checks: true
      nfacctd_time_new: true
      nfacctd_net: mask
      plugin_pipe_size: 67108864
      print_output: csv
      print_refresh_time: 5
      print_history_roundoff: m
      print_startup_delay: 4
      plugins: %s
      """;

  private final Path directory;
  private final List<Aggregate> aggregates;
  private final InetSocketAddress address;
  private final Process process;

  Pmacct(Path directory, List<Query> queries) throws IOException, InterruptedException {
    this.directory = Files.createTempDirectory(directory, "pmacct-").toAbsolutePath();
    aggregates = queries.stream().flatMap(q -> Aggregate.of(q).stream()).distinct().toList();
    try (DatagramSocket free = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      address = new InetSocketAddress("127.0.0.1", free.getLocalPort());
    }
    Path configuration = Files.write(this.directory.resolve("nfacctd.conf"), configuration());
    Path log = this.directory.resolve("nfacctd.log");
    process =
        new ProcessBuilder(program(), "-f", configuration.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    if (process.waitFor(3, TimeUnit.SECONDS)) {
      throw new IOException("nfacctd ended at once: see " + log);
    }
  }

  InetSocketAddress address() {
    return address;
  }

  /** Of the daemon, its plugins, and the writers that they have forked and reaped. */
  Duration cpuTime() throws IOException {
    long ticks = 0;
    List<ProcessHandle> all = new ArrayList<>(process.children().toList());
    all.add(process.toHandle());
    for (ProcessHandle one : all) {
      String stat = Files.readString(Path.of("/proc/" + one.pid() + "/stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
      for (int utimeToCstime = 11; utimeToCstime <= 14; utimeToCstime++) {
        ticks += Long.parseLong(fields[utimeToCstime]);
      }
    }
    return Duration.ofMillis(10 * ticks);
  }

  /** The files that hold a query's epoch: those begun in the five seconds after its close. */
  List<Path> files(Query query, long epoch) {
    long close = Epochs.closeMs(epoch) / 1000;
    return Aggregate.of(query).stream()
        .flatMap(
            aggregate ->
                LongStream.range(close, close + Epochs.LENGTH_MS / 1000)
                    .mapToObj(second -> file(aggregates.indexOf(aggregate), Long.toString(second))))
        .filter(Files::exists)
        .toList();
  }

  @Override
  public void close() {
    List<ProcessHandle> plugins = process.descendants().toList();
    process.destroyForcibly();
    plugins.forEach(ProcessHandle::destroyForcibly);
  }

  private List<String> configuration() {
    String plugins =
        IntStream.range(0, aggregates.size())
            .mapToObj(i -> "print[a" + i + "]")
            .collect(Collectors.joining(", "));
    List<String> lines =
        new ArrayList<>(SETTINGS.formatted(address.getPort(), plugins).lines().toList());
    for (int i = 0; i < aggregates.size(); i++) {
      Aggregate aggregate = aggregates.get(i);
      lines.add("aggregate[a" + i + "]: " + aggregate.primitives());
      lines.add("print_output_file[a" + i + "]: " + file(i, "%s"));
      // A buffer is handed over only when full, so a thin stream needs a small one to be in time.
      boolean thin = aggregate.filter().contains("(");
      lines.add("plugin_buffer_size[a" + i + "]: " + (thin ? 512 : 32_768));
      lines.add("print_cache_entries[a" + i + "]: " + (thin ? 16_411 : 262_147));
      if (!aggregate.filter().isEmpty()) {
        lines.add("aggregate_filter[a" + i + "]: " + aggregate.filter());
      }
      if (aggregate.mask() != 0) {
        lines.add("networks_mask[a" + i + "]: " + aggregate.mask());
      }
    }
    return lines;
  }

  private Path file(int aggregate, String second) {
    return directory.resolve("a" + aggregate + "-" + second + ".csv");
  }

  private static String program() {
    return Files.isExecutable(Path.of("/usr/sbin/nfacctd")) ? "/usr/sbin/nfacctd" : "nfacctd";
  }
}
