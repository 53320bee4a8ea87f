package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.highwater.client.SavedQuery;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Figures are of the present, links and drafts hold, and narrow screens hide nothing. */
class ConsoleDetailsIT extends ConsoleLab {
  private static final String KEPT = "SELECT dst_ip/24 HAVING SUM(bytes) > 2% WITHIN 0.5 KEEP 400d";

  @AfterEach
  void widen() {
    browser.resize(1440, 1000);
  }

  /** The script gets {@code path} and the real {@code body} of each read, and changes the body. */
  private void alterReplies(String script, Object... arguments) {
    browser.run(
        """
        const [real, given] = [window.fetch, [...arguments]];
        window.fetch = async (url, options) => {
          const [reply, path] = [await real(url, options), new URL(url, location.href).pathname];
          if (!reply.ok || options.method !== 'GET') return reply;
          const body = await reply.json();
          %s
          return Response.json(body);
        };
        """
            .formatted(script),
        arguments);
  }

  private SavedQuery submitAsPanel() {
    SavedQuery kept = submit(KEPT);
    alterReplies(
        "if (path === '/v1/overview') body.panels = [{ panel: 'destinations', id: given[0] }];",
        kept.id());
    return kept;
  }

  @Test
  void aFollowUpCardGoesOnAfterASpike() {
    alterReplies(
        """
        if (/answers\\/\\d+$/.test(path) && body.traffic && body.query !== given[0] && !window[body.query]) {
          window[body.query] = body.traffic.total = 1e15;
        }
        """,
        heavy.id());
    browser.go("follow-up/" + heavy.id() + "?key=" + VICTIM);
    browser.clickButton("Submit the follow-ups");
    browser.awaitText(".follow-ups footer", "1.6 Pbps");
    browser.await(
        "the next answers",
        () -> browser.texts(".follow-ups footer").stream().noneMatch(t -> t.contains("Pbps")));

    browser.resize(390, 800);
    assertThat(widthOf(".breakdown th")).as("room for 18 characters").isGreaterThan(163);
    browser.screenshot("follow-up-390");
    browser.clickButton("Cancel the follow-ups");
    browser.click("dialog .danger");
    browser.await("them to be cancelled", () -> !browser.has(".breakdown"));
  }

  private double widthOf(String selector) {
    String script = "return document.querySelector(arguments[0]).getBoundingClientRect().width";
    return ((Number) browser.run(script, selector)).doubleValue();
  }

  @Test
  void theOutlookLeavesOutFollowUpsAndTheRoomThatIsKept() {
    alterReplies(
        """
        if (path === '/v1/status') {
          body.plan_version = 1;
          body.capacity.budgets = [{ budget: 'counters', unit: 'counters', limit: 1000, reserved: 600 }];
        } else if (path === '/v1/queries') {
          const like = (n, owner, counters) => ({ ...body.queries[0], state: 'standing', id: `q-9${n}`, submitted_at_ms: n, owner, cost: { counters } });
          body.queries = [like(1, 'ana', 90), like(2, 'ana', 90), like(3, '(incidents)', 5), like(4, '(incidents)', 5)];
        }
        """);
    browser.go("cluster");
    browser.awaitText(".owners", "(incidents)");
    browser.awaitText(".outlook", "roughly 3 more");
  }

  @Test
  void coordinatorsThatRefuseAreToldFromThoseThatDoNotAnswer() {
    browser.run(
        """
        const dead = arguments[0];
        window.fetch = async (url) => {
          if (url.startsWith(dead)) throw new TypeError('Failed to fetch');
          return Response.json({ status: 503, code: 'unavailable', detail: 'it is catching up' }, { status: 503 });
        };
        """,
        cluster.apis().get(2).toString());
    browser.go("cluster");
    browser.awaitText(".notice", "One says: it is catching up");
    assertThat(browser.texts(".coordinators td:nth-child(2)"))
        .containsExactly("not ready", "not ready", "unreachable");
  }

  @Test
  void theOverviewIsNotCalledLiveWithoutItsStream() {
    SavedQuery kept = submitAsPanel();
    browser.go("");
    browser.awaitText("h1 + small", "Live");
    browser.run(
        """
        const real = window.fetch;
        window.fetch = (url, options) => (url.includes('/stream') ? Promise.reject(new TypeError()) : real(url, options));
        document.dispatchEvent(new Event('visibilitychange'));
        """);
    browser.awaitText(".notice", "Not live");
    assertThat(browser.texts("h1 + small")).containsExactly("Not live");
    client.cancel(kept.id());
  }

  @Test
  void anAlertOfSeveralFieldsLinksToItsIncident() throws IOException {
    SavedQuery ports =
        submit(
            "SELECT dst_ip/24, proto WHERE dst_ip IN " + VICTIM + " HAVING bytes > 1M WITHIN 30%");
    try (Webhook webhook = Webhook.accepting(request -> true)) {
      addRule(ports, "noc", webhook);
      browser.go("alerts?query=" + ports.id());
      browser.awaitText(".firing", VICTIM);
      browser.resize(390, 800);
      assertThat(
              browser.run(
                  "return getComputedStyle(document.querySelector('.firing td.actions')).position"))
          .as("a button that would cover the estimate")
          .isEqualTo("static");
      browser.screenshot("alerts-390");
      browser.click(".to-incident");
      browser.awaitText(".figures", "Last seen at");
      assertThat(browser.texts("th")).contains("First fired", "Last resolved");

      String id = browser.url().replaceFirst(".*/i-", "I-");
      browser.go("incidents?target=" + id);
      browser.awaitText(".incident", VICTIM);
      client.cancel(ports.id());
    }
  }

  @Test
  void aSeriesLinkHasItsRangeAndItsFileNamesItsSteps() {
    SavedQuery kept = submit(KEPT);
    browser.go("queries/" + kept.id());
    browser.clickButton("7 days");
    browser.open(browser.url());
    browser.awaitText(".spans [aria-pressed=true]", "7 days");
    browser.awaitText(".series button:disabled", "Steps of 5 min as CSV");
    client.cancel(kept.id());
  }

  @Test
  void aDraftThatBeganAsACopyOutlastsAReload() {
    for (String start : List.of("from=" + heavy.id(), "text=SELECT")) {
      browser.go("queries");
      browser.awaitText("h1", "Queries");
      browser.go("new?" + start);
      browser.type("textarea", "SELECT proto");
      browser.open(browser.url());
      browser.await("the editor", () -> browser.has("textarea"));
      assertThat(browser.run("return document.querySelector('textarea').value"))
          .isEqualTo("SELECT proto");
    }
  }

  @Test
  void aPanelShowsItsMeansAtEveryWidthAndRangeAndWarnsBeforeItIsCancelled() {
    SavedQuery kept = submitAsPanel();
    long now = Epochs.at(System.currentTimeMillis());
    browser.go("?from=%d&to=%d".formatted(now - 730 * 17_280, now + 17_280));
    browser.awaitText(".largest", VICTIM);
    for (int width : List.of(390, 1060, 1210, 1350)) {
      browser.resize(width, 1600);
      assertThat(widthOf(".largest td.mean")).isPositive();
      assertThat(widthOf(".largest td.bounds")).isPositive();
      assertThat(widthOf(".largest td")).isGreaterThan(150);
      browser.screenshot("panel-" + width);
    }
    browser.go("queries/" + kept.id());
    browser.clickButton("Cancel query");
    browser.awaitText("dialog", "Its history leaves the overview");
    client.cancel(kept.id());
  }

  @Test
  void aKeyIsPlottedAsPagesWriteItAndARefusalIsShown() {
    SavedQuery services = submit("SELECT proto, src_port HAVING bytes > 5% WITHIN 30%");
    browser.go("queries/" + services.id());
    browser.type("[type=search]", "SCTP 123");
    browser.clickButton("Plot it");
    browser.await("its key", () -> browser.url().endsWith("key=132%2C123"));
    browser.awaitText("h2", "History of sctp");

    browser.run(
        """
        const real = window.fetch;
        window.fetch = async (url, options) => (url.includes('key=') ? Response.json({ detail: 'no such key here' }, { status: 400 }) : real(url, options));
        """);
    browser.awaitText(".notice", "no such key here");
    client.cancel(services.id());
  }
}
