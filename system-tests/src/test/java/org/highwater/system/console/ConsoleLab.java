package org.highwater.system.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.json.QueryJson;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.traffic.Workload;
import org.highwater.language.QueryText;
import org.highwater.system.operators.Run;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real coordinators and switches under a flood, one query, and a browser that is signed in. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ConsoleLab {
  static final String WORKLOAD = "demo,seed=5,switches=4,flood";
  static final String VICTIM = "203.0.113.0/24";

  Browser browser;
  Cluster cluster;
  HighwaterClient client;
  SavedQuery heavy;

  @BeforeAll
  void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    browser = new Browser();
    Workload workload = Workload.parse(WORKLOAD);
    cluster =
        Cluster.up(
            new LabSpec(directory, new SwitchTraffic.Generated(workload))
                .switchesPerProcess(2)
                .lightLoad());
    client = HighwaterClient.connect(cluster.apis(), cluster.token());
    heavy = client.submit(Examples.HEAVY_PREFIXES);
    // From its first answer on, admission knows the traffic.
    browser.await("an answer", () -> client.answer(heavy.id(), heavy.firstEpoch()).isPresent());
  }

  @BeforeEach
  void signIn() {
    browser.open(cluster.apis().get(0) + "/#token=" + cluster.token());
    browser.awaitText("h1", "Overview");
    browser.go("queries");
    browser.awaitText("h1", "Queries");
  }

  @AfterEach
  void noScriptFailed() {
    assertThat(browser.scriptErrors()).isEmpty();
  }

  @AfterAll
  void stop() throws IOException {
    try (Browser first = browser;
        Cluster second = cluster;
        HighwaterClient third = client) {
      // Closes those that were started, even if one fails.
    }
  }

  /** An operator's, with the default quota. */
  String tokenOf(String owner) {
    return Run.on(cluster, "token issue --role operator", owner).ok().out().strip();
  }

  void signInAs(String owner) {
    browser.open(cluster.apis().get(0) + "/#token=" + tokenOf(owner));
    browser.awaitText("header", "Sign out " + owner);
  }

  SavedQuery submit(String text) {
    return client.submit(QueryText.parse(text));
  }

  /** As the administrator. The body has single quotes for double ones. */
  JsonNode call(String method, String path, String body) {
    return client.call(
        new Request(
            method, path, QueryJson.readTree(body.replace('\'', '"').getBytes(UTF_8)), null));
  }

  /** Sets a destination of this name, adds a rule that sends there, and returns the rule's id. */
  String addRule(SavedQuery query, String destination, Webhook webhook) {
    call(
        "PUT",
        "/v1/alerts/destinations/" + destination,
        "{'kind': 'webhook', 'url': '%s'}".formatted(webhook.url()));
    return call(
            "POST",
            "/v1/alerts/rules",
            "{'query': '%s', 'destination': '%s'}".formatted(query.id(), destination))
        .path("id")
        .asText();
  }

  SavedQuery shownQuery() {
    return client.query(browser.url().replaceFirst(".*/queries/([^?]+).*", "$1"));
  }

  /** Waits until the page shows the answer of this epoch or a later one, and says which. */
  long awaitEpoch(long least) {
    browser.await("epoch " + least, () -> shownEpoch() >= least);
    return shownEpoch();
  }

  long shownEpoch() {
    return browser.shownEpoch();
  }
}
