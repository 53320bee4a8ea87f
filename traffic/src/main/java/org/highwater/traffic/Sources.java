package org.highwater.traffic;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.query.Prefix;
import org.highwater.core.time.Clock;
import org.highwater.traffic.SourceOptions.Exports;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.collector.KnownStreams;
import org.highwater.traffic.local.LocalProbes;
import org.jspecify.annotations.Nullable;

/**
 * Opens any kind of source by its name. Those that it opens on the same address share one socket,
 * and are told apart by their exporters.
 */
public final class Sources {
  private static final String CAPTURE = "capture://";

  /**
   * A capture that takes about a tenth of the kernel's time for a frame. It is not the default,
   * since no real card has been tried, and attaching a program may reset a card. Use it above a
   * million packets a second. See journal/digests-from-xdp.md.
   */
  private static final String XDP = "xdp://";

  private final Clock clock;
  private final LocalProbes probes = new LocalProbes();
  private final Map<InetSocketAddress, UdpListener> ports = new HashMap<>();

  private record PipeAtPath(Path path) implements PipeSource.Opener {
    private static final int FILE_TYPE = 0xF000;
    private static final int FIFO = 0x1000;

    @Override
    public InputStream open() throws IOException {
      return new FileInputStream(path.toFile());
    }

    @Override
    public boolean isNamed() {
      try {
        return ((int) Files.getAttribute(path.toRealPath(), "unix:mode") & FILE_TYPE) == FIFO;
      } catch (IOException anonymous) {
        // A link such as /dev/stdin leads to no file.
        return false;
      }
    }
  }

  public Sources(Clock clock) {
    this.clock = clock;
  }

  /**
   * Throws IllegalArgumentException, with the line to change, if the source could not start with
   * these options. It opens nothing.
   */
  public static void check(String spec, SourceOptions options) {
    ExportSettings.check(spec, options);
    require(
        !isCapture(spec)
            || (options.shiftMs() == 0
                && options.edges().isAll()
                && options.exports().samplingRate() <= 1),
        spec
            + " counts every packet as it enters those cards; remove shift_ms, edge_interfaces and sampling_rate");
  }

  /**
   * Throws what {@link #open} would, once the sources that this one replaces are closed. It
   * disturbs none that is open.
   */
  public void tryOut(String spec, SourceOptions options, Path streamsFile) throws IOException {
    if (isListener(spec)) {
      var _ = new KnownStreams(streamsFile, spec);
      InetSocketAddress address = ListenAddress.parse(spec).socket();
      UdpListener.bind(
              spec, isHeld(address) ? new InetSocketAddress(address.getAddress(), 0) : address)
          .close();
    } else if (isCapture(spec)) {
      // Attaching XDP could disturb the card, and a refusal would be no error.
      open(spec.replace(XDP, CAPTURE), options).close();
    } else if (Files.isRegularFile(Path.of(spec))) {
      open(spec, options).close();
    }
  }

  private static boolean isListener(String spec) {
    return spec.contains("://") && !isCapture(spec);
  }

  private static boolean isCapture(String spec) {
    return spec.startsWith(CAPTURE) || spec.startsWith(XDP);
  }

  private boolean isHeld(InetSocketAddress address) {
    return ports.entrySet().stream()
        .filter(each -> !each.getValue().isClosed() && each.getKey().getPort() == address.getPort())
        .map(each -> each.getKey().getAddress())
        .anyMatch(
            held ->
                held.equals(address.getAddress())
                    || held.isAnyLocalAddress()
                    || address.getAddress().isAnyLocalAddress());
  }

  /** Throws IllegalArgumentException if these names and options cannot all be open together. */
  public static void checkTogether(List<Map.Entry<String, SourceOptions>> sources) {
    Map<InetSocketAddress, List<Prefix>> taken = new HashMap<>();
    for (Map.Entry<String, SourceOptions> each : sources) {
      if (isListener(each.getKey())) {
        ListenAddress listen = ListenAddress.parse(each.getKey());
        List<Prefix> exporters = ExportSettings.ofListener(listen, each.getValue(), 1).exporters();
        List<Prefix> others = taken.computeIfAbsent(listen.socket(), unused -> new ArrayList<>());
        requireApart(each.getKey(), exporters, others);
        others.addAll(exporters);
      }
    }
  }

  private static void requireApart(String spec, List<Prefix> exporters, List<Prefix> others) {
    require(
        others.stream()
            .noneMatch(taken -> exporters.stream().anyMatch(each -> overlap(each, taken))),
        "two routers on " + spec + " have an exporter's address in common");
  }

  /** Opens a source that may be sampled at any rate, and that keeps nothing across a restart. */
  public RecordSource open(String spec, SourceOptions options) throws IOException {
    return open(spec, options, Integer.MAX_VALUE, null);
  }

  /**
   * @param spec the path of a trace or named pipe, {@code -} for standard input, {@code capture://}
   *     or {@code xdp://} and network cards with commas between, or {@code ipfix://}, {@code
   *     netflow://} or {@code sflow://} and then the {@code host:port} to listen on
   * @param maxSamplingRate exports that are sampled more coarsely leave their epochs incomplete
   * @param streamsFile where a listener keeps its {@link KnownStreams}
   * @throws IllegalArgumentException with a line for the operator, if the options make no sense for
   *     this source
   */
  public RecordSource open(
      String spec, SourceOptions options, int maxSamplingRate, @Nullable Path streamsFile)
      throws IOException {
    if (isCapture(spec)) {
      check(spec, options);
      List<String> cards = List.of(spec.substring(spec.indexOf("//") + 2).split(",", -1));
      return new CaptureSource(spec, cards, spec.startsWith(XDP), clock);
    }
    if (spec.contains("://")) {
      KnownStreams known =
          streamsFile == null ? new KnownStreams() : new KnownStreams(streamsFile, spec);
      return listen(spec, options, maxSamplingRate, known);
    }
    if (spec.equals("-")) {
      return new PipeSource(
          "standard input",
          () ->
              new FileInputStream(FileDescriptor.in) {
                @Override
                public void close() {
                  // It stays open, so that reading it again shows its end.
                }
              },
          options,
          maxSamplingRate,
          clock);
    }
    Path path = Path.of(spec);
    if (Files.readAttributes(path, BasicFileAttributes.class).isOther()) {
      return new PipeSource(spec, new PipeAtPath(path), options, maxSamplingRate, clock);
    }
    require(
        options.exports().equals(Exports.DEFAULTS),
        "exporters, sampling and stamping are settings of live input, not of the file " + spec);
    return Traces.open(path, options.shiftMs(), options.edges());
  }

  private RecordSource listen(
      String spec, SourceOptions options, int maxSamplingRate, KnownStreams known)
      throws IOException {
    ListenAddress listen = ListenAddress.parse(spec);
    InetSocketAddress address = listen.socket();
    CollectorSettings settings = ExportSettings.ofListener(listen, options, maxSamplingRate);
    UdpListener port = ports.get(address);
    if (port == null || port.isClosed()) {
      port = new UdpListener(spec, address, clock);
      ports.put(address, port);
    }
    requireApart(spec, settings.exporters(), port.exporters());
    return new ExportSource(port, settings, known, probes, clock);
  }

  static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }

  private static boolean overlap(Prefix one, Prefix other) {
    return one.contains(other.v6(), other.high(), other.low())
        || other.contains(one.v6(), one.high(), one.low());
  }
}
