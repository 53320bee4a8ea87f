package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.support.Shell.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.nio.file.Path;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;
import org.highwater.language.QueryText;
import org.highwater.system.support.Reader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two voters of three follow a bad time server, while the third and the switches are right. */
@Timeout(240)
class WrongClocksIT {
  private static final Query QUERY = QueryText.parse(RotatingPortTraffic.QUERY);
  private static final String[] MOST_VOTERS = {"coordinator-0", "coordinator-1"};

  @Test
  void fastVotersCloseNoEpochEarlyAndNameNone(@TempDir Path directory) throws Exception {
    try (Cluster cluster = RotatingPortTraffic.up(directory, 3);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      Reader reader = new Reader(client, client.submit(QUERY));
      reader.answer(reader.nextEpoch());

      restartMostVoters(cluster, 600_000);
      long last = reader.nextEpoch() + 1;
      assertThat(reader.answer(last).contributors().size()).isEqualTo(2);
      Request cancel = Request.delete("/v1/queries/" + reader.query().id());
      for (URI api : cluster.apis()) {
        JsonNode status = client.sendTo(api, Request.get("/v1/status")).orThrow().json();
        assertThat(status.path("newest_published_epoch").asLong()).isLessThan(presentEpoch());
        assertThat(status.path("clock_disagreement_ms").asLong()).isBetween(599_000L, 603_000L);
        assertThat(client.sendTo(api, cancel).status()).isEqualTo(503);
      }

      restartMostVoters(cluster, 0);
      long asked = presentEpoch();
      assertThat(client.submit(QUERY).firstEpoch()).isBetween(asked + 1, presentEpoch() + 2);
      for (long epoch = reader.query().firstEpoch(); epoch <= last; epoch++) {
        assertThat(reader.answer(epoch).publishedAtMs())
            .isGreaterThanOrEqualTo(Epochs.closeMs(epoch));
        String path = "/v1/queries/%s/answers/%d?revision=latest";
        Request latest = Request.get(path.formatted(reader.query().id(), epoch));
        await("both switches", () -> client.call(latest).path("missing").asText().isEmpty());
        assertThat(client.call(latest).at("/keys/0/key/0").asInt())
            .isEqualTo(RotatingPortTraffic.portOf(epoch));
      }
    }
  }

  /** K-23. */
  @Test
  void withoutSwitchesARestartGoesOnAndAPowerCutWaits(@TempDir Path directory) throws Exception {
    try (Operator operator = new Operator(directory, 1)) {
      Cluster cluster = operator.cluster;
      JsonNode query = operator.add(Operator.A, "standing");
      operator.read(Operator.A, Operator.answerPath(query, query.path("first_epoch").asLong()));
      cluster.kill(cluster.switchProcesses().stream().map(LabProcess::name).toArray(String[]::new));
      operator.start(Operator.A);
      operator.read(Operator.A, Operator.answerPath(query, presentEpoch()));

      cluster.powerOff(Operator.A);
      long unpublished = presentEpoch();
      cluster.setClockOffset(Operator.A, 30_000);
      operator.startBesideASpareSwitch(Operator.A);
      operator.awaitWords(Operator.A, "/v1/status", "\"awaits_switch_clocks\":true");
      Thread.sleep(Epochs.LENGTH_MS);
      assertThat(operator.get(Operator.A, Operator.answerPath(query, unpublished)))
          .matches(reply -> reply.status() == 503 && reply.body().contains("more was saved"));

      assertThat(operator.send(Operator.A, "DELETE", "/v1/devices/0-1", cluster.token()).status())
          .isEqualTo(200);
      operator.read(Operator.A, Operator.answerPath(query, unpublished));
    }
  }

  /** K-23. */
  @ParameterizedTest(name = "from a backup: {0}")
  @ValueSource(booleans = {false, true})
  void aNewClusterWaitsForMostOfTheOldOnesSwitchesOrTheirRetirement(
      boolean restores, @TempDir Path directory) throws Exception {
    try (Operator operator = new Operator(RotatingPortTraffic.up(directory, 1, 2))) {
      Cluster cluster = operator.cluster;
      JsonNode query = operator.add(Operator.A, "standing");
      operator.read(Operator.A, Operator.answerPath(query, query.path("first_epoch").asLong()));
      String backup = directory.resolve("backup.json").toString();
      Run.on(cluster, "backup save", backup).ok();
      String[] switches =
          cluster.switchProcesses().stream().map(LabProcess::name).toArray(String[]::new);
      assertThat(switches).hasSize(2);
      cluster.kill(switches);
      cluster.powerOff(Operator.A);
      if (restores) {
        cluster.wipe(Operator.A);
        operator.found(Operator.A, "restore", "--from", backup);
      } else {
        operator.recover(Operator.A);
      }

      cluster.restart(Operator.A, switches[0]);
      operator.awaitWords(Operator.A, "devices retire");
      Thread.sleep(3L * TimeBudget.SWITCH_WAIT_MS);
      assertThat(operator.get(Operator.A, "/readyz").status()).isEqualTo(503);

      Run.on(cluster, "devices retire", "1").ok();
      operator.read(Operator.A, Operator.answerPath(query, presentEpoch() + 3));
    }
  }

  private static void restartMostVoters(Cluster cluster, long aheadMs) throws Exception {
    for (String name : MOST_VOTERS) {
      cluster.setClockOffset(name, aheadMs);
    }
    cluster.restart(MOST_VOTERS);
    cluster.awaitHealthy();
  }

  private static long presentEpoch() {
    return Epochs.at(System.currentTimeMillis());
  }
}
