package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.util.List;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.system.operators.Run;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** An operator with an ordinary quota takes offers, edits a query and cancels it. */
class ConsoleEditsIT extends ConsoleLab {
  @Test
  void everyOfferCanBeTakenWithinTheQuota() {
    signInAs("ana");
    for (String offer : List.of("Submit within", "Submit above")) {
      browser.go("new");
      browser.type("textarea", "SELECT src_ip, dst_ip HAVING bytes > 0.1% WITHIN 0.1%");
      browser.clickButton(offer);
      browser.awaitText(".heading", "ana");
      client.cancel(shownQuery().id());
    }
  }

  @Test
  void anEditKeepsTheRuleAndItsAlertAndCancellingNamesTheRule() throws IOException {
    try (Webhook webhook = Webhook.accepting(request -> true)) {
      client.call(
          Request.put(
              "/v1/alerts/destinations/noc",
              JsonNodeFactory.instance
                  .objectNode()
                  .put("kind", "webhook")
                  .put("url", webhook.url())));
      signInAs("bo");
      browser.go("new");
      browser.type("[name=name]", "floods");
      browser.type("textarea", "SELECT dst_ip/24 HAVING bytes > 2% WITHIN 20%");
      browser.clickButton("Submit");
      browser.awaitText("h1", "floods");
      SavedQuery floods = shownQuery();
      browser.go("alerts?query=" + floods.id());
      browser.clickButton("Add a rule");
      browser.type("dialog [name=hold]", "900" + Keys.ENTER);
      browser.awaitText(".firing", VICTIM);
      List<String> incidents = incidents();

      browser.go("queries/" + floods.id());
      browser.click(".heading a[href*=edit]");
      browser.type("textarea", "SELECT dst_ip HAVING bytes > 3% WITHIN 25%");
      browser.awaitText(".notice", "That is another query");
      browser.type("textarea", "SELECT dst_ip/24 HAVING bytes > 3% WITHIN 25%");
      browser.awaitText(".verdict[aria-busy=false]", "Fits");
      browser.screenshot("edit");
      browser.clickButton("Submit");
      browser.awaitText(".heading code", "> 3%");
      assertThat(shownQuery().id()).isEqualTo(floods.id());
      awaitEpoch(shownQuery().json().path("from_epoch").asLong() + 1);
      browser.awaitText(".figure", "±25% asked");
      assertThat(incidents()).containsAll(incidents);

      browser.go("queries/" + floods.id() + "?epoch=" + floods.firstEpoch());
      browser.awaitText(".notice", "This answers version 1");
      browser.awaitText(".figure", "±20% asked");

      browser.clickButton("Cancel query");
      browser.awaitText("dialog", "a-1 of bo, to noc");
      browser.screenshot("cancel");
    }
  }

  @Test
  void aPlotReadsEachAnswerByItsOwnVersion() {
    call(
        "PUT",
        "/v1/lists/customers",
        "{'entries': {'%s': 'Acme'}, 'columns': {'limit': {'Acme': '900 Tbps'}}}"
            .formatted(VICTIM));
    SavedQuery saved =
        submit(
            "SELECT dst_ip@customers HAVING bytes > dst_ip@customers.limit ELSE 1 Mbps WITHIN 20%");
    browser.await("an answer", () -> client.answer(saved.id(), saved.firstEpoch()).isPresent());
    Run.on(cluster, "query edit " + saved.id() + " --threshold", "1 Mbps").ok();

    browser.go("queries/%s?epoch=%d&key=Acme".formatted(saved.id(), saved.firstEpoch()));
    browser.awaitText(".notice", "This answers version 1");
    browser.awaitText(".reading", "not listed");
    assertThat(browser.texts(".reading").getFirst())
        .contains("of its own threshold")
        .doesNotContain("Mbps");
  }

  private List<String> incidents() {
    return client.call(Request.get("/v1/alerts")).findValuesAsText("incident");
  }
}
