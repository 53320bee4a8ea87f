package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.operators.Operator.A;
import static org.highwater.system.operators.Operator.C;
import static org.highwater.system.support.Shell.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Epochs;
import org.highwater.identity.NodeCertificate;
import org.highwater.lab.launch.Cluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Answers go on while a voter's machine is replaced, and the voters cannot be changed in place. */
@Timeout(240)
class ReplaceVoterIT {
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
  void aNewMachineTakesADeadVotersSeatAndTheOldCertificateIsRevoked() throws Exception {
    JsonNode query = operator.add(A, "standing");
    String id = operator.idOf(A);
    cluster.wipe(C);
    Run.on(
            cluster,
            "members add fourth --log 127.0.0.1:1 --peer 127.0.0.1:2 --switches 127.0.0.1:3 --api http://127.0.0.1:4")
        .exits(1);
    assertThat(Run.on(cluster, "members remove", C).exits(1).err()).contains("voters are fixed");

    Path certificate = cluster.directory().resolve("tls").resolve(C + ".pem");
    String serial = NodeCertificate.read(certificate).identity().serial().toString(16);
    Run.of("cert", "rotate", "--dir=" + certificate.getParent(), certificate.toString()).ok();
    Member old = CoordinatorConfig.load(cluster.configuration(C)).self();
    for (String address :
        List.of(old.logAddress(), old.peerAddress(), old.switchAddress(), "listen: 127.0.0.1\n")) {
      operator.edit(C, text -> text.replace(address, address.replace("127.0.0.1", "127.0.0.2")));
    }
    Member moved = CoordinatorConfig.load(cluster.configuration(C)).self();
    Run.on(
            cluster,
            "members add",
            C,
            "--log",
            moved.logAddress(),
            "--peer",
            moved.peerAddress(),
            "--switches",
            moved.switchAddress(),
            "--api",
            moved.api())
        .ok();
    operator.start(C);
    await("the revocation", () -> operator.read(A, "/v1/revocations").toString().contains(serial));
    await("its signature", () -> operator.read(A, "/v1/revocations").path("unsigned").isEmpty());
    Path ofSwitch = certificate.resolveSibling("switch-0.revoked");
    await(
        "a switch to hear",
        () -> Files.exists(ofSwitch) && Files.readString(ofSwitch).contains(serial));
    cluster.kill(A);

    long last = Epochs.at(System.currentTimeMillis()) + 1;
    for (long epoch = query.path("first_epoch").asLong(); epoch <= last; epoch++) {
      operator.assertWhole(C, query, epoch, id);
    }
  }
}
