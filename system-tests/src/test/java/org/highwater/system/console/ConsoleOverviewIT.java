package org.highwater.system.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.history.Point;
import org.highwater.core.history.SeriesRange;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.QueryJson;
import org.highwater.core.time.Epochs;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.traffic.Workload;
import org.highwater.system.operators.Run;
import org.junit.jupiter.api.Test;

/** The first page, and the totals and chosen thresholds that it is made of. */
class ConsoleOverviewIT extends ConsoleLab {
  @Test
  void oneButtonFillsTheOverviewWithTrueAnswersAndARowLeadsToItsTraffic() {
    call(
        "PUT",
        "/v1/lists/tenants",
        "{'entries': {'203.0.113.0/24': '<b>Acme</b>', '100.0.0.0/7': 'rest'}}");
    browser.go("");
    browser.clickButton("Turn the overview on");
    browser.clickButton("tenants");

    browser.await("five full tables", () -> browser.texts(".largest").size() == 5);
    browser.awaitText(".headline strong", "bps");
    browser.awaitText(".headline strong", "pps");
    browser.awaitText(".largest", VICTIM);
    browser.awaitText(".largest", "<b>Acme</b>");
    browser.screenshotsAtBothWidths("overview");
    assertThatItsAnswersAreOkAndTrue();
    assertThatItsSeriesArePlotted();

    browser.go("?from=1&to=100");
    browser.awaitText("main", "Not live");
    browser.await("no answers so early", () -> browser.texts(".overview .empty").size() == 7);
    browser.clickButton("5 min");
    browser.resize(390, 900);
    browser.click(".largest td[title='" + VICTIM + "']");
    browser.awaitText("h1", VICTIM);
    browser.awaitText(".breakdown", "udp");
    browser.resize(1280, 900);

    browser.go("");
    browser.clickButton("Turn off");
    browser.await("the dialog", () -> browser.has("dialog[open]"));
    browser.clickButton("Turn off");
    browser.awaitText("main", "See what the network carries");
    assertThat(Run.on(cluster, "overview").ok().out()).contains("is off");
    signInAs("ana");
    browser.awaitText("main", "An administrator can turn it on");
  }

  /** No request makes such an overview any more, so an ordinary window stands in for its query. */
  @Test
  void anOverviewFromBeforeSeriesIsPlottedFromItsAnswers() {
    SavedQuery unkept =
        submit("SELECT dst_ip/24 HAVING SUM(bytes) > 2% OVER 30s WITHIN 0.5 LIMIT 12");
    browser.run(
        """
        const [real, panels] = [window.fetch, [{ panel: 'destinations', id: arguments[0] }]];
        window.fetch = (url, ...rest) =>
          String(url).endsWith('/v1/overview') ? Promise.resolve(Response.json({ panels })) : real(url, ...rest);
        """,
        unkept.id());
    browser.go("");
    browser.awaitText(".largest", VICTIM);
    browser.awaitText("main", "This overview keeps no history");
    client.cancel(unkept.id());
  }

  /** Half a day is too long for answers, so its rows can come only from the series. */
  private void assertThatItsSeriesArePlotted() {
    JsonNode destinations = client.call(Request.get("/v1/overview")).at("/panels/2");
    SavedQuery kept = client.query(destinations.path("id").asText());
    Instant first = Instant.ofEpochMilli(Epochs.startMs(kept.firstEpoch()));
    SeriesRange range =
        new SeriesRange(first.minusSeconds(60), first.plusSeconds(60), Duration.ofMinutes(1));
    List<Point> points = client.series(kept.id(), range);
    for (int left = 180; points.isEmpty() && left > 0; left--) {
      LockSupport.parkNanos(1_000_000_000);
      points = client.series(kept.id(), range);
    }
    assertThat(points.getFirst().keys()).anyMatch(key -> key.key().contains(VICTIM));
    long lastEpoch = Epochs.at(points.getFirst().startMs()) + 11;
    browser.go("?from=" + (lastEpoch - 1_000) + "&to=" + lastEpoch);
    browser.awaitText("main", "Not live");
    browser.await(
        "the first minute's mean",
        () ->
            browser.texts(".largest th").stream()
                    .filter(text -> text.matches("(?i)At \\d\\d:\\d\\d"))
                    .count()
                >= 4);
    browser.awaitText(".largest", VICTIM);

    client.cancel(kept.id());
    browser.go("queries/" + kept.id());
    browser.awaitText("main", "Series, kept for 400 days");
    browser.awaitText(".series .largest", VICTIM);
    browser.awaitText(".series", "95th percentile");
    browser.screenshotsAtBothWidths("series");
    client.call(Request.put("/v1/overview", null));
  }

  private void assertThatItsAnswersAreOkAndTrue() {
    List<Oracle.Claim> claims = new ArrayList<>();
    for (JsonNode panel : client.call(Request.get("/v1/overview")).path("panels")) {
      String path = "/v1/queries/" + panel.path("id").asText();
      Answer answer = AnswerJson.parse(client.call(Request.get(path + "/answers/latest")));
      assertThat(answer.reason()).isNull();
      if (answer.lists().isEmpty()) {
        JsonNode version =
            client.call(Request.get(path)).path("versions").get(answer.version() - 1);
        claims.add(new Oracle.Claim(QueryJson.parse(version.path("query")), answer));
      }
    }
    assertThat(claims).hasSize(6);
    assertThat(Oracle.of(Workload.parse(WORKLOAD)).check(claims)).isEmpty();
  }

  @Test
  void aTotalHasAPageAnAlertAMetricAndARowOfCsv() throws IOException {
    String added =
        Run.on(cluster, "query add --json", "SELECT SUM(packets) WHERE proto = udp NAMED 'all-udp'")
            .ok()
            .out();
    SavedQuery total = client.query(QueryJson.readTree(added.getBytes(UTF_8)).path("id").asText());
    try (Webhook webhook = Webhook.accepting(request -> true)) {
      addRule(total, "noc", webhook);

      browser.go("queries/" + total.id());
      browser.awaitText(".keys", "total");
      browser.awaitText("h2", "History of total");
      browser.go("alerts");
      browser.awaitText(".firing", "total");
    }
    assertThat(Run.on(cluster, "alert firing").ok().out()).contains("total");
    assertThat(Run.on(cluster, "query history all-udp --key total --csv").ok().out())
        .containsPattern(",ok,.*\\d");
    assertThat(Run.on(cluster, "query edit all-udp --threshold auto --within 10%").ok().out())
        .contains("WITHIN 10%");
    assertThat(scrape()).containsPattern("all-udp.*key=\"total\"\\} \\d");
    client.cancel(total.id());
  }

  private String scrape() throws IOException {
    URLConnection request =
        URI.create(cluster.apis().get(0) + "/v1/answers/metrics").toURL().openConnection();
    request.setRequestProperty("Authorization", "Bearer " + cluster.token());
    try (InputStream reply = request.getInputStream()) {
      return new String(reply.readAllBytes(), UTF_8);
    }
  }
}
