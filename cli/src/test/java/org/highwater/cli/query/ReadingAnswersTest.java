package org.highwater.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.cli.print.Output;
import org.highwater.client.HighwaterClient;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.QueryJson;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A scripted coordinator, whose q-1 stood from epoch 10 to 11. All that it lacks is gone. */
@Timeout(90)
class ReadingAnswersTest {
  private static final String QUERY =
      "SELECT src_ip@c, dst_ip@c HAVING bytes > 100 OVER 5m WITHIN 10%";

  private final Map<String, String> replies = new ConcurrentHashMap<>();
  private volatile List<String> streamed = List.of();
  private volatile Runnable whenAnAnswerIsRead = () -> {};
  private final StringWriter out = new StringWriter();
  private final StringWriter notes = new StringWriter();
  private HttpServer server;
  private HighwaterClient client;

  @BeforeEach
  void start() throws IOException {
    replies.put(
        "/v1/queries/q-1",
        "{'id': 'q-1', 'first_epoch': 10, 'last_epoch': 11, 'query': %s}"
            .formatted(QueryJson.write(QueryText.parse(QUERY))));
    replies.put("/v1/status", "{'newest_published_epoch': 30, 'first_revisable_epoch': 20}");
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", this::reply);
    server.createContext(
        "/v1/answers/stream",
        exchange -> {
          String after = exchange.getRequestHeaders().getFirst("Last-Event-ID");
          exchange.sendResponseHeaders(200, 0);
          for (int i = after == null ? 0 : Integer.parseInt(after) + 1; i < streamed.size(); i++) {
            String event = "id: " + i + "\ndata: " + streamed.get(i) + "\n\n";
            exchange.getResponseBody().write(event.getBytes(UTF_8));
          }
          exchange.close();
        });
    server.start();
    URI address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    client = HighwaterClient.connect(List.of(address), "t");
  }

  @AfterEach
  void stop() {
    client.close();
    server.stop(0);
  }

  @Test
  void aWatchOfACancelledQueryShowsItsLastRevisionsAndEnds() {
    replies.put("/v1/queries/q-1/answers/10", answer(10, 1));
    replies.put("/v1/queries/q-1/answers/11", answer(11, 0));
    streamed = List.of(answer(10, 0), answer(11, 0));
    whenAnAnswerIsRead = () -> streamed = List.of(answer(10, 0), answer(11, 0), answer(10, 1));
    watch();
    assertThat(out.toString().lines()).containsExactly(answer(10, 0), answer(11, 0), answer(10, 1));
  }

  @Test
  void aWatchSaysThatEpochsAreLostAndEnds() {
    watch();
    assertThat(notes.toString()).contains("lost in a forced start");
  }

  @Test
  void aKeysHistoryHasRatesOverWhatAWindowCoversSoFar() {
    assertThat(historyOf("Acme, Inc Globex")).contains(" 8 kbps").contains(" 4 kbps");
  }

  @Test
  void labelsThatCouldBeSplitInTwoWaysAreNotShownAsUnlisted() {
    assertThatThrownBy(() -> historyOf("Acme Inc Globex")).hasMessageContaining("--key must");
  }

  @Test
  void aMistypedLabelIsNotShownAsUnlistedAndAQuietOneIs() {
    replies.put("/v1/lists/c", "{'entries': {'::1': 'Initech', '::2': 'Globex'}}");
    assertThatThrownBy(() -> historyOf("Initec,Globex"))
        .hasMessageContaining("no label \"Initec\"");
    assertThat(historyOf("Initech,Globex").lines()).hasSize(3);
  }

  @Test
  void aLabelIsFoundHoweverItsSpacesAreEncoded() {
    assertThat(historyOf("Acme,\u00a0Inc Globex")).contains(" 8 kbps");
  }

  @Test
  void aPastAnswerIsDescribedByItsOwnVersion() {
    editFrom(QUERY + " LIMIT 1");
    assertThat(historyOf(null)).contains("the top 1 key over");
  }

  @Test
  void aKeyIsNotGivenAThresholdThatWasForOtherLabels() {
    editFrom(QUERY.replace("> 100", "> dst_ip@c.limit ELSE 100"));
    replies.put("/v1/lists/c", "{'entries': {'::1': 'Initech'}}");
    assertThat(historyOf("Initech,Initech")).doesNotContain("bps");
    assertThat(historyOf(null)).contains("1 key over dst_ip@c.limit");
  }

  @Test
  void anAnswerWhoseVersionIsNoLongerShownClaimsNoThreshold() {
    editFrom(QUERY);
    replies.computeIfPresent(
        "/v1/queries/q-1", (_, json) -> json.replace("'version': 1", "'version': 2"));
    assertThat(historyOf(null)).contains("1 key listed by version 1").doesNotContain("key over");
  }

  @Test
  void aWatchReadsTheVersionsThatItLacks() {
    editFrom(QUERY + " LIMIT 1");
    SavedQuery listed = client.query("q-1");
    ((ObjectNode) listed.json()).remove("versions");
    streamed = List.of(answer(10, 0), answer(11, 0));
    new Watch(client, output(Output.Format.TABLE), List.of(listed), 0).run(10, 10);
    assertThat(out.toString()).contains("the top 1 key over");
  }

  /** The answers are of the first version, which had this text. */
  private void editFrom(String first) {
    replies.put(
        "/v1/queries/q-1",
        "{'id': 'q-1', 'first_epoch': 10, 'version': 3, 'query': %s, 'versions': [{'version': 1, 'query': %s}]}"
            .formatted(
                QueryJson.write(QueryText.parse(QUERY)), QueryJson.write(QueryText.parse(first))));
  }

  private String historyOf(String key) {
    replies.put(
        "/v1/queries/q-1/answers", "{'answers': [%s, %s]}".formatted(answer(10, 0), answer(11, 0)));
    HistoryCommand history = new HistoryCommand();
    history.name = "q-1";
    history.fromEpoch = 10L;
    history.key = key;
    history.run(client, output(Output.Format.TABLE));
    return out.toString();
  }

  private void watch() {
    new Watch(client, output(Output.Format.JSON), List.of(client.query("q-1")), 0)
        .run(10, Long.MAX_VALUE);
  }

  private Output output(Output.Format format) {
    return new Output(format, new PrintWriter(out), new PrintWriter(notes));
  }

  private void reply(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    byte[] body = replies.getOrDefault(path, "{}").replace('\'', '"').getBytes(UTF_8);
    exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
    exchange.sendResponseHeaders(replies.containsKey(path) ? 200 : 410, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
    if (path.contains("/answers/")) {
      whenAnAnswerIsRead.run();
    }
  }

  /** Switch 2 is in no revision. */
  private static String answer(long epoch, int revision) {
    DeviceSet contributors = DeviceSet.parse(revision == 0 ? "0" : "0-1");
    Answer answer =
        new Answer(
            1,
            epoch,
            revision,
            Answer.Status.OK,
            null,
            0,
            false,
            contributors,
            DeviceSet.parse("0-2").minus(contributors),
            null,
            100,
            0.1,
            0.5,
            List.of(new Answer.ListedKey(List.of("Acme, Inc", "Globex"), 5_000, 5_000, 5_000)));
    return new String(AnswerJson.write(answer.withWindow(10, Map.of())), UTF_8);
  }
}
