package org.highwater.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.highwater.core.json.QueryJson;
import org.highwater.language.QueryText;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertDestination.Kind;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebhookClientTest {
  @Test
  void noRouteIsLeftWithAProcessThatHasNotJustReplied() throws IOException {
    assertThat(requestsTo(Kind.BLACKHOLE, "", false)).containsOnly("0 to /api/v2/alerts");
    assertThat(requestsTo(Kind.BLACKHOLE, "", true))
        .containsExactly("0 to /api/v2/alerts", "1 to /api/v2/alerts");
  }

  @ParameterizedTest
  @CsvSource({
    "/, /api/v2/alerts",
    "/prefix//, /prefix/api/v2/alerts",
    "?tenant=a/, /api/v2/alerts?tenant=a/",
    "/#/alerts?silenced=false, /api/v2/alerts"
  })
  void anAlertmanagersPathComesBeforeAnyQueryOrFragment(String end, String target)
      throws IOException {
    assertThat(requestsTo(Kind.ALERTMANAGER, end, true)).containsExactly("1 to " + target);
  }

  /** Sends one alert, and returns how many each request had, and its target. */
  private static List<String> requestsTo(Kind kind, String urlEnd, boolean replies)
      throws IOException {
    List<String> requests = new CopyOnWriteArrayList<>();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          int alerts = QueryJson.readTree(exchange.getRequestBody().readAllBytes()).size();
          requests.add(alerts + " to " + exchange.getRequestURI());
          if (replies) {
            exchange.sendResponseHeaders(200, -1);
          }
          exchange.close();
        });
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + urlEnd;
    Alert alert =
        new Alert(
            AlertRule.newBuilder().setQuery(1).build(),
            QueryText.parse("SELECT dst_ip HAVING bytes > 100 WITHIN 10%"),
            AlertTrack.newBuilder().setKey("203.0.113.9").build(),
            true,
            0);
    try {
      new WebhookClient(() -> 0, () -> "00000000000000aa", any -> List.of(), Optional::of)
          .send(
              AlertDestination.newBuilder().setKind(kind).setUrl(url).build(),
              List.of(alert),
              Map.of(),
              0)
          .join();
    } finally {
      server.stop(0);
    }
    return requests;
  }
}
