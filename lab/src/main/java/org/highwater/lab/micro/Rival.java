package org.highwater.lab.micro;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.lab.flood.FastNetMon;

/** Another program that counts each destination's packets, in a switch's place. */
final class Rival implements Closeable {

  enum Program {
    PMACCT,
    FASTNETMON,
    /** Its collectors, nfcapd and sfcapd, only store the records. */
    NFDUMP
  }

  private static final String PMACCT_SETTINGS =
      """
      plugins: print
      aggregate: dst_host
      plugin_pipe_size: 67108864
      plugin_buffer_size: 32768
      print_cache_entries: 1048573
      print_refresh_time: 5
      print_output: csv
      print_output_file: %s/counts.csv
      """;

  private final Process process;

  /**
   * @param scheme capture, sflow or ipfix
   * @param where the card, or the port on loopback
   */
  Rival(Program program, String scheme, String where, Path directory) throws IOException {
    process =
        switch (program) {
          case PMACCT -> startPmacct(scheme, where, directory);
          case FASTNETMON -> FastNetMon.start(directory, Integer.MAX_VALUE, 5, scheme, where);
          case NFDUMP -> startNfdump(scheme, where, directory);
        };
  }

  private static Process startNfdump(String scheme, String port, Path directory)
      throws IOException {
    if (scheme.equals("capture")) {
      throw new IllegalArgumentException("nfdump is timed on sFlow or IPFIX");
    }
    String daemon = scheme.equals("sflow") ? "sfcapd" : "nfcapd";
    return new ProcessBuilder(
            daemon, "-b", "127.0.0.1", "-p", port, "-B", "33554432", "-w", directory.toString())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("nfdump.log").toFile())
        .start();
  }

  private static Process startPmacct(String scheme, String where, Path directory)
      throws IOException {
    String daemon =
        scheme.equals("capture") ? "pmacctd" : scheme.equals("sflow") ? "sfacctd" : "nfacctd";
    String source =
        scheme.equals("capture")
            ? "pcap_interface: " + where + "\n"
            : "%1$s_ip: 127.0.0.1\n%1$s_port: %2$s\n%1$s_pipe_size: 33554432\n"
                .formatted(daemon, where);
    Path settings =
        Files.writeString(
            directory.resolve("pmacct.conf"), PMACCT_SETTINGS.formatted(directory) + source);
    return new ProcessBuilder(daemon, "-f", settings.toString())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("pmacct.log").toFile())
        .start();
  }

  /** Of the program and its plugins. The writers that pmacct forks are left out. */
  long processorNs() {
    return Stream.concat(Stream.of(process.toHandle()), process.children())
        .mapToLong(each -> each.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .sum();
  }

  @Override
  public void close() {
    List<ProcessHandle> plugins = process.descendants().toList();
    process.destroyForcibly();
    plugins.forEach(ProcessHandle::destroyForcibly);
  }
}
