package org.highwater.lab.launch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.agent.warmup.WarmUp;
import org.highwater.aggregation.report.MergeWarmUp;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.TimeBudget;
import org.highwater.identity.AdminToken;
import org.highwater.lab.switches.TraceFiles;

/** Turns a {@link LabSpec} into files and running processes. */
final class Launch {
  private static final int MAX_COORDINATORS = PortBlock.PORTS / ClusterLayout.PORTS_PER_COORDINATOR;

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
    if (spec.isolate) {
      network.create(names);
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
      members.add(ClusterLayout.member(i, address(i), firstPort, spec.roles));
    }
    return new ClusterLayout(
        members,
        JvmCommands.deviceSet(ids).toString(),
        AdminToken.generate(),
        spec.headroom,
        spec.retentionSeconds,
        TimeBudget.DEFAULT.roundTripMs());
  }

  private List<LabProcess> planCoordinators(ClusterLayout blueprint, int switches)
      throws IOException {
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
          LabProcess.coordinator(name, member.api(), host, directory, place(name, command)));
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
      String address = address(coordinators + planned.size());
      planned.add(
          LabProcess.switches(name, group, address, directory.log(name), place(name, command)));
    }
    return planned;
  }

  /** With fewer cores than coordinators, optimising compilers starve the work that they are for. */
  private List<String> withCompiler(List<String> extraOptions) {
    int cores = Runtime.getRuntime().availableProcessors();
    List<String> options = new ArrayList<>();
    if (spec.lightLoad || cores < coordinators) {
      options.addAll(
          List.of(
              "-XX:+TieredCompilation", "-XX:TieredStopAtLevel=1", "-Dhighwater.vectors=false"));
      // That compiler is done within an epoch, and a light switch would not earn a warm-up back.
      options.add("-D" + WarmUp.BUDGET_PROPERTY + "=0");
      options.add("-D" + MergeWarmUp.BUDGET_PROPERTY + "=0");
    }
    options.addAll(extraOptions);
    return options;
  }

  private String address(int index) {
    return spec.isolate ? network.address(index) : "127.0.0.1";
  }

  /** Gives a command its clock and its network. */
  private List<String> place(String name, List<String> command) throws IOException {
    List<String> timed =
        JvmCommands.withClockOffset(command, spec.clockOffsetsMs.getOrDefault(name, 0L));
    if (spec.coresByProcess.containsKey(name)) {
      timed.addAll(0, List.of("taskset", "--cpu-list", spec.coresByProcess.get(name)));
    }
    return spec.isolate ? network.enter(name, timed) : timed;
  }
}
