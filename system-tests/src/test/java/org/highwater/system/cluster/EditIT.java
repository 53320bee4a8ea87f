package org.highwater.system.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.SavedEdit;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.traffic.Workload;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An operator edits queries while processes fail, and every answer is right for its version. */
class EditIT {
  private static final Workload WORKLOAD = Workload.parse("demo,seed=11,switches=6,markers");
  private static final DeviceSet ALL = DeviceSet.parse("0-5");

  private record Version(int number, Query query) {}

  /** A query, and the version that each reply promised from its epoch on. */
  private final class Edited {
    final NavigableMap<Long, Version> fromEpoch = new TreeMap<>();
    final Reader reader;
    volatile int newest = 1;

    Edited(Query query) {
      reader = new Reader(operator, operator.submit(query));
      fromEpoch.put(reader.query().firstEpoch(), new Version(1, query));
    }

    long edit(String patch) {
      long sentMs = System.currentTimeMillis();
      SavedEdit saved = operator.edit(reader.query().id(), json(patch));
      assertThat(Epochs.startMs(saved.fromEpoch()))
          .isBetween(sentMs, System.currentTimeMillis() + 10_000);
      assertThat(saved.version()).as("each edit is saved once").isEqualTo(newest + 1);
      newest = saved.version();
      fromEpoch.put(
          saved.fromEpoch(), new Version(newest, QueryJson.parse(saved.json().get("query"))));
      return saved.fromEpoch();
    }

    void checkEveryRevisionThrough(long last) throws Exception {
      List<Oracle.Claim> claims = new ArrayList<>();
      for (long epoch = reader.query().firstEpoch(); epoch <= last; epoch++) {
        Version promised = fromEpoch.floorEntry(epoch).getValue();
        Optional<Answer> next = Optional.of(reader.answer(epoch));
        while (next.isPresent()) {
          Answer answer = next.get();
          assertThat(answer.version()).isEqualTo(promised.number());
          assertThat(AnswerForm.faults(promised.query(), answer, ALL)).isEmpty();
          claims.add(new Oracle.Claim(promised.query(), answer));
          if (!answer.contributors().equals(ALL)) {
            Shell.await("a revision of " + answer, () -> revisionAfter(answer).isPresent());
          }
          next = revisionAfter(answer);
        }
      }
      assertThat(Oracle.of(WORKLOAD).check(claims)).isEmpty();
    }

    Optional<Answer> revisionAfter(Answer answer) {
      return operator.answer(reader.query().id(), answer.epoch(), answer.revision() + 1);
    }
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private Cluster cluster;
  private HighwaterClient operator;
  private Edited sum;
  private Edited distinct;

  @BeforeEach
  void up() throws Exception {
    cluster =
        Cluster.up(
            new LabSpec(directory, new SwitchTraffic.Generated(WORKLOAD))
                .switchesPerProcess(3)
                .lightLoad());
    try (HighwaterClient admin = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      JsonNode issued =
          admin.call(Request.post("/v1/tokens", json("{'owner': 'ana', 'role': 'operator'}")));
      operator = HighwaterClient.connect(cluster.apis(), issued.get("token").asText());
    }
    sum = new Edited(Examples.HEAVY_PREFIXES);
    distinct = new Edited(Examples.SUPERSPREADERS);
    distinct.reader.answer(distinct.reader.query().firstEpoch());
  }

  @AfterEach
  void down() throws IOException {
    Cluster.down(directory);
  }

  @Test
  void editsInQuickSuccessionGoOnThroughTheLeadersDeathAndSurviveARestartOfAll() throws Exception {
    String leader = operator.call(Request.get("/v1/status")).get("leader").asText();
    AtomicBoolean goesOn = new AtomicBoolean(true);
    CompletableFuture<Void> editing =
        CompletableFuture.runAsync(
            () -> {
              for (int n = 0; goesOn.get(); n++) {
                String filter = List.of("null", "{'proto': [6]}", "{'proto': [17]}").get(n % 3);
                sum.edit(
                    "{'filter': %s, 'threshold': {'share': 0.0%d}}".formatted(filter, 1 + n % 4));
                distinct.edit("{'threshold': {'absolute': %d}}".formatted(2_000 + 100 * (n % 7)));
              }
            });
    try {
      Shell.await("a few edits", () -> sum.newest > 3 || editing.isDone());
      cluster.kill(leader);
      sum.reader.answer(sum.reader.nextEpoch());
    } finally {
      goesOn.set(false);
    }
    editing.join();
    long from = sum.edit("{'filter': {'dst_port': [443]}, 'epsilon': 0.2}");

    cluster.restart(cluster.coordinators().stream().map(LabProcess::name).toArray(String[]::new));
    cluster.awaitHealthy();

    sum.checkEveryRevisionThrough(from + 1);
    distinct.checkEveryRevisionThrough(from + 1);
  }

  @Test
  void aLateSwitchRevisesEachEpochUnderThatEpochsVersion() throws Exception {
    long from =
        sum.edit("{'filter': {'proto': [17]}, 'threshold': {'share': 0.02, 'of': 'matched'}}");
    distinct.edit("{'threshold': {'absolute': 3000}, 'epsilon': 0.2}");
    String late = cluster.switchProcesses().get(1).name();

    cluster.pause(late);
    assertThat(sum.reader.answer(from).missing().isEmpty()).isFalse();
    cluster.resume(late);

    assertThat(sum.reader.answer(from - 1).missing().isEmpty()).isFalse();
    sum.checkEveryRevisionThrough(from + 1);
    distinct.checkEveryRevisionThrough(from + 1);
  }

  private static JsonNode json(String singleQuoted) {
    return QueryJson.readTree(singleQuoted.replace('\'', '"').getBytes(UTF_8));
  }
}
