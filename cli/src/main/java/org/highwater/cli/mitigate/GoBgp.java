package org.highwater.cli.mitigate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A running {@code gobgpd}'s table, through the {@code gobgp} command. No shell reads a route. */
record GoBgp(InetSocketAddress api) {
  /** Half of the 10 s in which a destination of alerts must reply. */
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** How much of a failed command's output is quoted. */
  private static final int QUOTED_BYTES = 300;

  private static final JsonMapper JSON = new JsonMapper();

  /** The words that name the speaker's own table. */
  static final List<String> GLOBAL = List.of("global", "rib");

  /** The last state of RFC 4271's machine, as GoBGP's API numbers them. */
  private static final int ESTABLISHED = 6;

  private interface OutputReader {
    void read(InputStream output) throws IOException;
  }

  void add(Route route, List<String> attributes) throws IOException {
    List<String> words = new ArrayList<>(List.of("add"));
    words.addAll(route.words());
    words.addAll(attributes);
    run(in(GLOBAL, route.family(), words), TIMEOUT, InputStream::readAllBytes);
  }

  void delete(Route route) throws IOException {
    List<String> words = new ArrayList<>(List.of("del"));
    words.addAll(route.words());
    run(in(GLOBAL, route.family(), words), TIMEOUT, InputStream::readAllBytes);
  }

  void requireReply() throws IOException {
    size("ipv4");
  }

  /** How many paths the family has, with those from peers. */
  long size(String family) throws IOException {
    return json(in(GLOBAL, family, List.of("summary"))).path("num_path").asLong();
  }

  /** For each established peer, the words that name what it has been sent: its Adj-RIB-Out. */
  List<List<String>> sentTables() throws IOException {
    return json(List.of("neighbor"))
        .valueStream()
        .map(peer -> peer.path("state"))
        .filter(state -> state.path("session_state").asInt() == ESTABLISHED)
        .map(state -> List.of("neighbor", state.path("neighbor_address").asText(), "adj-out"))
        .toList();
  }

  private JsonNode json(List<String> words) throws IOException {
    List<JsonNode> reply = new ArrayList<>();
    run(
        Stream.concat(words.stream(), Stream.of("--json")).toList(),
        TIMEOUT,
        output -> reply.add(JSON.readTree(output)));
    return reply.getFirst();
  }

  private static List<String> in(List<String> table, String family, List<String> words) {
    return Stream.of(table, List.of("-a", family), words).flatMap(List::stream).toList();
  }

  /**
   * The routes that the speaker itself originates, each with its attributes. The listing is read as
   * a stream, since peers may have sent the speaker a full table.
   *
   * @param table {@link #GLOBAL}, or one of {@link #sentTables}
   * @param prefix none for the whole family, or the one to look up
   */
  Map<Route, JsonNode> localRoutes(
      List<String> table, String family, List<String> prefix, Duration timeout) throws IOException {
    List<String> words = new ArrayList<>(prefix);
    words.add("--json");
    Map<Route, JsonNode> routes = new HashMap<>();
    run(in(table, family, words), timeout, output -> readListing(family, output, routes));
    return routes;
  }

  static void readListing(String family, InputStream output, Map<Route, JsonNode> into)
      throws IOException {
    try (JsonParser listing = JSON.createParser(output)) {
      listing.nextToken();
      for (String network; (network = listing.nextFieldName()) != null; ) {
        listing.nextToken();
        for (JsonNode path : listing.<JsonNode>readValueAsTree()) {
          // GoBGP 3 names a path's peer by the first, and GoBGP 4 by the second.
          if (!path.has("neighbor-ip") && !path.has("peer-address")) {
            into.put(GoBgpSyntax.read(family, network, path.path("nlri")), path.path("attrs"));
          }
        }
      }
    }
  }

  private void run(List<String> words, Duration timeout, OutputReader reader) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("gobgp", "-u", api.getHostString(), "-p", "" + api.getPort()));
    command.addAll(words);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    var ended =
        process
            .onExit()
            .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionallyCompose(late -> process.destroyForcibly().onExit());
    try (InputStream output = new BufferedInputStream(process.getInputStream())) {
      output.mark(QUOTED_BYTES);
      String start = new String(output.readNBytes(QUOTED_BYTES), UTF_8).strip();
      output.reset();
      String failure =
          String.join(" ", command) + " failed: " + (start.isEmpty() ? "no reply" : start);
      try {
        reader.read(output);
      } catch (JsonProcessingException e) {
        throw new IOException(failure, e);
      }
      if (ended.join().exitValue() != 0) {
        throw new IOException(failure);
      }
    }
  }
}
