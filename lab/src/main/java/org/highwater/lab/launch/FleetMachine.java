package org.highwater.lab.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Member;
import org.highwater.lab.recording.Playlist;
import org.highwater.lab.recording.SealDelays;
import org.highwater.lab.traffic.Workload;
import org.jspecify.annotations.Nullable;

/** This machine's part of a fleet: the processes that belong to one data directory. */
public final class FleetMachine {
  /** What one process has used since it started. */
  public record Usage(
      String name, long pid, long residentBytes, long peakResidentBytes, Duration cpuTime) {}

  private final LabDirectory data;
  private final Path logs;
  private final ProcessTable table;

  /**
   * @param logs where output goes; null for {@code logs} in the data directory
   */
  public FleetMachine(Path data, @Nullable Path logs) throws IOException {
    this.data = LabDirectory.create(data);
    this.logs = logs == null ? this.data.root().resolve("logs") : logs.toAbsolutePath();
    this.table = new ProcessTable(this.data.root());
  }

  /**
   * Returns at once, since it cannot be ready before the others have started.
   *
   * @param isNew whether it may form a new cluster; otherwise it only restarts or joins
   */
  public void startCoordinator(
      FleetDirectory fleet, int index, boolean isNew, List<String> jvmOptions) throws IOException {
    ClusterLayout blueprint = fleet.blueprint();
    if (index < 0 || index >= blueprint.members().size()) {
      throw new IllegalArgumentException("the fleet has no coordinator " + index);
    }
    Member self = blueprint.members().get(index);
    String name = self.name();
    if (table.running().containsKey(name)) {
      throw new IOException(name + " is already running");
    }
    Path configuration = data.configuration(name);
    blueprint.writeConfiguration(configuration, self, "0.0.0.0", fleet.tls(), data.data(name));
    if (isNew) {
      new BootstrapRequests(data.data(name)).formCluster();
    }
    String host = ClusterLayout.host(self);
    long neighbours =
        blueprint.members().stream().map(ClusterLayout::host).filter(host::equals).count();
    List<String> command =
        new JvmCommands(table)
            .coordinator(
                name, configuration, (int) neighbours, fleet.workload().switches(), jvmOptions);
    ProcessTable.start(command, log(name));
  }

  /**
   * Starts those of these switches' processes that are not running, a few at a time, and returns
   * how many when they are connected.
   */
  public int startSwitches(
      FleetDirectory fleet,
      DeviceSet ids,
      int perProcess,
      Workload workload,
      DeviceSet lagging,
      List<String> jvmOptions,
      Consumer<String> progress)
      throws IOException {
    List<LabProcess> planned =
        plan(fleet, ids, perProcess, new SwitchTraffic.Generated(workload), lagging, jvmOptions);
    List<ApiProbe> ready = new Startup(fleet.blueprint().probes(), progress).awaitAnyCoordinator();
    new Startup(ready, progress).askingSeldom().startSwitches(planned);
    return planned.size();
  }

  /** Where this machine keeps the reports that it plays. */
  public Path recording() {
    return data.root().resolve("recording");
  }

  /** Starts players for these switches, and returns how many at once. */
  public int startPlayers(
      FleetDirectory fleet,
      DeviceSet ids,
      Playlist playlist,
      SealDelays seals,
      List<String> jvmOptions)
      throws IOException {
    if (!Files.isDirectory(recording())) {
      throw new IOException(recording() + " is absent: run 'lab fleet record' first");
    }
    Path file = recording().resolve("playlist");
    playlist.write(file);
    var traffic = new SwitchTraffic.Recorded(recording(), file, fleet.workload().switches(), seals);
    int players = Math.ceilDiv(ids.size(), SwitchTraffic.Recorded.SWITCHES_PER_PLAYER);
    List<LabProcess> planned =
        plan(
            fleet,
            ids,
            Math.ceilDiv(ids.size(), Math.max(1, players)),
            traffic,
            DeviceSet.EMPTY,
            jvmOptions);
    for (LabProcess player : planned) {
      ProcessTable.start(player.command(), log(player.name()));
    }
    return planned.size();
  }

  /** The processes of these switches that are not running. */
  private List<LabProcess> plan(
      FleetDirectory fleet,
      DeviceSet ids,
      int perProcess,
      SwitchTraffic traffic,
      DeviceSet lagging,
      List<String> jvmOptions)
      throws IOException {
    ClusterLayout blueprint = fleet.blueprint();
    if (perProcess < 1) {
      throw new IllegalArgumentException("switches per process must be at least 1");
    }
    if (!DeviceSet.parse(blueprint.switches()).containsAll(ids)) {
      throw new IllegalArgumentException("the fleet's switches are " + blueprint.switches());
    }
    JvmCommands commands = new JvmCommands(table);
    Map<String, ProcessHandle> running = table.running();
    List<List<Integer>> groups = Packing.of(ids.stream().boxed().toList(), perProcess);
    List<LabProcess> planned = new ArrayList<>();
    for (List<Integer> group : groups) {
      String name = Packing.name(group);
      List<String> command =
          commands.switches(
              name, group, groups.size(), blueprint.members(), fleet.tls(), traffic, jvmOptions);
      if (!lagging.isEmpty()) {
        command.addAll(List.of("--lagging", lagging.toString()));
      }
      if (!running.containsKey(name)) {
        planned.add(LabProcess.switches(name, group, null, log(name), command));
      }
    }
    return planned;
  }

  public List<Usage> usage() {
    List<Usage> usage = new ArrayList<>();
    table
        .running()
        .forEach(
            (name, process) ->
                usage.add(
                    new Usage(
                        name,
                        process.pid(),
                        ProcessTable.residentBytes(process),
                        ProcessTable.peakResidentBytes(process),
                        process.info().totalCpuDuration().orElse(Duration.ZERO))));
    return usage;
  }

  private Path log(String name) {
    return logs.resolve(name + ".log");
  }
}
