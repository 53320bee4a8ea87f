package org.highwater.system.security;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.highwater.client.HighwaterClient;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.identity.Authority;
import org.highwater.lab.launch.Cluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What the tests that play switches share: an {@link AttackedCluster}, its authority and port. */
abstract class SwitchPortAttack {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  static Cluster cluster;
  static HighwaterClient client;
  static Authority authority;
  static InetSocketAddress port;

  static void startCluster(int switches) throws IOException {
    cluster = AttackedCluster.up(directory, switches);
    client = HighwaterClient.connect(cluster.apis(), cluster.token());
    authority = Authority.load(directory.resolve("tls"));
    CoordinatorConfig config = AttackedCluster.config(directory);
    port = config.bindAddress(config.self().switchAddress());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    Cluster.down(directory);
    client.close();
  }
}
