package org.highwater.system.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.traffic.Routers.GIGABIT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.language.QueryText;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A router that samples coarsely joins a standing query. A flood then comes through another. */
class CoarseRouterIT {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final DeviceSet BOTH = DeviceSet.parse("0-1");
  private static final String VICTIM = "203.0.113.13";

  @Test
  @Timeout(120)
  void theFloodStillRaisesItsAlert(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws Exception {
    CompletableFuture<JsonNode> alert = new CompletableFuture<>();
    HttpServer webhook =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    webhook.createContext(
        "/",
        exchange -> {
          alert.complete(JSON.readTree(exchange.getRequestBody()));
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    webhook.start();
    try (LiveLab lab = new LiveLab(dir, 2)) {
      SavedQuery floods =
          lab.client.submit(
              QueryText.parse("SELECT dst_ip HAVING SUM(bytes) > 12 Gbps WITHIN 15%"));
      startRouter(lab, 0, 1_024, 13);
      startRouter(lab, 1, 8_192, 1, 2, 3, 4);
      Shell.await(
          "both routers",
          () -> lab.answers(floods).stream().anyMatch(each -> each.contributors().equals(BOTH)));

      String url = "http://127.0.0.1:" + webhook.getAddress().getPort();
      lab.client.call(
          Request.put(
              "/v1/alerts/destinations/noc",
              JSON.valueToTree(Map.of("kind", "webhook", "url", url))));
      lab.client.call(
          Request.post(
              "/v1/alerts/rules",
              JSON.valueToTree(
                  Map.of("query", floods.id(), "destination", "noc", "on_degraded", false))));

      assertThat(alert.get(60, TimeUnit.SECONDS).toString()).contains(VICTIM);
      assertThat(lab.answers(floods))
          .filteredOn(each -> each.contributors().equals(BOTH))
          .isNotEmpty()
          .allSatisfy(
              each -> {
                assertThat(each.status()).isEqualTo(Answer.Status.DEGRADED);
                assertThat(LiveLab.key(each, VICTIM).lower())
                    .isBetween(0.85 * 12 * GIGABIT, 13 * GIGABIT);
              });
    } finally {
      webhook.stop(0);
    }
  }

  private static void startRouter(LiveLab lab, int id, int rate, int... hosts) throws Exception {
    int port = LiveLab.freePort();
    lab.startSwitch(id, "from: 'sflow://127.0.0.1:" + port + "'");
    lab.feed(() -> Routers.sflowAt(rate, Routers.from("127.0.0.1", port), hosts));
  }
}
