package org.highwater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.highwater.cli.remote.ExitCodes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The cluster is a stand-in, in which a drained coordinator loses a switch at every status, and
 * lon1 gains one.
 */
@Tag("slow")
class ChangingSitesTest {
  private static final JsonMapper JSON = new JsonMapper();

  @TempDir Path dir;

  private final Map<String, ObjectNode> members = new ConcurrentSkipListMap<>();
  private final StringWriter err = new StringWriter();
  private HttpServer server;
  private int homeless;

  @BeforeEach
  void start() throws IOException {
    for (String name : List.of("fra1", "fra2", "lon1")) {
      members.put(
          name,
          JSON.createObjectNode()
              .put("name", name)
              .put("site", name.substring(0, 3))
              .put("log", name + ":8401")
              .put("voter", name.endsWith("1"))
              .put("aggregator", true)
              .put("reachable", true)
              .put("home_to_switches", 2));
    }
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/v1/", this::serve);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aSiteIsDrainedUntilItHasNoSwitchAndCanResume() throws IOException {
    assertThat(members("drain", "--site", "fra")).isZero();
    assertThat(each("aggregator")).containsExactly("false", "false", "true");
    assertThat(each("home_to_switches")).containsExactly("0", "0", "6");
    assertThat(each("voter")).containsExactly("true", "false", "true");

    assertThat(members("resume", "fra2")).isZero();
    assertThat(each("aggregator")).containsExactly("false", "true", "true");
  }

  @Test
  void aDrainThatCannotBeDoneChangesNothing() throws IOException {
    assertThat(members("drain", "lon1", "--site", "fra")).isEqualTo(ExitCodes.MALFORMED);
    assertThat(members("drain", "fra1", "--site", "nyc")).isEqualTo(ExitCodes.MALFORMED);
    assertThat(members("drain")).isEqualTo(ExitCodes.MALFORMED);

    assertThat(err.toString())
        .contains("no aggregator would be left", "no site nyc, only fra, lon");
    assertThat(each("aggregator")).containsOnly("true");
  }

  @Test
  void theLastAggregatorThatCanBeReachedIsNotDrainedOrRemoved() throws IOException {
    members.get("fra1").put("reachable", false);
    members.get("lon1").put("reachable", false);

    assertThat(members("drain", "fra2")).isEqualTo(ExitCodes.ATTENTION);
    assertThat(members("remove", "fra2")).isEqualTo(ExitCodes.ATTENTION);
    assertThat(
            members(
                "add fra2 --log=a:1 --peer=a:2 --switches=a:3 --api=b --no-aggregator".split(" ")))
        .isEqualTo(ExitCodes.ATTENTION);

    assertThat(err.toString()).contains("only fra1, lon1 would be left");
    assertThat(each("aggregator")).containsOnly("true");
  }

  @Test
  void aFileAddsTheCoordinatorsThatAreNewUnlessOneWouldVote() throws IOException {
    assertThat(members("add-from", fileWhoseLastVotes(true))).isEqualTo(ExitCodes.MALFORMED);
    assertThat(err.toString()).contains("nyc2 needs 'voter: false'");
    assertThat(members).hasSize(3);

    assertThat(members("add-from", fileWhoseLastVotes(false))).isZero();
    assertThat(each("log"))
        .containsExactly("fra1:8401", "fra2:8401", "lon1:8401", "nyc1:1", "nyc2:1");
  }

  private String fileWhoseLastVotes(boolean votes) throws IOException {
    String item =
        "  - {name: %1$s, log: '%1$s:1', peer: '%1$s:2', switches: '%1$s:3', api: 'https://%1$s:4', voter: %2$b}\n";
    String list =
        item.formatted("fra1", true)
            + item.formatted("nyc1", false)
            + item.formatted("nyc2", votes);
    return Files.writeString(dir.resolve("nyc1.yaml"), "name: nyc1\ncoordinators:\n" + list)
        .toString();
  }

  private List<String> each(String field) {
    return members.values().stream().map(member -> member.path(field).asText()).toList();
  }

  private void serve(HttpExchange exchange) throws IOException {
    if (exchange.getRequestMethod().equals("PUT")) {
      String name = Path.of(exchange.getRequestURI().getPath()).getFileName().toString();
      members
          .computeIfAbsent(name, _ -> JSON.createObjectNode().put("name", name))
          .setAll((ObjectNode) JSON.readTree(exchange.getRequestBody()));
    } else {
      if (homeless > 0) {
        homeless--;
        addSwitches(members.get("lon1"), 1);
      }
      for (ObjectNode one : members.values()) {
        if (!one.path("aggregator").asBoolean() && one.path("home_to_switches").asInt() > 0) {
          addSwitches(one, -1);
          homeless++;
        }
      }
    }
    ObjectNode status = JSON.createObjectNode().put("ready", true);
    status.putArray("coordinators").addAll(members.values());
    byte[] body = JSON.writeValueAsBytes(status);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private static void addSwitches(ObjectNode member, int count) {
    member.put("home_to_switches", member.path("home_to_switches").asInt() + count);
  }

  private int members(String... words) throws IOException {
    List<String> args = new ArrayList<>(List.of("members"));
    args.addAll(List.of(words));
    args.add("--token-file=" + Files.writeString(dir.resolve("token"), "secret"));
    args.add("--coordinator=http://127.0.0.1:" + server.getAddress().getPort());
    return Highwater.commandLine()
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(err))
        .execute(args.toArray(String[]::new));
  }
}
