package org.highwater.lab.switches;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.highwater.agent.SwitchSettings;
import org.highwater.agent.process.SwitchProcess;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.time.Clock;
import org.highwater.lab.live.LiveFeed;
import org.highwater.lab.live.SflowFleet;
import org.highwater.lab.recording.Player;
import org.highwater.lab.recording.SealDelays;
import org.highwater.lab.traffic.Workload;
import org.highwater.traffic.RecordSource;
import org.highwater.traffic.SourceOptions;
import org.highwater.traffic.Sources;
import org.highwater.traffic.Traces;
import org.highwater.wire.tls.Credentials;

/**
 * The main class of a lab's switch process. Only {@code JvmCommands} writes its arguments, so it
 * does without a parser that would take memory in each of 4,000 processes.
 */
public final class LabSwitch {
  /** How long after its close a lagging switch seals an epoch. */
  private static final int LAG_MS = 60_000;

  private interface SourceOpener {
    RecordSource open(int id) throws IOException;
  }

  private LabSwitch() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Map<String, String> options = new HashMap<>();
    for (int i = 0; i + 1 < args.length; i += 2) {
      options.put(args[i], args[i + 1]);
    }
    int threads = Integer.parseInt(options.get("--threads"));
    if (options.containsKey("--recording")) {
      Player player =
          new Player(
              Path.of(options.get("--recording")),
              SealDelays.parse(requireNonNull(options.get("--seal-delays"))),
              coordinators(options),
              threads);
      for (int id : ids(options)) {
        player.add(id, credentials(options, id), lagging(options).contains(id) ? LAG_MS : 0);
      }
      player.follow(Path.of(options.get("--playlist")));
    } else {
      System.exit(SwitchProcess.run(() -> switches(options), threads));
    }
  }

  private static int[] ids(Map<String, String> options) {
    return DeviceSet.parse(requireNonNull(options.get("--switches"))).stream().toArray();
  }

  private static DeviceSet lagging(Map<String, String> options) {
    return DeviceSet.parse(options.getOrDefault("--lagging", ""));
  }

  private static List<String> coordinators(Map<String, String> options) {
    return List.of(requireNonNull(options.get("--coordinators")).split(","));
  }

  private static Credentials credentials(Map<String, String> options, int id) {
    Path tls = Path.of(options.get("--tls"));
    return new Credentials(
        tls.resolve("ca.pem"),
        tls.resolve("switch-" + id + ".pem"),
        tls.resolve("switch-" + id + ".key"));
  }

  private static List<SwitchSettings> switches(Map<String, String> options) throws IOException {
    Path tls = Path.of(options.get("--tls"));
    List<String> coordinators = coordinators(options);
    SourceOpener sources = sources(options);
    List<SwitchSettings> switches = new ArrayList<>();
    for (int id : ids(options)) {
      Credentials credentials = credentials(options, id);
      Path revoked = tls.resolve("switch-" + id + ".revoked");
      switches.add(
          new SwitchSettings(
              id,
              coordinators,
              Optional.empty(),
              credentials,
              lagging(options).contains(id)
                  ? new LaggingSource(
                      Workload.parse(requireNonNull(options.get("--workload"))), id, LAG_MS)
                  : sources.open(id),
              List.of(),
              revoked));
    }
    return switches;
  }

  private static SourceOpener sources(Map<String, String> options) throws IOException {
    if (options.containsKey("--workload")) {
      Workload workload = Workload.parse(options.get("--workload"));
      Input input = Input.valueOf(options.getOrDefault("--input", Input.DIRECT.name()));
      return input == Input.DIRECT
          ? workload::source
          : id ->
              LiveFeed.open(
                  id,
                  workload.source(id),
                  input != Input.LIVE,
                  input == Input.FLAWED_LIVE_WITH_HELD_FLOWS);
    }
    if (options.containsKey("--from")) {
      Sources sources = new Sources(Clock.SYSTEM);
      String from = options.get("--from");
      return id ->
          sources.open(
              from.formatted(id), from.startsWith("sflow") ? ofRouter(id) : SourceOptions.DEFAULTS);
    }
    if (options.containsKey("--script")) {
      return id -> new ScriptedSource(Path.of(options.get("--script")), id);
    }
    Path directory = Path.of(options.get("--traces"));
    Map<Integer, Path> traces = TraceFiles.in(directory);
    long shiftMs = Long.parseLong(options.get("--shift-ms"));
    return id -> {
      if (!traces.containsKey(id)) {
        throw new IOException(directory + ": no trace for switch " + id);
      }
      return Traces.open(traces.get(id), shiftMs);
    };
  }

  private static SourceOptions ofRouter(int id) {
    SourceOptions.Exports exports =
        new SourceOptions.Exports(
            List.of(SflowFleet.addressOf(id)),
            false,
            0,
            0,
            false,
            InputSampling.STANDARD_PACKET_BYTES,
            SourceOptions.Exports.DEFAULTS.bufferMegabytes(),
            1,
            false,
            Set.of());
    return new SourceOptions(0, List.of(), null, SourceOptions.DEFAULT_QUEUE_RECORDS, exports);
  }
}
