package org.highwater.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.highwater.cli.exit.CommandException;
import org.highwater.client.HighwaterClient;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The replacement of q-1 by q-2, against a coordinator whose replies are scripted. */
@Timeout(60)
class ChangeTest {
  private static final Query WANTED =
      QueryText.parse("SELECT dst_ip HAVING SUM(bytes) > 1% WITHIN 10%");
  private static final String SUBMIT = "POST /v1/queries";
  private static final String CANCEL = "DELETE /v1/queries/q-1";
  private static final String TAKE_BACK = "DELETE /v1/queries/q-2";

  /** The wait for the successor's first epoch begins by asking for the time. */
  private static final String WAIT = "GET /v1/status";

  private final List<String> requests = new CopyOnWriteArrayList<>();

  @Test
  void anotherOwnersRuleThatIsAddedDuringTheWaitKeepsTheOldQuery() {
    assertThatThrownBy(() -> replaceWhileARuleIsAddedTo("q-1"))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("intern has the alert rule r-7 on q-1");
    assertThat(requests).contains(SUBMIT, WAIT, TAKE_BACK).doesNotContain(CANCEL);
  }

  @Test
  void oneOnTheNewQueryHoldsNothingUp() throws IOException {
    replaceWhileARuleIsAddedTo("q-2");
    assertThat(requests).containsSubsequence(SUBMIT, WAIT, CANCEL);
  }

  @Test
  void whatAFileLeavesOutIsNoChangeButWhatItGivesIs() {
    List<JsonNode> standing =
        List.of(JsonNodeFactory.instance.objectNode().set("query", QueryJson.write(WANTED)));
    Function<String, String> action =
        text -> Change.of(QueryText.parseRequest(text, DeviceNames.NONE), standing).action();

    assertThat(action.apply("SELECT dst_ip BY SUM(bytes)")).isEqualTo("keep");
    assertThat(action.apply("SELECT dst_ip HAVING SUM(bytes) > 1%")).isEqualTo("keep");
    assertThat(action.apply("SELECT dst_ip HAVING SUM(bytes) > 2%")).isEqualTo("replace");
    assertThat(action.apply("SELECT dst_ip BY SUM(bytes) LIMIT 5")).isEqualTo("replace");
  }

  private void replaceWhileARuleIsAddedTo(String query) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext("/", exchange -> reply(exchange, query));
    server.start();
    URI address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var client = HighwaterClient.connect(List.of(address), "t")) {
      new Change(
              QueryRequest.of(WANTED),
              null,
              List.of(JsonNodeFactory.instance.objectNode().put("id", "q-1")))
          .carryOut(client, "desk", rule -> Optional.empty());
    } finally {
      server.stop(0);
    }
  }

  private void reply(HttpExchange exchange, String queryOfRule) throws IOException {
    String request = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
    requests.add(request);
    String rule =
        "{'id': 'r-7', 'owner': 'intern', 'state': 'standing', 'query': '%s'}"
            .formatted(queryOfRule);
    String json =
        switch (request) {
          case SUBMIT -> "{'id': 'q-2', 'first_epoch': 10}";
          case WAIT -> "{'time_ms': 60000}";
          case CANCEL, TAKE_BACK -> "{'last_epoch': 12}";
          default -> "{'rules': [%s]}".formatted(requests.contains(WAIT) ? rule : "");
        };
    byte[] body = json.replace('\'', '"').getBytes(UTF_8);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
