package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Rates;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The figures of keys and alerts are right, and within the reader's reach. */
class ConsoleFiguresIT extends ConsoleLab {
  @Test
  void ratesAreForWhatAFillingWindowCovers(@TempDir Path downloads) throws IOException {
    try (Webhook webhook = Webhook.accepting(request -> true)) {
      SavedQuery windowed =
          submit("SELECT dst_ip/24 HAVING bytes > 2% OVER 5m WITHIN 20% NAMED 'slow'");
      addRule(windowed, "chat", webhook);
      browser.await(
          "an answer", () -> client.answer(windowed.id(), windowed.firstEpoch()).isPresent());
      JsonNode top =
          client
              .call(
                  Request.get("/v1/queries/" + windowed.id() + "/answers/" + windowed.firstEpoch()))
              .at("/keys/0");
      double bps = Rates.perSecond(Measure.Kind.BYTES, top.path("estimate").asDouble());

      browser.go("queries/" + windowed.id() + "?epoch=" + windowed.firstEpoch());
      browser.awaitText(".notice", "The window is filling");
      assertThat(rateIn(".keys td b")).isCloseTo(bps, within(bps / 100));
      assertThat(rateIn(".reading")).isCloseTo(bps, within(bps / 100));
      List<String> csv = browser.download("CSV", downloads);
      int column = List.of(csv.get(0).split(",", -1)).indexOf("rate");
      assertThat(Double.parseDouble(csv.get(1).split(",", -1)[column])).isCloseTo(bps, within(0.1));

      // These show later epochs of the same flood.
      browser.go("queries?search=slow");
      browser.await("one row", () -> browser.texts(".strip").size() == 1);
      assertThat(rateIn(".queries td:last-child")).isBetween(bps / 4, bps * 4);
      browser.go("alerts?query=" + windowed.id());
      assertThat(rateIn(".firing td b")).isBetween(bps / 4, bps * 4);
    }
  }

  /** The first that is shown there, in bits a second. */
  private double rateIn(String selector) {
    browser.awaitText(selector, "bps");
    Matcher rate =
        Pattern.compile("([\\d.]+) ([kMGT])bps").matcher(browser.texts(selector).getFirst());
    assertThat(rate.find()).isTrue();
    return Double.parseDouble(rate.group(1)) * Math.pow(1000, 1 + "kMGT".indexOf(rate.group(2)));
  }

  @Test
  void theFileFollowsTheSearchAndAPhoneShowsTheChosenKeysPlot(@TempDir Path downloads)
      throws IOException {
    SavedQuery many = submit("SELECT dst_ip/24 HAVING bytes > 0.2% WITHIN 30%");
    browser.await("an answer", () -> client.answer(many.id(), many.firstEpoch()).isPresent());
    browser.resize(390, 700);
    browser.go("queries/" + many.id() + "?epoch=" + many.firstEpoch());
    browser.awaitText(".reading", "bps");
    assertThat(browser.texts(".keys tbody tr")).hasSizeGreaterThan(10);
    browser.click(".keys tr:nth-child(2) [data-row]");
    browser.await(
        "the plot in view",
        () ->
            browser
                .run(
                    "const { top, bottom } = document.querySelector('.plot').getBoundingClientRect(); return top >= 0 && bottom <= innerHeight")
                .equals(true));
    assertThat(browser.run("return document.querySelector('.keys td.muted').checkVisibility()"))
        .isEqualTo(true);
    browser.resize(1440, 1000);

    browser.type("[type=search]", "no such key");
    browser.awaitText(".empty", "No listed key matches");
    browser.type("[type=search]", VICTIM);
    browser.await("one key", () -> browser.texts(".keys tbody tr").size() == 1);
    assertThat(browser.download("CSV", downloads)).hasSize(2).last().asString().contains(VICTIM);
  }

  @Test
  void aTimeToGoToMustBeInThePast() {
    browser.go("queries/" + heavy.id());
    browser.clickButton("Go to a time");
    browser.await("the form", () -> browser.has("dialog input"));
    assertThat(
            browser.run(
                "const time = document.querySelector('dialog input'); time.value = '2999-01-01T00:00:00'; return time.checkValidity()"))
        .isEqualTo(false);
  }

  @Test
  void aRuleIsNotAddedTwiceAndThePageSaysHowARemovedOneGoes() throws IOException {
    try (Webhook webhook = Webhook.accepting(request -> false)) {
      String rule = addRule(heavy, "broken", webhook);
      browser.go("alerts?query=" + heavy.id());
      browser.clickButton("Add a rule");
      browser.awaitText("dialog", "broken");
      browser.run("document.querySelector('dialog [name=destination]').value = 'broken'");
      browser.click("dialog .primary");
      browser.awaitText("dialog .notice", "It is " + rule);
      browser.clickButton("Back");

      browser.awaitText(".notice", "Alerts are not being delivered");
      browser.click(".rules button");
      browser.click("dialog .danger");
      browser.awaitText(".notice", "or an administrator removes that destination");
      assertThat(browser.has(".notice.bad")).isFalse();
      client.call(Request.delete("/v1/alerts/destinations/broken"));
      browser.awaitText(".empty", "No rules");
    }
  }
}
