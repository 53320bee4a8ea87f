package org.highwater.coordinator.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.founding.BackupFile;
import org.highwater.coordinator.history.Backfill;
import org.highwater.coordinator.history.HistoryBudget;
import org.highwater.coordinator.history.RollUps;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.SavedPane;
import org.highwater.core.answer.StoredKey;
import org.highwater.core.history.HistoryCost;
import org.highwater.core.history.Point;
import org.highwater.core.history.Resolution;
import org.highwater.core.json.QueryJson;
import org.highwater.core.json.SeriesJson;
import org.highwater.core.json.SeriesTable;
import org.highwater.core.query.Measure;
import org.highwater.core.query.QueryIds;
import org.highwater.core.time.Epochs;
import org.highwater.state.history.HistoryState;
import org.highwater.state.history.StepFiles;
import org.highwater.state.history.UnwrittenSteps;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Command;
import org.highwater.state.message.HistoryPage;
import org.highwater.state.message.RolledMinute;
import org.highwater.state.message.StepId;
import org.highwater.state.message.StoredStep;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.message.Pane;
import org.highwater.wire.message.PaneCounts;
import org.highwater.wire.message.PaneKey;
import org.highwater.wire.message.PaneTerms;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Series through the API, from panes whose counts are exact and whose floor is 10. */
class SeriesTest extends TwoNodes {
  private static final String KEPT =
      """
      {"key": ["dst_port"], "measure": "bytes", "threshold": {"absolute": 1e9}, "epsilon": 0.2,
       "keep_days": 50}""";
  private static final int FLOOR = 10;
  private static final long MINUTE_MS = 60_000;
  private static final long DAY_MS = 86_400_000;

  private final SplittableRandom runIds = new SplittableRandom(1);

  /** By epoch and port. */
  private final TreeMap<Long, Map<Integer, Long>> played = new TreeMap<>();

  private String id;
  private LongFunction<Map<Integer, Long>> traffic = SeriesTest::trafficIn;
  private IntFunction<Object> keyOf = port -> port;
  private long diskBytes = 1L << 40;
  private long storedBytes;
  private BiConsumer<Long, RuntimeException> whenARollUpFails =
      (_, failure) -> {
        throw failure;
      };
  private long startMs;

  @BeforeEach
  void submit() {
    startMs = fleet.nowMs;
    Node.Response saved = a.send(Node.ADMIN, "POST", "/v1/queries", KEPT);
    assertThat(saved.json().at("/query/keep_days").asInt()).as("%s", saved.json()).isEqualTo(50);
    assertThat(saved.json().at("/cost/history").asLong()).isPositive();
    id = saved.text("id");
  }

  /** Port 1 is steady, 2 rises, 3 comes in one epoch of seven, and 4 stays under the floor. */
  private static Map<Integer, Long> trafficIn(long epoch) {
    return Map.of(1, 1_000L, 2, 20 + epoch % 720, 3, epoch % 7 == 0 ? 5_000L : 0, 4, 9L);
  }

  /** Lets so many epochs pass, and answers each that the query is owed an answer for. */
  private void play(Node node, int epochs) {
    long number = QueryIds.number(id).orElseThrow();
    for (int i = 0; i < epochs; i++) {
      fleet.nowMs += Epochs.LENGTH_MS;
      long epoch = node.backend.state().firstUnpublishedEpoch(number);
      if (epoch < Epochs.at(fleet.nowMs)
          && node.backend
              .state()
              .queries()
              .find(number)
              .orElseThrow()
              .planned()
              .isActiveIn(epoch)) {
        int version =
            node.backend.state().queries().find(number).orElseThrow().at(epoch).queryVersion();
        played.put(epoch, traffic.apply(epoch));
        node.publish(List.of(answer(number, version, epoch, 0, "0-13", Map.of(1, 77L))));
        node.publish(List.of(answer(number, version, epoch, 1, "0-14", played.get(epoch))));
      }
      node.periodicCommands.run();
      for (Optional<Command.Builder> due = due(node); due.isPresent(); due = due(node)) {
        node.log().append(due.get().build().toByteArray(), Duration.ZERO).join();
        for (RolledMinute minute : due.get().getRollUp().getMinutesList()) {
          minute
              .getStepsList()
              .forEach(step -> storedBytes += StepFiles.bytesOf(step.getContent()));
        }
      }
    }
  }

  private Optional<Command.Builder> due(Node node) {
    ClusterState state = node.backend.state();
    return RollUps.due(
        state,
        runIds::nextLong,
        new HistoryBudget(diskBytes, state, Map.of(QueryIds.number(id).orElseThrow(), storedBytes)),
        whenARollUpFails);
  }

  private Answer answer(
      long query,
      int version,
      long epoch,
      int revision,
      String switches,
      Map<Integer, Long> ports) {
    DeviceSet contributors = DeviceSet.parse(switches);
    DeviceSet missing = DeviceSet.parse("0-15").minus(contributors);
    PaneCounts.Builder counts = PaneCounts.newBuilder().setFloor(FLOOR);
    ports.forEach(
        (port, bytes) -> {
          if (bytes > FLOOR) {
            counts.addKeys(
                PaneKey.newBuilder()
                    .setText(StoredKey.write(List.of(keyOf.apply(port))))
                    .setAmount(bytes));
          }
        });
    ErrorSummary declared = new ErrorSummary();
    declared.add(new Summary(1 << 20, 0, 0, 0, 0), 0, 1);
    Pane pane =
        Pane.newBuilder()
            .setTerms(PaneTerms.newBuilder().setQueryVersion(version))
            .setDeclared(declared.toBytes())
            .setCounts(counts.build().toByteString())
            .setFloor(FLOOR)
            .setMissingSwitches(missing.size())
            .build();
    return new Answer(
            query,
            epoch,
            revision,
            Answer.Status.OK,
            null,
            Epochs.closeMs(epoch),
            false,
            contributors,
            missing,
            null,
            1e9,
            0.1,
            1e-6,
            List.of())
        .withPane(
            new SavedPane(pane.toByteArray(), List.of()),
            null,
            new Answer.Traffic(1, 1),
            DeviceSet.EMPTY);
  }

  private String range(int stepSeconds) {
    return "?from_ms="
        + startMs
        + "&to_ms="
        + (startMs + 9 * DAY_MS)
        + "&step_seconds="
        + stepSeconds;
  }

  private Node.Response series(Node node, int stepSeconds, String more) {
    return node.get("/v1/queries/" + id + "/series" + range(stepSeconds) + more);
  }

  private List<Point> points(Node node, int stepSeconds) {
    Node.Response reply = series(node, stepSeconds, "");
    assertThat(reply.status()).as("%s", reply.json()).isEqualTo(200);
    return SeriesJson.parsePoints(reply.json());
  }

  /** Returns how many epochs the points cover. */
  private int assertExact(List<Point> points, int stepSeconds) {
    for (Point point : points) {
      Map<Long, Map<Integer, Long>> epochs =
          played.subMap(
              Epochs.at(point.startMs()), Epochs.at(point.startMs() + 1000L * stepSeconds));
      assertThat(point.startMs() % (1000L * stepSeconds)).isZero();
      assertThat(point.epochs()).isEqualTo(epochs.size());
      assertThat(point.gaps()).isEqualTo(epochs.size());
      assertThat(point.unlistedUpper()).isEqualTo((double) FLOOR * epochs.size());
      Map<Object, List<Double>> wanted = new HashMap<>();
      for (int port = 1; port <= 3; port++) {
        int each = port;
        double sum = epochs.values().stream().mapToLong(ports -> ports.get(each)).sum();
        long absent = epochs.values().stream().filter(ports -> ports.get(each) == 0).count();
        if (sum > 0) {
          wanted.put(port, List.of(sum, sum + FLOOR * absent));
        }
      }
      Map<Object, List<Double>> listed = new HashMap<>();
      point
          .keys()
          .forEach(key -> listed.put(key.key().getFirst(), List.of(key.lower(), key.upper())));
      assertThat(listed).isEqualTo(wanted);
    }
    return points.stream().mapToInt(Point::epochs).sum();
  }

  @Test
  void stepsOfEveryLengthAddUpTheLastRevisionsAcrossAnEditAndOutlastACancel() {
    play(a, 400);
    assertThat(a.send(Node.ADMIN, "PATCH", "/v1/queries/" + id, "{\"delta\": 1e-5}").status())
        .isEqualTo(200);
    play(a, 430);
    assertThat(points(b, 3_600)).hasSize(1);
    assertThat(points(b, 3_600).getFirst().delta()).isBetween(1.09e-5, 1.11e-5);
    List<Point> before = points(a, 300);

    a.send(Node.ADMIN, "DELETE", "/v1/queries/" + id, null);
    play(a, 60);

    assertThat(a.get("/v1/queries/" + id).status()).isEqualTo(410);
    assertThat(points(b, 300)).startsWith(before.toArray(Point[]::new));
    for (int step : List.of(60, 120, 300, 600, 3_600, 7_200)) {
      assertThat(assertExact(points(b, step), step))
          .as("in steps of %d s", step)
          .isEqualTo(played.size());
      assertThat(series(a, step, "").raw().body()).isEqualTo(series(b, step, "").raw().body());
    }
  }

  @Test
  void aPointWaitsUntilItsEpochsCanGetNoMoreRevisions() {
    fleet.heldEpoch = Epochs.at(startMs) + 11;
    play(a, 60);
    assertThat(points(a, 60)).isEmpty();
    fleet.heldEpoch = Long.MAX_VALUE;
    play(a, 30);
    assertThat(assertExact(points(a, 60), 60)).isGreaterThan(60);
  }

  @Test
  void topKeyAndCsvKeepThePointsOwnBound() {
    play(a, 40);
    Point whole = points(a, 60).getFirst();
    Point top = SeriesJson.parsePoints(series(a, 60, "&top=1").json()).getFirst();
    Point one = SeriesJson.parsePoints(series(a, 60, "&key=2").json()).getFirst();
    assertThat(series(a, 60, "&top=1").json().at("/omitted_upper/0").asDouble())
        .isEqualTo(whole.keys().get(1).upper());
    assertThat(top.keys()).containsExactly(whole.keys().getFirst());
    assertThat(one.keys()).containsExactly(whole.keys().getLast());
    assertThat(List.of(top.unlistedUpper(), one.unlistedUpper()))
        .containsOnly(whole.unlistedUpper());
    assertThat(series(a, 60, "&key=1&format=csv").raw().body().lines().toList())
        .contains(
            "2027-01-15T08:01:00Z,1800000060000,12,12,120,1,12000,12000,12000,1600,1600,1600");
  }

  @Test
  void aPercentileOfRatesDoesNotTakeAPartialStepForAWholeOne() {
    play(a, 130);
    List<Point> points = points(a, 300);
    assertThat(points.getFirst().epochs()).isLessThan(60);
    JsonNode json = b.get("/v1/queries/" + id + "/percentile" + range(300) + "&p=1&key=1").json();
    assertThat(json.path("partial_points").asInt()).isOne();
    assertThat(json.at("/keys/0/lower").asLong()).isEqualTo(1_000L * points.getFirst().epochs());
    assertThat(json.at("/keys/0/rate_lower").asDouble()).isEqualTo(1_600);
    assertThat(json.at("/keys/0/rate_upper").asDouble())
        .isEqualTo(8 * json.at("/keys/0/upper").asDouble() / (5 * points.getFirst().epochs()));
    List<List<Object>> table = SeriesTable.of(SeriesJson.parsePercentile(json), Measure.Kind.BYTES);
    assertThat(table.getLast().get(table.getFirst().indexOf("rate_lower"))).isEqualTo("1600");
  }

  @ParameterizedTest
  @CsvSource({"0.001", "10", "50", "70", "95", "100"})
  void aPercentileIsAsNarrowAsTheSeriesShows(String percent) {
    play(a, 130);
    List<Point> points = points(a, 60);
    assertThat(points).hasSize(10);
    int rank = Math.max(1, (int) Math.ceil(Double.parseDouble(percent) / 10));
    JsonNode json = b.get("/v1/queries/" + id + "/percentile" + range(60) + "&p=" + percent).json();
    assertThat(json.path("points").asInt()).isEqualTo(10);
    assertThat(json.path("gaps").asLong()).isEqualTo(points.stream().mapToLong(Point::gaps).sum());
    assertThat(SeriesJson.parsePercentile(json).keys())
        .hasSize(3)
        .allSatisfy(
            key -> {
              List<Answer.ListedKey> all =
                  points.stream()
                      .flatMap(point -> point.keys().stream())
                      .filter(each -> each.key().equals(key.key()))
                      .toList();
              assertThat(key.lower())
                  .isEqualTo(
                      all.stream().map(Answer.ListedKey::lower).sorted().toList().get(rank - 1));
              assertThat(key.upper())
                  .isEqualTo(
                      all.stream().map(Answer.ListedKey::upper).sorted().toList().get(rank - 1));
            });
  }

  @ParameterizedTest
  @CsvSource({
    "series, 0, 90, '', 400, step_seconds",
    "series, 0, 0, '', 400, step_seconds",
    "series, 2, 60, '', 200, ''",
    "series, 3, 60, '', 400, step_seconds",
    "series, 40, 300, '', 200, ''",
    "series, 41, 300, '', 400, step_seconds",
    "series, 50, 3600, '', 200, ''",
    "series, 51, 3600, '', 410, from_ms",
    "series, -1, 60, '', 400, to_ms",
    "series, 0, 999999999999999960, '', 200, ''",
    "series, 0, 60, &key=http, 400, key",
    "series, 0, 60, &top=0, 400, top",
    "series, 0, 60, &format=xml, 400, format",
    "series, 0, 60, &p=95, 400, p",
    "percentile, 0, 60, &p=0, 400, p",
    "percentile, 0, 60, &p=100.01, 400, p",
    "percentile, 0, 60, &p=NaN, 400, p",
    "percentile, 0, 60, &p=99.9, 200, ''",
  })
  void aBadRangeStepOrKeyIsNamed(
      String what, int daysAgo, long step, String more, int status, String field) {
    Node.Response reply =
        a.get(
            "/v1/queries/%s/%s?from_ms=%d&to_ms=%d&step_seconds=%d%s"
                .formatted(id, what, fleet.nowMs - daysAgo * DAY_MS, fleet.nowMs, step, more));
    assertThat(reply.status()).as("%s", reply.json()).isEqualTo(status);
    assertThat(reply.text("field")).isEqualTo(field);
  }

  @Test
  void onlyASumWithoutAWindowIsKeptAndNoEditChangesThat() {
    for (String query :
        List.of(
            KEPT.replace("50", "0"),
            KEPT.replace("50", "401"),
            KEPT.replace("50", "1.5"),
            KEPT.replace("50", "1, \"window_seconds\": 10"),
            KEPT.replace("\"bytes\"", "{\"distinct\": [\"src_ip\"]}"))) {
      assertThat(a.send(Node.ADMIN, "POST", "/v1/queries", query).text("field"))
          .isEqualTo("keep_days");
    }
    assertThat(a.send(Node.ADMIN, "PATCH", "/v1/queries/" + id, "{\"keep_days\": 9}").status())
        .isEqualTo(400);
    id = a.submit().text("id");
    assertThat(series(a, 60, "").text("field")).isEqualTo("keep_days");
    id = "q-999";
    assertThat(series(a, 60, "").status()).isEqualTo(404);
  }

  @Test
  void aCoordinatorThatLacksAStepSays503UntilItHasCopiedIt() throws IOException {
    play(a, 90);
    List<Point> whole = points(b, 60);
    StepFiles files = b.backend.history().files();
    files.writeWaiting();
    for (Path file : DurableFiles.tree(directory.resolve("b-history"))) {
      if (Files.isRegularFile(file)) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[5] ^= 1;
        Files.write(file, bytes);
      }
    }
    assertThat(series(b, 60, "").status()).isEqualTo(503);
    assertThat(b.get("/v1/queries/" + id + "/percentile" + range(60)).status()).isEqualTo(503);
    startMs += MINUTE_MS;
    assertThat(points(b, 60))
        .as("the steps after the damage")
        .isEqualTo(whole.subList(1, whole.size()));
    startMs -= MINUTE_MS;

    Backfill other = new Backfill(a.backend.history().files(), List::of);
    Backfill own = new Backfill(files, () -> List.of(other::answer));
    long nowMinute = b.backend.history().nowMinute();
    own.checkAll(b.backend.state().history(), nowMinute);
    while (own.checkNext(b.backend.state().history(), nowMinute).isPresent()) {
      assertThat(own.lackingFiles()).isZero();
    }
    assertThat(points(b, 60)).isEqualTo(whole);
  }

  @Test
  void anEmptiedCoordinatorIsNotReadyUntilItHasCopiedTheSeries() throws Exception {
    emptyTheSecondDisk();
    assertThat(b.get("/readyz").status()).isEqualTo(503);
    await(() -> b.backend.history().lackingFiles() > 0);
    assertThat(b.get("/readyz").text("detail")).contains("copying history");

    b.log().others = new Backfill(a.backend.history().files(), List::of)::answer;
    await(() -> b.get("/readyz").status() == 200);
    b.log().others = null;

    assertThat(points(b, 60)).isEqualTo(points(a, 60));
    assertThat(points(b, 300)).isNotEmpty().isEqualTo(points(a, 300));
  }

  @Test
  void stepsThatEveryDiskHasLostKeepNoCoordinatorFromBeingReady() throws Exception {
    b.log().others = _ -> new byte[0];
    emptyTheSecondDisk();
    await(() -> b.get("/readyz").status() == 200);
    assertThat(series(b, 60, "").status()).isEqualTo(503);
  }

  /** Y-1. */
  @Test
  void stepsThatAreKnownToBeLostAreNotAwaitedFromACoordinatorThatIsDown() throws IOException {
    play(a, 90);
    Backfill.Peer lacking = _ -> new byte[0];
    Backfill.Peer down =
        _ -> {
          throw new IOException("down");
        };
    assertThat(startOn("disk", lacking, down).owedFiles()).isPositive();
    assertThat(startOn("disk", lacking, lacking).owedFiles()).isZero();

    Backfill restarted = startOn("disk", lacking, down);
    assertThat(restarted.owedFiles()).isZero();
    assertThat(restarted.lackingFiles()).isPositive();
    assertThat(startOn("emptied", restarted::answer, down).owedFiles()).isZero();

    play(a, 24);
    assertThat(startOn("disk", lacking, down).owedFiles()).as("with later steps").isPositive();

    Backfill found = new Backfill(a.backend.history().files(), List::of);
    assertThat(startOn("disk", found::answer, down).lackingFiles()).isZero();
    assertThat(DurableFiles.tree(directory.resolve("disk")))
        .noneMatch(file -> file.toString().endsWith(".lost"));
  }

  /** As a coordinator that has started on that disk, and asked those peers once for each file. */
  private Backfill startOn(String disk, Backfill.Peer... peers) throws IOException {
    StepFiles files = new StepFiles(directory.resolve(disk), new UnwrittenSteps());
    Backfill backfill = new Backfill(files, () -> List.of(peers));
    HistoryState history = a.backend.state().history();
    long nowMinute = a.backend.history().nowMinute();
    backfill.catchUp(history, nowMinute);
    while (backfill.uncheckedFiles() > 0) {
      backfill.checkNext(history, nowMinute);
    }
    return backfill;
  }

  @Test
  void aRestartWaitsOnlyForTheFilesBesideAGap() throws IOException {
    StepFiles files = new StepFiles(directory.resolve("files"), new UnwrittenSteps());
    List<StepId> all =
        IntStream.range(0, 12)
            .mapToObj(i -> StepId.newBuilder().setMinute(64L * i).build())
            .toList();
    files.write(
        all.stream()
            .filter(id -> !id.equals(all.get(5)))
            .map(id -> StoredStep.newBuilder().setId(id).build())
            .toList());
    assertThat(IntStream.range(0, 12).filter(i -> files.isAtAGap(all.get(i))))
        .containsExactly(0, 3, 4, 5, 6, 10, 11);
  }

  /** It is left with the leader's snapshot, as after a start on an empty disk. */
  private void emptyTheSecondDisk() throws IOException {
    play(a, 90);
    b.log().applyAll();
    a.backend.history().files().writeWaiting();
    b.backend.history().files().writeWaiting();
    assertThat(b.get("/readyz").status()).isEqualTo(200);
    // In one step, since the running coordinator removes a folder that it finds empty.
    Files.move(directory.resolve("b-history"), directory.resolve("b-history-lost"));
    a.backend.state().saveTo(directory.resolve("snapshot"));
    b.backend.state().loadFrom(directory.resolve("snapshot"));
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }

  @Test
  void aSnapshotHoldsTheStepsThatAreNotYetInFiles() throws IOException {
    a.backend.history().close();
    play(a, 40);
    a.backend.state().saveTo(directory.resolve("snapshot"));
    UnwrittenSteps loaded = new UnwrittenSteps();
    loaded.loadFrom(directory.resolve("snapshot"));
    assertThat(loaded.all()).isNotEmpty().isEqualTo(a.backend.state().unwrittenSteps().all());

    b.backend.state().loadFrom(directory.resolve("snapshot"));
    assertThat(b.backend.state().history().save()).isEqualTo(a.backend.state().history().save());
  }

  @Test
  void aForcedStartKeepsTheSeriesAndGoesOnAfterTheLostEpochs() {
    play(a, 100);
    List<Point> before = points(a, 60);
    a.found();
    fleet.nowMs += 20 * MINUTE_MS;
    a.beginAt(fleet.nowMs);
    play(a, 480);

    assertThat(points(a, 60)).startsWith(before.toArray(Point[]::new));
    assertExact(points(a, 60), 60);
    assertExact(points(a, 300), 300);
    assertThat(assertExact(points(a, 3_600), 3_600)).isBetween(450, 490);
  }

  @Test
  void aBackupBringsTheSeriesIntoANewCluster() throws IOException {
    play(a, 100);
    List<Point> before = points(a, 60);
    String backup = a.get("/v1/backup").raw().body();
    List<JsonNode> pages = pagesOf(a);
    played.tailMap(Epochs.at(before.getLast().startMs() + MINUTE_MS)).clear();

    try (Node fresh = new Node(directory.resolve("fresh"), "a", new ArrayList<>(), fleet, PLAIN)) {
      String first = pages.getFirst().toString();
      assertThat(fresh.send(Node.ADMIN, "POST", "/v1/restore/history", first).status())
          .isEqualTo(409);
      assertThat(fresh.send(Node.ADMIN, "POST", "/v1/restore", backup).status()).isEqualTo(200);
      play(fresh, 30);
      assertThat(
              fresh
                  .send(
                      Node.ADMIN,
                      "POST",
                      "/v1/restore/history",
                      first.replace("\"data\":\"", "\"data\":\"A"))
                  .status())
          .isEqualTo(400);
      fresh.send(Node.ADMIN, "POST", "/v1/restore/history", first);
      assertThat(series(fresh, 60, "").status()).isEqualTo(503);
      for (JsonNode page : pages) {
        assertThat(fresh.send(Node.ADMIN, "POST", "/v1/restore/history", page.toString()).status())
            .isEqualTo(200);
      }
      play(fresh, 620);

      assertThat(points(fresh, 60)).startsWith(before.toArray(Point[]::new));
      assertExact(points(fresh, 300), 300);
      assertThat(assertExact(points(fresh, 3_600), 3_600)).isGreaterThan(690);
    }
  }

  private List<JsonNode> pagesOf(Node node) {
    List<JsonNode> pages = new ArrayList<>(List.of(node.get("/v1/backup/history").json()));
    while (pages.getLast().hasNonNull("next")) {
      pages.add(
          node.get("/v1/backup/history?after=" + pages.getLast().path("next").asText()).json());
    }
    return pages;
  }

  /** Returns the reply to the last page. */
  private static Node.Response load(Node node, List<JsonNode> pages) {
    return pages.stream()
        .map(page -> node.send(Node.ADMIN, "POST", "/v1/restore/history", page.toString()))
        .toList()
        .getLast();
  }

  private Node restored(String backup) throws IOException {
    Node fresh = new Node(directory.resolve("fresh"), "a", new ArrayList<>(), fleet, PLAIN);
    fresh.log().leader = "another";
    assertThat(fresh.send(Node.ADMIN, "POST", "/v1/restore", backup).status()).isEqualTo(200);
    return fresh;
  }

  @Test
  void aRestoredClusterAwaitsItsSeriesUntilAHistoryThatIsNewEnoughIsLoaded() throws IOException {
    play(a, 50);
    List<JsonNode> older = pagesOf(a);
    play(a, 50);
    String backup = a.get("/v1/backup").raw().body();
    List<JsonNode> newer = pagesOf(a);
    List<Point> before = points(a, 60);

    try (Node fresh = restored(backup)) {
      assertThat(series(fresh, 60, "").status()).isEqualTo(503);
      assertThat(fresh.get("/v1/backup/history").number("lacking")).isOne();
      assertThat(fresh.get("/v1/status").json().path("troubles").toString())
          .contains("restore-history");

      assertThat(load(fresh, older).number("awaited")).isOne();
      assertThat(series(fresh, 60, "").status()).isEqualTo(503);
      assertThat(load(fresh, newer.subList(0, 1)).number("awaited")).as("if it stops here").isOne();
      Node.Response last = load(fresh, newer);
      load(fresh, older);

      assertThat(List.of(last.number("awaited"), last.number("refused"))).containsOnly(0L);
      assertThat(points(fresh, 60)).isEqualTo(before);
      assertThat(fresh.backend.state().history().awaited()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQueryThatOnlyHasTheNumberOfASeriesDoesNotGetIt(boolean namesItsQuery) throws IOException {
    play(a, 50);
    String backup = a.get("/v1/backup").raw().body();
    List<JsonNode> pages = pagesOf(a);
    if (!namesItsQuery) {
      HistoryPage.Builder first = HistoryPage.newBuilder();
      String data =
          Base64.getEncoder()
              .encodeToString(
                  first.addAllSeries(a.backend.state().history().save()).build().toByteArray());
      ((ObjectNode) pages.getFirst()).put("data", data).put("sha256", Secrets.sha256(data));
    }

    try (Node other = new Node(directory.resolve("other"), "a", new ArrayList<>(), fleet, PLAIN)) {
      assertThat(other.send(Node.ADMIN, "POST", "/v1/queries", KEPT).text("id")).isEqualTo(id);
      assertThat(load(other, pages.subList(0, 1)).text("detail")).contains("another query");
      assertThat(other.backend.state().history().all()).isEmpty();
    }
    try (Node fresh = restored(backup)) {
      load(fresh, pages);
      assertThat(points(fresh, 60)).isNotEmpty().isEqualTo(points(a, 60));
    }
  }

  /** Returns the second coordinator's first file of minutes, once the steps are in files. */
  private Path fileOfTheSecond() throws IOException, InterruptedException {
    play(a, 50);
    b.log().applyAll();
    a.backend.history().files().writeWaiting();
    b.backend.history().files().writeWaiting();
    await(() -> b.backend.history().uncheckedFiles() == 0);
    return DurableFiles.tree(directory.resolve("b-history")).stream()
        .filter(file -> file.getFileName().toString().startsWith("0-"))
        .sorted()
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupLacksAStepOnlyOnceTheOthersHaveBeenAskedForIt(boolean anotherHasIt) throws Exception {
    Path file = fileOfTheSecond();
    b.log().others =
        anotherHasIt
            ? new Backfill(a.backend.history().files(), List::of)::answer
            : _ -> new byte[0];
    byte[] bytes = Files.readAllBytes(file);
    bytes[5] ^= 1;
    Files.write(file, bytes);

    String path = "/v1/backup/history?after=0.0.0.0";
    Node.Response page = b.get(path);
    for (; page.status() == 503; page = b.get(path)) {
      Thread.sleep(20);
    }
    assertThat(page.number("lacking")).isEqualTo(anotherHasIt ? 0 : 1);
  }

  @Test
  void aFileThatCannotBeReadGivesWayOnlyToAWholeCopy() throws Exception {
    Path file = fileOfTheSecond();
    b.backend.history().close();
    Files.delete(file);
    Files.createSymbolicLink(file, file);
    assertThat(series(b, 60, "").status()).isEqualTo(503);
    HistoryState history = b.backend.state().history();
    long nowMinute = b.backend.history().nowMinute();
    List<Backfill.Peer> peers = new ArrayList<>();
    Backfill own = new Backfill(b.backend.history().files(), () -> peers);

    own.retry();
    assertThatIOException().isThrownBy(() -> own.checkNext(history, nowMinute));
    assertThat(file).isSymbolicLink();

    peers.add(new Backfill(a.backend.history().files(), List::of)::answer);
    own.retry();
    own.checkNext(history, nowMinute);
    assertThat(own.lackingFiles()).isZero();
    assertThat(points(b, 60)).isNotEmpty().isEqualTo(points(a, 60));
  }

  @ParameterizedTest(name = "it is of 0.2.0: {0}")
  @ValueSource(booleans = {true, false})
  void theSeriesOfABackupFromBeforeFinalizeAreAwaitedUntilTheyAreLoaded(boolean namesNone)
      throws IOException {
    try (Node old = beforeFinalize("old");
        Node fresh = beforeFinalize("fresh")) {
      fresh.log().leader = "another";
      id = old.send(Node.ADMIN, "POST", "/v1/queries", KEPT).text("id");
      play(old, 50);
      Backup.Builder backup = old.backend.state().backup().toBuilder();
      if (namesNone) {
        backup.clearSeries().clearNamesSeries();
      }
      String file = BackupFile.document(backup.build()).toString();
      assertThat(fresh.send(Node.ADMIN, "POST", "/v1/restore", file).number("series")).isOne();
      assertThat(series(fresh, 60, "").status()).isEqualTo(503);

      assertThat(load(fresh, pagesOf(old)).number("awaited")).isZero();
      assertThat(points(fresh, 60)).isNotEmpty().isEqualTo(points(old, 60));
    }
  }

  @Test
  void aLostHistoryCanBeGivenUp() throws IOException {
    play(a, 50);
    try (Node fresh = restored(a.get("/v1/backup").raw().body())) {
      fresh.send(Node.ADMIN, "POST", "/v1/restore/history", "{\"give_up\": true}");

      assertThat(points(fresh, 60)).isEmpty();
      assertThat(fresh.get("/v1/backup/history").number("lacking")).isZero();
    }
  }

  @Test
  @Tag("slow")
  void aPageIsNotAcknowledgedUntilItIsInAMajoritysFiles() throws IOException {
    play(a, 50);
    String backup = a.get("/v1/backup").raw().body();
    List<JsonNode> pages = pagesOf(a);
    try (Node fresh = restored(backup)) {
      Path blocked = Files.createFile(directory.resolve("fresh/a-history"));
      assertThat(load(fresh, pages).status()).isEqualTo(503);

      Files.delete(blocked);
      assertThat(load(fresh, pages).status()).isEqualTo(200);
      assertThat(fresh.backend.state().unwrittenSteps().all()).isEmpty();
    }
  }

  private static Map<Integer, Long> steady(int ports) {
    return IntStream.range(0, ports)
        .boxed()
        .collect(Collectors.toMap(port -> port, port -> 1_000L + port));
  }

  /** Leaves the roll-ups to this test, and lets the time pass until a minute is about to begin. */
  private void playUpToAMinute() {
    a.backend.history().close();
    play(a, 12);
    played.clear();
    startMs = fleet.nowMs;
  }

  @ParameterizedTest
  @Tag("slow")
  @ValueSource(strings = {"{\"name\": \"n%d\"}", "{\"delta\": %de-6}"})
  void editsCostAStepNoneOfItsKeys(String edit) {
    playUpToAMinute();
    traffic = _ -> steady(14_000);
    for (int version = 2; version < 6; version++) {
      play(a, 2);
      a.send(Node.ADMIN, "PATCH", "/v1/queries/" + id, edit.formatted(version));
    }
    play(a, 4);
    traffic = SeriesTest::trafficIn;
    play(a, 14);

    Point point = points(a, 60).getFirst();
    assertThat(point.keys().size()).isEqualTo(14_000);
    assertThat(point.unlistedUpper()).isLessThanOrEqualTo(2.0 * FLOOR * 12);
  }

  @Test
  @Tag("slow")
  void aStepWithLongKeysIsCutToFitTheLogAndItsBoundsStayTrue() {
    playUpToAMinute();
    keyOf =
        number ->
            new SplittableRandom(number)
                .longs(60)
                .mapToObj(Long::toHexString)
                .collect(Collectors.joining());
    long first = Epochs.at(fleet.nowMs);
    traffic =
        epoch ->
            epoch < first || epoch >= first + 12
                ? Map.of()
                : IntStream.range(0, 2_000)
                    .map(at -> (int) (epoch - first) * 2_000 + at)
                    .boxed()
                    .collect(Collectors.toMap(key -> key, key -> 1_000L + key));
    play(a, 40);

    List<Point> points = points(a, 60);
    assertThat(points).hasSizeGreaterThan(1);
    int listed = points.getFirst().keys().size();
    assertThat(listed).isBetween(5_000, 23_999);
    assertThat(points.getFirst().unlistedUpper()).isGreaterThanOrEqualTo(1_000 + 23_999 - listed);
  }

  @Test
  @Tag("slow")
  void seriesStayWithinTheirBudgetWhateverTheTraffic() {
    playUpToAMinute();
    long reserved = a.get("/v1/queries/" + id).json().at("/cost/history").asLong();
    diskBytes = reserved + 20_000;
    Map<Integer, Long> ports = new HashMap<>();
    new SplittableRandom(1)
        .longs(10_000, 1_000, 1 << 20)
        .forEach(bytes -> ports.put(ports.size(), bytes));
    traffic = _ -> ports;
    play(a, 60);

    long share = reserved / HistoryCost.steps(QueryJson.parse(KEPT.getBytes(UTF_8)));
    assertThat(storedBytes).isBetween(20_000L, 20_000 + 7 * share);
    Point point = points(a, 60).get(2);
    point.keys().forEach(key -> ports.remove((Integer) key.key().getFirst()));
    assertThat(point.keys()).isNotEmpty();
    assertThat(point.unlistedUpper())
        .isGreaterThanOrEqualTo(12.0 * Collections.max(ports.values()));
  }

  @Test
  void aSeriesAndItsPercentileNameAnEditOfTheFilterButNoOther() {
    play(a, 40);
    edit("{\"name\": \"ports\"}");
    assertThat(series(a, 60, "").json().has("filter_edits")).isFalse();

    long editedMs = Epochs.startMs(edit("{\"filter\": {\"proto\": [17]}}").number("from_epoch"));
    String percentile = "/v1/queries/%s/percentile?step_seconds=60&from_ms=%d&to_ms=%d";
    for (String path :
        List.of(percentile, percentile.replace("percentile", "series")).stream()
            .map(form -> form.formatted(id, startMs, startMs + 2 * MINUTE_MS))
            .toList()) {
      assertThat(SeriesJson.editsOf(a.get(path).json()))
          .singleElement()
          .matches(edit -> edit.byMs() == editedMs && edit.formerText().startsWith("SELECT"));
      assertThat(a.get(path + "&format=csv").raw().body())
          .contains(",filter_edited\r\n", "," + Instant.ofEpochMilli(editedMs) + "\r\n");
    }
  }

  @Test
  void anEditOfTheFilterKeepsItsTimeThroughARestore() throws IOException {
    play(a, 40);
    edit("{\"filter\": {\"proto\": [17]}}");
    JsonNode edits = series(a, 60, "").json().path("filter_edits");
    assertThat(edits).hasSize(1);
    List<JsonNode> pages = pagesOf(a);
    fleet.nowMs += 3 * MINUTE_MS;

    try (Node fresh = restored(a.get("/v1/backup").raw().body())) {
      load(fresh, pages);
      assertThat(series(fresh, 60, "").json().path("filter_edits")).isEqualTo(edits);
      JsonNode edit = fresh.get("/v1/queries/" + id).json().path("versions").get(1);
      assertThat(Epochs.startMs(edit.path("original_from_epoch").asLong()))
          .isEqualTo(edits.get(0).path("by_ms").asLong());
    }
  }

  private Node.Response edit(String patch) {
    Node.Response reply = a.send(Node.ADMIN, "PATCH", "/v1/queries/" + id, patch);
    assertThat(reply.status()).isEqualTo(200);
    return reply;
  }

  @Test
  void aSeriesThatCannotBeRolledUpHoldsUpNoOtherAndIsNamed() {
    a.backend.history().close();
    Set<Long> failed = new HashSet<>();
    whenARollUpFails = (query, _) -> failed.add(query);
    String broken = id;
    id = a.send(Node.ADMIN, "POST", "/v1/queries", KEPT).text("id");
    for (int i = 0; i < 60; i++) {
      play(a, 1);
      long epoch = a.backend.state().firstUnpublishedEpoch(1);
      if (epoch < Epochs.at(fleet.nowMs)) {
        a.publish(List.of(answer(1, 7, epoch, 0, "0-14", Map.of())));
      }
    }

    assertThat(failed).containsExactly(1L);
    assertThat(points(a, 60)).hasSizeGreaterThan(2);
    assertThat(a.get("/v1/status").json().path("troubles").toString())
        .contains("the series of " + broken + " lack their newest points");
  }

  /** Y-3203. */
  @Test
  void aSeriesThatCannotBeRolledUpKeepsItsOwnRowsAndNoOthers() {
    a.backend.history().close();
    whenARollUpFails = (_, _) -> {};
    id = a.send(Node.ADMIN, "POST", "/v1/queries", KEPT).text("id");
    List<Long> stuckEpochs = new ArrayList<>();
    for (int i = 0; i < 900; i++) {
      play(a, 1);
      long epoch = a.backend.state().firstUnpublishedEpoch(1);
      if (epoch < Epochs.at(fleet.nowMs)) {
        a.publish(List.of(answer(1, 7, epoch, 0, "0-14", Map.of())));
        stuckEpochs.add(epoch);
      }
    }

    ClusterState state = a.backend.state();
    assertThat(stuckEpochs).allMatch(epoch -> state.answers().panes.readLast(1, epoch).isPresent());
    assertThat(played.keySet())
        .filteredOn(epoch -> state.answers().panes.readLast(2, epoch).isPresent())
        .hasSizeBetween(120, 140);
    assertThat(state.history().pooled(2, Resolution.MINUTE, startMs / MINUTE_MS + 1)).isEmpty();
    assertThat(assertExact(points(a, 3_600), 3_600)).isGreaterThan(700);
  }

  @Test
  void filesGoByTheirAgeButARunsLastStepsStayForItsWholeTime() throws IOException {
    play(a, 800);
    a.send(Node.ADMIN, "DELETE", "/v1/queries/" + id, null);
    play(a, 30);
    StepFiles files = a.backend.history().files();
    files.writeWaiting();
    List<Point> hours = points(a, 3_600);
    long minute = startMs / MINUTE_MS;

    files.expire(a.backend.state().history(), minute + 50 * 1_440);
    assertThat(points(a, 3_600)).hasSize(2).isEqualTo(hours);
    assertThat(series(a, 60, "").status()).as("the first minutes").isEqualTo(503);

    files.expire(a.backend.state().history(), minute + 54 * 1_440);
    assertThat(directory.resolve("a-history")).isEmptyDirectory();
    assertThat(a.backend.history().bytes()).isZero();
  }
}
