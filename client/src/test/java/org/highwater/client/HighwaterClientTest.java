package org.highwater.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client against servers that fail in scripted ways. */
@Timeout(60)
class HighwaterClientTest {
  private static final URI DEAD = URI.create("http://127.0.0.1:1");
  private static final Query QUERY =
      QueryJson.parse(
          """
          {"key": ["src_ip"], "measure": "bytes", "threshold": {"absolute": 1}, "epsilon": 0.1}"""
              .getBytes(UTF_8));

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  private URI serve(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext("/", handler);
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Leaves the reply open. */
  private static HttpExchange begin(HttpExchange exchange, int status, String body)
      throws IOException {
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.getResponseBody().flush();
    return exchange;
  }

  @Test
  void aSubmissionKeepsItsKeyPastDeadUnsureAndFrozenCoordinators() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    URI unsure =
        serve(
            exchange -> {
              keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
              begin(exchange, 503, "{}").close();
            });
    URI frozen = serve(exchange -> begin(exchange, 201, "{\"id\":"));
    URI healthy =
        serve(
            exchange -> {
              keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
              begin(exchange, 201, "{\"id\":\"q-1\",\"first_epoch\":7}").close();
            });
    try (var client = HighwaterClient.connect(List.of(DEAD, unsure, frozen, healthy), "t")) {
      assertThat(client.submit(QUERY).firstEpoch()).isEqualTo(7);
      assertThat(keys).hasSizeGreaterThan(1).doesNotContainNull().containsOnly(keys.get(0));
    }
  }

  @Test
  void aSubmissionStaysWithASlowCoordinatorThatSaysItIsReady() throws IOException {
    AtomicReference<HttpExchange> held = new AtomicReference<>();
    AtomicInteger questions = new AtomicInteger();
    URI slow =
        serve(
            exchange -> {
              if (exchange.getRequestMethod().equals("POST")) {
                held.set(exchange);
                return;
              }
              begin(exchange, 200, "").close();
              if (questions.incrementAndGet() == 3) {
                begin(held.get(), 201, "{\"id\":\"q-1\",\"first_epoch\":7}").close();
              }
            });
    assertThat(firstEpochFromThisOrTheNext(slow)).isEqualTo(7);
  }

  @Test
  void aSubmissionLeavesASlowCoordinatorThatIsNotReady() throws IOException {
    AtomicInteger questions = new AtomicInteger();
    URI cutOff =
        serve(
            exchange -> {
              if (exchange.getRequestMethod().equals("GET")) {
                questions.incrementAndGet();
                begin(exchange, 503, "").close();
              }
            });
    assertThat(firstEpochFromThisOrTheNext(cutOff)).isEqualTo(8);
    assertThat(questions).hasValueLessThanOrEqualTo(1);
  }

  private long firstEpochFromThisOrTheNext(URI first) throws IOException {
    URI next =
        serve(exchange -> begin(exchange, 201, "{\"id\":\"q-1\",\"first_epoch\":8}").close());
    ClientSettings settings =
        ClientSettings.of(List.of(first, next), "t").withAttemptTimeout(Duration.ofSeconds(1));
    try (var client = HighwaterClient.connect(settings)) {
      return client.submit(QUERY).firstEpoch();
    }
  }

  @Test
  void aListIsWaitedForBeyondTheTimeoutWhileItIsBeingSent() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    AtomicBoolean asked = new AtomicBoolean();
    URI server =
        serve(
            exchange -> {
              if (exchange.getRequestMethod().equals("GET")) {
                asked.set(true);
                String list = "{\"name\": \"l\", \"pending\": true, \"sending_ms\": 35000}";
                begin(exchange, 200, "{\"lists\": [" + list + "]}").close();
              } else {
                keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
                begin(exchange, asked.get() ? 200 : 503, "{\"first_epoch\": 8}").close();
              }
            });
    ClientSettings settings =
        ClientSettings.of(List.of(DEAD, server), "t")
            .withAttemptTimeout(Duration.ofSeconds(20))
            .withTotalTimeout(Duration.ofMillis(300));
    try (var client = HighwaterClient.connect(settings)) {
      assertThat(client.putList("l", Map.of()).path("first_epoch").asLong()).isEqualTo(8);
      assertThat(keys).containsOnly(keys.get(0));
    }
  }

  @Test
  void everyChangeKeepsItsKeyAndAsksAgainAfterTheChangeThatCameFirst() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    List<String> stamps = new CopyOnWriteArrayList<>();
    URI server =
        serve(
            exchange -> {
              keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
              stamps.add(exchange.getRequestHeaders().getFirst("Highwater-Last-Change"));
              int status = List.of(200, 503, 412).get(keys.size() % 3);
              begin(exchange, status, "{\"last_change\": 7}").close();
            });
    try (var client = HighwaterClient.connect(List.of(server), "t")) {
      for (String method : List.of("PUT", "DELETE", "POST", "PATCH")) {
        keys.clear();
        stamps.clear();
        client.call(new Request(method, "/v1/devices", null, null));
        assertThat(keys).doesNotContainNull().containsOnly(keys.get(0));
        assertThat(stamps).containsExactly("0", "0", "7");
      }
    }
  }

  @Test
  void aLargeRequestGetsTimeToBeSaved() throws IOException {
    URI slow =
        serve(
            exchange -> {
              exchange.getRequestBody().readAllBytes();
              CompletableFuture.runAsync(
                      () -> {}, CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS))
                  .join();
              begin(exchange, 200, "{}").close();
            });
    Duration brief = Duration.ofMillis(100);
    ClientSettings hasty =
        ClientSettings.of(List.of(slow), "t").withAttemptTimeout(brief).withTotalTimeout(brief);
    try (var client = HighwaterClient.connect(hasty)) {
      Request restore = Request.post("/v1/restore", TextNode.valueOf("x".repeat(20 << 20)));
      assertThat(client.send(restore).status()).isEqualTo(200);
    }
  }

  @Test
  void aRefusalIsFinalButARateLimitIsWaitedOut() throws IOException {
    AtomicInteger requests = new AtomicInteger();
    URI server =
        serve(
            exchange -> {
              exchange.getResponseHeaders().add("Retry-After", "0");
              int status = requests.incrementAndGet() == 1 ? 429 : 422;
              begin(exchange, status, "{\"detail\":\"too big\"}").close();
            });
    try (var client = HighwaterClient.connect(List.of(server), "t")) {
      assertThatThrownBy(() -> client.submit(QUERY))
          .isInstanceOfSatisfying(
              ProblemException.class, problem -> assertThat(problem.status()).isEqualTo(422))
          .hasMessage("too big");
    }
  }

  @Test
  void givingUpNamesTheCoordinators() {
    var settings = ClientSettings.of(List.of(DEAD), "t").withTotalTimeout(Duration.ofSeconds(1));
    try (var client = HighwaterClient.connect(settings)) {
      assertThatThrownBy(client::list)
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining(DEAD.toString());
    }
  }

  @Test
  void aStreamLeavesASilentCoordinatorAndResumesAfterTheLastWholeEvent() throws Exception {
    URI silent = serve(exchange -> begin(exchange, 200, "id: 1\ndata: one\n\nid: 2\ndata: tw"));
    URI next =
        serve(
            exchange -> {
              String position = exchange.getRequestHeaders().getFirst("Last-Event-ID");
              begin(exchange, position == null ? 503 : 200, "id: 2\ndata: " + position + "\n\n");
            });
    BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    try (var client = HighwaterClient.connect(List.of(silent, DEAD, next), "t")) {
      AnswerStream stream =
          client.follow(StreamStart.fromEpoch(5), e -> heard.add(new String(e.data(), UTF_8)));
      assertThat(List.of(heard.take(), heard.take())).containsExactly("one", "1");
      stream.close();
      stream.ended().get();
    }
  }

  @Test
  void aStreamEndsRatherThanSkipAGap() throws IOException {
    URI server = serve(exchange -> begin(exchange, 410, "{\"detail\":\"gone\"}").close());
    try (var client = HighwaterClient.connect(List.of(server), "t")) {
      AnswerStream stream = client.follow(StreamStart.fromEpoch(5).after("9"), event -> {});
      assertThatThrownBy(stream.ended()::join).hasCauseInstanceOf(ProblemException.class);
    }
  }

  @Test
  void aClientPassesOverAnotherClusterAndFailsOnceItsOwnIsGone() throws IOException {
    AtomicReference<String> first = new AtomicReference<>("own");
    AtomicReference<String> second = new AtomicReference<>("own");
    try (var client = HighwaterClient.connect(List.of(member(first), member(second)), "t")) {
      client.list();
      first.set("other");
      assertThat(client.call(Request.get("/v1/status")).path("cluster").asText()).isEqualTo("own");

      second.set("other");
      assertThat(client.send(Request.get("/v1/status")).status()).isEqualTo(421);
      assertThat(client.cluster()).contains("own");
    }
  }

  @Test
  void aStreamEndsRatherThanResumeInAnotherCluster() throws IOException {
    AtomicReference<String> cluster = new AtomicReference<>("own");
    List<String> heard = new CopyOnWriteArrayList<>();
    var settings =
        ClientSettings.of(List.of(member(cluster), DEAD), "t")
            .withTotalTimeout(Duration.ofMillis(300));
    try (var client = HighwaterClient.connect(settings)) {
      AnswerStream stream =
          client.follow(
              StreamStart.fromEpoch(5),
              event -> {
                heard.add(new String(event.data(), UTF_8));
                cluster.set("other");
              });
      assertThatThrownBy(stream.ended()::join).hasCauseInstanceOf(ProblemException.class);
      assertThat(heard).containsExactly("own");
    }
  }

  /** A coordinator that replies with its cluster's id, as a document or as one event. */
  private URI member(AtomicReference<String> cluster) throws IOException {
    return serve(
        exchange -> {
          String id = cluster.get();
          String wanted = exchange.getRequestHeaders().getFirst("Highwater-Cluster");
          boolean isStream = exchange.getRequestURI().getPath().endsWith("stream");
          exchange.getResponseHeaders().add("Highwater-Cluster", id);
          begin(
                  exchange,
                  wanted == null || wanted.equals(id) ? 200 : 421,
                  isStream ? "id: 1\ndata: " + id + "\n\n" : "{\"cluster\": \"" + id + "\"}")
              .close();
        });
  }
}
