package org.highwater.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.highwater.cli.print.AnswerPrinter;
import org.highwater.cli.print.Output;
import org.highwater.client.ClientSettings;
import org.highwater.client.HighwaterClient;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WatchTest {
  @Test
  void aWatchEndsOnlyWhenEveryEpochHasComeThoughTheLastCameFirst() throws IOException {
    List<String> published = List.of(answer(10), answer(13), answer(11), answer(12));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext(
        "/v1/answers/stream",
        exchange -> {
          String after = exchange.getRequestHeaders().getFirst("Last-Event-ID");
          exchange.sendResponseHeaders(200, 0);
          for (int i = after == null ? 0 : Integer.parseInt(after) + 1; i < published.size(); i++) {
            String event = "id: " + i + "\ndata: " + published.get(i) + "\n\n";
            exchange.getResponseBody().write(event.getBytes(UTF_8));
          }
          exchange.getResponseBody().flush();
        });
    server.start();
    StringWriter out = new StringWriter();
    URI address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var client = HighwaterClient.connect(List.of(address), "t")) {
      Output output =
          new Output(Output.Format.JSON, new PrintWriter(out), new PrintWriter(new StringWriter()));
      SavedQuery query = new SavedQuery("q-1", 10, JsonNodeFactory.instance.objectNode());
      new Watch(client, output, List.of(query), 0).run(10, 13);
    } finally {
      server.stop(0);
    }

    assertThat(out.toString().lines()).containsExactlyElementsOf(published);
  }

  @Test
  void aSwitchIsShownByItsIdIfNoCoordinatorCanGiveItsName() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    server.start();
    URI address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    ClientSettings settings =
        ClientSettings.of(List.of(address), "t").withTotalTimeout(Duration.ofMillis(200));
    Query query =
        QueryJson.parse(
            """
            {"key": ["device"], "measure": "bytes", "threshold": {"absolute": 1}, "epsilon": 0.1}"""
                .getBytes(UTF_8));
    try (var client = HighwaterClient.connect(settings)) {
      PrintWriter nowhere = new PrintWriter(new StringWriter());
      AnswerPrinter printer =
          new AnswerPrinter(client, new Output(Output.Format.JSON, nowhere, nowhere), 0);
      assertThat(printer.keyText(query, new Answer.ListedKey(List.of(7), 2, 1, 3))).contains("7");
    } finally {
      server.stop(0);
    }
  }

  private static String answer(long epoch) {
    return "{\"query\":\"q-1\",\"epoch\":" + epoch + ",\"revision\":0}";
  }
}
