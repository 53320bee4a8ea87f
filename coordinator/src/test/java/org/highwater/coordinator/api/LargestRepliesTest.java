package org.highwater.coordinator.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.coordinator.api.Node.ADMIN;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.coordinator.config.ApiConfig;
import org.highwater.core.answer.Answer;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.QueryJson;
import org.highwater.core.list.PrefixList;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.Samples;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No reply is ever held whole if it is longer than the API may hold with the smallest heap. */
@Tag("slow")
@Timeout(300)
class LargestRepliesTest {
  private static final int HELD_BYTES = 32 << 20;
  private static final ApiConfig DEFAULTS =
      new ApiConfig(
          new InetSocketAddress("127.0.0.1", 0), null, null, 256 << 10, 100, 16, 4_096, null);

  @TempDir Path directory;
  private final StillFleet fleet = new StillFleet();
  private final Random random = new Random(1);
  private Node node;

  @BeforeEach
  void start() throws IOException {
    node = new Node(directory, "a", new ArrayList<>(), fleet, DEFAULTS);
    node.send(ADMIN, "PUT", "/v1/lists/l", "{\"entries\": {\"10.0.0.0/8\": \"a\"}}");
  }

  @AfterEach
  void stop() throws IOException {
    node.close();
  }

  @Test
  void aLongListOfQueriesIsMadeAsItIsReadAndEndsWithItsToken() throws IOException {
    int queries = 50;
    for (int i = 0; i < queries; i++) {
      ObjectNode query = query();
      ArrayNode labels = query.putObject("filter").putArray("dst_ip@l");
      for (int label = 0; label < 900; label++) {
        labels.add("\\".repeat(120) + label);
      }
      node.send(ADMIN, "DELETE", "/v1/queries/" + submit(query).text("id"), null);
    }
    assertThat(node.get("/v1/queries").json().path("queries")).hasSize(queries);
    assertThat(overHttp10("/v1/queries")).endsWith("]}");

    Response viewer = node.issue("\"owner\": \"eve\", \"role\": \"viewer\"");
    try (Socket socket = new Socket()) {
      socket.setReceiveBufferSize(64 << 10);
      socket.connect(new InetSocketAddress("127.0.0.1", node.port()));
      String request =
          "GET /v1/queries HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n";
      socket.getOutputStream().write(request.formatted(viewer.text("token")).getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("200");
      node.send(ADMIN, "DELETE", "/v1/tokens/" + viewer.text("id"), null);
      assertThatThrownBy(socket.getInputStream()::readAllBytes).hasMessageContaining("reset");
    }
  }

  /** That version has no chunks, so only the connection's close can end a reply in pieces. */
  private String overHttp10(String path) throws IOException {
    try (Socket socket = new Socket("127.0.0.1", node.port())) {
      socket.setSoTimeout(20_000);
      String request =
          "GET %s HTTP/1.0\r\nConnection: keep-alive\r\nAuthorization: Bearer %s\r\n\r\n";
      socket.getOutputStream().write(request.formatted(path, ADMIN).getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void theLargestAnswerFitsTheLogAHistoryAndAScrape() throws IOException {
    ObjectNode query = query().put("name", label(QueryJson.MAX_NAME_CHARS));
    query.putArray("key").add("src_ip@l").add("dst_ip@l").add("src_ip").add("dst_ip");
    query.withArray("key").add("src_port").add("dst_port").add("proto").add("device").add("in_if");
    long first = submit(query).number("first_epoch");
    fleet.nowMs = Epochs.closeMs(first + 1);
    node.publish(List.of(largestAnswer(first), largestAnswer(first + 1)));

    Response history = node.get("/v1/queries/q-1/answers");
    assertThat(history.json().at("/answers/0/keys")).hasSize(ListingCutoff.MAX_KEYS);
    assertThat(history.raw().body().getBytes(UTF_8).length).isLessThan(HELD_BYTES - (4 << 20));

    String scrape = node.get("/v1/answers/metrics?top=20000&max_keys=50000").raw().body();
    assertThat(scrape.getBytes(UTF_8).length).isLessThan(HELD_BYTES);
    long shown = scrape.lines().filter(line -> line.startsWith("highwater_key_bps")).count();
    assertThat(shown).isGreaterThan(1_000);
    assertThat(scrape.lines().filter(line -> line.startsWith("highwater_answer_keys_omitted")))
        .singleElement()
        .asString()
        .endsWith(" " + (double) (ListingCutoff.MAX_KEYS - shown));
  }

  @Test
  void aListCanBeChangedWhenTheListsNearlyFillTheirRoom() {
    ObjectNode first = largeList();
    assertThat(put("a", first).status()).isEqualTo(201);
    fleet.nowMs = Epochs.closeMs(put("b", largeList()).number("first_epoch"));
    node.periodicCommands.run();

    first.withObjectProperty("entries").put("192.0.2.0/24", "acme");
    assertThat(put("a", first).status()).isEqualTo(200);
    assertThat(put("c", largeList()).text("detail")).contains("can hold 6,000,000");
  }

  @Test
  void readersOfALargeListWaitOnlyForEachOther() throws IOException {
    put("a", largeList());
    List<Socket> readers = new ArrayList<>();
    try {
      for (int i = 0; i < 300; i++) {
        readers.add(ask("/v1/lists/a"));
      }
      assertThat(readers.getFirst().getInputStream().read()).isPositive();

      assertThat(node.get("/v1/me").status()).isEqualTo(200);
      assertThat(
              node.backend
                  .metrics()
                  .get("highwater.api.requests")
                  .tag("endpoint", "GET /v1/lists/{name}")
                  .timer()
                  .count())
          .as("lists sent before that reply")
          .isLessThan(150);
    } finally {
      for (Socket reader : readers) {
        reader.close();
      }
    }
  }

  @Test
  void writersOfALargeListWaitOnlyForEachOther() throws Exception {
    ObjectNode list = largeList();
    AtomicBoolean read = new AtomicBoolean();
    try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      // A sampler that gets no processor time sees none.
      for (int attempt = 0; attempt < 20 && !read.get(); attempt++) {
        var writer = clients.submit(() -> put("a", list));
        while (!writer.isDone()) {
          Thread.getAllStackTraces()
              .forEach(
                  (thread, stack) -> {
                    if (Arrays.stream(stack)
                        .anyMatch(frame -> frame.getClassName().endsWith("ListBody"))) {
                      assertThat(thread.getName())
                          .as("not a shared worker")
                          .startsWith("api-parser");
                      read.set(true);
                    }
                  });
          Thread.sleep(10);
        }
      }
    }
    assertThat(read).isTrue();
  }

  @Test
  void onlyTwoScrapesAreBuiltAtOnce() throws Exception {
    long first = node.submit().number("first_epoch");
    fleet.nowMs = Epochs.closeMs(first);
    node.publish(List.of(Samples.answer(1, first, 0, "0-15", 5_000)));
    assertThat(mostSeenAtOnce("/v1/answers/metrics?top=5000", "AnswerMetrics.add("))
        .isLessThanOrEqualTo(2);
  }

  @Test
  void onlyFourHistoriesAreBuiltAtOnce() throws Exception {
    long first = node.submit().number("first_epoch");
    fleet.nowMs = Epochs.closeMs(first);
    node.publish(List.of(Samples.answer(1, first, 0, "0-15", 20_000)));
    assertThat(mostSeenAtOnce("/v1/queries/q-1/answers?top=19999", "AnswerExcerpt.of("))
        .isLessThanOrEqualTo(4);
  }

  @Test
  void readersOfTheSwitchesDelayNoShortReply() throws Exception {
    CompletableFuture<Void> listing = new CompletableFuture<>();
    CompletableFuture<Void> listed = new CompletableFuture<>();
    fleet.whileListing =
        () -> {
          if (Thread.currentThread().getName().startsWith("api-w")) {
            listing.complete(null);
            listed.join();
          }
        };
    List<Socket> readers = new ArrayList<>();
    try {
      for (int i = 0; i < 100; i++) {
        readers.add(ask("/v1/devices"));
      }
      listing.get();
      readers.add(ask("/v1/me"));
      readers.getLast().setSoTimeout(30_000);
      assertThat(new String(readers.getLast().getInputStream().readNBytes(12), UTF_8))
          .endsWith("200");
    } finally {
      listed.complete(null);
      for (Socket reader : readers) {
        reader.close();
      }
    }
  }

  /** How many threads were in that method at once, of twelve requests for the path. */
  private long mostSeenAtOnce(String path, String method) throws InterruptedException {
    long most = 0;
    try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      // A sampler that gets no processor time sees none.
      while (most == 0) {
        var replies =
            IntStream.range(0, 12)
                .mapToObj(i -> clients.submit(() -> node.get(path).status()))
                .toList();
        while (!replies.stream().allMatch(Future::isDone)) {
          most = Math.max(most, threadsIn(method));
          Thread.sleep(2);
        }
        assertThat(replies).extracting(Future::resultNow).containsOnly(200);
      }
    }
    return most;
  }

  private static long threadsIn(String method) {
    return Thread.getAllStackTraces().values().stream()
        .filter(stack -> Arrays.toString(stack).contains(method))
        .count();
  }

  private Socket ask(String path) throws IOException {
    Socket socket = new Socket("127.0.0.1", node.port());
    String request = "GET %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n";
    socket.getOutputStream().write(request.formatted(path, ADMIN).getBytes(UTF_8));
    return socket;
  }

  private Response put(String name, ObjectNode list) {
    return node.send(ADMIN, "PUT", "/v1/lists/" + name, list.toString());
  }

  /** It takes 2.3 MB when compressed. */
  private ObjectNode largeList() {
    ObjectNode list = Node.JSON.createObjectNode();
    for (int i = 0; i < 60_000; i++) {
      list.withObjectProperty("entries")
          .put(
              "10.%d.%d.0/24".formatted(i >> 8, i & 255), new BigInteger(256, random).toString(16));
    }
    return list;
  }

  private Answer largestAnswer(long epoch) throws IOException {
    Answer plain = Samples.answer(1, epoch, 0, "0-15", ListingCutoff.MAX_KEYS);
    ObjectNode json = (ObjectNode) Node.JSON.readTree(AnswerJson.write(plain, MemoryLog.CLUSTER));
    int characters = PrefixList.MAX_LABEL_BYTES / 4;
    for (var listed : json.get("keys")) {
      ArrayNode key = ((ObjectNode) listed).putArray("key");
      key.add(label(characters)).add(label(characters)).add(address()).add(address());
      key.add(65_535).add(65_535).add(255).add(1_000_000).add(random.nextLong(1L << 32));
    }
    return AnswerJson.parse(json);
  }

  /** Each character takes 4 bytes, and 12 with JSON's escapes. */
  private String label(int characters) {
    return new String(random.ints(characters, 0x20000, 0x2a000).toArray(), 0, characters);
  }

  private String address() {
    return random
        .ints(8, 0x1000, 0x10000)
        .mapToObj(Integer::toHexString)
        .collect(Collectors.joining(":"));
  }

  private static ObjectNode query() {
    ObjectNode query = Node.JSON.createObjectNode().put("measure", "bytes").put("epsilon", 0.5);
    query.putArray("key").add("proto");
    query.putObject("threshold").put("share", 0.2);
    return query;
  }

  private Response submit(ObjectNode query) {
    Response reply = node.send(ADMIN, "POST", "/v1/queries", query.toString());
    assertThat(reply.status()).as(reply.text("detail")).isEqualTo(201);
    return reply;
  }
}
