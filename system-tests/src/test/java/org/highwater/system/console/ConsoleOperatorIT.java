package org.highwater.system.console;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** With an ordinary operator's token, the console shows nothing false and loses nothing unsaid. */
class ConsoleOperatorIT extends ConsoleLab {
  @Test
  void aCorrectedFieldKeepsItsPrefixLengthOrList() {
    signInAs("ana");
    browser.go("new");
    Map.of("dst_pi/24", "dst_ip/24", "scr_ip/16/48", "src_ip/16/48", "dst_pi@Ours", "dst_ip@Ours")
        .forEach(
            (typed, meant) -> {
              browser.type("textarea", "SELECT " + typed + " HAVING bytes > 1% WITHIN 10%");
              browser.clickButton("Use " + meant);
              browser.awaitText(".editor pre", "SELECT " + meant + " HAVING");
            });
  }

  @Test
  void aSpreadsheetBecomesAListThatCanBeSearchedSavedAndReplaced(@TempDir Path directory)
      throws IOException {
    signInAs("lea");
    browser.resize(390, 1200);
    browser.go("new");
    browser.type("textarea", "SELECT dst_ip@clients BY SUM(bytes) LIMIT 5");
    browser.click(".notice a[href*=upload]");
    String sheet =
        """
        Our clients;;
        Prefix;Customer;Limit (Gbps)
        203.0.112.0/22;Müller, <b>AG</b>;2,5
        203.0.113.0/24;=1+1;
        2001:db8:1234:5678::/64;constructor;
        """;
    browser.chooseFile(Files.writeString(directory.resolve("latin.csv"), sheet, ISO_8859_1));
    browser.awaitText("dialog .notice", "save it as \"CSV UTF-8\"");
    browser.chooseFile(Files.writeString(directory.resolve("wide.csv"), sheet, UTF_16));
    browser.awaitText("dialog .notice", "3 prefixes with 3 labels and their limit");
    browser.screenshotsAtBothWidths("list-upload");
    browser.clickButton("Save");
    browser.awaitText("section .entries", "2.5 Gbps");
    assertThat(browser.texts(".entries td:nth-child(2)"))
        .containsExactly("Müller, <b>AG</b>", "=1+1", "constructor");
    assertThat(browser.texts(".entries td.number")).containsExactly("2.5 Gbps", "", "");
    browser.screenshotsAtBothWidths("list");

    browser.type("[type=search]", "203.0.113.9");
    browser.awaitText("h2", "2 of 3 prefixes");
    assertThat(browser.texts(".entries td").getFirst()).isEqualTo(VICTIM);
    Path downloads = Files.createDirectory(directory.resolve("downloads"));
    assertThat(browser.download("CSV", downloads)).contains("\"203.0.113.0/24\",\"'=1+1\",\"\"");
    browser.clickButton("Replace");
    browser.chooseFile(downloads.resolve("clients.csv"));
    browser.awaitText("dialog .notice", "The saved list is the same");
    browser.chooseFile(Files.writeString(directory.resolve("short.csv"), VICTIM + ",Acme"));
    browser.awaitText("dialog .notice", "0 added, 2 removed, 1 relabelled, and 1 limit changed");
    browser.screenshotsAtBothWidths("list-replaced");
    browser.clickButton("Save");
    browser.awaitText("h2", "1 prefix, 1 label");
    browser.click("a[href*=text]");
    browser.awaitText(".verdict", "Fits");
    browser.go("lists");
    browser.awaitText(".list", "version 2");
    browser.screenshotsAtBothWidths("lists");

    signInAs("max");
    browser.go("lists/clients");
    browser.awaitText(".entries", "Acme");
    assertThat(browser.texts("main button")).containsExactly("CSV of all");
  }

  @Test
  void theClusterPageSaysWhoUsesTheRoomAndBackReturnsToThePlace() {
    signInAs("rob");
    browser.go("new");
    browser.type("textarea", "SELECT src_ip HAVING bytes > 1% WITHIN 20%");
    browser.clickButton("Submit");
    browser.awaitText(".heading", "rob");
    SavedQuery robs = shownQuery();
    browser.go("cluster");
    browser.awaitText(".owners", "rob 1 query");
    browser.awaitText(".outlook", "more fit, and the limit is");
    browser.screenshotsAtBothWidths("room");

    browser.resize(390, 500);
    browser.run("document.querySelector('.owners').scrollIntoView()");
    browser.click(".owners a[href*='owner=rob']");
    browser.awaitText(".queries .badge.info", "% of");
    assertThat(browser.texts(".queries [data-row]")).containsExactly(robs.id());
    assertThat(browser.run("return scrollY")).isEqualTo(0L);
    browser.run("history.back()");
    browser.await(
        "the owners in view",
        () ->
            (Boolean)
                browser.run(
                    "return document.querySelector('.owners')?.getBoundingClientRect().top < innerHeight"));
    browser.resize(1280, 1200);
    client.cancel(robs.id());
  }

  @Test
  void signingOutInOneTabSignsOutTheOthers() {
    browser.clickButton("Sign out");
    browser.click("[name=remember]");
    browser.type("[name=token]", tokenOf("bo") + Keys.ENTER);
    browser.awaitText("h1", "Queries");
    browser.inAnotherTab(
        () -> {
          browser.open(cluster.apis().get(0) + "/");
          browser.clickButton("Sign out bo");
        });

    browser.awaitText(".sign-in", "signed out in another tab");
    browser.open(browser.url());
    browser.awaitText(".sign-in", "Your token");
  }

  @Test
  void aLinkToNoSuchKeyOrSwitchIsAnError() {
    ObjectNode list = JsonNodeFactory.instance.objectNode();
    list.putObject("entries").put(VICTIM, "acme");
    client.call(Request.put("/v1/lists/customers", list));
    SavedQuery labelled =
        client.submit(QueryText.parse("SELECT dst_ip@customers HAVING bytes > 1 Mbps WITHIN 20%"));
    signInAs("cy");
    String link = "queries/" + heavy.id() + "?key=";
    for (String key :
        List.of(VICTIM + ".", "203.0.113.9", "203.0.113.9/24", "2001:DB8::/48", VICTIM + ",53")) {
      browser.go(link + key);
      browser.awaitText(".notice", key + " is no dst_ip/24");
      assertThat(browser.has(".reading")).isFalse();
    }
    for (String quiet : List.of("192.0.0.0/24", "2001:db8:ffff::/48")) {
      browser.go(link + quiet);
      browser.awaitText("h2", "History of " + quiet);
      browser.awaitText(".reading", "not listed, so at most");
    }
    browser.go("queries/" + labelled.id() + "?key=acme.");
    browser.awaitText(".notice", "acme. is no dst_ip@customers");

    browser.go("fleet?switch=99");
    browser.awaitText(".notice", "There is no switch 99");
    assertThat(browser.texts("h2")).noneMatch(title -> title.startsWith("Switch "));
  }

  @Test
  void anUndeliveredAlertIsListedAndAMovedDestinationKeepsItsToken() throws IOException {
    try (Webhook webhook =
        Webhook.accepting(
            request ->
                request.getRequestURI().getPath().equals("/new")
                    && "Bearer s3".equals(request.getRequestHeaders().getFirst("Authorization")))) {
      String url = webhook.url();
      ObjectNode destination = JsonNodeFactory.instance.objectNode().put("kind", "webhook");
      client.call(
          Request.put(
              "/v1/alerts/destinations/noc",
              destination.put("url", url + "/old").put("bearer_token", "s3")));
      signInAs("di");
      browser.go("alerts?query=" + heavy.id());
      browser.clickButton("Add a rule");
      browser.type("dialog [name=hold]", "30" + Keys.ENTER);
      browser.awaitText(".firing", VICTIM);
      browser.awaitText(".firing .badge", "undelivered");
      browser.awaitText("nav", "firing");
      browser.screenshot("undelivered");

      browser.resize(390, 844);
      browser.go("incidents?target=" + VICTIM);
      browser.click(".incident");
      browser.awaitText(".breakdowns", "Sources");
      assertThat(browser.has(".plot canvas")).isTrue();
      assertThat(browser.run("return document.documentElement.scrollWidth <= innerWidth"))
          .as("it fits a phone")
          .isEqualTo(true);
      browser.screenshot("incident-on-a-phone");
      browser.resize(1440, 1000);

      signIn();
      browser.go("alerts");
      browser.clickButton("Change");
      browser.type("dialog [name=url]", url.replace("127.0.0.1", "localhost") + Keys.ENTER);
      browser.awaitText("dialog .notice", "is not carried to another server");
      browser.screenshot("destination");
      browser.type("dialog [name=url]", url + "/new" + Keys.ENTER);
      browser.await("delivery", () -> browser.has(".firing") && !browser.has(".rules .troubled"));
    }
  }
}
