package org.highwater.system.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.Bench;
import org.highwater.lab.bench.drive.ResourceMonitor;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.bench.scenario.Scenario;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Scorecard;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.launch.SwitchTraffic.Generated;
import org.highwater.lab.launch.SwitchTraffic.Scripted;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Small forms of the benchmark's scenarios, on real processes, held to their own criteria. They
 * mostly wait for the clock, so all run at once, on four small clusters. Two of those are idle
 * until every query of theirs has been admitted, however long this machine takes over that.
 */
@Tag("timed")
@Tag("several-clusters")
class ScenariosIT {
  /** One full link in small: 200,000 address pairs an epoch. */
  private static final Workload BUSY = Workload.parse("wide,seed=1,switches=1,markers");

  private static final Workload LONE = Workload.parse("demo,seed=1,switches=1,load=10,markers");

  private static final Workload EVENTFUL = Workload.parse("demo,seed=1,switches=16,markers");

  /** Equal switches and single packets, so that an attack's share of the total is as planned. */
  private static final Workload EQUAL = Workload.parse("dense,seed=1,load=0.0004,markers");

  private static final long NOT_YET = WallClock.epoch() + 1_000;

  @TempDir static Path directory;

  private static final Map<String, Scorecard> REPORTS = new HashMap<>();
  private static final ExecutorService THREADS = Executors.newCachedThreadPool();
  private static UplinkCapture capture;

  @BeforeAll
  static void runAll() throws Exception {
    Map<String, Bench> benches = new HashMap<>();
    List<CompletableFuture<?>> seated = new ArrayList<>();
    List<CompletableFuture<?>> running = new ArrayList<>();
    CompletableFuture<Long> start = new CompletableFuture<>();
    Scripted eventful = Scripted.create(directory.resolve("eventful.txt"), eventful(NOT_YET));
    Scripted equal = Scripted.create(directory.resolve("equal.txt"), equal(NOT_YET));
    try (Cluster lone = Cluster.up(spec("lone", new Generated(LONE)));
        Cluster busy =
            Cluster.up(spec("busy", new Generated(BUSY)).coordinators(1).headroom(1.25));
        Cluster third = Cluster.up(spec("eventful", eventful).coordinators(1));
        Cluster fourth = Cluster.up(spec("equal", equal).coordinators(1));
        UplinkCapture started = new UplinkCapture(lone.switchProcesses().get(0), directory)) {
      capture = started;
      for (String name : List.of("churn", "dense")) {
        Cluster cluster = name.equals("churn") ? lone : busy;
        Bench bench = bench(name, cluster.workload().orElseThrow());
        benches.put(name, bench);
        running.add(inThread(() -> bench.drive(cluster)));
      }
      for (String name : scenarios().stream().filter(each -> !benches.containsKey(each)).toList()) {
        Cluster cluster = name.equals("spread") ? fourth : third;
        LongFunction<Workload> from =
            cluster == fourth ? ScenariosIT::equal : ScenariosIT::eventful;
        Bench bench = bench(name, from.apply(NOT_YET));
        CompletableFuture<Void> waiting = new CompletableFuture<>();
        Supplier<Workload> onceSeated =
            () -> {
              waiting.complete(null);
              return from.apply(start.join());
            };
        CompletableFuture<Void> run = inThread(() -> bench.drive(cluster, onceSeated));
        benches.put(name, bench);
        running.add(run);
        seated.add(CompletableFuture.anyOf(waiting, run));
      }
      seated.forEach(CompletableFuture::join);
      // One more, as this epoch may be about to end.
      long epoch = WallClock.epoch() + Scripted.NOTICE_EPOCHS + 1;
      eventful.change(eventful(epoch));
      equal.change(equal(epoch));
      start.complete(epoch);
      running.forEach(CompletableFuture::join);
    } finally {
      THREADS.shutdownNow();
      start.cancel(false);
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
    long fromMs = Epochs.startMs(figures.firstEpoch()) + ResourceMonitor.AFTER_CLOSE_MS;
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

  private static Workload eventful(long start) {
    Workload workload = Scenario.named("before-traffic").plant(EVENTFUL, start);
    workload = Scenario.named("spread-even").plant(workload, start);
    workload = Scenario.named("spread-scan").plant(workload, start + 1);
    workload = Scenario.named("storm-down").plant(workload, start + 3);
    return Scenario.named("storm-up").plant(workload, start + 4);
  }

  private static Workload equal(long start) {
    Workload workload = Scenario.named("before-traffic").plant(EQUAL, start);
    return Scenario.named("spread").plant(workload, start);
  }

  private static CompletableFuture<Void> inThread(Executable task) {
    return CompletableFuture.runAsync(() -> assertDoesNotThrow(task), THREADS);
  }

  private static LabSpec spec(String name, SwitchTraffic traffic) throws IOException {
    return new LabSpec(directory.resolve(name), traffic)
        .switchesPerProcess(traffic.switchIds().size());
  }

  private static Bench bench(String name, Workload workload) {
    int queries = name.equals("dense") ? 3 : name.equals("before-traffic") ? 50 : 25;
    return new Bench(
        new Bench.Settings(
            name,
            queries,
            0,
            0,
            2,
            name.equals("churn"),
            DeviceSet.EMPTY,
            DeviceSet.EMPTY,
            Duration.ofSeconds(2),
            false,
            null,
            line -> {}),
        workload);
  }
}
