package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.CarryRevocations;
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

  /** K-38. */
  @Test
  void anExpiryIsOneExposureOnceItsTimeHasCome() throws IOException {
    replica.apply(
        Command.newBuilder()
            .setCarryRevocations(
                CarryRevocations.newBuilder().addExpiriesMs(replica.nowMs + 12_000)));
    replica.run(2);
    assertThat(replica.state.queries().rotation.exposures()).isZero();
    replica.state.saveTo(directory.resolve("snapshot"));
    replica.state.loadFrom(directory.resolve("snapshot"));

    replica.run(3);

    assertThat(replica.state.queries().rotation.exposures()).isOne();
  }

  @Test
  void aSwitchThatIsCutOffForMinutesStillHasTheSecret() {
    runWithRotations(15);
    HashSecrets known = secrets();
    runWithRotations(60);
    long epoch = Epochs.at(replica.nowMs);

    assertThat(secrets().inForce(epoch)).isEqualTo(known.inForce(epoch));
    assertThat(known.inForce(epoch).valueIn(epoch))
        .isNotEqualTo(known.inForce(epoch).valueIn(epoch - 12));
  }

  @Test
  void theSecretsAreStillReplacedEveryDay() {
    runWithRotations(15);
    HashSecrets.Secret before = secrets().inForce(Epochs.at(replica.nowMs));
    replica.nowMs += 86_400_000;
    runWithRotations(2);

    assertThat(secrets().inForce(Epochs.at(replica.nowMs))).isNotEqualTo(before);
    assertThat(secrets().changesAfter(Epochs.at(replica.nowMs + 86_000_000))).isTrue();
  }

  @Test
  void aRegularChangeThatWaitsThroughAnOutageLeavesItsEpochsAlone() {
    replica.apply(rotation());
    replica.run(12);
    HashSecrets known = secrets();
    byte[] waiting = rotation().setTimestampMs(replica.nowMs).build().toByteArray();
    replica.nowMs += 90_000;
    replica.replay(waiting);
    long epoch = Epochs.at(replica.nowMs) - 1;

    assertThat(secrets()).isNotEqualTo(known);
    assertThat(secrets().inForce(epoch)).isEqualTo(known.inForce(epoch));
  }

  private void runWithRotations(int epochs) {
    for (int i = 0; i < epochs; i++) {
      replica.apply(rotation());
      replica.run(1);
    }
  }

  private Command.Builder rotation() {
    return Command.newBuilder()
        .setRotateSecret(
            RotateSecret.newBuilder()
                .setSecret(replica.nowMs)
                .setExposures(replica.state.queries().rotation.exposures())
                .setDayAhead(true));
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
