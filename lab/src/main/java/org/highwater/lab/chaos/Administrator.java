package org.highwater.lab.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Entry.Delivery;
import org.highwater.lab.history.RecordFiles;
import org.highwater.lab.history.Recording;
import org.jspecify.annotations.Nullable;

/**
 * Uses the parts of the API that the standard mix leaves alone. It watches one query through an
 * alert rule, and edits that query again and again so that its one key comes and goes. It also
 * issues and revokes tokens, and reads the audit log at the end.
 */
final class Administrator implements AutoCloseable {
  /** Admission chooses its threshold and epsilon. */
  private static final String WATCHED =
      """
      {"name": "watched", "key": ["dst_port"], "measure": "packets", "filter": {"dst_port": [443]}}""";

  /** Three epochs, so that an alert has time to fire before its key goes again. */
  static final long ROUND_MS = 3 * Epochs.LENGTH_MS;

  /** A webhook that could not be reached is tried again within 30 s. */
  private static final long DELIVERY_MS = 35_000;

  private static final String RULES = "/v1/alerts/rules";

  private final Api api;
  private final Operators operators;
  private final List<String> coordinators;
  private final Recording recording;
  private final HttpServer webhook;
  private String query = "";
  private String queryKey = "";
  private long firstEpoch;
  private String rule = "";
  private int rounds;

  Administrator(Target target, Api api, Operators operators, Recording recording)
      throws IOException {
    this.api = api;
    this.operators = operators;
    this.recording = recording;
    coordinators = target.coordinators();
    URI coordinator = target.apis().values().iterator().next();
    // Connecting sends nothing. It picks the address by which the coordinators know this machine.
    try (DatagramSocket route = new DatagramSocket()) {
      route.connect(new InetSocketAddress(coordinator.getHost(), coordinator.getPort()));
      webhook = HttpServer.create(new InetSocketAddress(route.getLocalAddress(), 0), 0);
    }
    webhook.createContext("/", this::receive);
    webhook.start();
  }

  /** Submits the watched query and its rule, and returns the query's id. */
  String start() throws InterruptedException {
    Call saved = operators.send((ObjectNode) Api.parse(WATCHED));
    if (saved.status() != 201) {
      throw new IllegalStateException("the watched query got " + saved.reply());
    }
    query = Operators.idOf(saved);
    queryKey = saved.subject();
    firstEpoch = saved.requiredReply().path("first_epoch").asLong();
    InetSocketAddress address = webhook.getAddress();
    String destination =
        "{'kind': 'webhook', 'url': 'http://%s:%d/', 'allow_plain_http': true}"
            .formatted(address.getAddress().getHostAddress(), address.getPort());
    change(Ask.PUT_DESTINATION, "PUT", "/v1/alerts/destinations/chaos", destination);
    // Waiting for two epochs turns early notices off, so that every alert rests on answers.
    String body =
        """
        {'query': '%s', 'destination': 'chaos', 'on_degraded': false, 'for_epochs': 2,
         'hold_down_epochs': 1}"""
            .formatted(query);
    rule = Operators.idOf(change(Ask.ADD_RULE, "POST", RULES, body));
    return query;
  }

  void read(String coordinator) throws InterruptedException {
    api.latest(coordinator, query);
    api.history(
        coordinator, query, Math.max(firstEpoch, Epochs.at(System.currentTimeMillis()) - 20));
    api.get(Ask.RULES, coordinator, RULES);
  }

  void makeChanges() throws InterruptedException {
    String filter = "{'filter': {'dst_port': [%d]}}".formatted(rounds++ % 2 == 0 ? 53 : 443);
    change(Ask.EDIT, "PATCH", "/v1/queries/" + query, filter);
    JsonNode other = Api.parse(Operators.CHEAP);
    operators.retryUntilDefinite(
        at -> api.change(Ask.REUSE_KEY, at, "POST", "/v1/queries", queryKey, other));
    JsonNode token =
        change(Ask.ISSUE_TOKEN, "POST", "/v1/tokens", "{'owner': 'chaos', 'role': 'operator'}")
            .requiredReply();
    // The secret is shown only once, so a fault can lose it.
    if (token.has("token")) {
      useEverywhere(token, null);
      change(Ask.REVOKE_TOKEN, "DELETE", "/v1/tokens/" + token.path("id").asText(), "");
      useEverywhere(token, other);
      Thread.sleep(1_100);
      useEverywhere(token, null);
    }
  }

  /** Removes the rule, and waits until its last alerts have been delivered. */
  void removeRule() throws InterruptedException {
    change(Ask.REMOVE_RULE, "DELETE", RULES + "/" + rule, "");
    long limitMs = System.currentTimeMillis() + DELIVERY_MS;
    while (isRuleListed() && System.currentTimeMillis() < limitMs) {
      Thread.sleep(250);
    }
  }

  /** Call this once every query has ended. */
  void explainLargestFilter(String coordinator) throws InterruptedException {
    ObjectNode largest = (ObjectNode) Api.parse(Operators.CHEAP);
    ArrayNode prefixes = largest.putObject("filter").putArray("src_ip");
    for (int i = 0; i < 4_096; i++) {
      prefixes.add("172.16." + i / 128 + "." + i % 128 * 2 + "/32");
    }
    largest.putObject("threshold").put("absolute", 1_000_000_000);
    api.explain(Ask.EXPLAIN_LARGEST, coordinator, "", largest);
  }

  @Override
  public void close() {
    webhook.stop(0);
  }

  private boolean isRuleListed() throws InterruptedException {
    Call rules = operators.retryUntilDefinite(at -> api.get(Ask.RULES, at, RULES));
    return rules.requiredReply().findValuesAsText("id").contains(rule);
  }

  private void useEverywhere(JsonNode token, @Nullable JsonNode query) throws InterruptedException {
    for (String coordinator : coordinators) {
      api.useToken(coordinator, token, query);
    }
  }

  private Call change(Ask ask, String method, String path, String body)
      throws InterruptedException {
    String key = operators.newKey(ask.name());
    JsonNode json = body.isEmpty() ? null : Api.parse(body.replace('\'', '"'));
    return operators.retryUntilDefinite(at -> api.change(ask, at, method, path, key, json));
  }

  private void receive(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode body = RecordFiles.JSON.readTree(exchange.getRequestBody());
      body.path("alerts")
          .forEach(alert -> recording.add(new Delivery(System.currentTimeMillis(), alert)));
      exchange.sendResponseHeaders(204, -1);
    }
  }
}
