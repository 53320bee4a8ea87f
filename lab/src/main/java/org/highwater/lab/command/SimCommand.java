package org.highwater.lab.command;

import java.util.List;
import java.util.concurrent.Callable;
import org.highwater.lab.simulation.Simulation;
import org.highwater.lab.simulation.Sweep;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.fault.FaultKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The {@code sim} command. Run switches and coordinators through seeded faults, in virtual time.
 */
@Command(
    name = "sim",
    sortOptions = false,
    description = "Run switches and coordinators through seeded faults, in virtual time.")
final class SimCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--seeds",
      paramLabel = "A-B",
      defaultValue = "1-1000",
      description = "One seed or a range (default: ${DEFAULT-VALUE}).")
  String seeds;

  @Option(
      names = "--kinds",
      paramLabel = "KIND",
      split = ",",
      description = "Draw faults only from these, such as NO_MAJORITY (default: all).")
  List<FaultKind> chosenKinds = List.of();

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "The load: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  Scenario scenario = Scenario.STANDARD;

  @Option(names = "--trace", description = "Tell what happens in the first seed's run, and stop.")
  boolean trace;

  @Option(names = "--threads", description = "Seeds at a time (default: one for each core).")
  int threads = Runtime.getRuntime().availableProcessors();

  @Override
  public Integer call() {
    String[] ends = seeds.split("-", -1);
    if (!seeds.matches("\\d{1,18}(-\\d{1,18})?")
        || Long.parseLong(ends[0]) > Long.parseLong(ends[ends.length - 1])
        || threads < 1) {
      throw new ParameterException(
          spec.commandLine(), "give --seeds as in 7 or 1-1000, and at least one thread");
    }
    long first = Long.parseLong(ends[0]);
    List<FaultKind> kinds = chosenKinds.isEmpty() ? FaultKind.of(scenario) : chosenKinds;
    // Each simulated coordinator would log every peer that it loses.
    System.setProperty("org.slf4j.simpleLogger.log.org.highwater.aggregation", "warn");
    if (trace) {
      Simulation.Result result = Simulation.run(first, scenario, kinds, System.out::println);
      System.out.printf("trace hash %016x%n", result.traceHash());
      System.out.println(result.violations().isEmpty() ? "passed" : Sweep.describe(result));
      return result.violations().isEmpty() ? 0 : 1;
    }
    long last = Long.parseLong(ends[ends.length - 1]);
    Sweep sweep = Sweep.run(first, last, scenario, kinds, threads, System.out::println);
    System.out.println(sweep);
    return sweep.failures().isEmpty() ? 0 : 1;
  }
}
