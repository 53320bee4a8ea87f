package org.highwater.cli.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.Bench;
import org.highwater.lab.bench.drive.Gauges;
import org.highwater.lab.bench.scenario.Scenario;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Scorecard;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Small forms of the benchmark's scenarios, on real processes, held to their own criteria. They
 * mostly wait for the clock, so all run at once, on four small clusters.
 */
class ScenariosIT {
  /** One full link in small: 200,000 address pairs an epoch. */
  private static final Workload BUSY = Workload.parse("wide,seed=1,switches=1,markers");

  private static final Workload LONE = Workload.parse("demo,seed=1,switches=1,load=10,markers");

  private static final Workload EVENTFUL = Workload.parse("demo,seed=1,switches=16,markers");

  /** Equal switches and single packets, so that an attack's share of the total is as planned. */
  private static final Workload EQUAL = Workload.parse("dense,seed=1,load=0.0004,markers");

  @TempDir static Path directory;

  private static final Map<String, Scorecard> REPORTS = new HashMap<>();
  private static UplinkCapture capture;

  @BeforeAll
  static void runAll() throws Exception {
    Map<String, Bench> benches = new HashMap<>();
    List<Future<?>> running = new ArrayList<>();
    ExecutorService threads = Executors.newCachedThreadPool();
    long startMs = System.currentTimeMillis();
    try (Cluster lone = Cluster.up(spec("lone", LONE));
        Cluster busy = Cluster.up(spec("busy", BUSY).coordinators(1).headroom(1.25))) {
      // The other two are allowed as long to start as these two took.
      long start = Epochs.at(2 * System.currentTimeMillis() - startMs) + 6;
      Workload eventful = Scenario.named("before-traffic").plant(EVENTFUL, start);
      eventful = Scenario.named("spread-even").plant(eventful, start);
      eventful = Scenario.named("spread-scan").plant(eventful, start + 1);
      eventful = Scenario.named("storm-down").plant(eventful, start + 3);
      eventful = Scenario.named("storm-up").plant(eventful, start + 4);
      Workload equal = Scenario.named("before-traffic").plant(EQUAL, start);
      equal = Scenario.named("spread").plant(equal, start);
      try (Cluster third = Cluster.up(spec("eventful", eventful).coordinators(1));
          Cluster fourth = Cluster.up(spec("equal", equal).coordinators(1));
          UplinkCapture started = new UplinkCapture(lone.switchProcesses().get(0), directory)) {
        capture = started;
        for (String name : scenarios()) {
          Cluster cluster =
              switch (name) {
                case "churn" -> lone;
                case "dense" -> busy;
                case "spread" -> fourth;
                default -> third;
              };
          Bench bench = bench(name, cluster.workload().orElseThrow());
          benches.put(name, bench);
          running.add(
              threads.submit(
                  () -> {
                    bench.drive(cluster);
                    return null;
                  }));
        }
        for (Future<?> run : running) {
          run.get();
        }
      }
    } finally {
      threads.shutdownNow();
    }
    benches.forEach((name, bench) -> REPORTS.put(name, bench.score()));
  }

  @ParameterizedTest
  @MethodSource("scenarios")
  void passes(String scenario) {
    Scorecard report = REPORTS.get(scenario);
    System.out.println(report.table());
    assertThat(report.promises()).as(report.table()).allMatch(Check::passed);
    assertThat(report.criteria()).as(report.table()).allMatch(Check::passed);
    assertThat(report.figures().answers().checkedExactly()).isPositive();
    assertThat(report.figures().usage().busiestCoordinatorBusy()).isPositive();
  }

  /** Greedy queries fill the switch's budgets, and it has a socket to its standby too. */
  @Test
  void theUplinkBudgetHoldsAtTheSocket() throws IOException {
    capture.require();
    assertThat(capture.peakBytesPerSecond()).isBetween(1L, (long) Budgets.UPLINK_BYTES_PER_SECOND);
  }

  @Test
  void aSwitchCountsItsUpstreamBytesTruly() throws IOException {
    capture.require();
    Figures figures = REPORTS.get("churn").figures();
    long fromMs = Epochs.startMs(figures.firstEpoch()) + Gauges.AFTER_CLOSE_MS;
    long seen = capture.bytesBetween(fromMs, fromMs + (long) figures.epochs() * Epochs.LENGTH_MS);
    assertThat(figures.usage().upstreamBytesPerEpoch() * figures.epochs())
        .isCloseTo(seen, withinPercentage(20));
  }

  private static List<String> scenarios() {
    return List.of(
        "churn",
        "dense",
        "before-traffic",
        "spread",
        "spread-even",
        "spread-scan",
        "storm-down",
        "storm-up");
  }

  private static LabSpec spec(String name, Workload workload) {
    return new LabSpec(directory.resolve(name), new SwitchTraffic.Generated(workload))
        .switchesPerProcess(workload.switches());
  }

  private static Bench bench(String name, Workload workload) {
    int queries = name.equals("dense") ? 3 : name.equals("before-traffic") ? 50 : 25;
    return new Bench(
        new Bench.Settings(
            name,
            queries,
            0,
            2,
            name.equals("churn"),
            DeviceSet.EMPTY,
            Duration.ofSeconds(2),
            false,
            line -> {}),
        workload);
  }
}
