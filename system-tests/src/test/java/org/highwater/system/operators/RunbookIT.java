package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.operators.Operator.A;
import static org.highwater.system.operators.Operator.B;
import static org.highwater.system.operators.Operator.C;
import static org.highwater.system.operators.Operator.answerPath;
import static org.highwater.system.operators.Operator.path;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.highwater.identity.NodeCertificate;
import org.highwater.lab.launch.Cluster;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's procedures, step by step, on the whole product. */
@Timeout(240)
class RunbookIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private Operator operator;
  private Cluster cluster;

  @BeforeEach
  void up() throws IOException {
    operator = new Operator(directory, 3);
    cluster = operator.cluster;
  }

  @AfterEach
  void down() throws IOException {
    operator.close();
  }

  @Test
  void aQueryOutlivesAForcedStartAndTwoRestoresAndNoRevokedTokenReturns() throws Exception {
    JsonNode precious = operator.add(A, "precious");
    JsonNode leaked = Run.on(cluster, "token issue leaked --role administrator --json").json();
    cluster.kill(C);
    // With the third down, this can be saved only if the first has everything.
    JsonNode kept = Run.on(cluster, "token issue kept --json").json();
    operator.cutPower(A, B, C);
    cluster.wipe(B);
    cluster.wipe(C);
    cluster.restart(A, B, C);
    operator.awaitWords(B, "coordinator recover");
    operator.offline(A, "recover").exits(2);
    assertThat(operator.offline(A, "recover", "--accept-data-loss").exits(1).err())
        .contains("in use");

    cluster.stop(A, B, C);
    String forced = operator.recover(A);
    Path snapshot = directory.resolve("snapshot");
    Shell.start("cp", "-a", operator.latestSnapshot(A), snapshot).succeeds();
    operator.start(A, B, C);
    assertThat(Run.on(cluster, "query list").ok().out()).contains("precious");
    Run.on(cluster, "token enable", leaked.path("id").asText(), kept.path("id").asText()).ok();
    Path backup = directory.resolve("backup");
    Run.on(cluster, "backup save", backup).ok();
    Run.on(cluster, "token revoke", leaked.path("id").asText()).ok();

    for (Path source : List.of(snapshot, backup)) {
      cluster.stop(A, B, C);
      cluster.wipe(B);
      String id = operator.found(B, "restore", "--from=" + source);
      cluster.restart(A, B);
      operator.awaitWords(A, "in cluster " + id);
      operator.awaitWords(B, "coordinator join");
      cluster.stop(A);
      operator.join(id, A, C);
      operator.start(A, C);

      assertThat(operator.idOf(A)).isEqualTo(id).isNotEqualTo(forced);
      Run.on(cluster, "token enable", kept.path("id").asText()).ok();
      for (String name : List.of(A, B, C)) {
        assertThat(operator.status(name, "/v1/me", leaked.path("token").asText())).isEqualTo(401);
        assertThat(operator.status(name, path(precious), kept.path("token").asText()))
            .isEqualTo(200);
      }
      operator.assertWhole(C, precious, operator.nextEpochWithSwitches(C), id);
    }
  }

  @Test
  void threeVotersBecomeOneAndThreeAgainAndNoEpochIsLost() throws Exception {
    JsonNode query = operator.add(A, "standing");
    long first = query.path("first_epoch").asLong();
    JsonNode early = operator.read(A, answerPath(query, first));
    String listsAll = Files.readString(cluster.configuration(A));

    seal();
    operator.unlist(A, B, C);
    operator.found(A, "resize");
    operator.start(A);
    Path certificate = cluster.directory().resolve("tls").resolve(C + ".pem");
    assertThat(operator.send(A, "DELETE", "/v1/coordinators/" + C, cluster.token()).status())
        .isEqualTo(409);
    Run.on(
            cluster,
            "members remove -c",
            cluster.process(A).api(),
            C,
            "--dir",
            certificate.getParent())
        .ok();
    assertThat(operator.read(A, "/v1/revocations").path("unsigned")).isEmpty();
    assertThat(operator.read(A, "/v1/revocations").at("/serials/0").asText())
        .isEqualTo(NodeCertificate.read(certificate).identity().serial().toString(16));

    seal();
    Run.of("cert", "rotate", "--dir=" + certificate.getParent(), certificate.toString()).ok();
    cluster.wipe(C);
    operator.edit(A, text -> listsAll);
    String id = operator.found(A, "resize");
    operator.join(id, B);
    operator.start(A, B, C);

    long last = operator.nextEpochWithSwitches(C);
    operator.assertWhole(C, query, last, id);
    cluster.kill(A);
    assertThat(operator.read(C, answerPath(query, first))).isEqualTo(early);
    for (long epoch = first; epoch <= last + 1; epoch++) {
      String latest = answerPath(query, epoch) + "?revision=latest";
      operator.awaitWords(C, latest, "\"key\":[" + RotatingPortTraffic.portOf(epoch) + "]");
    }
  }

  private void seal() throws Exception {
    Run.on(cluster, "members seal --accept-downtime").ok();
    operator.awaitWords(A, "sealed");
    Run.on(cluster, "token issue late --timeout 1s").exits(4);
    cluster.stop(A, B, C);
  }
}
