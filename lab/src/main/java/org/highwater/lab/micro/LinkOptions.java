package org.highwater.lab.micro;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.highwater.core.plan.Plan;
import org.highwater.lab.traffic.Workload;
import org.highwater.language.QueryText;
import picocli.CommandLine.Option;

/** Which full link a benchmark measures, and with which queries. */
final class LinkOptions {
  @Option(names = "--workload", description = "Such as dense,switches=6,seed=1.")
  String spec = "carrier,seed=1";

  @Option(
      names = "--force-all-but",
      description = "Run the mix less so many distinct counts, in place of what admission takes.")
  int leftOut = -1;

  @Option(names = "--only", paramLabel = "QUERY", description = "Run this in place of the mix.")
  String only = "";

  @Option(names = "--epochs", description = "The first ones include compiling the code.")
  int epochs = 5;

  @Option(names = "--cache", description = "Keeps the fleet's statistics, which take a minute.")
  Path cache = Path.of("target", "link-statistics");

  Workload workload() {
    return Workload.parse(spec);
  }

  /** The first switch that is on a full link. */
  int id() {
    return LinkPlans.fullLinks(workload())[0];
  }

  StandInCoordinator coordinator() throws IOException {
    return coordinator(0);
  }

  /** For a capture whose input buffer holds so many records; 0 for a replay. */
  StandInCoordinator coordinator(int bufferedRecords) throws IOException {
    Workload workload = workload();
    LinkPlans plans = new LinkPlans(workload, cache, bufferedRecords);
    Plan plan =
        !only.isEmpty()
            ? plans.only(QueryText.parse(only))
            : leftOut < 0 ? plans.admitted() : plans.forced(leftOut);
    System.out.printf("%s: %d queries%n", workload, plan.queries().size());
    double fleetPackets =
        IntStream.range(0, workload.switches())
            .mapToDouble(each -> workload.expectedPackets(each, 0))
            .sum();
    return new StandInCoordinator(plan, fleetPackets / workload.expectedPackets(id(), 0));
  }
}
