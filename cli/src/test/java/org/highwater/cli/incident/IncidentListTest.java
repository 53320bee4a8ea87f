package org.highwater.cli.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.highwater.cli.print.Output;
import org.highwater.client.HighwaterClient;
import org.junit.jupiter.api.Test;

/** A scripted coordinator with one ended incident, whose route was withdrawn in mid-attack. */
class IncidentListTest {
  private static final String REPLY =
      """
      {"incidents": [{"id": "i-1", "state": "ended", "title": "192.0.2.1", "seconds": 60,
        "peak": {"value": 5e9, "lower": 4e9, "upper": 6e9, "unit": "bps"},
        "mitigated": true, "route_states": ["withdrawn"], "missing_switches": %d}]}
      """;

  @Test
  void aPeakThatLacksSwitchesIsShownAsItsLowerBound() throws IOException {
    assertThat(list(Output.Format.TABLE, 3)).containsPattern("at least 4(.0+)? Gbps");
    assertThat(list(Output.Format.TABLE, 0))
        .containsPattern("5(.0+)? Gbps")
        .doesNotContain("least");
  }

  @Test
  void theTableShowsTheRoutesLastStatesAndTheCsvKeepsItsColumns() throws IOException {
    assertThat(list(Output.Format.TABLE, 0)).contains("withdrawn");
    assertThat(list(Output.Format.CSV, 0).lines().findFirst())
        .hasValue("id,state,title,start,seconds,peak_value,vector,mitigated,peak_unit");
  }

  /** Earlier releases saved such incidents. */
  @Test
  void aReportIsPrintedThoughItsSeriesExceedsItsPeak() throws IOException {
    String json =
        """
        {"series": [{"values": [4e7, null, 1e7], "peak": {"value": 1e7, "unit": "pps"}}]}""";
    StringWriter printed = new StringWriter();
    PrintWriter writer = new PrintWriter(printed);
    Output output = new Output(Output.Format.TABLE, writer, writer);
    new IncidentReport(new JsonMapper().readTree(json), output, false).print();
    assertThat(printed.toString()).contains("█·▃");
  }

  private static String list(Output.Format format, int missingSwitches) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(REPLY.formatted(missingSwitches).getBytes(UTF_8));
          }
        });
    server.start();
    URI address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (HighwaterClient client = HighwaterClient.connect(List.of(address), "t")) {
      StringWriter printed = new StringWriter();
      PrintWriter writer = new PrintWriter(printed);
      new IncidentCommand.ListAll().run(client, new Output(format, writer, writer));
      return printed.toString();
    } finally {
      server.stop(0);
    }
  }
}
