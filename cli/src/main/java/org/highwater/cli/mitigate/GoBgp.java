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

/** A running {@code gobgpd}'s table, through the {@code gobgp} command. No shell reads a route. */
record GoBgp(InetSocketAddress api) {
  /** Half of the 10 s in which a destination of alerts must reply. */
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** How much of a failed command's output is quoted. */
  private static final int QUOTED_BYTES = 300;

  private static final JsonMapper JSON = new JsonMapper();

  private interface OutputReader {
    void read(InputStream output) throws IOException;
  }

  void add(Route route, List<String> attributes) throws IOException {
    List<String> words = new ArrayList<>(List.of("add"));
    words.addAll(route.words());
    words.addAll(attributes);
    run(route.family(), words, TIMEOUT, InputStream::readAllBytes);
  }

  void delete(Route route) throws IOException {
    List<String> words = new ArrayList<>(List.of("del"));
    words.addAll(route.words());
    run(route.family(), words, TIMEOUT, InputStream::readAllBytes);
  }

  void requireReply() throws IOException {
    run("ipv4", List.of("summary"), TIMEOUT, InputStream::readAllBytes);
  }

  /**
   * The routes that the speaker itself originates, each with its attributes. The listing is read as
   * a stream, since peers may have sent the speaker a full table.
   *
   * @param prefix none for the whole family, or the one to look up
   */
  Map<Route, JsonNode> localRoutes(String family, List<String> prefix, Duration timeout)
      throws IOException {
    List<String> words = new ArrayList<>(prefix);
    words.add("--json");
    Map<Route, JsonNode> routes = new HashMap<>();
    run(family, words, timeout, output -> readListing(family, output, routes));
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

  private void run(String family, List<String> words, Duration timeout, OutputReader reader)
      throws IOException {
    List<String> command =
        new ArrayList<>(List.of("gobgp", "-u", api.getHostString(), "-p", "" + api.getPort()));
    command.addAll(List.of("global", "rib", "-a", family));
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
