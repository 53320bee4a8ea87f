package org.highwater.lab.bench.recorded;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.launch.Roles;

/**
 * Divides this process's cores: three quarters among the coordinators, and the rest for the players
 * and the clients. Voters that take no reports share one core for each of them. Where that leaves a
 * coordinator without one of its own, all share all.
 */
record CoreAssignment(List<Integer> cores, Roles roles) {
  private static final String ALLOWED = "Cpus_allowed_list:";

  static CoreAssignment forThisProcess(Roles roles) throws IOException {
    String allowed =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith(ALLOWED))
            .findAny()
            .orElseThrow();
    // Linux writes a set of cores as Highwater writes a set of switches.
    return new CoreAssignment(
        DeviceSet.parse(allowed.substring(ALLOWED.length()).strip()).stream().boxed().toList(),
        roles);
  }

  String ofCoordinator(int index) {
    int apart = roles.votersAggregate() ? 0 : roles.voters();
    if (index < apart) {
      return list(0, apart);
    }
    int shared = forCoordinators() - apart;
    int aggregators = roles.count() - apart;
    int place = index - apart;
    return list(apart + place * shared / aggregators, apart + (place + 1) * shared / aggregators);
  }

  String ofPlayers() {
    return list(forCoordinators(), cores.size());
  }

  String all() {
    return list(0, cores.size());
  }

  static void pinThisProcess(String list) throws IOException, InterruptedException {
    String pid = Long.toString(ProcessHandle.current().pid());
    new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", list, pid)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start()
        .waitFor();
  }

  private int forCoordinators() {
    return cores.size() * 3 / 4;
  }

  private String list(int from, int to) {
    List<Integer> chosen = forCoordinators() < roles.count() ? cores : cores.subList(from, to);
    return chosen.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
