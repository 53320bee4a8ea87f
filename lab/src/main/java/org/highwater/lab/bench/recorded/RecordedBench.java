package org.highwater.lab.bench.recorded;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.backlog.BacklogWatch;
import org.highwater.lab.bench.Bench;
import org.highwater.lab.bench.drive.Operators;
import org.highwater.lab.bench.drive.Outage;
import org.highwater.lab.bench.drive.ProcessorTheft;
import org.highwater.lab.bench.drive.ResourceMonitor;
import org.highwater.lab.bench.drive.ResourceUsage;
import org.highwater.lab.bench.drive.Stalls;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.bench.scenario.RecordableScenario;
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
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.FleetDirectory;
import org.highwater.lab.launch.LabProcess;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.Roles;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.mix.WindowMix;
import org.highwater.lab.recording.FleetRecording;
import org.highwater.lab.recording.Playlist;
import org.highwater.lab.recording.SealDelays;
import org.highwater.lab.sites.Sites;
import org.highwater.lab.traffic.Workload;
import org.jspecify.annotations.Nullable;

/**
 * One run of a scenario whose reports are recorded. The coordinators, their TLS connections and the
 * clients are real. The queries are those that were admitted when the load was recorded, and they
 * do not churn. Use {@link #labSpec}, then {@link #drive}, and {@link #score} once the cluster has
 * stopped.
 */
public final class RecordedBench {
  /** The time for the oracle that stands for no limit. */
  public static final Duration UNTIL_ALL_ARE_COUNTED = Duration.ofDays(365);

  /** Where the players run. */
  private sealed interface Players {}

  /** They are started here, and every answer can be held to the whole recording. */
  private record Here(Recordings store, CoreAssignment cores) implements Players {}

  /** They are on a fleet's machines, which alone have the reports. */
  private record Elsewhere(Playlist playlist) implements Players {}

  private final Bench.Settings settings;
  private final RecordableScenario scenario;
  private final Players players;
  private final Load load;
  private final int watches;
  private final FleetRecording recording;
  private final Transcript transcript = new Transcript();
  private final SealDelays seals;
  private @Nullable Played played;
  private Outage outage = Outage.NONE;
  private @Nullable List<Entry.Backlog> backlogReadings;

  private record Played(
      Playlist playlist,
      long lastEpoch,
      List<Submission> submissions,
      double admitMs,
      List<ExpectedAnswer> dues,
      List<ResourceUsage> readings,
      Operators operators) {}

  /**
   * Makes the recording, unless the store has it.
   *
   * @param seals if they are rough, the coordinators also suffer a {@link ProcessorTheft}
   */
  public RecordedBench(
      Bench.Settings settings,
      Workload calm,
      double headroom,
      Roles roles,
      Recordings store,
      SealDelays seals)
      throws IOException {
    if (!(Scenario.named(settings.scenario()) instanceof RecordableScenario recordable)) {
      throw new IllegalArgumentException(
          settings.scenario() + " cannot be recorded: choose standard, spread, a storm or botnet");
    }
    this.settings = settings;
    this.seals = seals;
    scenario = recordable;
    List<Query> offered = new ArrayList<>(scenario.watchedQueries(calm));
    watches = offered.size();
    offered.addAll(StandardMix.queries(calm, settings.queries()));
    offered.addAll(WindowMix.queries(calm, settings.windows()));
    load =
        new Load(
            scenario.plantForRecording(calm, FleetRecording.EVENT_EPOCH), offered, headroom, roles);
    players = new Here(store, CoreAssignment.forThisProcess(roles));
    recording = store.of(load, settings.progress());
    // The coordinators need the memory that recording took.
    System.gc();
  }

  /** For the standard scenario on a fleet, whose players begin with that epoch. */
  public RecordedBench(
      Bench.Settings settings, FleetDirectory fleet, long firstEpoch, SealDelays seals)
      throws IOException {
    if (!settings.scenario().equals("standard") || settings.windows() > 0) {
      throw new IllegalArgumentException(
          "a fleet plays only the standard scenario, without windows");
    }
    this.settings = settings;
    this.seals = seals;
    scenario = (RecordableScenario) Scenario.named(settings.scenario());
    watches = 0;
    load = FleetRecorder.loadOf(fleet, settings.queries());
    recording = FleetRecorder.admitted(fleet);
    players = new Elsewhere(Playlist.calmFrom(firstEpoch));
  }

  /** Only for players that are started here. */
  public LabSpec labSpec(Path directory, Sites sites) {
    CoreAssignment cores = ((Here) players).cores();
    int switches = load.workload().switches();
    LabSpec spec =
        new LabSpec(
            directory,
            new SwitchTraffic.Recorded(
                recording.directory(), playlistFile(directory), switches, seals));
    for (int index = 0; index < cores.roles().count(); index++) {
      spec.pin("coordinator-" + index, cores.ofCoordinator(index));
    }
    String ofPlayers = cores.ofPlayers();
    IntStream.range(0, switches).forEach(id -> spec.pin("switch-" + id, ofPlayers));
    spec.pin(LabSpec.DELAY_LINE, ofPlayers);
    int processes =
        sites.count()
            * Math.ceilDiv(switches, sites.count() * SwitchTraffic.Recorded.SWITCHES_PER_PLAYER);
    return spec.switchesPerProcess(Math.ceilDiv(switches, processes));
  }

  public void drive(Cluster cluster, Stalls stalls) throws IOException, InterruptedException {
    if (players instanceof Here here) {
      Files.deleteIfExists(playlistFile(cluster.directory()));
      CoreAssignment.pinThisProcess(here.cores().ofPlayers());
    } else {
      cluster.awaitCoordinators();
    }
    try (Operators operators = new Operators(cluster.apis(), cluster.token());
        ResourceMonitor gauges = new ResourceMonitor(cluster, load.workload().switches());
        BacklogWatch backlogs = settings.watchBacklogs(cluster)) {
      long startNanos = System.nanoTime();
      List<Submission> submissions = submit(operators);
      double admitMs = (System.nanoTime() - startNanos) / 1e6;
      settings.progress().accept("submitted the queries in %.1f s".formatted(admitMs / 1e3));
      Playlist playlist =
          switch (players) {
            case Here _ -> startPlayers(cluster, submissions);
            case Elsewhere(Playlist fixed) -> requireInForce(submissions, fixed);
          };
      operators.follow(submissions);
      long lastEpoch;
      try (var theft =
          new ProcessorTheft(
              cluster,
              seals.isRough() && players instanceof Here ? cluster.coordinators() : List.of(),
              seals.seed())) {
        lastEpoch = playThrough(cluster, operators, playlist, theft, stalls);
      }
      List<ResourceUsage> readings = gauges.stop();
      if (backlogs != null) {
        backlogReadings = backlogs.awaitFinished(lastEpoch, settings.progress());
      }
      List<ExpectedAnswer> dues =
          transcript.awaitDues(operators.audience(), submissions, lastEpoch).stream()
              .filter(due -> due.epoch() >= playlist.firstEpoch())
              .toList();
      played = new Played(playlist, lastEpoch, submissions, admitMs, dues, readings, operators);
    }
  }

  public Scorecard score() throws IOException, InterruptedException {
    Played run = requireNonNull(played);
    settings.progress().accept("checking " + run.dues().size() + " answers");
    Audit audit;
    List<Check> extent = new ArrayList<>();
    if (players instanceof Here(Recordings store, CoreAssignment cores)) {
      CoreAssignment.pinThisProcess(cores.all());
      var check = new RecordingCheck(store, load, recording, run.playlist(), settings);
      audit = Audit.ofEveryAnswer(load.workload(), transcript, run.dues(), check::check);
      extent.add(check.extent());
    } else {
      audit =
          Audit.of(
              load.workload(),
              run.playlist()::recordedEpoch,
              transcript,
              run.dues(),
              settings.oracleTime());
    }
    Outcome outcome =
        new Outcome(
            load.workload(),
            run.playlist()::recordedEpoch,
            load.enrolled().minus(settings.dead()).minus(settings.lagging()).minus(seals.behind()),
            outage,
            seals::ms,
            run.playlist().firstEpoch() + settings.warmUpEpochs(),
            run.lastEpoch(),
            run.submissions(),
            run.admitMs(),
            run.dues(),
            audit,
            run.readings(),
            run.operators().audience().clients(),
            run.operators().audience().moves(),
            run.operators().failures());
    Figures figures = Figures.of(outcome);
    return new Scorecard(
        Scorecard.FORMAT,
        settings.title() + (seals.isRough() ? ", rough fleet" : ", smooth fleet"),
        true,
        Runtime.getRuntime().availableProcessors() + " cores, Java " + Runtime.version().feature(),
        load.members().size(),
        Stream.concat(Check.promises(outcome, figures).stream(), extent.stream()).toList(),
        scenario.recordedCriteria(outcome, figures),
        figures,
        backlogReadings == null ? null : Backlogs.of(outcome, settings.lagging(), backlogReadings));
  }

  /** In order, so that the queries get the numbers that they have in the recording. */
  private List<Submission> submit(Operators operators) throws IOException {
    JsonNode refusal =
        JsonNodeFactory.instance
            .objectNode()
            .put("detail", "It did not fit when the load was recorded.");
    List<Query> offered = load.offered();
    Queue<Submission> replies = new ArrayDeque<>();
    replies.addAll(operators.submitAll(Submission.Purpose.WATCH, recorded(offered, 0, watches)));
    replies.addAll(
        operators.submitAll(Submission.Purpose.MIX, recorded(offered, watches, offered.size())));
    List<Submission> submissions = new ArrayList<>();
    for (Query query : offered) {
      var purpose =
          submissions.size() < watches ? Submission.Purpose.WATCH : Submission.Purpose.MIX;
      int operator = submissions.size() % StandardMix.OPERATORS;
      Submission submission =
          recording.has(query)
              ? replies.remove()
              : new Submission(purpose, operator, query, Double.NaN, null, 422, refusal);
      if (recording.has(query) && !submission.isAdmitted()) {
        throw new IOException(
            "the cluster did not take the recorded query "
                + query.name()
                + ": "
                + submission.problem());
      }
      submissions.add(submission);
    }
    return submissions;
  }

  private List<StandardMix.Entry> recorded(List<Query> offered, int from, int to) {
    return IntStream.range(from, to)
        .filter(seat -> recording.has(offered.get(seat)))
        .mapToObj(
            seat -> new StandardMix.Entry(seat, seat % StandardMix.OPERATORS, offered.get(seat)))
        .toList();
  }

  private static Playlist requireInForce(List<Submission> submissions, Playlist playlist)
      throws IOException {
    if (firstEpochOfAll(submissions) > playlist.firstEpoch()) {
      throw new IOException(
          "the queries came into force after the epoch in which the players begin");
    }
    return playlist;
  }

  private static long firstEpochOfAll(List<Submission> submissions) {
    return submissions.stream()
        .filter(Submission::isAdmitted)
        .mapToLong(each -> requireNonNull(each.saved()).firstEpoch())
        .reduce(0, Math::max);
  }

  private Playlist startPlayers(Cluster cluster, List<Submission> submissions) throws IOException {
    settings.progress().accept("connecting " + load.workload().switches() + " switches");
    cluster.restart(
        cluster.switchProcesses().stream().map(LabProcess::name).toArray(String[]::new));
    cluster.awaitHealthy();
    long firstEpoch =
        Math.max(
            firstEpochOfAll(submissions),
            Epochs.at(System.currentTimeMillis() + Epochs.DEADLINE_MS) + 1);
    Playlist playlist =
        load.event()
            .map(
                event ->
                    new Playlist(
                        firstEpoch,
                        load.calmEpochs(),
                        firstEpoch + settings.warmUpEpochs() + 1,
                        event.epochs()))
            .orElse(new Playlist(firstEpoch, load.calmEpochs(), Playlist.NEVER, 0));
    playlist.write(playlistFile(cluster.directory()));
    settings.progress().accept("playing from epoch " + firstEpoch);
    return playlist;
  }

  /** Returns the last measured epoch, once its resources have been read. */
  private long playThrough(
      Cluster cluster, Operators operators, Playlist playlist, ProcessorTheft theft, Stalls stalls)
      throws IOException, InterruptedException {
    long firstEpoch = playlist.firstEpoch() + settings.warmUpEpochs();
    WallClock.until(Epochs.startMs(playlist.firstEpoch()) + Epochs.DEADLINE_MS);
    for (LabProcess player : cluster.switchProcesses()) {
      if (players instanceof Here && cluster.handle(player.name()).isEmpty()) {
        throw new IOException("a player has stopped: see " + player.log());
      }
    }
    long lastEpoch = firstEpoch + settings.epochs() - 1;
    if (load.event().isPresent()) {
      firstEpoch = playlist.eventEpoch();
      lastEpoch =
          Math.max(
              lastEpoch,
              firstEpoch + scenario.lastEpochNeeded(load.workload()) - FleetRecording.EVENT_EPOCH);
    }
    if (settings.fault() != null) {
      outage =
          settings
              .fault()
              .strike(
                  cluster, operators.client(), firstEpoch, settings.epochs(), settings.progress());
      lastEpoch = Math.max(lastEpoch, outage.watchedThroughEpoch());
    }
    stalls.strike(cluster, operators.client(), theft, firstEpoch, lastEpoch, settings.progress());
    WallClock.until(Epochs.closeMs(lastEpoch) + ResourceMonitor.AFTER_CLOSE_MS + 200);
    return lastEpoch;
  }

  private static Path playlistFile(Path labDirectory) {
    return labDirectory.resolve("playlist");
  }
}
