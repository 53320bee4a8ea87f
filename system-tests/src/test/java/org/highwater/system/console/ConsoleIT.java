package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** What an operator does in the console of a healthy cluster. */
class ConsoleIT extends ConsoleLab {
  @Test
  void submitsAnExampleByKeyboardAloneAndCancelsIt() {
    browser.press("n");
    browser.awaitText("h1", "New query");
    // Past the name and the first example.
    browser.press(Keys.TAB, Keys.TAB, Keys.TAB, Keys.ENTER);
    browser.awaitText(".verdict", "Fits");
    browser.awaitText(".verdict", "Counters");
    browser.pressWithControl(Keys.ENTER);
    browser.awaitText("h1", "superspreaders");
    SavedQuery saved = shownQuery();
    assertThat(saved.json().at("/query/epsilon").asDouble()).isEqualTo(0.25);
    browser.awaitText(".keys", "198.51.100.66");

    browser.clickButton("Cancel query");
    browser.awaitText("dialog", "Cancel superspreaders?");
    browser.clickButton("Cancel query");
    browser.awaitText(".heading", "cancelled");
    assertThat(client.query(saved.id()).json().path("state").asText()).isEqualTo("cancelled");
  }

  @Test
  void everyExampleIsAQuery() {
    browser.go("new");
    browser.awaitText(".examples", "superspreaders");
    for (int i = 1; i <= browser.texts(".examples button").size(); i++) {
      browser.click(".examples button:nth-child(" + i + ")");
      browser.awaitText(".verdict[aria-busy=false]", "Every 5 seconds");
    }
  }

  @Test
  void pointsAtAMistakeAndMendsIt() {
    browser.go("new");
    browser.type("textarea", "SELECT src_ip\nWHERE proto = tpc HAVING bytes > 5% WITHIN 20%");
    browser.awaitText(".notice", "Did you mean tcp?");
    browser.awaitText(".notice", "Line 2, column 15");
    assertThat(browser.texts(".editor mark")).containsExactly("tpc");
    browser.clickButton("Use tcp");
    browser.awaitText(".verdict", "Fits");
    assertThat(browser.has(".editor mark")).isFalse();
  }

  @Test
  void aRefusalsOfferIsAcceptedWithOneClick() {
    browser.go("new");
    browser.type("[name=name]", "greedy");
    browser.type("textarea", "SELECT src_ip, dst_ip, src_port HAVING bytes > 0.00001% WITHIN 1%");
    browser.awaitText(".verdict[aria-busy=false]", "Does not fit");
    String offered = browser.texts(".offer code").get(0);
    assertThat(client.list())
        .noneMatch(saved -> saved.json().path("name").asText().equals("greedy"));

    browser.click(".offer button:enabled");
    browser.awaitText("h1", "greedy");
    assertThat(browser.texts(".heading code")).containsExactly(offered);
    client.cancel(shownQuery().id());
  }

  /** A refusal is final for its key, so only a new one can be admitted once there is room. */
  @Test
  void aRefusedQueryIsSubmittedAgainWithANewKey() {
    browser.go("new");
    browser.run(
        """
        const send = window.fetch;
        window.submissionKeys = [];
        window.fetch = (url, options) => {
          if (options?.method !== 'POST' || !url.endsWith('/v1/queries')) return send(url, options);
          return send(url, options).then((reply) => {
            if (reply.status === 422) window.submissionKeys.push(options.headers['Idempotency-Key']);
            return reply;
          });
        };""");
    browser.type("textarea", "SELECT src_ip, dst_ip, dst_port HAVING bytes > 0.00001% WITHIN 1%");
    browser.awaitText(".verdict[aria-busy=false]", "Does not fit");
    for (long tries = 1; tries <= 2; tries++) {
      Long refusals = tries;
      browser.clickButton("Submit");
      browser.await("a 422", () -> refusals.equals(browser.run("return submissionKeys.length")));
    }
    assertThat(browser.run("return new Set(submissionKeys).size")).isEqualTo(2L);
  }

  @Test
  void followsLiveAnswersAndGoesBackToPastOnes() {
    browser.awaitText(".queries", "× threshold");
    browser.press("/");
    browser.press("heavy-prefixes");
    browser.await("one row", () -> browser.texts(".queries tbody tr").size() == 1);
    browser.click(".queries a");
    long past = awaitEpoch(awaitEpoch(heavy.firstEpoch()) + 1) - 1;

    browser.click(".timeline .ok[data-epoch='" + past + "']");
    browser.await("the past epoch", () -> shownEpoch() == past);
    browser.awaitText(".epochs", "not live");
    Answer answer = client.answer(heavy.id(), past).orElseThrow();
    assertThat(browser.texts(".keys tbody td:first-child"))
        .isEqualTo(answer.keys().stream().map(listed -> listed.key().get(0)).toList());
    assertThat(browser.texts(".keys .interval")).hasSameSizeAs(answer.keys());

    browser.clickButton(VICTIM);
    browser.awaitText("h2", "History of " + VICTIM);
    browser.awaitText(".reading", "bps to ");
    browser.screenshot("query");
    browser.press("l");
    awaitEpoch(past + 1);

    browser.clickButton("Go to a time");
    LocalDateTime close =
        LocalDateTime.ofInstant(Instant.ofEpochMilli(Epochs.closeMs(past)), ZoneId.systemDefault());
    browser.run("document.querySelector('[name=time]').value = arguments[0]", close.toString());
    browser.clickButton("Go");
    browser.await("the epoch of that time", () -> shownEpoch() == past);
  }

  @Test
  void aPhoneShowsTheLargestKeyAndTheVerdictWithoutSearching() {
    browser.resize(390, 844);
    try {
      browser.awaitText(".queries", "bps");
      browser.screenshot("phone-queries");
      assertThat(browser.run("return document.querySelector('.queries').offsetWidth <= innerWidth"))
          .isEqualTo(true);
      browser.go("new");
      browser.type("textarea", "SELECT dst_ip HAVING SUM(bytes) > 10 Gbps WITHIN 20%");
      browser.awaitText(".verdict", "above 12 Gbps");
      browser.screenshot("phone-new");
      assertThat(
              browser.run(
                  "return document.querySelector('.verdict .notice').getBoundingClientRect().bottom < innerHeight"))
          .isEqualTo(true);
    } finally {
      browser.resize(1440, 1000);
    }
  }

  @Test
  void aNameIsOnlyEverText() {
    String name = "<img src=x onerror=\"window.hit=1\"><script>window.hit=1</script>'\"><b id=hit>";
    browser.go("new");
    browser.type("[name=name]", name);
    browser.type("textarea", "SELECT proto HAVING packets > 10% WITHIN 20%");
    browser.clickButton("Submit");
    browser.awaitText("h1", name);
    String id = shownQuery().id();
    for (String page : List.of("queries/" + id, "queries", "fleet", "alerts?query=" + id)) {
      browser.go(page);
      browser.awaitText("main", name);
      assertThat(browser.has("main img, main script, #hit")).as(page).isFalse();
    }
    assertThat(browser.run("return window.hit")).isNull();
    client.cancel(id);
  }

  @Test
  void showsTheFleetAndTheCoordinatorsFromItsOwnFiles() {
    assertThat(browser.url()).doesNotContain(cluster.token());
    browser.press("f");
    browser.awaitText(".figure", "4 of 4");
    browser.type("[type=search]", "2");
    browser.awaitText("h2", "Switch 2");
    browser.press(Keys.TAB, Keys.TAB, Keys.TAB, Keys.TAB, Keys.TAB, Keys.TAB, Keys.ARROW_RIGHT);
    browser.awaitText("h2", "Switch 3");
    browser.press("c");
    browser.awaitText(".figure", "3 of 3");
    browser.awaitText(".coordinators", "leader");
    assertThat(
            (List<?>)
                browser.run("return performance.getEntriesByType('resource').map(e => e.name)"))
        .allMatch(
            url -> cluster.apis().stream().anyMatch(api -> url.toString().startsWith(api + "/")));
  }

  @Test
  void addsAnAlertRuleListsWhatFiresAndFollowsAKeyUpWithOneClick() throws IOException {
    try (Webhook webhook = Webhook.accepting(request -> true)) {
      addRule(webhook.url());
      browser.awaitText(".firing", VICTIM);
      browser.awaitText("nav", "firing");
      browser.screenshot("alerts");
    }

    client.call(
        new Request(
            "PATCH",
            "/v1/devices",
            JsonNodeFactory.instance
                .objectNode()
                .set("names", JsonNodeFactory.instance.objectNode().put("1", "fra-edge-1")),
            null));
    browser.click("[aria-label='Follow up " + VICTIM + "']");
    browser.awaitText("h1", VICTIM);
    browser.awaitText(".breakdown", "udp");
    browser.awaitText(".breakdown", "interface 0");
    browser.awaitText(".breakdown", "fra-edge-1");
    browser.await("five answers", () -> browser.texts(".follow-ups .badges").size() == 5);
    browser.screenshot("follow-up");
    assertThat(followUps())
        .extracting(saved -> saved.json().path("text").asText())
        .hasSize(5)
        .allMatch(text -> text.contains("WHERE dst_ip IN (" + VICTIM + ")"));

    // A row opens in turn: here the first source network, down to its addresses.
    browser.click(".follow-ups section:nth-child(4) .breakdown button");
    browser.awaitText(".follow-ups h2", "By source address");
    browser.await("their answers", () -> browser.texts(".follow-ups .badges").size() == 5);
    String network = browser.texts("h1").getFirst();
    assertThat(browser.texts(".follow-ups footer code"))
        .hasSize(5)
        .allMatch(text -> text.contains(VICTIM) && text.contains(network));
    List<String> nested = browser.texts(".follow-ups a");
    browser.screenshotsAtBothWidths("follow-up-of-a-row");
    browser.go("queries");
    browser.awaitText(".queries", "where it enters");
    browser.go("queries?order=newest");
    browser.await(
        "other queries first",
        () -> !browser.texts(".queries [data-row]").getFirst().contains(": q-"));
    browser.run("history.go(-3)");
    browser.awaitText("h1", VICTIM);

    browser.clickButton("Cancel the follow-ups");
    browser.awaitText("dialog", "They have no alert rules");
    browser.clickButton("Cancel the follow-ups");
    browser.await("them to be cancelled", () -> followUps().isEmpty());
    browser.await(
        "those of the row too",
        () -> nested.stream().allMatch(id -> client.query(id).json().has("last_epoch")));
    browser.open(browser.url());
    browser.awaitText(".follow-ups", "Not running");
    assertThat(followUps()).isEmpty();
  }

  @Test
  void aCustomersLabelIsAKeyLikeAnyOther() {
    String label = "O'Hare, {Inc.}";
    ObjectNode list = JsonNodeFactory.instance.objectNode();
    list.putObject("entries").put(VICTIM, label);
    client.call(Request.put("/v1/lists/customers", list));
    SavedQuery saved =
        client.submit(QueryText.parse("SELECT dst_ip@customers HAVING bytes > 1 Mbps WITHIN 20%"));
    browser.go("queries/" + saved.id());
    browser.awaitText("h2", "History of " + label);
    browser.awaitText(".reading", "bps to ");
    browser.clickButton("Follow up");
    browser.awaitText("h1", label);
    browser.awaitText(".breakdown", "udp");
    browser.awaitText(".follow-ups", "dst_ip@customers = 'O''Hare, {Inc.}'");
    browser.clickButton("Cancel the follow-ups");
    browser.click("dialog .danger");
    browser.await("them to be cancelled", () -> !browser.has(".breakdown"));
    client.cancel(saved.id());
  }

  private List<SavedQuery> followUps() {
    return client.list().stream()
        .filter(saved -> saved.json().path("name").asText().endsWith(VICTIM))
        .filter(saved -> !saved.json().has("last_epoch"))
        .toList();
  }

  private void addRule(String url) {
    browser.go("alerts?query=" + heavy.id());
    browser.clickButton("Set a destination");
    browser.type("dialog [name=name]", "noc");
    browser.type("dialog [name=url]", url + Keys.ENTER);
    browser.awaitText(".destinations", "noc");
    browser.clickButton("Add a rule");
    browser.type("dialog [name=hold]", "30" + Keys.ENTER);
    browser.awaitText(".rules", "30 s");
  }

  @Test
  void anIssuedTokenSignsInWithItsRole() {
    browser.go("access");
    browser.clickButton("Issue a token");
    browser.type("dialog [name=owner]", "ana" + Keys.ENTER);
    browser.awaitText(".audit", "ana");
    String token = browser.texts(".secret").get(0);

    browser.clickButton("Sign out");
    browser.type("[name=token]", "wrong" + Keys.ENTER);
    browser.awaitText(".notice", "not known");
    browser.type("[name=token]", token + Keys.ENTER);
    browser.awaitText("main", "for administrators");
    browser.go("queries/" + heavy.id());
    browser.awaitText(".heading", "Edit a copy");
    assertThat(browser.texts(".heading button")).isEmpty();
  }
}
