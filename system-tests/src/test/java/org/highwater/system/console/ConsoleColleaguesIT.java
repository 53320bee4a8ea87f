package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.highwater.client.SavedQuery;
import org.junit.jupiter.api.Test;

/** Others change queries while a page is open. The page neither undoes that nor hides it. */
class ConsoleColleaguesIT extends ConsoleLab {
  private static final String TEXT = "SELECT dst_ip/24 HAVING bytes > 2% WITHIN 20%";

  @Test
  void anEditSavesOnlyWhatWasChangedInTheForm() {
    String id = openEditAndBeOvertaken();
    browser.type("[name=name]", "renamed");
    browser.clickButton("Submit");
    browser.awaitText(".heading h1", "renamed");
    assertThat(textOf(id)).contains("> 7%", "udp", "renamed");
  }

  @Test
  void anEditOfWhatAColleagueHasChangedIsRefusedUntilThePageIsReloaded() {
    String id = openEditAndBeOvertaken();
    browser.type("textarea", TEXT.replace("> 2%", "> 3%"));
    browser.clickButton("Submit");
    browser.awaitText(".notice", "Its threshold changed meanwhile");
    assertThat(textOf(id)).contains("> 7%");

    browser.open(browser.url());
    browser.type("textarea", TEXT.replace("> 2%", "> 3%"));
    browser.clickButton("Submit");
    browser.awaitText(".heading code", "> 3%");
    assertThat(textOf(id)).doesNotContain("udp");
  }

  private String openEditAndBeOvertaken() {
    String id = submit(TEXT).id();
    browser.go("edit/" + id);
    browser.awaitText(".editor pre", "> 2%");
    call(
        "PATCH",
        "/v1/queries/" + id,
        "{'threshold': {'share': 0.07, 'of': 'total'}, 'filter': {'proto': [17]}}");
    return id;
  }

  @Test
  void aRepeatedSubmissionShowsThatItsQueryWasCancelled() {
    browser.go("new");
    browser.type("[name=name]", "unheard");
    browser.type("textarea", TEXT);
    browser.run(
        """
        const real = fetch;
        window.losesReplies = true;
        window.fetch = async (url, options) => {
          const reply = await real(url, options);
          if (losesReplies && options?.method === 'POST' && url.endsWith('/v1/queries') && reply.ok) throw new TypeError('lost');
          return reply;
        };
        """);
    browser.clickButton("Submit");
    browser.awaitText(".notice", "may or may not be saved");
    client.cancel(standing("unheard").getFirst().id());
    // The page has read the list since the cancel, so no later one is due.
    browser.run(
        "window.losesReplies = false; import('./link/live.js').then(({ live }) => window.live = live)");
    String marker = submit(TEXT).id();
    browser.await(
        "the list",
        () ->
            browser
                .run("return !!window.live?.get().queries.has(arguments[0])", marker)
                .equals(true));

    browser.clickButton("Submit");
    browser.awaitText(".heading h1", "unheard");
    assertThat(browser.texts(".heading .badge")).containsExactly("cancelled");
  }

  @Test
  void cancellingFollowUpsNamesTheirRulesAndIncludesARenamedOne() throws IOException {
    try (Webhook webhook = Webhook.accepting(request -> true)) {
      signInAs("ana");
      List<SavedQuery> followUps = followUp(heavy, VICTIM);
      String rule = addRule(followUps.getFirst(), "noc", webhook);
      call("PATCH", "/v1/queries/" + followUps.getLast().id(), "{'name': 'mine'}");
      browser.open(browser.url());

      browser.clickButton("Cancel the follow-ups");
      browser.awaitText("dialog .notice", rule + " of ");
      assertThat(browser.texts(".follow-ups").getFirst()).doesNotContain("Not running");
      assertThat(followUps).allMatch(this::stands);
      browser.clickButton("Cancel the follow-ups");
      browser.await("their end", () -> followUps.stream().noneMatch(this::stands));
    }
  }

  @Test
  void followUpsKeepAFilterOnTheKeysOwnField() {
    String where = "SELECT dst_ip/24 WHERE dst_ip IN %s HAVING bytes > 2%% WITHIN 20%%";
    SavedQuery half = submit(where.formatted("(203.0.113.0/25, 10.0.0.0/8, 2001:db8::/32)"));
    assertThat(followUp(half, VICTIM))
        .allMatch(one -> textOf(one.id()).contains("IN (203.0.113.0/25)"));
    assertThat(followUp(half, "2001:db8:1::/48"))
        .allMatch(one -> textOf(one.id()).contains("IN (2001:db8:1::/48)"));

    call("PUT", "/v1/lists/ours", "{'entries': {'203.0.113.0/25': 'acme'}}");
    assertThat(followUp(submit(where.formatted("@ours")), VICTIM))
        .allSatisfy(
            one ->
                assertThat(textOf(one.id()))
                    .contains("IN @ours", "NOT IN (0.0.0.0/1, ", "203.0.112.0/24", "::/0")
                    .doesNotContain(VICTIM + ","));
  }

  @Test
  void followUpsOutlastAnEditOfTheThresholdButNotOfTheFilter() {
    SavedQuery parent = submit("SELECT dst_ip/24 WHERE proto = udp HAVING bytes > 2% WITHIN 20%");
    String suffix = parent.id() + " " + VICTIM;
    followUp(parent, VICTIM);
    call("PATCH", "/v1/queries/" + parent.id(), "{'threshold': {'share': 0.03}}");
    browser.open(browser.url());
    browser.await("the same five", () -> browser.texts(".follow-ups a").size() == 5);

    call("PATCH", "/v1/queries/" + parent.id(), "{'filter': {'proto': [6]}}");
    browser.open(browser.url());
    browser.awaitText("h1", VICTIM);
    assertThat(browser.texts(".follow-ups a")).isEmpty();
    browser.clickButton("Submit the follow-ups");
    browser.await("five others", () -> browser.texts(".follow-ups a").size() == 5);
    assertThat(browser.texts(".follow-ups a")).allMatch(id -> textOf(id).contains("tcp"));

    browser.open(browser.url());
    browser.clickButton("Cancel the follow-ups");
    browser.click("dialog .danger");
    browser.await("the end of all ten", () -> standing(suffix).isEmpty());
  }

  private List<SavedQuery> followUp(SavedQuery parent, String key) {
    String suffix = parent.id() + " " + key;
    browser.go("follow-up/" + parent.id() + "?key=" + key);
    browser.clickButton("Submit the follow-ups");
    browser.await("five follow-ups", () -> standing(suffix).size() == 5);
    return standing(suffix);
  }

  private List<SavedQuery> standing(String endOfName) {
    return client.list().stream()
        .filter(one -> one.json().path("name").asText().endsWith(endOfName) && stands(one))
        .toList();
  }

  private boolean stands(SavedQuery query) {
    return client.query(query.id()).json().path("state").asText().equals("standing");
  }

  private String textOf(String id) {
    return client.query(id).json().path("text").asText();
  }
}
