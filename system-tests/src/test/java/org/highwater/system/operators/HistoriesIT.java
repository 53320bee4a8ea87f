package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.system.operators.Operator.A;
import static org.highwater.system.operators.Operator.B;
import static org.highwater.system.operators.Operator.C;
import static org.highwater.system.operators.Operator.answerPath;
import static org.highwater.system.operators.Operator.path;
import static org.highwater.system.support.Shell.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import org.highwater.client.AnswerStream;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.StreamStart;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.coordinator.founding.StoppedCoordinator;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.identity.AdminToken;
import org.highwater.identity.NodeCertificate;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients see when an operator founds a new cluster, rightly or not, on the whole product. */
@Timeout(240)
class HistoriesIT {
  private static final long DAY_MS = 86_400_000;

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
  void aForcedStartGivesNoIdOrEpochANewMeaningAndItsQueriesAreMeasured() throws Exception {
    JsonNode standing = operator.add(A, "standing");
    operator.read(C, path(standing));
    cluster.kill(C);
    JsonNode lost = operator.add(A, "lost");
    long published = lost.path("first_epoch").asLong();
    try (HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      AnswerStream stream = client.follow(StreamStart.fromEpoch(published), event -> {});
      operator.read(A, answerPath(standing, published));
      Run.on(cluster, "query cancel", standing.path("id").asText()).ok();
      // The switches have heard of the cancel by the time that they seal another epoch.
      operator.read(A, answerPath(lost, Epochs.at(System.currentTimeMillis())));
      String oldToken = operator.read(A, "/v1/me").path("id").asText();
      cluster.kill(A, B);

      String id = operator.recover(C);
      operator.join(id, A, B);
      operator.start(A, B, C);
      Run.on(cluster, "token enable", oldToken).ok();

      JsonNode added = operator.add(C, "added");
      assertThat(added.path("id")).isNotEqualTo(lost.path("id"));
      for (JsonNode query : List.of(standing, added)) {
        operator.assertWhole(A, query, added.path("first_epoch").asLong() + 1, id);
      }
      assertThat(operator.status(C, answerPath(standing, published))).isEqualTo(410);
      assertThat(client.send(Request.get("/v1/queries")).status()).isEqualTo(421);
      assertThatThrownBy(stream.ended()::get).hasMessageContaining("another cluster, " + id);
    }
  }

  /** L-25. Every process is killed, so only the switches' file remembers. */
  @Test
  void theSwitchesKeepOldDisksFromGoingOnAfterAPowerCut() throws Exception {
    JsonNode standing = operator.add(A, "standing");
    cluster.kill(A, B, C);
    copyDisks(B, C);
    operator.start(A, B, C);
    JsonNode later = operator.add(A, "later");
    operator.read(B, answerPath(later, later.path("first_epoch").asLong()));

    cluster.kill(switches());
    cluster.powerOff(A, B, C);
    cluster.wipe(A);
    putDisksBack(B, C);
    cluster.restart(A, B, C);
    operator.awaitWords(C, "a switch to connect");
    cluster.restart(switches());
    operator.awaitWords(C, "knows to be saved");
    assertThat(operator.get(C, path(later)).status()).isEqualTo(503);

    cluster.wipe(B);
    Files.move(diskOf(B, ".new"), diskOf(B, ""), StandardCopyOption.REPLACE_EXISTING);
    operator.start(B);
    for (JsonNode query : List.of(standing, later)) {
      assertThat(operator.status(C, path(query))).isEqualTo(200);
    }
  }

  /** L-601 and T-702. */
  @ParameterizedTest(name = "the old log saves {0} changes first")
  @ValueSource(ints = {0, 100})
  void switchesThatBootAfterTheRollCallKeepOldDisksFromGoingOn(int changes) throws Exception {
    JsonNode standing = operator.add(A, "standing");
    operator.read(A, answerPath(standing, standing.path("first_epoch").asLong()));
    cluster.kill(A, B, C);
    copyDisks(A, B, C);
    operator.start(A, B, C);
    long lost = Epochs.at(System.currentTimeMillis()) + 6;
    operator.read(A, answerPath(standing, lost));

    cluster.kill(switches());
    cluster.powerOff(A, B, C);
    putDisksBack(A, B, C);
    operator.startBesideASpareSwitch(A, B, C);
    for (int i = 0; i < changes; i++) {
      assertThat(operator.send(A, "PUT", "/v1/devices/0", cluster.token()).status()).isEqualTo(200);
    }
    cluster.restart(switches());
    for (String name : List.of(A, B, C)) {
      operator.awaitWords(name, "entries that this log lacks");
      assertThat(operator.get(name, answerPath(standing, lost)).status()).isEqualTo(503);
    }
  }

  /**
   * O-951. The copies know of no switch, and the only one that is there is not enrolled in them.
   */
  @Test
  void aCopyThatKnowsOfNoSwitchWaitsForOneAndIsStoppedByIt() throws Exception {
    Run.on(cluster, "devices retire 0-1").ok();
    cluster.kill(A, B, C);
    copyDisks(A, B, C);
    operator.start(A, B, C);
    Run.on(cluster, "devices enrol 0-1").ok();
    operator.nextEpochWithSwitches(A);
    JsonNode later = operator.add(A, "later");
    operator.read(A, answerPath(later, later.path("first_epoch").asLong()));

    cluster.kill(switches());
    cluster.powerOff(A, B, C);
    putDisksBack(A, B, C);
    operator.startBesideASpareSwitch(A, B, C);
    cluster.restart(switches());
    for (String name : List.of(A, B, C)) {
      operator.awaitWords(name, "entries that this log lacks");
    }
  }

  /** O-811. */
  @Test
  void switchesThatHaveSinceWorkedForAnotherClusterKeepOldDisksFromGoingOn() throws Exception {
    cluster.kill(A, B, C);
    copyDisks(A, B, C);
    operator.start(A, B, C);
    operator.add(A, "later");
    cluster.kill(A, B, C);
    operator.join(operator.recover(C), A, B);
    operator.start(A, B, C);
    operator.nextEpochWithSwitches(C);
    operator.add(C, "latest");

    cluster.kill(A, B, C);
    putDisksBack(A, B, C);
    cluster.restart(A, B, C);
    operator.awaitWords(C, "knows to be saved");
  }

  private String[] switches() {
    return cluster.switchProcesses().stream().map(LabProcess::name).toArray(String[]::new);
  }

  private void copyDisks(String... names) throws Exception {
    for (String name : names) {
      String from = diskOf(name, "").toString();
      assertThat(new ProcessBuilder("cp", "-a", from, from + ".old").start().waitFor()).isZero();
    }
  }

  private void putDisksBack(String... names) throws IOException {
    for (String name : names) {
      Files.move(diskOf(name, ""), diskOf(name, ".new"));
      Files.move(diskOf(name, ".old"), diskOf(name, ""));
    }
  }

  private Path diskOf(String name, String suffix) {
    return Path.of(cluster.process(name).dataDir() + suffix);
  }

  @Test
  void theSwitchesKeepASlowClockFromPublishingAnEpochAgain() throws Exception {
    JsonNode standing = operator.add(A, "standing");
    long lost = loseAnAnswer(standing);
    operator.unlist(C, A, B);
    recoverWithClockAhead(-25_000);
    cluster.restart(C);
    assertWaitsUntilItsClockIsRight(standing);

    await(
        "a later answer",
        () -> operator.read(C, "/v1/status").path("newest_published_epoch").asLong() >= lost);

    assertThat(operator.status(C, answerPath(standing, lost))).isEqualTo(410);
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MS, DAY_MS})
  void answersGoOnWhenTheOthersOutvoteTheFoundersClock(long aheadMs) throws Exception {
    JsonNode standing = operator.add(A, "standing");
    long lost = loseAnAnswer(standing);
    String id = recoverWithClockAhead(aheadMs);
    cluster.restart(C);
    await("its API", () -> operator.get(C, "/readyz").status() == 503);
    assertThat(operator.send(C, "DELETE", path(standing), cluster.token()).status()).isEqualTo(503);

    operator.join(id, A, B);
    operator.start(A, B);

    operator.assertWhole(A, standing, operator.nextEpochWithSwitches(A), id);
    assertThat(operator.status(A, answerPath(standing, lost))).isEqualTo(410);
  }

  @Test
  void anEpochThatIsPublishedAgainAfterEveryClockWentBackIsAnotherClusters() throws Exception {
    JsonNode standing = operator.add(A, "standing");
    String old = operator.idOf(A);
    long lost = loseAnAnswer(standing);
    String switches = cluster.switchProcesses().get(0).name();
    cluster.setClockOffset(switches, -45_000);
    cluster.restart(switches);
    operator.unlist(C, A, B);
    String id = recoverWithClockAhead(-45_000);
    operator.start(C);

    assertThat(operator.read(C, answerPath(standing, lost)).path("cluster").asText())
        .isEqualTo(id)
        .isNotEqualTo(old);
  }

  @Test
  void aBackupThatASoleFastClockRestoresBeginsOnceThatIsPutRight() throws Exception {
    JsonNode standing = operator.add(A, "standing");
    Path backup = directory.resolve("backup");
    Run.on(cluster, "backup save", backup).ok();
    cluster.kill(A, B);
    cluster.wipe(C);
    operator.unlist(C, A, B);
    String id;
    try (StoppedCoordinator founder = withClockAhead(DAY_MS)) {
      id = founder.restore(backup, Optional.empty(), AdminToken.sha256(cluster.token()));
    }
    String switches = cluster.switchProcesses().get(0).name();
    cluster.kill(switches);
    cluster.restart(C);
    operator.awaitWords(C, "when this cluster begins");
    // Twice the time for which absent switches are otherwise waited for.
    Thread.sleep(2 * Epochs.LENGTH_MS);
    cluster.restart(switches);
    assertWaitsUntilItsClockIsRight(standing);

    long told = operator.read(C, path(standing)).path("first_epoch").asLong();
    assertThat(Epochs.startMs(told)).isLessThan(System.currentTimeMillis() + 10_000);
    operator.read(C, answerPath(standing, told));
    operator.assertWhole(C, standing, operator.nextEpochWithSwitches(C), id);
  }

  @Test
  void aRestoreThroughTheApiWaitsWhileTheSwitchesContradictASoleFastClock() throws Exception {
    JsonNode standing = operator.add(A, "standing");
    Path backup = directory.resolve("backup");
    Run.on(cluster, "backup save", backup).ok();
    operator.close();
    operator = new Operator(directory.resolve("new"), 1);
    cluster = operator.cluster;
    cluster.setClockOffset(A, DAY_MS);
    cluster.restart(A);
    await(
        "the switches' clocks",
        () -> operator.read(A, "/v1/status").path("clock_disagreement_ms").asLong() > 0);
    Run.on(cluster, "backup restore --timeout 2s", backup, operator.authority()).exits(4);

    cluster.setClockOffset(A, 0);
    operator.start(A);
    Run.on(cluster, "backup restore", backup, operator.authority()).ok();
    operator.assertWhole(A, standing, operator.nextEpochWithSwitches(A), operator.idOf(A));
  }

  @Test
  void aRebootJustAfterAForcedStartCostsNoEpoch() throws Exception {
    JsonNode standing = operator.add(C, "standing");
    String switches = cluster.switchProcesses().get(0).name();
    cluster.kill(A, B, C);
    cluster.pause(switches);
    operator.unlist(C, A, B);
    String id = operator.recover(C);
    cluster.restart(C);
    operator.awaitWords(C, "when this cluster begins");
    operator.cutPower(C);
    cluster.resume(switches);
    operator.start(C);
    long first = Epochs.at(System.currentTimeMillis() + 2_500) + 1;

    operator.cutPower(C);
    await("an epoch to pass", () -> System.currentTimeMillis() > Epochs.closeMs(first));
    operator.start(C);

    long last = operator.nextEpochWithSwitches(C);
    operator.assertWhole(C, standing, last, id);
    for (long epoch = first; epoch < last; epoch++) {
      operator.read(C, answerPath(standing, epoch));
    }
  }

  /** The stray runs at a member's address, under its name, and is a majority by itself. */
  @Test
  void nobodyJoinsAnotherClusterWithoutAnOrder() throws Exception {
    JsonNode standing = operator.add(C, "standing");
    String own = operator.idOf(A);
    String token = cluster.token();
    cluster.kill(C);
    JsonNode later = operator.add(A, "later");
    String listsAll = Files.readString(cluster.configuration(C));
    operator.edit(
        C,
        text ->
            text.replaceFirst("voter: true", "voter: false")
                .replaceFirst("voter: true", "voter: false"));
    String stray = operator.recover(C);
    cluster.restart(C);
    operator.awaitWords(C, "/v1/status", "\"leader\":\"" + C);
    assertThat(operator.idOf(C)).isEqualTo(stray);
    cluster.useToken(token);

    operator.assertWhole(A, later, operator.nextEpochWithSwitches(A), own);
    operator.start(A, B);
    assertThat(List.of(operator.idOf(A), operator.idOf(B))).containsOnly(own);

    cluster.kill(C);
    operator.edit(C, text -> listsAll);
    operator.join(own, C);
    operator.start(C);
    operator.read(C, path(later));
    operator.assertWhole(C, standing, operator.nextEpochWithSwitches(C), own);
  }

  @Test
  void aRevokedCoordinatorTakesOverNothingAndARestoreKeepsItsRevocation() throws Exception {
    operator.read(C, "/readyz");
    String own = operator.idOf(A);
    String token = cluster.token();
    cluster.kill(C);
    Path certificate = cluster.directory().resolve("tls").resolve(C + ".pem");
    Run.on(cluster, "cert revoke", certificate).ok();
    JsonNode saved = operator.add(A, "saved");
    JsonNode revocations = operator.read(B, "/v1/revocations");
    String listsAll = Files.readString(cluster.configuration(C));
    operator.unlist(C, A, B);
    operator.recover(C);
    Path snapshot = operator.latestSnapshot(C);
    cluster.restart(C);
    operator.awaitWords(C, "when this cluster begins");
    String thiefsToken = cluster.token();
    cluster.useToken(token);

    // Meanwhile only the thief serves, and the switches restart too.
    cluster.kill(A, B);
    cluster.restart(cluster.switchProcesses().get(0).name());
    Path output = Path.of(cluster.switchProcesses().get(0).log());
    int before = Files.readString(output).length();
    await("a refusal", () -> Files.readString(output).indexOf("Refusing " + C, before) >= 0);
    assertThat(
            operator
                .send(C, "GET", "/v1/status", thiefsToken)
                .json()
                .at("/switches/connected")
                .asInt(-1))
        .isZero();
    operator.start(A, B);
    operator.assertWhole(B, saved, operator.nextEpochWithSwitches(B), own);
    assertThat(operator.read(B, "/v1/revocations")).isEqualTo(revocations);

    cluster.kill(B, C);
    cluster.wipe(A);
    operator.join(operator.found(A, "restore", "--from=" + snapshot), B);
    cluster.wipe(C);
    operator.edit(C, text -> listsAll);
    Run.of("cert", "rotate", "--dir=" + certificate.getParent(), certificate.toString()).ok();
    operator.start(A, B, C);
    await("the revocation", () -> operator.read(C, "/v1/revocations").equals(revocations));
  }

  /** K-37. */
  @ParameterizedTest(name = "only a switch remembers it: {0}")
  @ValueSource(booleans = {false, true})
  void aRevocationAfterTheBackupOutlastsTheLossOfEveryDisk(boolean onlyASwitch) throws Exception {
    operator.read(C, "/readyz");
    Path backup = cluster.directory().resolve("backup.json");
    Files.writeString(backup, operator.read(A, "/v1/backup").toString());
    Path tls = cluster.directory().resolve("tls");
    Run.on(cluster, "cert revoke", tls.resolve("switch-0.pem")).ok();
    JsonNode revocations = operator.read(A, "/v1/revocations");
    assertThat(revocations.path("serials")).hasSize(1);
    await("a switch to hear", () -> Files.exists(tls.resolve("switch-1.revoked")));

    cluster.kill(A, B, C);
    cluster.kill(switches());
    for (String name : List.of(A, B, C)) {
      cluster.wipe(name);
    }
    Path pki = Files.createDirectory(cluster.directory().resolve("pki"));
    Files.copy(tls.resolve("ca.pem"), pki.resolve("ca.pem"));
    Files.move(tls.resolve("ca.revoked"), pki.resolve("ca.revoked"));
    Files.deleteIfExists(tls.resolve("switch-0.revoked"));
    Files.delete(onlyASwitch ? pki.resolve("ca.revoked") : tls.resolve("switch-1.revoked"));
    operator.found(A, "restore", "--from=" + backup, "--dir=" + pki);
    cluster.restart(switches());
    cluster.restart(A, B, C);
    // The revoked switch cannot vouch for the time.
    await(
        "its retirement",
        () -> operator.send(A, "DELETE", "/v1/devices/0", cluster.token()).status() == 200);

    await("the revocation", () -> operator.read(B, "/v1/revocations").equals(revocations));
  }

  @Test
  void aClusterThatIsFoundedAfterATheftHasTheRevocationFromItsStart() throws Exception {
    JsonNode saved = operator.add(A, "saved");
    Path certificate = cluster.directory().resolve("tls").resolve(C + ".pem");
    String serial = NodeCertificate.read(certificate).identity().serial().toString(16);
    cluster.kill(A, B, C);
    operator.unlist(C, A, B);
    operator.recover(C);
    operator.start(C);
    operator.nextEpochWithSwitches(C);

    // No honest coordinator runs, so the command fails, after it has signed and saved.
    Run.on(cluster, "cert revoke -c", cluster.process(A).api(), certificate);
    operator.unlist(A, C);
    operator.unlist(B, C);
    String id = operator.recover(A);
    operator.join(id, B);
    operator.start(A, B);

    assertThat(operator.read(B, "/v1/revocations").at("/serials/0").asText()).isEqualTo(serial);
    operator.assertWhole(B, saved, operator.nextEpochWithSwitches(B), id);
  }

  private void assertWaitsUntilItsClockIsRight(JsonNode query) throws Exception {
    await(
        "the switches' clocks",
        () ->
            Math.abs(operator.read(C, "/v1/status").path("clock_disagreement_ms").asLong())
                > 20_000);
    assertThat(operator.get(C, "/readyz").status()).isEqualTo(503);
    assertThat(operator.get(C, path(query)).status()).isEqualTo(503);
    cluster.setClockOffset(C, 0);
    operator.start(C);
  }

  /** Leaves every coordinator stopped. Returns an epoch whose answer only the first two hold. */
  private long loseAnAnswer(JsonNode query) throws Exception {
    long epoch = operator.read(C, path(query)).path("first_epoch").asLong();
    cluster.kill(C);
    operator.read(A, answerPath(query, epoch));
    cluster.kill(A, B);
    return epoch;
  }

  private String recoverWithClockAhead(long aheadMs) throws IOException {
    try (StoppedCoordinator founder = withClockAhead(aheadMs)) {
      return founder.recover(Optional.empty(), AdminToken.sha256(cluster.token()));
    }
  }

  /** The command line would run on this test's clock, and not on that coordinator's. */
  private StoppedCoordinator withClockAhead(long aheadMs) throws IOException {
    cluster.setClockOffset(C, aheadMs);
    cluster.useToken(AdminToken.generate());
    return new StoppedCoordinator(
        CoordinatorConfig.load(cluster.configuration(C)),
        Clock.of(() -> System.currentTimeMillis() + aheadMs));
  }
}
