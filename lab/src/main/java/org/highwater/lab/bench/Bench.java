package org.highwater.lab.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.backlog.BacklogWatch;
import org.highwater.lab.bench.drive.Churn;
import org.highwater.lab.bench.drive.CoordinatorLoss;
import org.highwater.lab.bench.drive.Operators;
import org.highwater.lab.bench.drive.Outage;
import org.highwater.lab.bench.drive.ResourceMonitor;
import org.highwater.lab.bench.drive.ResourceUsage;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.bench.scenario.Scenario;
import org.highwater.lab.bench.score.Audit;
import org.highwater.lab.bench.score.Backlogs;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.ExpectedAnswer;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.bench.score.Scorecard;
import org.highwater.lab.bench.score.Transcript;
import org.highwater.lab.history.Entry;
import org.highwater.lab.history.SealTimes;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.mix.WindowMix;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;
import org.jspecify.annotations.Nullable;

/**
 * One run of a scenario: {@link #drive} a cluster as its operators would, then {@link #score} what
 * they read. Scoring takes all cores, so a cluster on this machine is best stopped in between.
 */
public final class Bench {
  /** A whole epoch must have been reported before admission knows the traffic. */
  private static final int EPOCHS_TO_SETTLE = 2;

  private final Settings settings;
  private final Scenario scenario;
  private final Transcript transcript = new Transcript();

  private Workload workload;
  private int coordinators;
  private double admitMs;
  private long firstEpoch;
  private long lastEpoch;
  private Outage outage = Outage.NONE;
  private @Nullable List<Entry.Backlog> backlogReadings;

  @SuppressWarnings("NullAway.Init")
  private List<Submission> submissions;

  @SuppressWarnings("NullAway.Init")
  private List<ExpectedAnswer> dues;

  @SuppressWarnings("NullAway.Init")
  private List<ResourceUsage> readings;

  @SuppressWarnings("NullAway.Init")
  private List<String> failures;

  private int clients;
  private int streamMoves;

  /**
   * @param windows how many queries of the {@link WindowMix} stand beside the mix
   * @param epochs how many are measured, at the least
   * @param dead switches that are not expected to contribute
   * @param lagging switches that are expected only in revisions
   * @param oracleTime no further sample of answers is begun after this long
   * @param cleanUp whether to cancel the run's queries at its end
   */
  public record Settings(
      String scenario,
      int queries,
      int windows,
      int warmUpEpochs,
      int epochs,
      boolean churn,
      DeviceSet dead,
      DeviceSet lagging,
      Duration oracleTime,
      boolean cleanUp,
      @Nullable CoordinatorLoss fault,
      Consumer<String> progress) {
    public String title() {
      return scenario
          + (fault == null ? "" : " with " + fault)
          + (lagging.isEmpty() ? "" : ", unhealthy");
    }

    /** Null unless the run goes on until its epochs are finished. */
    public @Nullable BacklogWatch watchBacklogs(Cluster cluster) {
      return lagging.isEmpty() && fault != CoordinatorLoss.CUT_THEN_KILL_ALL
          ? null
          : new BacklogWatch(cluster.apis(), cluster.token());
    }
  }

  /**
   * @param workload the one that the cluster's switches play
   */
  public Bench(Settings settings, Workload workload) {
    this.settings = settings;
    this.scenario = Scenario.named(settings.scenario());
    this.workload = workload;
  }

  /** From connected switches to the first measured epoch, if the cluster is quick to admit. */
  public static int epochsToWarm(int warmUpEpochs) {
    return EPOCHS_TO_SETTLE + 3 + warmUpEpochs;
  }

  public void drive(Cluster cluster) throws IOException, InterruptedException {
    drive(cluster, () -> workload);
  }

  /**
   * @param onceSeated asked when the mix has been admitted, for the workload as it is from then on:
   *     the same traffic, with its start and its events at other times
   */
  public void drive(Cluster cluster, Supplier<Workload> onceSeated)
      throws IOException, InterruptedException {
    // Fails now, not after the admissions, if the workload lacks the scenario's events.
    scenario.lastEpochNeeded(workload);
    coordinators = cluster.coordinators().size();
    try (Operators operators = new Operators(cluster.apis(), cluster.token());
        ResourceMonitor gauges = new ResourceMonitor(cluster, workload.switches());
        BacklogWatch backlogs = settings.watchBacklogs(cluster)) {
      WallClock.until(
          Epochs.startMs(WallClock.epoch() + EPOCHS_TO_SETTLE) + Epochs.DEADLINE_MS / 2);
      scenario.beforeMix(operators, workload);
      StandardMix mix = new StandardMix(workload, settings.queries());
      Churn churn = new Churn(operators, mix, seat(operators, mix, onceSeated));
      lastEpoch = Math.max(firstEpoch + settings.epochs() - 1, scenario.lastEpochNeeded(workload));
      try {
        if (settings.churn() && scenario.wantsWholeMix() && mix.canChurn()) {
          churn.start();
        }
        if (settings.fault() != null) {
          long fromEpoch =
              workload.events().stream().mapToLong(Event::epoch).reduce(firstEpoch, Math::max);
          outage =
              settings
                  .fault()
                  .strike(
                      cluster,
                      operators.client(),
                      fromEpoch,
                      settings.epochs(),
                      settings.progress());
          lastEpoch = Math.max(lastEpoch, outage.watchedThroughEpoch());
        }
        watch();
      } finally {
        churn.stop();
      }
      long before = WallClock.epoch();
      scenario.afterChurn(operators, workload);
      lastEpoch = WallClock.epoch() > before + 1 ? WallClock.epoch() - 1 : lastEpoch;
      WallClock.until(Epochs.closeMs(lastEpoch) + ResourceMonitor.AFTER_CLOSE_MS + 200);
      readings = gauges.stop();
      if (scenario.isLive()) {
        WallClock.until(Epochs.closeMs(lastEpoch) + Epochs.LATE_REPORT_MS);
      }
      if (backlogs != null) {
        backlogReadings = backlogs.awaitFinished(lastEpoch, settings.progress());
      }
      collect(operators);
      if (settings.cleanUp()) {
        operators.cancelAll();
      }
    }
  }

  public Scorecard score() {
    settings.progress().accept("checking " + dues.size() + " answers");
    Outcome outcome =
        new Outcome(
            workload,
            LongUnaryOperator.identity(),
            DeviceSet.parse("0-" + (workload.switches() - 1))
                .minus(settings.dead())
                .minus(settings.lagging()),
            outage,
            SealTimes.ALL_TIMELY,
            firstEpoch,
            lastEpoch,
            submissions,
            admitMs,
            dues,
            Audit.of(workload, transcript, dues, settings.oracleTime()),
            readings,
            clients,
            streamMoves,
            failures);
    Figures figures = Figures.of(outcome);
    return new Scorecard(
        Scorecard.FORMAT,
        settings.title(),
        false,
        Runtime.getRuntime().availableProcessors() + " cores, Java " + Runtime.version().feature(),
        coordinators,
        Check.promises(outcome, figures),
        scenario.criteria(outcome, figures),
        figures,
        backlogReadings == null ? null : Backlogs.of(outcome, settings.lagging(), backlogReadings));
  }

  /** Submits the mix, and decides when measuring begins. */
  private List<Submission> seat(
      Operators operators, StandardMix mix, Supplier<Workload> onceSeated) {
    List<StandardMix.Entry> entries =
        mix.initial().stream().filter(e -> scenario.wantsWholeMix() || !e.isExample()).toList();
    long startNanos = System.nanoTime();
    List<Submission> seated = operators.submitAll(Submission.Purpose.MIX, entries);
    admitMs = (System.nanoTime() - startNanos) / 1e6;
    operators.follow(seated);
    if (settings.windows() > 0) {
      operators.follow(
          operators.submitAll(
              Submission.Purpose.MIX,
              WindowMix.queries(workload, settings.windows()).stream()
                  .map(query -> new StandardMix.Entry(entries.size(), 0, query))
                  .toList()));
    }
    workload = onceSeated.get();
    List<Submission> admitted = seated.stream().filter(Submission::isAdmitted).toList();
    long allStand =
        admitted.stream()
            .mapToLong(one -> requireNonNull(one.saved()).firstEpoch())
            .max()
            .orElse(WallClock.epoch() + 1);
    firstEpoch =
        workload.startEpoch() >= allStand
            ? workload.startEpoch()
            : allStand + settings.warmUpEpochs();
    settings
        .progress()
        .accept(
            "admitted %d of %d in %.1f s; measuring from epoch %d"
                .formatted(admitted.size(), seated.size(), admitMs / 1000, firstEpoch));
    return seated;
  }

  private void watch() throws InterruptedException {
    for (long epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
      WallClock.until(Epochs.closeMs(epoch));
      long done = epoch - firstEpoch + 1;
      if (done % 12 == 0) {
        settings.progress().accept(done + " of " + (lastEpoch - firstEpoch + 1) + " epochs");
      }
    }
  }

  private void collect(Operators operators) throws InterruptedException {
    submissions = operators.submissions();
    dues = transcript.awaitDues(operators.audience(), submissions, lastEpoch);
    failures = operators.failures();
    clients = operators.audience().clients();
    streamMoves = operators.audience().moves();
  }
}
