package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.highwater.client.SavedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.system.operators.Run;
import org.junit.jupiter.api.Test;

/**
 * A figure says what it covers. Where a test needs an old series, the page is given a made-up one.
 */
class ConsoleCoverageIT extends ConsoleLab {
  private static final String KEPT =
      "SELECT dst_ip/24 HAVING SUM(bytes) > 2% WITHIN 0.5 LIMIT 1 KEEP 90d";

  @Test
  void anEditOfKeepIsRefused() {
    browser.go("edit/" + heavy.id());
    browser.await("the text", () -> browser.has("textarea"));
    browser.type(
        "textarea",
        client.query(heavy.id()).json().path("text").asText().replaceFirst(" NAMED.*", "")
            + " KEEP 9d");
    browser.awaitText(".notice", "EARLY and KEEP");
  }

  @Test
  void aPercentileHasTheChosenStepsAndTakesHoursOnlyWhenAsked() {
    SavedQuery kept = submit(KEPT);
    browser.run(
        """
        const real = window.fetch;
        window.fetch = (url, ...rest) => {
          if (!String(url).includes('/percentile?')) return real(url, ...rest);
          window.asked = String(url);
          const keys = [{ key: ['192.0.2.0/24'], lower: 1, upper: 2, rate_lower: 7e6, rate_upper: 9e6 }];
          return Promise.resolve(Response.json({ points: 2, partial_points: 1, gaps: 0, keys }));
        };
        """);
    browser.go("queries/" + kept.id());
    long fromMs = System.currentTimeMillis() / 300_000 * 300_000 - 900_000;
    chooseRange(fromMs, fromMs + 600_000);
    awaitAsked("from_ms=%d&to_ms=%d&step_seconds=300".formatted(fromMs, fromMs + 600_000));
    browser.awaitText(".percentiles", "7 Mbps");
    browser.awaitText(".series", "A partial step");

    chooseRange(fromMs - Duration.ofDays(45).toMillis(), fromMs);
    browser.clickButton("Use hourly steps");
    awaitAsked("step_seconds=3600");

    assertThat(Run.on(cluster, "percentile --from 45d", kept.id()).err())
        .contains("Give --step 1h");
    assertThat(Run.on(cluster, "percentile --from 45d --step 1h", kept.id()).ok().out())
        .contains("steps of 60 min");
    Run.on(cluster, "series --from 45d", kept.id()).ok();
    client.cancel(kept.id());
  }

  private void chooseRange(long fromMs, long toMs) {
    browser.clickButton("Choose a range");
    browser.await("the form", () -> browser.has("dialog [name=from]"));
    browser.run(
        """
        const local = (ms) => new Date(ms).toLocaleString('sv-SE').replace(' ', 'T');
        document.querySelector('dialog [name=from]').value = local(arguments[0]);
        document.querySelector('dialog [name=to]').value = local(arguments[1]);
        document.querySelector('dialog .primary').click();
        """,
        fromMs,
        toMs);
    browser.await("the form to close", () -> !browser.has("dialog[open]"));
  }

  private void awaitAsked(String part) {
    browser.await(part, () -> String.valueOf(browser.run("return window.asked")).contains(part));
  }

  @Test
  void aPanelEndsWithTheNewestAnswerAndItsMeanCoversAnUnfinishedStep() {
    // Each query is half an hour old, and had three keys of 8 Mbps in each minute until now.
    browser.run(
        """
        const [real, now] = [window.fetch, Date.now()];
        window.fetch = async (url, ...rest) => {
          const { pathname, searchParams } = new URL(url, location.href);
          if (pathname === '/v1/queries') {
            const { queries } = await (await real(url, ...rest)).json();
            return Response.json({ queries: queries.map((saved) => ({ ...saved, submitted_at_ms: now - 1.8e6 })) });
          }
          if (!pathname.endsWith('/series')) return real(url, ...rest);
          const keys = [1, 2, 3].map((n) => ({ key: [`10.0.${n}.0/24`], estimate: 6e7, lower: 6e7, upper: 6e7 }));
          const points = [];
          if (searchParams.get('step_seconds') === '60') {
            for (let at = Math.ceil(searchParams.get('from_ms') / 6e4) * 6e4; at + 6e4 < now; at += 6e4) points.push({ start_ms: at, epochs: 12, gaps: 0, keys });
          }
          return Response.json({ points, omitted_upper: points.map(() => 1e15) });
        };
        """);
    // Which key is the largest of all traffic depends on the epoch, and so on the clock.
    SavedQuery kept = submit(KEPT.replace("HAVING", "WHERE dst_ip IN " + VICTIM + " HAVING"));
    showAsPanel("destinations", kept);
    long now = Epochs.at(System.currentTimeMillis());
    for (String range : List.of("?span=180", "?from=%d&to=%d".formatted(now - 518_400, now + 99))) {
      browser.go("queries");
      browser.awaitText("h1", "Queries");
      browser.go(range);
      browser.await(
          "an answer's time",
          () -> browser.texts(".largest th").stream().anyMatch(at -> at.matches(".*:.*:.*")));
      browser.awaitText(".largest", VICTIM);
      assertThat(browser.texts(".largest td.mean"))
          .filteredOn(mean -> mean.matches("≥ [67]\\.?\\d* Mbps"))
          .hasSizeGreaterThanOrEqualTo(3);
    }
    client.cancel(kept.id());
  }

  private void showAsPanel(String panel, SavedQuery query) {
    browser.run(
        """
        const [real, panels] = [window.fetch, [{ panel: arguments[0], id: arguments[1] }]];
        window.fetch = (url, ...rest) =>
          String(url).endsWith('/v1/overview') ? Promise.resolve(Response.json({ panels })) : real(url, ...rest);
        """,
        panel,
        query.id());
  }

  @Test
  void withoutSwitchesTheLiveViewsSayNoData() throws IOException {
    showAsPanel("destinations", heavy);
    browser.go("?span=60");
    browser.click(".largest td[title='" + VICTIM + "']");
    browser.awaitText(".breakdown", "udp");
    try {
      for (var process : cluster.switchProcesses()) {
        cluster.pause(process.name());
      }
      browser.awaitText("footer .badge", "no data");
      browser.go("?span=60");
      browser.awaitText(".largest", "No data");
    } finally {
      for (var process : cluster.switchProcesses()) {
        cluster.resume(process.name());
      }
    }
    browser.await(
        "a mean without a hole",
        () -> browser.texts(".largest td.mean").stream().anyMatch(mean -> !mean.contains("≥")));
  }

  @Test
  void aSeriesAndItsCardShowAnEditOfTheFilter() {
    SavedQuery kept = submit("SELECT SUM(bytes) HAVING SUM(bytes) > 2% WITHIN 0.5 KEEP 2d");
    browser.await("an answer", () -> client.answer(kept.id(), kept.firstEpoch()).isPresent());
    Run.on(cluster, "query edit " + kept.id() + " --where", "proto = udp").ok();
    showAsPanel("bits", kept);
    browser.go("");
    browser.awaitText(".overview .badge", "filtered");
    browser.awaitText(".overview .notice", "Its filter was edited");
    browser.go("queries/" + kept.id());
    browser.await("a notice on both cards", () -> browser.texts(".series .notice").size() == 2);
    client.cancel(kept.id());
  }

  @Test
  void anEarlyNoticesFigureIsCalledALowerBound() throws IOException {
    browser.run(
        """
        const real = window.fetch;
        window.fetch = async (url, ...rest) => {
          const reply = await real(url, ...rest);
          if (!String(url).endsWith('/v1/alerts') || !reply.ok) return reply;
          return Response.json({ alerts: (await reply.json()).alerts.map((alert) => ({ ...alert, early: true })) });
        };
        """);
    try (Webhook webhook = Webhook.accepting(request -> true)) {
      addRule(heavy, "noc", webhook);
      browser.go("alerts");
      browser.awaitText(".firing td b", "at least");
    }
  }

  @Test
  void anIncidentsRowsOfOtherMomentsAreNoSharesOfItsTotal() {
    browser.run(
        """
        const [real, at] = [window.fetch, '2027-01-01T10:00:00Z'];
        const peak = { at, value: 8e6, lower: 8e6, upper: 8e6, unit: 'bps' };
        const rows = [{ ...peak, text: '192.0.2.0/24', share: 0.8 }, { ...peak, text: '10.0.0.0/8', share: 0.33, at: '2027-01-01T10:01:00Z' }];
        const incident = {
          id: 'I-99', state: 'ended', title: 'flood', start: at, end: at, seconds: 60, peak, target: {}, series: [], alerts: [], routes: [], route_states: [],
          breakdowns: { sources: { at, total: 1e7, unit: 'bps', rows } },
        };
        window.fetch = (url, ...rest) => (String(url).endsWith('/v1/incidents/I-99') ? Promise.resolve(Response.json(incident)) : real(url, ...rest));
        """);
    browser.go("incidents/I-99");
    assertThatOnlyTheTotalsMomentHasShares(".budgets");
    browser.click("a[href*='I-99?']");
    assertThatOnlyTheTotalsMomentHasShares(".document");
  }

  private void assertThatOnlyTheTotalsMomentHasShares(String selector) {
    browser.awaitText(selector, "10.0.0.0/8");
    assertThat(browser.texts(selector).getFirst())
        .containsSubsequence("80%", "At other moments", "10.0.0.0/8")
        .doesNotContain("33%");
  }
}
