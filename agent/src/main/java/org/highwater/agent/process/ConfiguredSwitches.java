package org.highwater.agent.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.highwater.agent.KnownRevocations;
import org.highwater.agent.SwitchHost;
import org.highwater.agent.SwitchSettings;
import org.highwater.agent.config.SwitchConfig;
import org.highwater.core.time.Clock;
import org.highwater.traffic.Sources;
import org.highwater.traffic.TraceException;
import org.highwater.wire.config.ConfigException;
import org.highwater.wire.config.FileStamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a host's switches as a configuration file describes them. A change costs no switch an
 * epoch, except one whose own source has changed, which starts again. A file with a mistake changes
 * nothing.
 */
final class ConfiguredSwitches {
  private static final Logger LOG = LoggerFactory.getLogger(ConfiguredSwitches.class);

  private final Path file;
  private final SwitchHost host;
  private final Sources sources = new Sources(Clock.SYSTEM);
  private final Map<Integer, SwitchConfig> applied = new TreeMap<>();
  private List<FileStamp> seen;
  private List<FileStamp> done;
  private String complaint = "";

  /**
   * @param stamp of the file, from before it was read
   */
  ConfiguredSwitches(Path file, List<FileStamp> stamp, List<SwitchConfig> configs, SwitchHost host)
      throws IOException {
    this.file = file;
    this.host = host;
    start(configs);
    seen = Stream.concat(stamp.stream(), stamps().stream().skip(1)).toList();
    done = seen;
  }

  /**
   * Call it about once a second. It waits until the file has stood still between two calls, since
   * half of a list of routers is a valid list. After a failure it tries again at each call: a
   * certificate that the file names may be yet to arrive.
   *
   * @return false if the file could not be applied
   */
  boolean follow() {
    List<FileStamp> before = seen;
    seen = stamps();
    if (seen.equals(done) || !seen.equals(before)) {
      return true;
    }
    try {
      List<SwitchConfig> configs = SwitchConfig.load(file);
      if (seen.equals(stamps())) {
        apply(configs);
        done = seen;
        complaint = "";
      }
      return true;
    } catch (IOException | UncheckedIOException | IllegalArgumentException | TraceException e) {
      if (!complaint.equals(e.toString())) {
        complaint = e.toString();
        LOG.error("Going on with the former configuration: {}", e.getMessage());
      }
      return false;
    }
  }

  /** A certificate is configuration too, since it states the switch's id and sampling rate. */
  private List<FileStamp> stamps() {
    Stream<Path> certificates = applied.values().stream().map(each -> each.tls().certificate());
    return FileStamp.of(Stream.concat(Stream.of(file), certificates).toList());
  }

  private void apply(List<SwitchConfig> configs) throws IOException {
    applied.keySet().removeIf(id -> !host.isRunning(id));
    List<SwitchConfig> kept = configs.stream().filter(this::hasSameSource).toList();
    List<SwitchConfig> coming = configs.stream().filter(each -> !hasSameSource(each)).toList();
    Map<Integer, SwitchConfig> going = new HashMap<>(applied);
    kept.forEach(each -> going.remove(each.id()));
    if (Stream.concat(coming.stream(), going.values().stream())
        .anyMatch(each -> each.source().equals("-"))) {
      throw new ConfigException(file + ": a change to a switch on standard input needs a restart");
    }
    if (!going.isEmpty()) {
      tryOut(coming, configs);
    }
    // They go first, since others may take over their ports and exporters.
    going.keySet().forEach(host::remove);
    applied.keySet().removeAll(going.keySet());
    try {
      start(coming);
    } catch (IOException | RuntimeException e) {
      // Another try would stop them again, so it waits for another change.
      done = going.isEmpty() ? done : seen;
      start(List.copyOf(going.values()));
      throw e;
    }
    for (SwitchConfig each : kept) {
      if (!each.equals(applied.get(each.id()))) {
        host.reconnect(
            each.id(), each.coordinators(), each.site(), each.tls(), each.revokedSerials());
        applied.put(each.id(), each);
      }
    }
    if (!coming.isEmpty() || !going.isEmpty()) {
      LOG.info(
          "Applied {}: {} started, {} stopped, {} running",
          file,
          coming.size(),
          going.size(),
          applied.size());
    }
  }

  /** Finds mistakes before any switch is stopped, which would lose the flows that it holds. */
  private void tryOut(List<SwitchConfig> coming, List<SwitchConfig> all) throws IOException {
    try {
      Sources.checkTogether(
          all.stream().map(each -> Map.entry(each.source(), each.options())).toList());
      for (SwitchConfig each : coming) {
        sources.tryOut(each.source(), each.options(), stateFile(each, ".streams"));
      }
    } catch (IllegalArgumentException e) {
      throw wrongSource(e);
    }
  }

  private ConfigException wrongSource(IllegalArgumentException e) {
    return new ConfigException(file + ": source: " + e.getMessage());
  }

  private boolean hasSameSource(SwitchConfig next) {
    SwitchConfig present = applied.get(next.id());
    return present != null
        && present.source().equals(next.source())
        && present.options().equals(next.options())
        && present.maxSamplingRate() == next.maxSamplingRate();
  }

  /** Starts all of these, or none. */
  private void start(List<SwitchConfig> configs) throws IOException {
    // Opening a source may attach an XDP program, which resets some cards.
    for (SwitchConfig config : configs) {
      KnownRevocations.checkWritable(stateFile(config, ".revoked"));
    }
    List<SwitchSettings> opened = new ArrayList<>();
    try {
      for (SwitchConfig config : configs) {
        opened.add(open(config));
      }
      host.add(opened);
    } catch (IOException | RuntimeException e) {
      opened.forEach(each -> each.source().close());
      throw e;
    }
    configs.forEach(config -> applied.put(config.id(), config));
  }

  private SwitchSettings open(SwitchConfig config) throws IOException {
    try {
      return new SwitchSettings(
          config.id(),
          config.coordinators(),
          config.site(),
          config.tls(),
          sources.open(
              config.source(),
              config.options(),
              config.maxSamplingRate(),
              stateFile(config, ".streams")),
          config.revokedSerials(),
          stateFile(config, ".revoked"));
    } catch (IllegalArgumentException e) {
      throw wrongSource(e);
    }
  }

  /** In the folder that systemd gives a service for its state, or else beside the configuration. */
  private Path stateFile(SwitchConfig config, String suffix) {
    String name = "switch-" + config.id() + suffix;
    String folder = System.getenv("STATE_DIRECTORY");
    return folder == null ? file.resolveSibling(name) : Path.of(folder, name);
  }
}
