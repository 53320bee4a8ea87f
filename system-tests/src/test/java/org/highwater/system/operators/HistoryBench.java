package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.operators.Operator.A;
import static org.highwater.system.operators.Operator.B;
import static org.highwater.system.operators.Operator.C;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.client.StreamStart;
import org.highwater.coordinator.access.Secrets;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.history.Point;
import org.highwater.core.history.Resolution;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.QueryIds;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.traffic.Workload;
import org.highwater.language.QueryText;
import org.highwater.state.history.Series;
import org.highwater.state.history.StepCodec;
import org.highwater.state.history.StepFiles;
import org.highwater.state.history.UnwrittenSteps;
import org.highwater.state.message.HistoryPage;
import org.highwater.state.message.SavedSeries;
import org.highwater.state.message.SeriesRun;
import org.highwater.state.message.StepId;
import org.highwater.state.message.StoredStep;
import org.highwater.wire.disk.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures 400 days of generated history for 2,000 customers on real processes, and a coordinator's
 * return with an empty disk to 10 GB of it. No tier runs it: use {@code -Dit.test=HistoryBench}.
 */
class HistoryBench {
  private static final int LABELS = 2_000;
  private static final long DAY_MS = 86_400_000;
  private static final long ALL_BYTES = Long.getLong("highwater.history.gigabytes", 10) << 30;
  private static final String QUERY =
      "SELECT dst_ip@customers HAVING SUM(bytes) > 10 Mbps WITHIN 2% KEEP 400d";

  private final List<String> labels = new ArrayList<>();

  @Test
  void measure(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Workload workload = Workload.parse("demo,seed=11,switches=8");
    Cluster cluster =
        Cluster.up(
            new LabSpec(directory.resolve("lab"), new SwitchTraffic.Generated(workload))
                .switchesPerProcess(8));
    try (Operator operator = new Operator(cluster);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      client.putList("customers", customers());
      client.call(Request.put("/v1/overview", null));
      SavedQuery kept = client.submit(QueryText.parse(QUERY));
      System.out.println("Reserved: " + kept.json().path("cost"));
      Series series = seriesOf(kept);
      Path generated = directory.resolve("generated");
      generate(series, generated);
      long bytes = DurableFiles.bytesIn(List.of(generated));
      System.out.printf("400 days take %,d bytes%n", bytes);

      HistoryPage.Builder page = HistoryPage.newBuilder();
      for (SavedQuery each = kept; page.getSeriesCount() * bytes < ALL_BYTES; ) {
        SavedSeries saved =
            series.saved().toBuilder().setQuery(QueryIds.number(each.id()).orElseThrow()).build();
        page.addSeries(saved);
        for (String name : List.of(A, B)) {
          link(generated, saved, Path.of(cluster.process(name).dataDir()).resolve("history"));
        }
        each =
            client.submit(
                QueryText.parse(QUERY.replace("10 Mbps WITHIN 2%", "10 Gbps WITHIN 20%")));
      }
      String data = Base64.getEncoder().encodeToString(page.build().toByteArray());
      client.call(
          Request.post(
              "/v1/restore/history",
              JsonNodeFactory.instance
                  .objectNode()
                  .put("data", data)
                  .put("sha256", Secrets.sha256(data))));

      long endMs = series.saved().getNextMinute() * Resolution.MS_A_MINUTE / 3_600_000 * 3_600_000;
      String path =
          "/v1/queries/" + kept.id() + "/%s?to_ms=" + endMs + "&from_ms=%d&step_seconds=%d%s";
      time(operator, path.formatted("series", endMs - DAY_MS, 300, "&top=24"));
      time(operator, path.formatted("series", endMs - DAY_MS, 60, "&top=24"));
      time(operator, path.formatted("percentile", endMs - 30 * DAY_MS, 300, "&p=95"));
      time(operator, path.formatted("percentile", endMs - 30 * DAY_MS, 300, "&p=50"));
      time(operator, path.formatted("series", endMs - 399 * DAY_MS, 86_400, "&top=24"));
      time(operator, path.formatted("series", endMs - 30 * DAY_MS, 300, ""));
      rejoin(operator, client, path.formatted("percentile", endMs - 30 * DAY_MS, 300, "&p=95"));
    }
  }

  private Map<String, String> customers() {
    SplittableRandom random = new SplittableRandom(3);
    Map<String, String> entries = new HashMap<>();
    for (int label = 0; label < LABELS; label++) {
      // Random letters compress worse than real names do.
      labels.add(Long.toString(random.nextLong(1L << 50), 36) + "-networks");
      entries.put(
          "%d.%d.%d.0/18".formatted(100 + (label >> 10), (label >> 2) & 255, (label & 3) << 6),
          labels.getLast());
    }
    return entries;
  }

  private static Series seriesOf(SavedQuery kept) {
    long end = kept.firstEpoch() / Resolution.EPOCHS_A_MINUTE;
    String shape =
        QueryJson.write(
                QueryText.parse(
                    "SELECT dst_ip@customers HAVING SUM(bytes) > 1 WITHIN 0.5 DELTA 0.5 KEEP 400d"))
            .toString();
    return new Series(
        SavedSeries.newBuilder()
            .setQuery(QueryIds.number(kept.id()).orElseThrow())
            .setShape(ByteString.copyFromUtf8(shape))
            .setKeepDays(400)
            .setNextMinute(end)
            .addRuns(
                SeriesRun.newBuilder()
                    .setId(1)
                    .setFirstMinute(end - 400 * Resolution.MINUTES_A_DAY)
                    .setEndMinute(end))
            .build());
  }

  /** Uneven customers with a daily rhythm and noise. One in a hundred is absent from each step. */
  private void generate(Series series, Path directory) {
    StepFiles files = new StepFiles(directory, new UnwrittenSteps());
    series
        .kept(series.saved().getNextMinute() - 60)
        .collect(Collectors.groupingBy(StepFiles::fileOf))
        .values()
        .parallelStream()
        .forEach(
            steps -> {
              try {
                files.write(steps.stream().map(this::step).toList());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private StoredStep step(StepId id) {
    SplittableRandom random = new SplittableRandom(3 * id.getMinute() + id.getResolution());
    int epochs = Resolution.values()[id.getResolution()].minutes() * Resolution.EPOCHS_A_MINUTE;
    double rhythm = 1.5 + Math.sin(2 * Math.PI * id.getMinute() / Resolution.MINUTES_A_DAY);
    List<ListedKey> keys = new ArrayList<>();
    for (int label = 0; label < LABELS; label++) {
      double sum = Math.rint(epochs * 5e10 / (label + 1) * rhythm * random.nextDouble(0.7, 1.3));
      double margin = Math.rint(sum * random.nextDouble(0.002, 0.005));
      if (random.nextInt(100) > 0) {
        keys.add(new ListedKey(List.of(labels.get(label)), sum, sum - margin, sum + margin));
      }
    }
    Point point = new Point(0, epochs, 0, 1e-6, epochs * 1e5, keys);
    return StoredStep.newBuilder().setId(id).setContent(StepCodec.write(List.of(point))).build();
  }

  /** All series have the same steps, so hard links spare the disk. */
  private static void link(Path generated, SavedSeries saved, Path history) throws IOException {
    Path from = DurableFiles.children(generated).getFirst();
    Path to =
        history.resolve(
            from.getFileName().toString().replaceFirst("q\\d+", "q" + saved.getQuery()));
    Files.createDirectories(to);
    for (Path file : DurableFiles.children(from)) {
      Files.createLink(to.resolve(file.getFileName()), file);
    }
  }

  private static void time(Operator operator, String path) throws InterruptedException {
    StringBuilder times = new StringBuilder();
    for (int run = 0; run < 5; run++) {
      long startNanos = System.nanoTime();
      Operator.Reply reply = operator.get(A, path);
      times.append(
          " %d ms (%d, %d kB)"
              .formatted(
                  (System.nanoTime() - startNanos) / 1_000_000,
                  reply.status(),
                  reply.body().length() / 1_000));
    }
    System.out.println(path + ":" + times);
  }

  private static void rejoin(Operator operator, HighwaterClient client, String path)
      throws Exception {
    List<Long> delaysMs = new CopyOnWriteArrayList<>();
    client.follow(
        StreamStart.fromEpoch(Epochs.at(System.currentTimeMillis())),
        event -> {
          if (event.answer().revision() == 0) {
            delaysMs.add(System.currentTimeMillis() - Epochs.closeMs(event.answer().epoch()));
          }
        });
    operator.cluster.wipe(C);
    long startMs = System.currentTimeMillis();
    operator.cluster.restart(C);
    while (operator.get(C, "/readyz").status() != 200) {
      Thread.sleep(100);
    }
    System.out.printf("Ready after %d ms%n", System.currentTimeMillis() - startMs);
    assertThat(operator.read(C, "/v1/status").at("/history/bytes").asLong())
        .as("what it has once it is ready")
        .isGreaterThan((long) (0.95 * ALL_BYTES));
    for (JsonNode history = operator.read(C, "/v1/status").path("history");
        history.path("unchecked_files").asInt() + history.path("lacking_files").asInt() > 0;
        history = operator.read(C, "/v1/status").path("history")) {
      Thread.sleep(500);
    }
    System.out.printf(
        "Copied %s after %d ms. The latest of %d answers came after %d ms%n",
        operator.read(C, "/v1/status").path("history"),
        System.currentTimeMillis() - startMs,
        delaysMs.size(),
        delaysMs.stream().mapToLong(Long::longValue).max().orElseThrow());
    assertThat(delaysMs).as("the waits for answers").allMatch(delayMs -> delayMs <= 3_000);
    assertThat(operator.read(C, path)).isEqualTo(operator.read(A, path));
  }
}
