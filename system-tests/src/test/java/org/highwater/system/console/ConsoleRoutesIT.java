package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.highwater.client.Request;
import org.highwater.system.operators.BgpSpeaker;
import org.highwater.system.operators.Mitigate;
import org.highwater.system.operators.Program;
import org.highwater.system.operators.Run;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An incident's page, with a real {@code highwater mitigate} that awaits approval, and GoBGP. */
class ConsoleRoutesIT extends ConsoleLab {
  private static final String BADGES = ".row > .badges";

  @Test
  void anIncidentIsMitigatedOnlyWhileItsRouteStandsAndSaysWhichSwitchesItLacks(
      @TempDir Path directory) throws Exception {
    try (BgpSpeaker speaker = BgpSpeaker.withPeer(directory);
        Mitigate mitigate =
            Mitigate.start(
                directory,
                speaker,
                "blackhole",
                Program.freePort(),
                "--await-approval",
                "--shortest-v4=24")) {
      openTheIncidentOfARuleTo(mitigate);
      browser.awaitText(BADGES, "route awaiting approval");

      aColleagueWithdrawsUnseenWhileTheDialogIsOpen();
      assertThat(speaker.ask("global rib")).doesNotContain(VICTIM);
      aColleagueApprovesWhileTheDialogIsOpen();
      assertThat(speaker.ask("global rib")).contains(VICTIM);
      browser.awaitText(BADGES, "mitigated");

      decide("Withdraw");
      browser.awaitText(BADGES, "route withdrawn");
      assertThat(browser.texts(BADGES).getFirst()).doesNotContain("mitigated");
      decide("Approve");
      browser.awaitText(BADGES, "mitigated");

      speaker.ask("global rib del " + VICTIM);
      browser.awaitText(BADGES, "route unconfirmed");
      decide("Withdraw");
      decide("Approve");
      browser.awaitText(BADGES, "mitigated");

      mitigate.process().destroy();
      browser.awaitText(BADGES, "route unconfirmed");
      JsonNode incident = client.incident(browser.url().replaceFirst(".*/", ""));
      assertThat(incident.path("mitigated").asBoolean()).isFalse();
      assertThat(incident.path("routes"))
          .filteredOn(route -> route.path("state").asText().equals("announced"))
          .hasSize(3)
          .allMatch(route -> route.hasNonNull("until"));

      cluster.pause(cluster.switchProcesses().getLast().name());
      browser.awaitText(".figure.warn", "Up to 2 switches were missing");
      assertThat(
              browser.run(
                  """
                  const peak = { value: 5e9, lower: 4e9, upper: 6e9, unit: 'bps' };
                  return import('./pages/incident/figures.js').then(({ peakOf }) => peakOf({ peak, missing_switches: 2 }));
                  """))
          .asString()
          .matches("≥.4.Gbps");
      assertThat(browser.texts(".figure.warn").getFirst()).contains("≥");
      browser.screenshotsAtBothWidths("unconfirmed");
      theCustomersReportHasTheFactsAndNothingInternal(directory);
      cluster.resume(cluster.switchProcesses().getLast().name());
    }
  }

  private void openTheIncidentOfARuleTo(Mitigate mitigate) {
    String url = "http://127.0.0.1:" + mitigate.port();
    String secret = "--bearer-token-file=" + mitigate.secret();
    Run.on(cluster, "alert destination set bgp --blackhole", url, secret).ok();
    signInAs("desk");
    browser.go("new");
    browser.type(
        "textarea",
        "SELECT dst_ip/24 WHERE dst_ip IN (" + VICTIM + ") HAVING bytes > 5 Mbps WITHIN 20%");
    browser.clickButton("Submit");
    browser.awaitText(".heading", "desk");
    browser.go("alerts?query=" + shownQuery().id());
    browser.clickButton("Add a rule");
    browser.type("dialog [name=hold]", "900\n");
    browser.awaitText(".firing", VICTIM);
    browser.run(
        """
        const real = fetch;
        let last;
        window.fetch = async (url, options) => {
          const reply = await real(url, options);
          if (!url.endsWith('/v1/mitigations')) return reply;
          if (!window.routesAreFrozen) last = await reply.text();
          return new Response(last, reply);
        };
        """);
    browser.click(".firing .to-incident");
  }

  private void theCustomersReportHasTheFactsAndNothingInternal(Path directory) throws IOException {
    browser.asPrinted(
        () -> {
          assertThat(browser.run("return document.querySelector('.top').offsetHeight"))
              .isEqualTo(0L);
          browser.screenshot("incident-printed");
        });
    browser.click("a[href*=customer]");
    browser.awaitText(".document", "Protocols");
    browser.screenshotsAtBothWidths("customer-report");
    browser.clickButton("Copy");
    browser.awaitText("button", "Copied");
    Path downloads = Files.createDirectory(directory.resolve("downloads"));
    assertThat(String.join("\n", browser.download("Save as a file", downloads)))
        .contains(VICTIM, "<rect", "was announced from", "may have been higher", ".document h1")
        .doesNotContain("desk", "admin", "bgp", "q-", "switch", "<script", "href", "src=");
    try (Stream<Path> saved = Files.list(downloads)) {
      String url = saved.findFirst().orElseThrow().toUri().toString();
      browser.inAnotherTab(
          () -> {
            browser.open(url);
            browser.awaitText("h1", "Incident report: " + VICTIM);
            browser.screenshot("customer-report-saved");
          });
    }
  }

  /** The page has yet to read the news, so only the coordinator can refuse the click. */
  private void aColleagueWithdrawsUnseenWhileTheDialogIsOpen() {
    browser.clickButton("Approve");
    browser.run("window.routesAreFrozen = true");
    String id = client.call(Request.get("/v1/mitigations")).at("/mitigations/0/id").asText();
    call("POST", "/v1/mitigations/" + id + "/withdraw", "{}");
    browser.clickButton("Approve");
    browser.awaitText("dialog .notice", "changed since they were read");
    browser.screenshotsAtBothWidths("decided-unseen");
    browser.clickButton("Back");
    browser.run("window.routesAreFrozen = false");
    browser.awaitText(".mitigation .badge", "Withdrawn");
    browser.awaitText(".mitigation", "withdrawn by admin");
  }

  private void aColleagueApprovesWhileTheDialogIsOpen() {
    browser.clickButton("Approve");
    JsonNode seen = client.call(Request.get("/v1/mitigations")).at("/mitigations/0");
    String path = "/v1/mitigations/" + seen.path("id").asText();
    String version = "{'version': '%s'}".formatted(seen.path("version").asText());
    call("POST", path + "/approve", version);
    call("POST", path + "/approve", version);
    assertThatThrownBy(() -> call("POST", path + "/withdraw", version))
        .hasMessageContaining("changed since they were read");

    browser.awaitText("dialog .notice", "Their state is now: announced");
    assertThat(browser.texts("dialog h2").getFirst()).startsWith("Approve");
    assertThat(browser.texts("dialog button:enabled")).containsExactly("Back");
    browser.screenshotsAtBothWidths("decided-meanwhile");
    browser.clickButton("Back");
  }

  /** Presses the row's button, and then the dialog's. */
  private void decide(String verb) {
    browser.clickButton(verb);
    browser.awaitText("dialog h2", verb);
    browser.clickButton(verb);
    browser.await("the decision", () -> !browser.has("dialog"));
  }
}
