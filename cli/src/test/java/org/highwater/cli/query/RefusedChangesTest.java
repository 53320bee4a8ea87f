package org.highwater.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.client.HighwaterClient;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A scripted coordinator, at which desk has q-1 with a blackhole rule. It refuses all the rest. */
@Timeout(60)
class RefusedChangesTest {
  private static final String FLOODS =
      "{'id': 'q-1', 'first_epoch': 1, 'name': 'floods', 'public_name': 'floods', 'owner': 'desk',"
          + " 'query': {'name': 'floods', 'key': ['dst_ip'], 'measure': 'bytes',"
          + " 'threshold': {'absolute': 100}, 'epsilon': 0.1}}";

  private static final String SHORT_OF = "{'verdict': 'does_not_fit', 'budget': '%s'}";

  private static final String ADDED = "{'status': 201, 'body': {'id': 'q-2', 'first_epoch': 10}}";

  private static final String SETTINGS =
      "'on_keys': true, 'on_degraded': true, 'for_epochs': 1, 'hold_down_epochs': 12";

  private static final String LOWERED = named("floods").replace("100", "50");

  @TempDir Path directory;
  private final Map<String, String> replies =
      new ConcurrentHashMap<>(
          Map.of(
              "GET /v1/me", "{'owner': 'desk'}",
              "GET /v1/queries", "{'queries': [" + FLOODS + "]}",
              "GET /v1/queries/q-1", FLOODS,
              "GET /v1/alerts/rules",
                  "{'rules': [{'id': 'a-1', 'query': 'q-1', 'owner': 'desk', 'state': 'standing', 'destination': 'bgp'}]}",
              "GET /v1/alerts/destinations",
                  "{'destinations': [{'name': 'bgp', 'kind': 'blackhole'}]}",
              "POST /v1/queries", "{'id': 'q-2', 'first_epoch': 10}",
              "POST /v1/queries/explain", "{'verdict': 'fits'}",
              "POST /v1/queries/batch", "{'results': [" + ADDED + "]}",
              "DELETE /v1/queries/q-1", "{'last_epoch': 12}",
              "DELETE /v1/queries/q-2", "{'last_epoch': 12}"));
  private final List<String> changes = new CopyOnWriteArrayList<>();
  private final Map<String, String> bodies = new ConcurrentHashMap<>();
  private final AtomicInteger awaitedEpochs = new AtomicInteger();
  private final StringWriter printed = new StringWriter();
  private final Output output =
      new Output(Output.Format.JSON, new PrintWriter(printed), new PrintWriter(printed));
  private final List<String> ruleBodies = new CopyOnWriteArrayList<>();
  private List<String> mayCancel = List.of();
  private HttpServer server;
  private HighwaterClient client;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String request = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
          if (!request.matches("GET.*|.*/explain") && replies.containsKey(request)) {
            changes.add(request);
          }
          bodies.put(request, new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          if (request.equals("POST /v1/alerts/rules")) {
            noteRule(bodies.getOrDefault(request, ""));
          }
          if (request.equals("GET /v1/status")) {
            awaitedEpochs.incrementAndGet();
          }
          byte[] body =
              replies.getOrDefault(request, "{'detail': 'no'}").replace('\'', '"').getBytes(UTF_8);
          exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
          exchange.sendResponseHeaders(replies.containsKey(request) ? 200 : 422, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    client =
        HighwaterClient.connect(
            List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())), "t");
  }

  private void noteRule(String body) {
    ruleBodies.add(body);
    if (body.contains("paused")) {
      String state = body.contains("\"paused\":true") ? "'paused': true, 'state'" : "'state'";
      replies.compute(
          "GET /v1/alerts/rules",
          (request, rules) -> rules.replaceFirst("('paused': true, )?'state'", state));
    }
  }

  @AfterEach
  void stop() {
    client.close();
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatARuleCouldNotRouteIsRefusedBeforeAnyChange(boolean dryRun) throws IOException {
    assertThat(apply("dst_ip, proto", "floods", dryRun)).isNotZero();
    assertThat(printed.toString()).contains("a-1 to bgp could get no routes");
    assertThat(changes).isEmpty();
  }

  @Test
  void theNewQueryIsTakenBackIfItsRuleIsRefused() throws IOException {
    assertThat(apply("dst_ip/24", "floods", false)).isNotZero();
    assertThat(changes).containsExactly("POST /v1/queries", "DELETE /v1/queries/q-2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueryIsPrunedOnlyIfNothingWasRefused(boolean isRefused) throws IOException {
    if (isRefused) {
      replies.put("POST /v1/queries/batch", "{'results': [{'status': 422, 'body': {}}]}");
    }
    mayCancel = List.of("floods");
    apply("dst_ip", "renamed", false);
    assertThat(changes.contains("DELETE /v1/queries/q-1")).isNotEqualTo(isRefused);
  }

  @Test
  void aRefusalThatTheRehearsalFindsLeavesTheListUnsaved() throws IOException {
    replies.put("POST /v1/queries/explain", "{'verdict': 'does_not_fit', 'detail': 'too fine'}");
    assertThat(applyWithList("add", named("a"), "")).isEqualTo(ExitCodes.REFUSED);
    assertThat(changes).isEmpty();
    assertThat(printed.toString()).contains("too fine", "nothing changes");
  }

  @Test
  void aLaterRefusalTakesBackTheQueriesAndTheListBeforeIt() throws IOException {
    replies.put(
        "POST /v1/queries/batch", "{'results': [{'status': 422, 'body': {}}, " + ADDED + "]}");
    replies.put("POST /v1/queries/q-1/explain", "{'verdict': 'fits'}");
    replies.put("PATCH /v1/queries/q-1", "{'id': 'q-1', 'version': 2, 'from_epoch': 10}");
    replies.put("GET /v1/lists/peers", "{'version': 1, 'entries': {'10.0.0.0/8': 'old'}}");
    String edited = named("floods").replace("100", "200");
    assertThat(applyWithList("replace", named("a") + named("b") + edited, ""))
        .isEqualTo(ExitCodes.REFUSED);
    assertThat(changes)
        .containsExactly(
            "PUT /v1/lists/peers",
            "PATCH /v1/queries/q-1",
            "POST /v1/queries/batch",
            "DELETE /v1/queries/q-2",
            "PATCH /v1/queries/q-1",
            "PUT /v1/lists/peers");
    assertThat(bodies.get("PATCH /v1/queries/q-1")).contains("\"absolute\":100");
    assertThat(bodies.get("PUT /v1/lists/peers"))
        .isEqualTo("{\"entries\":{\"10.0.0.0/8\":\"old\"}}");
  }

  @Test
  void aRefusedRuleTakesBackItsNewQueryAndTheNewList() throws IOException {
    replies.put("GET /v1/queries/q-2", FLOODS.replace("q-1", "q-2"));
    replies.put("DELETE /v1/lists/peers", "{}");
    assertThat(applyWithList("add", named("a"), "rules: [{query: a, to: bgp}]")).isNotZero();
    assertThat(changes).endsWith("DELETE /v1/queries/q-2", "DELETE /v1/lists/peers");
    assertThat(printed.toString()).contains("the changes were taken back.");
  }

  @ParameterizedTest
  @CsvSource({"counters, true", "uplink, false"})
  void aQueryMayHaveTheRoomThatAnEditFrees(String budget, boolean isFreed) throws IOException {
    String costly = FLOODS.replace("'owner'", "'cost': {'counters': 9, 'uplink': 9}, 'owner'");
    replies.put("GET /v1/queries", "{'queries': [" + costly + "]}");
    replies.put(
        "POST /v1/queries/q-1/explain",
        "{'verdict': 'fits', 'cost': {'counters': 1, 'uplink': 9}}");
    replies.put("PATCH /v1/queries/q-1", "{'id': 'q-1', 'version': 2, 'from_epoch': 10}");
    replies.put("POST /v1/queries/explain", SHORT_OF.formatted(budget));
    assertThat(apply(named("floods").replace("100", "200") + named("a"), false))
        .isEqualTo(isFreed ? 0 : ExitCodes.REFUSED);
    assertThat(changes)
        .isEqualTo(
            isFreed ? List.of("PATCH /v1/queries/q-1", "POST /v1/queries/batch") : List.of());
  }

  @Test
  void anAdditionLeavesAReplacementAboveItTheRoomForBoth() throws IOException {
    replies.put("GET /v1/me", "{'owner': 'desk', 'max_queries': 2, 'usage': {'queries': 1}}");
    replies.put("GET /v1/alerts/rules", "{'rules': []}");
    replies.put("GET /v1/status", "{'time_ms': 9000000}");
    assertThat(apply(named("floods").replace("dst_ip", "src_ip") + named("a"), false)).isZero();
    assertThat(changes)
        .containsExactly("POST /v1/queries", "DELETE /v1/queries/q-1", "POST /v1/queries/batch");
  }

  @Test
  void aRefusalAfterAReplacementKeepsTheSuccessorAndPrunesNothing() throws IOException {
    String other = FLOODS.replace("q-1", "q-3").replace("floods", "other");
    replies.put("GET /v1/queries", "{'queries': [" + FLOODS + ", " + other + "]}");
    replies.put("DELETE /v1/queries/q-3", "{'last_epoch': 12}");
    replies.put("GET /v1/alerts/rules", "{'rules': []}");
    replies.put("GET /v1/status", "{'time_ms': 9000000}");
    replies.put("POST /v1/queries/batch", "{'results': [{'status': 422, 'body': {}}]}");
    assertThat(apply(named("floods").replace("dst_ip", "src_ip") + named("renamed"), false))
        .isEqualTo(ExitCodes.REFUSED);
    assertThat(changes)
        .containsExactly("POST /v1/queries", "DELETE /v1/queries/q-1", "POST /v1/queries/batch");
  }

  /** A cancelled query's rules count towards the quota for an epoch or two more. */
  @Test
  void aReplacedQueryGoesBeforeTheNextReplacementNeedsRoomForItsRules() throws IOException {
    replies.put("GET /v1/queries", "{'queries': [" + FLOODS + ", " + savedAs("q-3", "b") + "]}");
    replies.put("DELETE /v1/queries/q-3", "{'last_epoch': 12}");
    replies.put("GET /v1/status", "{'time_ms': 9000000}");
    describeRule(SETTINGS);
    assertThat(apply((named("floods") + named("b")).replace("dst_ip", "dst_ip/24"), false))
        .isZero();
    assertThat(changes)
        .containsExactly(
            "POST /v1/queries",
            "POST /v1/alerts/rules",
            "DELETE /v1/queries/q-1",
            "POST /v1/queries",
            "DELETE /v1/queries/q-3");
  }

  @Test
  void aDestinationMovesBeforeAReplacedQuerysSuccessorHasARuleToIt() throws IOException {
    String path = "/v1/alerts/destinations/bgp";
    replies.put("POST " + path + "/explain", "{'action': 'replace', 'changes': ['url']}");
    replies.put("PUT " + path, "{}");
    replies.put("GET /v1/status", "{'time_ms': 9000000}");
    describeRule(SETTINGS);
    ApplyCommand apply = new ApplyCommand();
    apply.files =
        List.of(
            Files.writeString(
                directory.resolve("queries"), named("floods").replace("dst_ip", "dst_ip/24")),
            Files.writeString(
                directory.resolve("a.yaml"),
                "destinations: {bgp: {kind: blackhole, url: 'http://127.0.0.1:1'}}"));
    assertThat(apply.run(client, output)).isZero();
    assertThat(ruleBodies).anyMatch(body -> body.contains("\"query\":\"q-2\""));
    assertThat(changes).containsSubsequence("PUT " + path, "POST /v1/queries");
  }

  @Test
  void longQueriesAreSplitOverBatches() throws IOException {
    String prefixes =
        IntStream.range(0, 3_000)
            .mapToObj(n -> "'2001:db8:aaaa:bbbb:cccc:%x::/96'".formatted(2 * n))
            .collect(Collectors.joining(","));
    String query =
        "{'name': 'n%d', 'key': ['dst_ip'], 'measure': 'bytes', 'filter': {'src_ip': [%s]}}";
    String file =
        IntStream.range(0, 12)
            .mapToObj(n -> query.formatted(n, prefixes).replace('\'', '"'))
            .collect(Collectors.joining(",", "[", "]"));
    replies.put("POST /v1/queries/batch", "{'results': " + Collections.nCopies(12, ADDED) + "}");
    mayCancel = List.of("floods");
    assertThat(apply(file, false)).isZero();
    assertThat(changes).filteredOn("POST /v1/queries/batch"::equals).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "-- noc.sql\n"})
  void aFileThatMayHaveBeenCutOffPrunesNothing(String text) throws IOException {
    assertThatThrownBy(() -> apply(text, false)).hasMessageContaining("write [] in it");
    assertThat(changes).isEmpty();

    assertThat(apply("[]", false)).isZero();
    assertThat(changes).containsExactly("DELETE /v1/queries/q-1");
  }

  private static String named(String name) {
    return "SELECT dst_ip HAVING bytes > 100 WITHIN 10% NAMED '" + name + "';";
  }

  private int applyWithList(String action, String queries, String rules) throws IOException {
    replies.put("POST /v1/lists/peers/explain", "{'action': '" + action + "'}");
    replies.put("PUT /v1/lists/peers", "{}");
    Files.writeString(directory.resolve("peers.csv"), "10.0.0.0/8,new");
    ApplyCommand apply = new ApplyCommand();
    apply.files =
        List.of(
            Files.writeString(directory.resolve("queries"), queries),
            Files.writeString(directory.resolve("a.yaml"), "lists: {peers: peers.csv}\n" + rules));
    return apply.run(client, output);
  }

  @ParameterizedTest
  @CsvSource({"100, 0, 1", "100, 1, 60", "30%, 1, 81"})
  void aFiringRuleStaysUntilItsSuccessorsWindowIsFull(String threshold, int firing, int epochs)
      throws IOException {
    describeRule("'for_epochs': 1, 'firing': " + firing);
    // A share may not drive routes.
    replies.put(
        "GET /v1/alerts/destinations", "{'destinations': [{'name': 'bgp', 'kind': 'webhook'}]}");
    replies.put("GET /v1/status", "{'time_ms': 9000000}");
    assertThat(
            apply(
                "SELECT dst_ip HAVING bytes > " + threshold + " OVER 5m WITHIN 10% NAMED 'floods'",
                false))
        .isZero();
    assertThat(awaitedEpochs).hasValue(epochs);
    assertThat(bodies.get("POST /v1/alerts/rules")).contains("\"succeeds\":\"a-1\"");
    assertThat(changes).endsWith("DELETE /v1/queries/q-1");
  }

  @Test
  void aRuleStaysForAllOfALongDuration() throws IOException {
    describeRule("'for_epochs': 100");
    replies.put("GET /v1/status", "{'time_ms': %d}".formatted(Epochs.startMs(110) - 1_000));
    long startNanos = System.nanoTime();
    assertThat(apply("dst_ip/24", "floods", false)).isZero();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void aRulesSettingsChangeWithOneRequest() throws IOException {
    describeRule(SETTINGS);
    assertThat(applyWithRules(named("floods"), "{query: floods, to: bgp, hold_down: 30m}"))
        .isZero();
    assertThat(changes).containsExactly("POST /v1/alerts/rules");
    assertThat(ruleBodies.getFirst())
        .contains("\"replaces\":\"a-1\"", "\"hold_down_epochs\":360")
        .doesNotContain("paused");
  }

  @Test
  void aRuleForRoutesIsPausedWhileBothItAndItsQueryChange() throws IOException {
    describeRule(SETTINGS);
    allowEdits();
    assertThat(applyWithRules(LOWERED, "{query: floods, to: bgp, for: 30s}")).isZero();
    assertThat(changes)
        .containsExactly(
            "POST /v1/alerts/rules",
            "PATCH /v1/queries/q-1",
            "POST /v1/alerts/rules",
            "POST /v1/alerts/rules");
    assertThat(ruleBodies.getFirst()).contains("\"paused\":true");
    assertThat(ruleBodies.getLast()).contains("\"paused\":false");
  }

  @Test
  void aRuleThatIsToGoNeverReadsTheEditedQuery() throws IOException {
    describeRule(SETTINGS);
    allowEdits();
    replies.put("DELETE /v1/alerts/rules/a-1", "{}");
    assertThat(applyWithRules(LOWERED, "")).isZero();
    assertThat(changes).startsWith("POST /v1/alerts/rules", "PATCH /v1/queries/q-1");
    assertThat(ruleBodies.getFirst()).contains("\"paused\":true");
  }

  @Test
  void anEditAlonePausesNoRule() throws IOException {
    describeRule(SETTINGS);
    allowEdits();
    assertThat(applyWithRules(LOWERED, "{query: floods, to: bgp}")).isZero();
    assertThat(changes).containsExactly("PATCH /v1/queries/q-1");
  }

  @ParameterizedTest
  @CsvSource({"dst_ip/16, dst_ip/24, true", "dst_ip/16, src_ip, false", "dst_ip, dst_ip/24, false"})
  void aRuleForPrefixesIsPausedWhileItsQueryAndAnotherForDestinationsChange(
      String key, String otherKey, boolean isPaused) throws IOException {
    String own = FLOODS.replace("dst_ip", key);
    String other = savedAs("q-2", "other").replace("dst_ip", otherKey);
    replies.put("GET /v1/queries", "{'queries': [" + own + ", " + other + "]}");
    replies.put("GET /v1/queries/q-1", own);
    replies.put("POST /v1/queries/q-2/explain", "{'verdict': 'fits'}");
    replies.put("PATCH /v1/queries/q-2", "{'id': 'q-2', 'version': 2, 'from_epoch': 12}");
    describeRule(SETTINGS);
    allowEdits();
    String queries =
        LOWERED.replace("dst_ip", key)
            + LOWERED.replace("floods", "other").replace("dst_ip", otherKey);
    assertThat(applyWithRules(queries, "{query: floods, to: bgp}")).isZero();
    assertThat(changes).contains("PATCH /v1/queries/q-1", "PATCH /v1/queries/q-2");
    assertThat(ruleBodies).hasSize(isPaused ? 2 : 0);
  }

  @Test
  void aRuleForPrefixesIsPausedWhileItsQueryChangesAndANarrowerRuleIsAdded() throws IOException {
    String own = FLOODS.replace("dst_ip", "dst_ip/16");
    String other = savedAs("q-2", "other").replace("dst_ip", "dst_ip/24");
    replies.put("GET /v1/queries", "{'queries': [" + own + ", " + other + "]}");
    replies.put("GET /v1/queries/q-1", own);
    replies.put("GET /v1/queries/q-2", other);
    describeRule(SETTINGS);
    allowEdits();
    String queries =
        LOWERED.replace("dst_ip", "dst_ip/16") + named("other").replace("dst_ip", "dst_ip/24");
    assertThat(applyWithRules(queries, "{query: floods, to: bgp}, {query: other, to: bgp}"))
        .isZero();
    assertThat(ruleBodies).hasSize(3);
    assertThat(ruleBodies.getFirst()).contains("\"paused\":true");
    assertThat(ruleBodies.get(1)).contains("\"query\":\"q-2\"");
    assertThat(ruleBodies.getLast()).contains("\"paused\":false");
  }

  @Test
  void aRefusedRunEndsItsPause() throws IOException {
    describeRule(SETTINGS);
    replies.put("POST /v1/queries/q-1/explain", "{'verdict': 'fits'}");
    assertThat(applyWithRules(LOWERED, "{query: floods, to: bgp, for: 30s}")).isNotZero();
    assertThat(ruleBodies).hasSize(2).last().asString().contains("\"paused\":false");
  }

  @Test
  void theNextRunEndsThePauseOfAnInterruptedOne() throws IOException {
    describeRule(SETTINGS + ", 'paused': true");
    assertThat(applyWithRules(named("floods"), "{query: floods, to: bgp}")).isZero();
    assertThat(ruleBodies).singleElement().asString().contains("\"paused\":false");
  }

  @Test
  void aReplacedQuerysRuleForRoutesHasTheFilesSettingsFromItsStart() throws IOException {
    describeRule(SETTINGS);
    replies.put("GET /v1/status", "{'time_ms': 9000000}");
    replies.put("GET /v1/queries/q-2", FLOODS.replace("q-1", "q-2"));
    applyWithRules(
        named("floods").replace("dst_ip", "dst_ip/24"), "{query: floods, to: bgp, for: 30s}");
    assertThat(ruleBodies.getFirst()).contains("\"query\":\"q-2\"", "\"for_epochs\":6");
  }

  @Test
  void aFileThatMayBeCutOffPrunesNeitherMostQueriesNorARuleUnlessTheyAreNamed() throws IOException {
    String queries = FLOODS + ", " + savedAs("q-2", "b") + ", " + savedAs("q-3", "c");
    replies.put("GET /v1/queries", "{'queries': [" + queries + "]}");
    assertThatThrownBy(() -> apply(named("floods"), false))
        .hasMessageContaining("cancel 2 of your 3 queries");
    assertThatThrownBy(() -> apply(named("b") + named("c"), false))
        .hasMessageContaining("end desk's alert rule a-1");
    assertThat(changes).isEmpty();

    assertThat(apply(named("floods") + named("c"), false)).isZero();
    assertThat(changes).containsExactly("DELETE /v1/queries/q-2");
  }

  @Test
  void aKeptSeriesEndsOnlyIfItsQueryIsNamed() throws IOException {
    String kept = FLOODS.replace("'epsilon'", "'keep_days': 40, 'epsilon'");
    replies.put("GET /v1/queries", "{'queries': [" + kept + "]}");
    replies.put("GET /v1/alerts/rules", "{'rules': []}");
    replies.put("GET /v1/status", "{'time_ms': 9000000}");
    String longer = named("floods").replace("NAMED", "KEEP 90d NAMED");
    assertThatThrownBy(() -> apply(longer, false)).hasMessageContaining("series of floods (q-1)");
    assertThat(changes).isEmpty();

    mayCancel = List.of("floods");
    assertThat(apply(longer, false)).isZero();
    assertThat(printed.toString()).contains("stays under the id q-1");
  }

  @Test
  void theOverviewIsNotPruned() throws IOException {
    String panel = savedAs("q-2", "overview-bits").replace("'owner'", "'overview': true, 'owner'");
    replies.put("GET /v1/queries", "{'queries': [" + FLOODS + ", " + panel + "]}");
    assertThat(apply(named("floods"), false)).isZero();
    assertThat(changes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"[], true", "['threshold'], false"})
  void aThresholdThatLeavesTheFileIsChosenUnlessItWasAlready(String chosen, boolean isEdited)
      throws IOException {
    String saved = FLOODS.replace("'owner'", "'chosen': " + chosen + ", 'owner'");
    replies.put("GET /v1/queries", "{'queries': [" + saved + "]}");
    allowEdits();
    assertThat(apply("SELECT dst_ip BY SUM(bytes) WITHIN 10% NAMED 'floods'", false)).isZero();
    assertThat(bodies.getOrDefault("PATCH /v1/queries/q-1", "").contains("\"threshold\":null"))
        .isEqualTo(isEdited);
  }

  @ParameterizedTest
  @CsvSource({"New, true", "new, false"})
  void aLabelThatTheFilesListLacksIsWarnedOf(String label, boolean warns) throws IOException {
    String query = named("a").replace("HAVING", "WHERE dst_ip@peers = '" + label + "' HAVING");
    assertThat(applyWithList("add", query, "")).isZero();
    assertThat(printed.toString().contains("query a: The list peers has no label"))
        .isEqualTo(warns);
  }

  @Test
  @ExpectedToFail(
      value = "Y-5: a refusal that comes after a query's replacement does not take that back",
      withExceptions = AssertionError.class)
  void aRefusalAfterAReplacementLeavesTheOldQueryStanding() throws IOException {
    replies.put("GET /v1/alerts/rules", "{'rules': []}");
    replies.put("GET /v1/status", "{'time_ms': 9000000}");
    replies.put("POST /v1/queries/batch", "{'results': [{'status': 422, 'body': {}}]}");
    apply(named("floods").replace("dst_ip", "src_ip") + named("a"), false);
    assertThat(changes).doesNotContain("DELETE /v1/queries/q-1");
  }

  private static String savedAs(String id, String name) {
    return FLOODS.replace("q-1", id).replace("floods", name);
  }

  private void allowEdits() {
    replies.put("POST /v1/queries/q-1/explain", "{'verdict': 'fits'}");
    replies.put("PATCH /v1/queries/q-1", "{'id': 'q-1', 'version': 2, 'from_epoch': 10}");
  }

  private int applyWithRules(String queries, String rules) throws IOException {
    ApplyCommand apply = new ApplyCommand();
    apply.files =
        List.of(
            Files.writeString(directory.resolve("queries"), queries),
            Files.writeString(directory.resolve("a.yaml"), "rules: [" + rules + "]"));
    apply.prune = true;
    return apply.run(client, output);
  }

  private void describeRule(String fields) {
    replies.compute(
        "GET /v1/alerts/rules", (request, rules) -> rules.replace("'state'", fields + ", 'state'"));
    replies.put("POST /v1/alerts/rules", "{'next_epoch': 10}");
  }

  @Test
  void onlyAnIdCancelsAnotherOwnersQuery() {
    replies.put("GET /v1/me", "{'owner': 'admin', 'role': 'administrator'}");
    CancelCommand cancel = new CancelCommand();
    cancel.queries = List.of("floods");
    assertThatThrownBy(() -> cancel.run(client, output)).hasMessageContaining("give its id, q-1");
    assertThat(changes).isEmpty();

    cancel.queries = List.of("q-1");
    cancel.run(client, output);
    assertThat(changes).containsExactly("DELETE /v1/queries/q-1");
  }

  @Test
  void jsonWithAByteOrderMarkIsNotRefused() throws IOException {
    String json = FLOODS.substring(FLOODS.indexOf("{'name'"), FLOODS.length() - 1);
    assertThat(apply("\uFEFF" + json.replace('\'', '"'), false)).isZero();
    assertThat(changes).isEmpty();
  }

  private int apply(String key, String name, boolean dryRun) throws IOException {
    return apply("SELECT " + key + " HAVING bytes > 100 WITHIN 10% NAMED '" + name + "'", dryRun);
  }

  private int apply(String text, boolean dryRun) throws IOException {
    ApplyCommand apply = new ApplyCommand();
    apply.files = List.of(Files.writeString(directory.resolve("queries"), text));
    apply.prune = true;
    apply.dryRun = dryRun;
    apply.mayCancel = mayCancel;
    return apply.run(client, output);
  }
}
