package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import org.highwater.lab.launch.Cluster;
import org.highwater.system.traffic.FlowCache;
import org.highwater.system.traffic.LiveLab;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The whole way from a router's flow exports, with 10 s timeouts, through revisions and an alert,
 * to a route at a real BGP peer and back to its withdrawal.
 */
class MitigationIT {
  /** One begins in each second of an epoch, so that the worst moment is among them. */
  private static final int ATTACKS = 5;

  private static final int ATTACK_MS = 12_000;
  private static final int STEADY_HOST = 8;
  private static final int FIRST_VICTIM = 40;

  /** Outside the allowed prefix. */
  private static final int OTHERS_HOST = 200;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  @Timeout(180)
  void anAttackInFlowExportsIsDroppedWithin30SecondsAndOnlyWhileItLasts() throws Exception {
    int bgpPort = Program.freePort();
    String shipped =
        Files.readString(Path.of("../deploy/gobgp/gobgpd.toml")).replace("192.0.2.20", "127.0.0.1");
    String reflector =
        shipped
            .replace("192.0.2.10", "192.0.2.20")
            .replace("port = -1", "local-address-list = ['127.0.0.1']\nport = " + bgpPort)
            .replace("remote-port = 179", "passive-mode = true");
    try (BgpSpeaker peer = BgpSpeaker.start(directory, "peer", reflector);
        BgpSpeaker own = BgpSpeaker.start(directory, "own", shipped.replace("179", "" + bgpPort));
        LiveLab lab = new LiveLab(directory, 1)) {
      FlowCache router = FlowCache.feeding(lab, directory);
      router.add(STEADY_HOST, 8, System.currentTimeMillis(), Long.MAX_VALUE);
      String heavy = " HAVING SUM(bytes) > 10 Gbps WITHIN 10%";
      Run.on(lab.cluster, "query add -n victims", "SELECT dst_ip" + heavy).ok();
      Run.on(lab.cluster, "query add -n floods", "SELECT dst_ip, proto, src_port" + heavy).ok();
      mitigate(lab, own, "blackhole", "victims");
      mitigate(lab, own, "flowspec", "floods");
      Run.on(lab.cluster, "query watch floods --epochs 1").ok();
      while (!peer.ask("neighbor").contains("Establ")) {
        Thread.sleep(250);
      }

      long startMs = System.currentTimeMillis();
      router.add(OTHERS_HOST, 40, startMs, startMs + ATTACK_MS);
      for (int i = 0; i < ATTACKS; i++) {
        router.add(FIRST_VICTIM + i, 40, startMs + 1000L * i, startMs + 1000L * i + ATTACK_MS);
      }
      Map<String, Long> waitsMs = awaitRoutes(peer, startMs);
      System.out.println("From an attack's start to its route at the peer, in ms: " + waitsMs);
      assertThat(waitsMs.values()).allMatch(waitMs -> waitMs <= 30_000);
      assertThat(routes(peer))
          .contains("blackhole, no-export")
          .contains("[destination: " + victim(0) + "/32][protocol: ==udp][source-port: ==53]");
      assertThat(Run.on(lab.cluster, "status").ok().out()).contains("only in revisions: 0");

      while (routes(peer).contains("/32")) {
        Thread.sleep(250);
      }
      // Before its first revision, and in the epoch in which the switch started, there is no data.
      assertThat(
              Run.on(
                      lab.cluster,
                      "query history floods --json --from",
                      Instant.ofEpochMilli(startMs))
                  .documents())
          .extracting(answer -> answer.path("status").asText())
          .contains("ok")
          .doesNotContain("degraded");
    }
    assertThat(directory.resolve("blackhole.log"))
        .content()
        .contains(
            OTHERS_HOST + "/32 is outside the allowed prefixes", "against a threshold of 10 Gbps")
        .doesNotContain("203.0.113." + STEADY_HOST);
  }

  private static String victim(int number) {
    return "203.0.113." + (FIRST_VICTIM + number);
  }

  private static String routes(BgpSpeaker peer) throws IOException {
    return peer.ask("global rib -a ipv4") + peer.ask("global rib -a ipv4-flowspec");
  }

  /**
   * Returns how long each victim waited until it had both a blackhole route and a Flowspec rule.
   */
  private static Map<String, Long> awaitRoutes(BgpSpeaker peer, long startMs) throws Exception {
    Map<String, Long> waitsMs = new TreeMap<>();
    while (waitsMs.size() < ATTACKS) {
      Thread.sleep(100);
      String routes = routes(peer);
      for (int i = 0; i < ATTACKS; i++) {
        if (routes.contains("> " + victim(i)) && routes.contains("destination: " + victim(i))) {
          waitsMs.putIfAbsent(victim(i), System.currentTimeMillis() - startMs - 1000L * i);
        }
      }
    }
    return waitsMs;
  }

  /** As docs/how-to/mitigate.md sets it up. */
  private void mitigate(LiveLab lab, BgpSpeaker speaker, String action, String query)
      throws IOException {
    Cluster cluster = lab.cluster;
    Path secret =
        Files.writeString(directory.resolve(action + ".secret"), "a-secret-for-" + action);
    Path allowed = Files.writeString(directory.resolve(action + ".txt"), "203.0.113.0/25 # ours\n");
    String listen = "127.0.0.1:" + Program.freePort();
    String owner = Run.on(cluster, "token whoami --json").json().path("owner").asText();
    lab.start(
        action,
        Path.of("../highwater").toAbsolutePath().toString(),
        "mitigate",
        "--announce",
        "--action=" + action,
        "--owner=" + owner,
        "--allow=" + allowed,
        "--bearer-token-file=" + secret,
        "--listen=" + listen,
        "--gobgp=127.0.0.1:" + speaker.apiPort());
    Run.on(
            cluster,
            "alert destination set",
            action,
            "--alertmanager=http://" + listen,
            "--bearer-token-file=" + secret)
        .ok();
    Run.on(cluster, "alert add --on keys --hold-down 5s --to", action, query).ok();
  }
}
