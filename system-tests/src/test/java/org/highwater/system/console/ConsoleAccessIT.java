package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Tokens are issued, revoked and signed out, in several tabs. */
class ConsoleAccessIT extends ConsoleLab {
  @Test
  void aRevokedTokensSecretGoesAndItsRevocationIsFound() {
    browser.go("access");
    browser.clickButton("Issue a token");
    browser.type("dialog [name=owner]", "zoe" + Keys.ENTER);
    browser.awaitText(".secret", "hw_");
    browser.type("[type=search]", "zoe");
    browser.await("one token", () -> browser.texts(".tokens td b").equals(List.of("zoe")));
    browser.clickButton("Revoke");
    browser.click("dialog .danger");
    browser.awaitText(".tokens .badge", "revoked");
    assertThat(browser.has(".secret")).isFalse();

    browser.awaitText(".audit", "Revoke token");
    browser.type("[type=search]", "Revoke token");
    browser.await("the search", () -> !browser.has(".tokens td"));
    assertThat(browser.texts(".audit tbody tr"))
        .isNotEmpty()
        .allMatch(row -> row.contains("Revoke token"));
  }

  @Test
  void aRefusedTokenSignsOutNoTabThatHasAnother() {
    browser.clickButton("Sign out");
    browser.click("[name=remember]");
    browser.type("[name=token]", tokenOf("bo") + Keys.ENTER);
    browser.awaitText("header", "Sign out bo");
    browser.inAnotherTab(
        () -> {
          browser.open(cluster.apis().get(0) + "/#token=wrong");
          browser.awaitText(".notice", "Not signed in");
        });
    browser.open(browser.url());
    browser.clickButton("Sign out bo");
  }

  @Test
  void signingOutAtOneCoordinatorSignsOutAtTheOthers() {
    browser.inAnotherTab(
        () -> {
          browser.open(cluster.apis().get(1) + "/#token=" + cluster.token());
          browser.clickButton("Sign out");
          browser.awaitText(".sign-in", "Your token");
        });
    browser.awaitText(".sign-in", "signed out in another tab");
    browser.open(browser.url());
    browser.await("a page", () -> browser.has("h1"));
    assertThat(browser.has(".sign-in")).isTrue();
  }
}
