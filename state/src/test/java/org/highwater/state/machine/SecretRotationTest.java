package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Command;
import org.highwater.state.message.RotateSecret;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretRotationTest {
  private static final long FIRST_EPOCH = Epochs.at(Replica.START_MS);

  @TempDir Path directory;
  private Replica replica;

  @BeforeEach
  void form() throws IOException {
    replica = new Replica(directory.resolve("store")).formed(1);
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void eachSecretIsAnnouncedAMinuteAheadAndOldOnesAreForgotten() {
    for (int epoch = 0; epoch < 100; epoch++) {
      propose(100 + epoch, 0);
      replica.run(1);
    }
    assertThat(secrets().inForce(FIRST_EPOCH + 95).value()).isEqualTo(100 + 72);
    assertThat(secrets().inForce(FIRST_EPOCH + 96).value()).isEqualTo(100 + 84);
    assertThat(secrets().schedule()).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void aRevocationReplacesTheAnnouncedSecretButNotThePresentEpochs() throws IOException {
    propose(2, 0);
    replica.request(Command.newBuilder().setRevokeCertificate("ab"));
    // Sent before the revocation was applied, so a revoked coordinator may have received it.
    propose(3, 0);
    replica.state.saveTo(directory.resolve("snapshot"));
    replica.state.loadFrom(directory.resolve("snapshot"));
    propose(4, 1);
    propose(4, 1);

    assertThat(secrets().schedule()).extracting(HashSecrets.Secret::value).containsExactly(1L, 4L);
    assertThat(secrets().inForce(FIRST_EPOCH).value()).isEqualTo(1);
    assertThat(secrets().inForce(FIRST_EPOCH + 1).value()).isEqualTo(4);
    assertThat(replica.state.backup().getQueries().getSecretsList()).isEmpty();
  }

  private void propose(long secret, long exposures) {
    replica.apply(
        Command.newBuilder()
            .setRotateSecret(RotateSecret.newBuilder().setSecret(secret).setExposures(exposures)));
  }

  private HashSecrets secrets() {
    return replica.state.catalog().plan().secrets();
  }
}
