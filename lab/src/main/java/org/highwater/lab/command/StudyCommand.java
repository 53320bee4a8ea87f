package org.highwater.lab.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.highwater.lab.coverage.CoverageStudy;
import org.highwater.lab.firstmessage.FirstMessageStudy;
import org.highwater.lab.policy.AdmissionStudy;
import org.highwater.lab.policy.AttackStudy;
import org.highwater.lab.policy.CapacityStudy;
import org.highwater.lab.policy.Comparison;
import org.highwater.lab.policy.DenseStudy;
import org.highwater.lab.policy.EnvelopeStudy;
import org.highwater.lab.policy.Policy;
import org.highwater.lab.policy.StormStudy;
import org.highwater.lab.policy.Study;
import org.highwater.lab.traffic.Workload;
import org.highwater.lab.windows.WindowStudy;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * The {@code study} command. Run admission, switches and coordinators in virtual time, and print
 * tables.
 */
@Command(
    name = "study",
    description = "Run admission, switches and coordinators in virtual time, and print tables.")
final class StudyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "STUDY",
      description = {
        "policies: one trace through ours, its parts and the baselines.",
        "admission: what was reserved against what was used, through churn and greed.",
        "capacity: how much of the mix stands, through churn, more traffic and a storm.",
        "coverage: how many new envelopes are below the last epoch's traffic.",
        "reservations: the mix on switches that have only their reserved counters.",
        "envelope: the admitted mix at the traffic it was promised, and through storms.",
        "storm: bytes, pairs and the wait for the last seal, before, in and after a storm.",
        "attacks: the spread attacks, and fixed local thresholds.",
        "dense: what fits on full links.",
        "windows: the mix's sums over a window of --epochs, until that is full.",
        "first-messages: answers without the merge's exact round, on a recording. Its storm must"
            + " begin in epoch 5."
      })
  private String name;

  @Option(
      names = "--workload",
      paramLabel = "SPEC",
      defaultValue = "wide,seed=1,switches=200",
      description = "A profile with its settings and events, such as wide,seed=7,storm-up=5.")
  private String workload;

  @Option(names = "--queries", defaultValue = "500", description = "How many of the standard mix.")
  private int queries;

  @Option(names = "--epochs", defaultValue = "2", description = "For each policy or phase.")
  private int epochs;

  @Option(names = "--headroom", defaultValue = "2", description = "Admission's.")
  private double headroom;

  @Option(names = "--policy", split = ",", description = "Which to compare; all by default.")
  private List<String> policies = List.of();

  @Option(
      names = "--one-in",
      paramLabel = "N",
      defaultValue = "1",
      description = "For storm: runs every Nth switch, which stands for the others.")
  private int oneIn;

  @Option(
      names = "--growth",
      defaultValue = "3",
      description = "For storm: how many times the calm traffic it has.")
  private double growth;

  @Option(
      names = "--merge-capacity",
      paramLabel = "REPORTS",
      defaultValue = "300000000",
      description = "For storm: how many reports an epoch the coordinators can merge.")
  private long mergeCapacity;

  // On, a study ends sooner, by how much was not recorded. It is off because a wrong answer would
  // go unseen. Turn it on to compare only capacities, as journal/admission-in-a-storm.md does.
  @Option(names = "--unchecked", description = "Skip the oracle, which takes most of the time.")
  private boolean unchecked;

  @Option(
      names = "--recordings",
      paramLabel = "DIR",
      defaultValue = "run/recordings",
      description = "For first-messages: where recordings are kept.")
  private Path recordings;

  @Override
  public Integer call() throws IOException {
    Study study =
        new Study(
            Workload.parse(workload),
            queries,
            epochs,
            headroom,
            !unchecked,
            spec.commandLine().getOut());
    boolean passed =
        switch (name) {
          case "policies" -> !Comparison.run(study, chosenPolicies()).isEmpty();
          case "admission" -> new AdmissionStudy(study).run().notOk() == 0;
          case "capacity" -> new CapacityStudy(study).run().notOkInside() == 0;
          case "coverage" -> new CoverageStudy(study).run();
          case "reservations" -> new CapacityStudy(study).runConfined().notOkInside() == 0;
          case "envelope" -> new EnvelopeStudy(study).run() == 0;
          case "storm" ->
              new StormStudy(study, oneIn)
                  .run(
                      policies.isEmpty() ? List.of(Policy.OURS) : chosenPolicies(),
                      growth,
                      mergeCapacity);
          case "attacks" -> new AttackStudy(study).run();
          case "windows" -> WindowStudy.run(study).notOk() == 0;
          case "dense" -> DenseStudy.run(study);
          case "first-messages" -> {
            FirstMessageStudy.run(study, recordings);
            yield true;
          }
          default ->
              throw wrong(
                  "no study \""
                      + name
                      + "\": choose policies, admission, capacity, coverage, reservations, envelope, storm, attacks, dense, windows or first-messages");
        };
    study.out().flush();
    return passed ? 0 : 1;
  }

  private List<Policy> chosenPolicies() {
    List<Policy> chosen =
        Arrays.stream(Policy.values())
            .filter(policy -> policies.isEmpty() || policies.contains(policy.toString()))
            .toList();
    if (chosen.size() < policies.size()) {
      throw wrong("--policy takes any of " + Arrays.toString(Policy.values()));
    }
    return chosen;
  }

  private ParameterException wrong(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
