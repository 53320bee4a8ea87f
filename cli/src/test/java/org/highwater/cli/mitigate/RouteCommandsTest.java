package org.highwater.cli.mitigate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.highwater.cli.print.Output;
import org.highwater.client.HighwaterClient;
import org.junit.jupiter.api.Test;

/** A scripted coordinator, where rule a-1 has withdrawn a host's route, and a-2 announces one. */
class RouteCommandsTest {
  private static final String REPLY =
      """
      {"mitigations": [
        {"id": "m1", "rule": "a-1", "key": "192.0.2.1", "state": "withdrawn", "routes": ["192.0.2.1/32"]},
        {"id": "m2", "rule": "a-2", "key": "%1$s", "state": "%2$s", "routes": ["%1$s"]}]}
      """;

  private final StringWriter printed = new StringWriter();
  private final List<String> posted = new CopyOnWriteArrayList<>();
  private String otherState = "announced";

  @Test
  void aWithdrawalFailsOnlyIfAnotherKeyKeepsItsRoute() throws IOException {
    assertThat(withdrawBeside("192.0.2.2/32", null)).isZero();
    assertThatThrownBy(() -> withdrawBeside("192.0.2.1/32", null))
        .hasMessageContaining("stays announced for '192.0.2.1/32' of rule a-2");
  }

  @Test
  void aWithdrawalFailsIfAnotherKeysUnconfirmedRouteMayStillStand() {
    otherState = "unconfirmed";
    assertThatThrownBy(() -> withdrawBeside("192.0.2.1/32", null))
        .hasMessageContaining("'192.0.2.1/32' of rule a-2");
  }

  @Test
  void oneForASingleRuleSucceedsAndNamesTheOther() throws IOException {
    assertThat(withdrawBeside("192.0.2.1/32", "a-1")).isZero();
    assertThat(printed.toString()).contains("of rule a-2");
  }

  @Test
  void anIncidentIsApprovedForItsTargetAloneAndWithdrawnWithThePrefixesAroundIt()
      throws IOException {
    String reply =
        """
        {"alerts": [{"rule": "a-1", "key": "192.0.2.1", "indirect": false},
                    {"rule": "a-2", "key": "192.0.2.0/24", "indirect": true}],
         "mitigations": [{"id": "host", "rule": "a-1", "key": "192.0.2.1", "state": "%1$s"},
                         {"id": "block", "rule": "a-2", "key": "192.0.2.0/24", "state": "%1$s"}]}
        """;
    run(new RouteCommands.Approve(), "i-1", reply.formatted("announced"));
    run(new RouteCommands.Withdraw(), "i-1", reply.formatted("withdrawn"));
    assertThat(posted)
        .containsExactly(
            "/v1/mitigations/host/approve",
            "/v1/mitigations/host/withdraw",
            "/v1/mitigations/block/withdraw");
  }

  private int withdrawBeside(String announced, String rule) throws IOException {
    RouteCommands.Withdraw command = new RouteCommands.Withdraw();
    command.rule = rule;
    return run(command, "192.0.2.1", REPLY.formatted(announced, otherState));
  }

  private int run(RouteCommands.Decide command, String what, String reply) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestMethod().equals("POST")) {
              posted.add(exchange.getRequestURI().getPath());
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(reply.getBytes(UTF_8));
          }
        });
    server.start();
    URI address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (HighwaterClient client = HighwaterClient.connect(List.of(address), "t")) {
      command.what = what;
      PrintWriter writer = new PrintWriter(printed);
      return command.run(client, new Output(Output.Format.TABLE, writer, writer));
    } finally {
      server.stop(0);
    }
  }
}
