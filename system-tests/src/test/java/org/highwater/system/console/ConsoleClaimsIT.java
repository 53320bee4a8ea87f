package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the pages claim is no more than the cluster knows. */
class ConsoleClaimsIT extends ConsoleLab {
  /** The answer is replaced on its way, since no traffic gives such bounds every time. */
  @Test
  void aTopListSaysWhichRanksAreSureByItsRanksOrElseItsBounds() {
    SavedQuery top = answered("SELECT dst_ip/24 HAVING bytes > 0.2% WITHIN 30% LIMIT 4");
    String page = "queries/" + top.id() + "?epoch=" + top.firstEpoch();
    browser.go(page);
    browser.awaitText(".ranks", "No other key is above");
    String path = "/v1/queries/" + top.id() + "/answers/" + top.firstEpoch();
    List<String> stated =
        client.call(Request.get(path)).findValues("rank").stream()
            .map(ConsoleClaimsIT::asShown)
            .toList();
    assertThat(browser.texts("td.rank")).hasSize(4).isEqualTo(stated);

    signIn();
    browser.run(
        """
        const real = fetch;
        window.fetch = async (url, options) => {
          const reply = await real(url, options);
          if (!/answers\\/\\d+/.test(url)) return reply;
          const answer = await reply.json();
          const bounds = [[900, 1000], [500, 600], [450, 550], [100, 200]];
          const keys = bounds.map(([lower, upper], i) => ({ key: answer.keys[i].key, estimate: 1e4 * lower, lower: 1e4 * lower, upper: 1e4 * upper }));
          return Response.json({ ...answer, keys, unlisted_upper: 150e4 });
        };
        """);
    browser.go(page);
    browser.awaitText(".ranks", "3 of these are surely among the top 4, and 1 key may not be");
    assertThat(browser.texts("td.rank")).containsExactly("1", "2–3", "2–3", "4 or lower");
    browser.screenshotsAtBothWidths("ranks");
  }

  private static String asShown(JsonNode rank) {
    String best = rank.get(0).asText();
    if (rank.get(1).isNull()) {
      return best + " or lower";
    }
    return rank.get(0).equals(rank.get(1)) ? best : best + "–" + rank.get(1).asText();
  }

  @Test
  void aLabelThatItsListLacksIsPointedOutInTheEditorAndOnTheQuerysPage() {
    call("PUT", "/v1/lists/customers", "{'entries': {'%s': 'Globex'}}".formatted(VICTIM));
    browser.go("new");
    browser.type(
        "textarea",
        "SELECT dst_ip WHERE dst_ip@customers = 'globex' HAVING bytes > 1 Mbps WITHIN 20%");
    browser.awaitText(".verdict .notice", "Did you mean 'Globex'?");
    browser.clickButton("Submit");
    browser.awaitText(".heading", "globex");
    browser.awaitText(".notice", "has no label 'globex'");
  }

  @Test
  void aFileHasTheThresholdAsARateAndKeysAsShownAndSaysThatASearchNarrowedIt(
      @TempDir Path downloads) throws IOException {
    SavedQuery ports = answered("SELECT proto, dst_port HAVING bytes > 1 Mbps WITHIN 20%");
    browser.go("queries/" + ports.id() + "?epoch=" + ports.firstEpoch());
    browser.type("[type=search]", "udp · 40000");
    List<String> lines = browser.download("CSV of 1 found", downloads);

    Map<String, String> row =
        CSVFormat.DEFAULT
            .builder()
            .setHeader()
            .get()
            .parse(new StringReader(String.join("\n", lines)))
            .getRecords()
            .getFirst()
            .toMap();
    assertThat(row).containsEntry("key", "udp 40000").containsEntry("rate_threshold", "1000000");
    assertThat(lines.getFirst())
        .startsWith("\ufeffquery,epoch,revision,status,proto,dst_port,estimate,lower,upper,")
        .contains(",rate_upper,rate_unit,")
        .endsWith(",unlisted_upper,key,rate_threshold,best_rank,worst_rank,keys_in_answer");
    assertThat(downloads.toFile().list()).singleElement().asString().contains("-1-of-");
  }

  @Test
  void aDraftWhoseReplyWasLostIsSavedOnceThoughThePageIsReloaded() {
    browser.go("new");
    browser.type("[name=name]", "once");
    browser.type("textarea", "SELECT dst_port HAVING bytes > 5% WITHIN 20%");
    browser.run(
        """
        const real = fetch;
        window.fetch = async (url, options) => {
          const reply = await real(url, options);
          if (options?.method === 'POST' && url.endsWith('/v1/queries')) throw new TypeError('lost');
          return reply;
        };
        """);
    browser.clickButton("Submit");
    browser.awaitText(".notice", "may or may not be saved");

    browser.open(browser.url());
    browser.clickButton("Submit");
    browser.awaitText(".heading h1", "once");
    assertThat(client.list()).filteredOn(saved -> nameOf(saved).equals("once")).hasSize(1);
  }

  @Test
  void anEditWarnsThatTheWindowRestartsAndThePlotMarksItAndKeepsTheThresholdLevel() {
    SavedQuery windowed = answered("SELECT dst_ip/24 HAVING bytes > 2% OVER 1m WITHIN 20%");
    browser.go("edit/" + windowed.id());
    browser.type("textarea", "SELECT dst_ip/24 HAVING bytes > 1 Mbps OVER 1m WITHIN 20%");
    browser.awaitText(".notice", "This may restart its window");
    browser.open(browser.url());
    browser.awaitText(".editor pre", "1 Mbps");
    browser.awaitText(".verdict[aria-busy=false]", "This may restart its window");
    browser.screenshotsAtBothWidths("window-restarts");
    browser.run(
        """
        const Real = uPlot;
        window.uPlot = Object.assign(function (...all) { return (window.lastPlot = new Real(...all)); }, Real);
        """);
    browser.clickButton("Submit");
    browser.awaitText(".heading code", "1 Mbps");
    browser.awaitText(".legend .edit", "threshold edited at");
    browser.awaitText(".reading", "window filling");
    Object drawnBps = browser.run("return lastPlot.data[3].findLast((value) => value != null)");
    assertThat(((Number) drawnBps).doubleValue()).isCloseTo(1e6, within(1.0));

    call("PATCH", "/v1/queries/" + windowed.id(), "{'filter': {'proto': [17]}}");
    browser.awaitText(".legend .edit", "filter edited at");
    browser.screenshotsAtBothWidths("edits-in-the-plot");
  }

  @Test
  void followingUpAPastRowSaysThatItAsksAboutThePresent() {
    browser.go("queries/" + heavy.id());
    awaitEpoch(heavy.firstEpoch() + 2);
    browser.go("queries/" + heavy.id() + "?epoch=" + heavy.firstEpoch());
    browser.await("the past answer", () -> shownEpoch() == heavy.firstEpoch());
    browser.click("[aria-label='Follow up " + VICTIM + "']");
    browser.awaitText("dialog", "Follow-ups see only new traffic");
    assertThat(client.list()).noneMatch(saved -> nameOf(saved).endsWith(VICTIM));
    browser.screenshotsAtBothWidths("past-follow-up");

    browser.clickButton("Ask about the present");
    browser.await("five follow-ups", () -> browser.texts(".follow-ups a").size() == 5);
    browser.clickButton("Cancel the follow-ups");
    browser.click("dialog .danger");
    browser.await("their end", () -> !browser.has(".follow-ups a"));
  }

  @Test
  void aNewRuleIsNotOfferedAnIncidentsFollowUpsAndKeepsTheQueryThatWasChosen() throws IOException {
    try (Webhook webhook = Webhook.accepting(request -> true)) {
      String rule = addRule(heavy, "noc", webhook);
      SavedQuery brief = submit("SELECT proto HAVING bytes > 5% WITHIN 20% NAMED 'brief'");
      browser.go("queries?search=(incidents)");
      browser.awaitText(".queries", "(incidents)");
      browser.go("alerts");
      browser.clickButton("Add a rule");
      browser.click("dialog option[value='" + brief.id() + "']");
      List<String> followUps =
          client.list().stream()
              .filter(saved -> saved.json().path("owner").asText().equals("(incidents)"))
              .map(saved -> "(" + saved.id() + ")")
              .toList();
      assertThat(followUps).isNotEmpty();
      assertThat(String.join(" ", browser.texts("dialog option"))).doesNotContain(followUps);

      client.cancel(brief.id());
      browser.run("import('./link/live.js').then(({ live }) => window.live = live)");
      String state = "return window.live?.get().queries.get(arguments[0]).state";
      browser.await("the news", () -> "cancelled".equals(browser.run(state, brief.id())));
      browser.click("dialog .primary");
      browser.awaitText("dialog .notice", "no standing query " + brief.id());
      browser.clickButton("Back");

      for (String search : List.of("203.0.113", "i-1")) {
        browser.go("incidents?target=nothing");
        browser.awaitText(".empty", "No incident matches");
        browser.type("[type=search]", search);
        browser.await("one incident", () -> browser.texts(".incident").size() == 1);
      }
      browser.screenshotsAtBothWidths("incidents");
      browser.go("incidents?day=2001-01-01");
      browser.awaitText(".empty", "No incident matches");
      call("DELETE", "/v1/alerts/rules/" + rule, "{}");
    }
  }

  /** The refusal is that of the first draft, since an offer is refused only by chance. */
  @Test
  void anOfferShowsItsCostAndSaysSoIfItIsRefused() {
    browser.go("new");
    browser.type("textarea", "SELECT src_ip, dst_ip HAVING bytes > 0.1% WITHIN 0.001%");
    browser.awaitText(".offer-cost", "of what is free");
    browser.run(
        """
        const real = fetch;
        const body = JSON.stringify({ text: document.querySelector('textarea').value });
        window.fetch = (url, options) => real(url, options?.method === 'POST' && url.endsWith('/v1/queries') ? { ...options, body } : options);
        """);
    browser.click(".offer button");
    browser.awaitText(".verdict .notice", "Nothing was saved");
    browser.screenshotsAtBothWidths("refused-offer");
  }

  private static String nameOf(SavedQuery saved) {
    return saved.json().path("name").asText();
  }

  private SavedQuery answered(String text) {
    SavedQuery saved = submit(text);
    browser.await("an answer", () -> client.answer(saved.id(), saved.firstEpoch()).isPresent());
    return saved;
  }
}
