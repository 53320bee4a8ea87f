package org.highwater.lanes;

import static java.util.stream.Collectors.groupingBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Divides the tests that {@code mvn verify} leaves out into jobs, and gives each its cores. */
final class SecondTier {
  /** A job has every loopback port to itself, and its packet filters touch no other job. */
  private static final List<String> OWN_NETWORK =
      List.of("unshare", "--net", "sh", "-c", "ip link set lo up && exec \"$@\"", "-");

  private SecondTier() {}

  static List<Job> jobs(BuiltModule module, List<TestMethod> tests, Path reports) {
    return tests.stream()
        .filter(test -> !test.inFirstTier())
        .collect(groupingBy(test -> jobName(module, test)))
        .entrySet()
        .stream()
        .map(group -> job(module, group.getKey(), group.getValue(), reports))
        .toList();
  }

  private static String jobName(BuiltModule module, TestMethod test) {
    boolean alone =
        (test.runsProcesses() || test.tags().contains("sweep")) && !test.sharesFixture();
    return module.name() + "." + test.simpleClassName() + (alone ? "." + test.method() : "");
  }

  private static Job job(BuiltModule module, String name, List<TestMethod> tests, Path reports) {
    List<String> arguments = new ArrayList<>(List.of(reports.resolve(name).toString()));
    tests.forEach(test -> arguments.add(test.uniqueId()));
    List<String> command = new ArrayList<>(OWN_NETWORK);
    command.addAll(List.of("env", "HIGHWATER_NO_BUILD=1"));
    command.addAll(module.java(TestExecutor.class, arguments));
    int cores = tests.stream().mapToInt(test -> cores(module, test)).max().orElseThrow();
    return new Job(name, cores, module.directory(), command);
  }

  /** No job gets fewer than two, since threads on one core hide each other's races. */
  private static int cores(BuiltModule module, TestMethod test) {
    if (test.tags().contains("several-clusters")) {
      return 8;
    }
    if (test.tags().contains("sweep")) {
      return 6;
    }
    if (test.tags().contains("timed")) {
      return 5;
    }
    return module.name().equals("system-tests") ? 3 : 2;
  }
}
