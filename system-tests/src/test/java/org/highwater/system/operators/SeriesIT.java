package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.operators.Operator.A;
import static org.highwater.system.operators.Operator.B;
import static org.highwater.system.operators.Operator.C;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.highwater.core.answer.Answer;
import org.highwater.core.history.Point;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.SeriesJson;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.oracle.SeriesRules;
import org.highwater.wire.disk.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One series on real processes, through faults, a cancel, emptied disks and a backup. */
@Timeout(300)
class SeriesIT {
  /** No answer lists a key, since each epoch's one port has 2,000 bytes. */
  private static final String QUERY = "SELECT dst_port HAVING SUM(bytes) > 4000 WITHIN 20% KEEP 3d";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void aSeriesIsExactThroughFaultsAndOutlastsACancelEmptiedDisksAndARestore() throws Exception {
    Path backup = directory.resolve("backup");
    String path;
    JsonNode series;
    try (Operator operator = new Operator(directory, 3)) {
      Cluster cluster = operator.cluster;
      JsonNode query = Run.on(cluster, "query add --json -n ports", QUERY).json();
      String id = query.path("id").asText();
      long first = query.path("first_epoch").asLong();
      long fromMs = Epochs.startMs(first) - 60_000;
      path =
          "%s/series?from_ms=%d&to_ms=%d&step_seconds=60"
              .formatted(Operator.path(query), fromMs, fromMs + 600_000);

      operator.read(A, Operator.answerPath(query, first));
      String leader = RotatingPortTraffic.leaderOf(cluster);
      String switches = cluster.switchProcesses().getFirst().name();
      cluster.kill(leader);
      cluster.pause(switches);
      operator.start(leader);
      operator.read(A, Operator.answerPath(query, Epochs.at(System.currentTimeMillis())));
      cluster.resume(switches);
      operator.read(A, Operator.answerPath(query, Epochs.at(System.currentTimeMillis())));
      cluster.kill(switches);
      cluster.restart(switches);
      operator.read(A, Operator.answerPath(query, operator.nextEpochWithSwitches(A)));
      Run.on(cluster, "query cancel", id).ok();
      long last = operator.read(A, Operator.path(query)).path("last_epoch").asLong();

      operator.awaitWords(A, path, "\"start_ms\":" + Epochs.startMs(last) / 60_000 * 60_000);
      series = operator.read(A, path);
      List<Answer> answers = new ArrayList<>();
      for (long epoch = first; epoch <= last; epoch++) {
        answers.add(
            AnswerJson.parse(
                operator.read(A, Operator.answerPath(query, epoch) + "?revision=latest")));
      }
      assertThat(answers).allMatch(answer -> answer.keys().isEmpty());
      assertThat(answers).anyMatch(answer -> answer.revision() > 0);
      assertThat(answers).anyMatch(answer -> !answer.missing().isEmpty());
      assertExact(SeriesJson.parsePoints(series), answers);
      assertThat(
              Run.on(cluster, "series --step 1m --from", Instant.ofEpochMilli(fromMs), id)
                  .ok()
                  .out())
          .contains(Integer.toString(RotatingPortTraffic.portOf(last)));
      assertThat(Run.on(cluster, "percentile -p 100 --last 2h --step 1h --csv", id).ok().out())
          .contains(RotatingPortTraffic.portOf(last) + ",2000,");

      // The log has been applied on this one, so only another coordinator can give it the steps.
      operator.read(B, path);
      Path files = Path.of(cluster.process(B).dataDir()).resolve("history");
      while (operator.read(B, "/v1/status").at("/history/bytes").asLong() == 0) {
        Thread.sleep(100);
      }
      DurableFiles.delete(files);
      assertThat(operator.read(B, path)).isEqualTo(series);
      // Each disk goes as soon as the last is ready. A read in between would have the steps copied.
      for (String name : List.of(A, B, C)) {
        cluster.wipe(name);
        operator.start(name);
      }
      for (String name : List.of(A, B, C)) {
        assertThat(operator.read(name, path)).isEqualTo(series);
      }
      assertThat(Run.on(cluster, "backup save", backup).ok().out()).contains("1 series");
    }

    try (Operator operator = new Operator(directory.resolve("new"), 1)) {
      Path history = backup.resolveSibling(backup.getFileName() + ".history");
      byte[] saved = Files.readAllBytes(history);
      Run.on(
              operator.cluster,
              "backup restore",
              Files.copy(backup, directory.resolve("alone")),
              operator.authority())
          .exits(7);
      Run.on(operator.cluster, "backup save", backup).exits(7);
      assertThat(history).hasBinaryContent(saved);
      assertThat(Run.on(operator.cluster, "status").exits(7).out()).contains("restore-history");
      Run.on(operator.cluster, "backup restore-history", backup).ok();
      Run.on(operator.cluster, "backup save", backup).ok();
      assertThat(operator.read(A, path)).isEqualTo(series);
    }
    try (Operator operator = new Operator(directory.resolve("newer"), 1)) {
      // A cluster that has restored nothing must not replace the history either.
      Run.on(operator.cluster, "backup save", backup).exits(7);
      Run.on(operator.cluster, "backup restore", backup, operator.authority()).ok();
      assertThat(operator.read(A, path)).isEqualTo(series);
    }
  }

  private static void assertExact(List<Point> points, List<Answer> answers) {
    assertThat(points.stream().mapToInt(Point::epochs).sum()).isEqualTo(answers.size());
    for (Point point : points) {
      List<Answer> ofStep =
          answers.stream()
              .filter(answer -> Epochs.startMs(answer.epoch()) / 60_000 * 60_000 == point.startMs())
              .toList();
      assertThat(
              SeriesRules.faults(
                  point,
                  ofStep,
                  0.2,
                  answer ->
                      Map.of(
                          RotatingPortTraffic.portOf(answer.epoch()),
                          1_000L * answer.contributors().size()),
                  key -> (Integer) key.getFirst()))
          .isEmpty();
    }
  }
}
