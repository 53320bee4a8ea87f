package org.highwater.lab.chaos;

import static java.util.Objects.requireNonNull;
import static org.highwater.lab.chaos.ProcessFaults.names;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.coordinator.founding.StoppedCoordinator;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.identity.AdminToken;
import org.highwater.identity.Authority;
import org.highwater.identity.NodeCertificate;
import org.highwater.lab.history.Entry.ForcedStart;
import org.highwater.lab.history.Fault.Forgetful;
import org.highwater.state.machine.TokenState;

/** Coordinators that are forced to found a cluster of their own, rightly or not. */
final class HistoryFaults {
  /** For a forced coordinator to start and serve, on a busy machine. */
  private static final long START_MS = 15_000;

  private HistoryFaults() {}

  /**
   * A follower misses a query and some answers, and is forced to start once the others are dead.
   * The operators make no other change meanwhile, so that the checker need excuse no other loss.
   */
  static void forceStart(FaultContext stage) throws IOException, InterruptedException {
    List<String> forced = stage.follower();
    List<String> others = stage.others(stage.coordinators(), forced);
    String predecessor = stage.clients.api().cluster(forced.get(0)).orElseThrow();
    stage.operators().holdChurn();
    Thread.sleep(Epochs.LENGTH_MS);
    stage.aim();
    stage.impair(
        forced,
        Forgetful.NO,
        () -> {
          stage.cluster.kill(names(forced));
          stage.operators().submitToBeLost();
          Thread.sleep(2 * Epochs.LENGTH_MS);
          stage.impair(
              others,
              Forgetful.NO,
              () -> {
                stage.cluster.kill(names(others));
                found(stage, predecessor, forced.get(0), others);
              });
        });
    stage.operators().releaseChurn();
  }

  private static void found(
      FaultContext stage, String predecessor, String founder, List<String> others)
      throws IOException, InterruptedException {
    ForcedStart.Disk disk =
        SavedState.read(Path.of(requireNonNull(stage.cluster.process(founder).dataDir())));
    long atMs = System.currentTimeMillis();
    String token = AdminToken.generate();
    String id = force(stage, founder, token);
    for (String other : others) {
      try (StoppedCoordinator coordinator = stopped(stage, other)) {
        coordinator.join(id);
      }
    }
    stage.cluster.restart(names(others));
    stage.awaitReady(stage.coordinators());
    stage.clients.api().list(founder);
    long readyMs = System.currentTimeMillis();
    enableLabToken(stage, token);
    stage
        .clients
        .recording()
        .add(
            new ForcedStart(
                predecessor, id, founder, disk, atMs, readyMs, System.currentTimeMillis()));
  }

  /**
   * A follower is revoked, and then forced to start, as the only voter of a new cluster. Another
   * restarts beside it. It may tell clients anything, so its API is out of their reach meanwhile.
   */
  static void runRevoked(FaultContext stage) throws IOException, InterruptedException {
    List<String> order = stage.leaderFirst();
    String revoked = order.get(1);
    List<String> honest = order.subList(2, 3);
    List<String> command = stage.cluster.process(revoked).command();
    Path file = Path.of(command.get(command.indexOf("--config") + 1));
    String configuration = Files.readString(file);
    CoordinatorConfig config = CoordinatorConfig.load(file);
    Path certificate = config.tls().certificate();
    stage.aim();
    stage.impair(
        List.of(revoked),
        Forgetful.NO,
        () -> {
          stage.cluster.kill(revoked);
          stage
              .operators()
              .revoke(
                  Authority.load(stage.cluster.directory().resolve("tls"))
                      .revoke(NodeCertificate.read(certificate).identity().serial()));
          String port = ":" + config.api().listen().getPort();
          try (ServerSocket free = new ServerSocket(0)) {
            String moved = "$1:" + free.getLocalPort();
            Files.writeString(
                file,
                asSoleVoter(revoked, configuration.replaceFirst("(listen: \\S+)" + port, moved)));
          }
          force(stage, revoked, AdminToken.generate());
          Thread.sleep(START_MS);
          stage.impair(honest, Forgetful.NO, () -> stage.cluster.restart(names(honest)));
          stage.awaitReady(honest);
          Thread.sleep(2 * Epochs.LENGTH_MS);
          stage.cluster.powerOff(revoked);
          stage.cluster.wipe(revoked);
          Files.writeString(file, configuration);
          Authority.load(stage.cluster.directory().resolve("tls")).rotate(certificate);
          stage.cluster.restart(revoked);
        });
  }

  /** The others stay in its file as non-voters, so that it leads and offers them its log. */
  private static String asSoleVoter(String name, String configuration) throws IOException {
    YAMLMapper yaml = new YAMLMapper();
    JsonNode root = yaml.readTree(configuration);
    for (JsonNode member : root.path("coordinators")) {
      ((ObjectNode) member).put("voter", member.path("name").asText().equals(name));
    }
    return yaml.writeValueAsString(root);
  }

  /** Returns the new cluster's id. */
  private static String force(FaultContext stage, String name, String token) throws IOException {
    String id;
    try (StoppedCoordinator coordinator = stopped(stage, name)) {
      id = coordinator.recover(Optional.empty(), AdminToken.sha256(token));
    }
    stage.cluster.restart(name);
    return id;
  }

  private static StoppedCoordinator stopped(FaultContext stage, String name) throws IOException {
    return new StoppedCoordinator(
        CoordinatorConfig.load(stage.cluster.configuration(name)), Clock.SYSTEM);
  }

  private static void enableLabToken(FaultContext stage, String foundersToken) {
    String id = TokenState.idFor(AdminToken.sha256(stage.cluster.token()));
    try (HighwaterClient founder = HighwaterClient.connect(stage.cluster.apis(), foundersToken)) {
      founder.call(
          Request.post("/v1/tokens/" + id + "/enable", JsonNodeFactory.instance.objectNode()));
    }
  }
}
