package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.highwater.lab.launch.Cluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Alerts from a real cluster, to the real Alertmanager and through the death of the leader. */
@Timeout(180)
class AlertsIT {
  @TempDir Path directory;

  @Test
  void alertmanagerShowsAnAlertUntilItsRuleIsRemoved() throws Exception {
    Files.writeString(
        directory.resolve("am.yml"), "{route: {receiver: none}, receivers: [{name: none}]}");
    try (Program alertmanager =
            Program.serve(
                "prometheus-alertmanager",
                directory,
                "--config.file=am.yml",
                "--storage.path=am",
                "--cluster.listen-address=");
        Cluster cluster = RotatingPortTraffic.up(directory, 1)) {
      Run.on(cluster, "query add -n ports", RotatingPortTraffic.QUERY).ok();
      Run.on(cluster, "alert destination set noc --alertmanager", alertmanager.address()).ok();
      Run.on(cluster, "alert add ports --to noc --on keys").ok();

      JsonNode labels =
          alertmanager.await("/api/v2/alerts", alerts -> !alerts.isEmpty()).at("/0/labels");
      assertThat(labels.path("alertname").asText()).isEqualTo("HighwaterKeyListed");
      assertThat(labels.path("query_name").asText()).isEqualTo("ports");
      assertThat(labels.path("dst_port").asInt()).isGreaterThanOrEqualTo(1000);
      Run.on(cluster, "alert remove a-1").ok();
      alertmanager.await("/api/v2/alerts", JsonNode::isEmpty);
    }
  }

  @Test
  void noAlertIsLostWithTheLeaderAndARepeatKeepsItsId() throws Exception {
    BlockingQueue<JsonNode> received = new LinkedBlockingQueue<>();
    AtomicBoolean replies = new AtomicBoolean();
    HttpServer webhook = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    webhook.createContext(
        "/",
        exchange -> {
          new JsonMapper()
              .readTree(exchange.getRequestBody())
              .path("alerts")
              .forEach(received::add);
          if (replies.get()) {
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
          }
        });
    webhook.start();
    try (Cluster cluster = RotatingPortTraffic.up(directory, 3)) {
      Run.on(
              cluster,
              "alert destination set noc --webhook http://127.0.0.1:"
                  + webhook.getAddress().getPort())
          .ok();
      // A top N gets no early notices, so only answers raise its alerts, and in a fixed order.
      Run.on(cluster, "query add -n ports", RotatingPortTraffic.QUERY + " LIMIT 100").ok();
      long first =
          Run.on(cluster, "alert add ports --to noc --on keys --hold-down 5s --json")
              .json()
              .path("next_epoch")
              .asLong();

      // The leader dies in mid-request, so nobody knows whether this alert arrived.
      JsonNode unconfirmed = received.take();
      cluster.kill(RotatingPortTraffic.leaderOf(cluster));
      replies.set(true);

      Map<String, JsonNode> byId = new LinkedHashMap<>();
      while (byId.size() < 3) {
        JsonNode alert = received.take();
        assertThat(byId.computeIfAbsent(alert.path("id").asText(), id -> alert)).isEqualTo(alert);
      }
      assertThat(byId.values()).first().isEqualTo(unconfirmed);
      assertThat(byId.values())
          .extracting(
              alert -> alert.at("/key/dst_port").asText() + " " + alert.path("state").asText())
          .containsExactly(
              RotatingPortTraffic.portOf(first) + " firing",
              RotatingPortTraffic.portOf(first) + " resolved",
              RotatingPortTraffic.portOf(first + 1) + " firing");
    } finally {
      webhook.stop(0);
    }
  }
}
