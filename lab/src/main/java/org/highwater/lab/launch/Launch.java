package org.highwater.lab.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.highwater.agent.warmup.WarmUp;
import org.highwater.aggregation.report.MergeWarmUp;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.TimeBudget;
import org.highwater.identity.AdminToken;
import org.highwater.lab.sites.DelayLine;
import org.highwater.lab.sites.Sites;
import org.highwater.lab.switches.TraceFiles;

/** Turns a {@link LabSpec} into files and running processes. */
final class Launch {
  private static final int MAX_COORDINATORS = PortBlock.PORTS / ClusterLayout.PORTS_PER_COORDINATOR;
  private static final String DELAY_LINE_NICE = "-15";

  private final LabSpec spec;
  private final LabDirectory directory;
  private final JvmCommands commands;
  private final PortBlock slot;
  private final IsolatedNetwork network;
  private final int coordinators;

  Launch(LabSpec spec, LabDirectory directory, PortBlock slot) throws IOException {
    this.spec = spec;
    this.directory = directory;
    this.commands = new JvmCommands(new ProcessTable(directory.root()));
    this.slot = slot;
    this.network = new IsolatedNetwork(slot);
    this.coordinators = spec.roles.count();
    if (coordinators > MAX_COORDINATORS) {
      throw new IllegalArgumentException("a lab has at most " + MAX_COORDINATORS + " coordinators");
    }
  }

  ClusterFile run() throws IOException {
    List<Integer> ids = spec.traffic.switchIds();
    if (spec.traffic instanceof SwitchTraffic.Replayed replayed) {
      TraceFiles.check(replayed.directory());
    }
    ClusterLayout blueprint = blueprint(ids);
    blueprint.issueCertificates(directory.tls());
    List<LabProcess> processes = new ArrayList<>(planCoordinators(blueprint, ids.size()));
    processes.addAll(planSwitches(blueprint, ids));
    List<String> names = processes.stream().map(LabProcess::name).toList();
    for (String name : spec.clockOffsetsMs.keySet()) {
      if (!names.contains(name)) {
        throw new IllegalArgumentException("a clock offset for " + name + ": no such process");
      }
    }
    if (spec.isIsolated()) {
      network.create(processes, spec.sites);
    }
    if (spec.sites.areSeveral()) {
      startDelayLine();
    }

    Startup startup = new Startup(blueprint.probes(), spec.progress);
    for (LabProcess coordinator : processes.subList(0, coordinators)) {
      startup.start(coordinator);
    }
    startup.awaitCoordinators(ApiProbe::hasCaughtUp);
    List<LabProcess> switches = processes.subList(coordinators, processes.size());
    if (spec.traffic instanceof SwitchTraffic.Recorded) {
      startup.awaitCoordinators();
      List<LabProcess> all = Stream.concat(startup.started().stream(), switches.stream()).toList();
      return new ClusterFile(blueprint.token(), null, all);
    }
    startup.startSwitches(switches);
    startup.awaitCoordinators();
    String workload =
        spec.traffic instanceof SwitchTraffic.Generated generated ? generated.workload() : null;
    return new ClusterFile(blueprint.token(), workload, startup.started());
  }

  private ClusterLayout blueprint(List<Integer> ids) {
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < coordinators; i++) {
      int firstPort = slot.firstPort() + i * ClusterLayout.PORTS_PER_COORDINATOR;
      Member member = ClusterLayout.member(i, address(i, i), firstPort, spec.roles);
      members.add(
          spec.sites.areSeveral() ? member.inSite(Sites.name(spec.sites.dealtTo(i))) : member);
    }
    return new ClusterLayout(
        members,
        JvmCommands.deviceSet(ids).toString(),
        AdminToken.generate(),
        spec.headroom,
        spec.retentionSeconds,
        Math.clamp(
            // Coordinators measure their own distances, so only a site without one needs stating.
            members.size() < spec.sites.count() ? spec.sites.longestRoundTripMs() : 0,
            TimeBudget.DEFAULT.roundTripMs(),
            TimeBudget.MAX_ROUND_TRIP_MS));
  }

  /** It runs ahead of all else, since a packet that it hands back late would look like distance. */
  private void startDelayLine() throws IOException {
    List<String> command = new ArrayList<>(List.of("nice", "-n", DELAY_LINE_NICE));
    command.addAll(commands.delayLine(LabSpec.DELAY_LINE, spec.sites));
    Path log = directory.log(LabSpec.DELAY_LINE);
    Process line =
        ProcessTable.start(network.enterRouter(pinned(LabSpec.DELAY_LINE, command)), log);
    while (!Files.readString(log).contains(DelayLine.READY)) {
      if (!line.isAlive()) {
        throw new IOException("the delay line did not start: " + Files.readString(log).strip());
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }
    // Where the kernel groups processes by session, a priority counts only inside its group.
    Path group = Path.of("/proc", Long.toString(line.pid()), "autogroup");
    if (Files.exists(group)) {
      Files.writeString(group, DELAY_LINE_NICE);
    }
  }

  private List<LabProcess> planCoordinators(ClusterLayout blueprint, int switches)
      throws IOException {
    commands.limitCoordinatorHeaps(spec.largestHeapMb);
    List<LabProcess> planned = new ArrayList<>();
    for (Member member : blueprint.members()) {
      String name = member.name();
      String host = ClusterLayout.host(member);
      blueprint.writeConfiguration(
          directory.configuration(name), member, host, directory.tls(), directory.data(name));
      new BootstrapRequests(directory.data(name)).formCluster();
      List<String> command =
          commands.coordinator(
              name,
              directory.configuration(name),
              coordinators,
              switches,
              withCompiler(spec.coordinatorJvmOptions));
      planned.add(
          inSite(
              LabProcess.coordinator(name, member.api(), host, directory, place(name, command)),
              planned.size()));
    }
    return planned;
  }

  private List<LabProcess> planSwitches(ClusterLayout blueprint, List<Integer> ids)
      throws IOException {
    List<Integer> living = ids.stream().filter(id -> !spec.dead.contains(id)).toList();
    List<List<Integer>> groups = Packing.of(living, spec.switchesPerProcess);
    List<LabProcess> planned = new ArrayList<>();
    for (List<Integer> group : groups) {
      String name = Packing.name(group);
      List<String> command =
          commands.switches(
              name,
              group,
              groups.size(),
              blueprint.members(),
              directory.tls(),
              spec.traffic,
              withCompiler(spec.switchJvmOptions));
      if (!spec.lagging.isEmpty()) {
        command.addAll(List.of("--lagging", spec.lagging.toString()));
      }
      String address = address(coordinators + planned.size(), planned.size());
      planned.add(
          inSite(
              LabProcess.switches(name, group, address, directory.log(name), place(name, command)),
              planned.size()));
    }
    return planned;
  }

  /** With fewer cores than coordinators, optimising compilers starve the work that they are for. */
  private List<String> withCompiler(List<String> extraOptions) {
    int cores = Runtime.getRuntime().availableProcessors();
    List<String> options = new ArrayList<>();
    if (spec.lightLoad || cores < coordinators) {
      options.addAll(List.of("-XX:TieredStopAtLevel=1", "-Dhighwater.vectors=false"));
      // That compiler is done within an epoch, and a light switch would not earn a warm-up back.
      options.add("-D" + WarmUp.BUDGET_PROPERTY + "=0");
      options.add("-D" + MergeWarmUp.BUDGET_PROPERTY + "=0");
    }
    options.addAll(extraOptions);
    return options;
  }

  /**
   * @param index among all processes
   * @param position among those of its role
   */
  private String address(int index, int position) {
    return spec.isIsolated() ? network.address(index, spec.sites.dealtTo(position)) : "127.0.0.1";
  }

  private LabProcess inSite(LabProcess process, int position) {
    return spec.sites.equals(Sites.ONE)
        ? process
        : process.withSite(Sites.name(spec.sites.dealtTo(position)));
  }

  /** Gives a command its clock and its network. */
  private List<String> place(String name, List<String> command) throws IOException {
    List<String> timed =
        JvmCommands.withClockOffset(command, spec.clockOffsetsMs.getOrDefault(name, 0L));
    return spec.isIsolated() ? network.enter(name, pinned(name, timed)) : pinned(name, timed);
  }

  private List<String> pinned(String name, List<String> command) {
    String cores = spec.coresByProcess.get(name);
    return cores == null
        ? command
        : Stream.concat(Stream.of("taskset", "--cpu-list", cores), command.stream()).toList();
  }
}
