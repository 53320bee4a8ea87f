package org.highwater.cli.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.cli.print.Output;
import org.highwater.client.HighwaterClient;
import org.junit.jupiter.api.Test;

/** A scripted coordinator, whose list has the customers Acme and Idle. */
class PercentileCommandTest {
  private static final String ACME =
      "{'key': ['Acme'], 'lower': 1, 'upper': 2, 'rate_lower': 1, 'rate_upper': 2}";

  private final Map<String, String> replies =
      new ConcurrentHashMap<>(
          Map.of(
              "/v1/queries/q-1",
              "{'id': 'q-1', 'first_epoch': 1, 'query': {'key': ['dst_ip@customers'],"
                  + " 'measure': 'bytes', 'threshold': {'absolute': 100}, 'epsilon': 0.1}}",
              "/v1/lists/customers",
              "{'entries': {'10.0.0.0/8': 'Acme', '11.0.0.0/8': 'Idle'}}"));
  private final PercentileCommand command = new PercentileCommand();
  private final StringWriter notes = new StringWriter();

  @Test
  void aCustomerWithoutARowIsNamed() throws IOException {
    assertThat(csvOf("'keys': [" + ACME + "]")).contains("Acme").doesNotContain("filter_edited");
    assertThat(notes.toString()).contains("no row for: Idle").doesNotContain("Acme", "filter");
  }

  @Test
  void aTableThatIsCutShortSaysSo() throws IOException {
    command.top = 1;
    csvOf("'keys': [" + ACME + "]");
    assertThat(notes.toString()).contains("largest 1 keys").doesNotContain("Idle");
  }

  @Test
  void aMistypedCustomerIsAnErrorAndAnIdleOneIsNot() throws IOException {
    command.key = "Idle";
    csvOf("'keys': []");
    assertThat(notes.toString()).contains("No step of that range lists Idle");

    command.key = "acme";
    assertThatThrownBy(() -> csvOf("'keys': []")).hasMessageContaining("has no label \"acme\"");
  }

  @Test
  void anEditOfTheFilterIsInTheFileAndInANote() throws IOException {
    String edits = "'filter_edits': [{'by_ms': 60000, 'former_text': 'SELECT old'}]";
    assertThat(csvOf(edits + ", 'keys': [" + ACME + "]"))
        .contains("filter_edited", "1970-01-01T00:01:00Z");
    assertThat(notes.toString()).contains("SELECT old");
  }

  @Test
  void versionsThatAreNoLongerOnRecordGetANoteButAreNoEditInTheFile() throws IOException {
    String edits = "'filter_edits': [{'by_ms': 60000, 'former_text': ''}]";
    assertThat(csvOf(edits + ", 'keys': [" + ACME + "]")).doesNotContain("filter_edited");
    assertThat(notes.toString()).contains("no longer on record");
  }

  private String csvOf(String fields) throws IOException {
    replies.put(
        "/v1/queries/q-1/percentile",
        "{'measure': 'bytes', 'step_seconds': 300, 'points': 9, 'partial_points': 0, 'gaps': 0,"
            + (" 'delta': 1e-6, " + fields + "}"));
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String reply = replies.getOrDefault(exchange.getRequestURI().getPath(), "{}");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(reply.replace('\'', '"').getBytes(UTF_8));
          }
        });
    server.start();
    URI address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (HighwaterClient client = HighwaterClient.connect(List.of(address), "t")) {
      StringWriter printed = new StringWriter();
      command.name = "q-1";
      command.last = Duration.ofDays(1);
      command.run(
          client, new Output(Output.Format.CSV, new PrintWriter(printed), new PrintWriter(notes)));
      return printed.toString();
    } finally {
      server.stop(0);
    }
  }
}
