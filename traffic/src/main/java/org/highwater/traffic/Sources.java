package org.highwater.traffic;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Prefix;
import org.highwater.core.time.Clock;
import org.highwater.traffic.export.Protocol;
import org.highwater.traffic.live.CollectorSettings;

/** Opens any kind of source by its name. */
public final class Sources {
  private static final int PIPE_DELAY_MS = 250;

  /** An exporter's timeouts of a second, and a second for it to notice them. */
  private static final int FLOW_DELAY_MS = 2_000;

  private static final List<Prefix> THIS_HOST =
      List.of(new Prefix(false, 0, 127L << 24, 8), new Prefix(true, 0, 1, 128));

  private Sources() {}

  /**
   * @param spec the path of a trace or named pipe, {@code -} for standard input, or {@code
   *     ipfix://}, {@code netflow://} or {@code sflow://} and then the {@code host:port} to listen
   *     on
   * @throws IllegalArgumentException with a line for the operator, if the options make no sense for
   *     this source
   */
  public static RecordSource open(String spec, SourceOptions options) throws IOException {
    return open(spec, options, Clock.SYSTEM);
  }

  static RecordSource open(String spec, SourceOptions options, Clock clock) throws IOException {
    if (spec.contains("://")) {
      return listen(spec, options, clock);
    }
    refuse(
        !options.exporters().isEmpty()
            || options.stampByArrival()
            || options.trustSilence()
            || options.samplingRate() > 1,
        "exporters, sampling, silence and stamping are settings of a UDP listener, not of " + spec);
    int delayMs = options.exportDelayMsOr(PIPE_DELAY_MS);
    if (spec.equals("-")) {
      return new PipeSource(
          "standard input", () -> new FileInputStream(FileDescriptor.in), options, delayMs, clock);
    }
    Path path = Path.of(spec);
    if (Files.readAttributes(path, BasicFileAttributes.class).isOther()) {
      return new PipeSource(spec, () -> new FileInputStream(spec), options, delayMs, clock);
    }
    return Traces.open(path, options.shiftMs(), options.edges());
  }

  private static RecordSource listen(String spec, SourceOptions options, Clock clock)
      throws IOException {
    URI uri = URI.create(spec);
    Protocol protocol =
        switch (String.valueOf(uri.getScheme())) {
          case "ipfix", "netflow" -> Protocol.FLOWS;
          case "sflow" -> Protocol.SFLOW;
          default ->
              throw new IllegalArgumentException(
                  spec + " must begin with ipfix://, netflow:// or sflow://");
        };
    refuse(uri.getHost() == null || uri.getPort() < 0, spec + " must end with host:port");
    InetSocketAddress address = new InetSocketAddress(uri.getHost(), uri.getPort());
    refuse(address.isUnresolved(), "the host of " + spec + " is not known");
    refuse(
        options.exporters().isEmpty() && !address.getAddress().isLoopbackAddress(),
        "exports are not authenticated, so a listener on " + spec + " must name its exporters");
    refuse(options.shiftMs() != 0, "the times of live exports cannot be shifted");
    refuse(options.edges().hasNames(), "exports name interfaces by ifIndex, which is a number");
    boolean byArrival = options.stampByArrival() || protocol == Protocol.SFLOW;
    CollectorSettings settings =
        new CollectorSettings(
            protocol,
            options.exporters().isEmpty()
                ? THIS_HOST
                : options.exporters().stream().map(Sources::prefix).toList(),
            options.edges(),
            byArrival,
            options.exportDelayMsOr(byArrival ? 0 : FLOW_DELAY_MS),
            options.trustSilence(),
            options.samplingRate(),
            options.queueRecords());
    return new UdpSource(spec, address, settings, clock);
  }

  private static Prefix prefix(String text) {
    return Prefixes.parse(text)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the exporter " + text + " is not an address or prefix"));
  }

  private static void refuse(boolean wrong, String problem) {
    if (wrong) {
      throw new IllegalArgumentException(problem);
    }
  }
}
