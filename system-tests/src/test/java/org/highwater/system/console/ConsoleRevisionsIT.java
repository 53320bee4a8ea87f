package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.traffic.Workload;
import org.highwater.language.QueryText;
import org.highwater.system.traffic.FlowCache;
import org.highwater.system.traffic.LiveLab;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The console of a network whose only switch listens to a router. With flow exports every first
 * answer is empty, and with samples every answer is an estimate.
 */
class ConsoleRevisionsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  @Timeout(180)
  void liveViewsShowTheNewestAnswerThatHasTheDelayedSwitch() throws Exception {
    try (Browser browser = new Browser();
        LiveLab lab = new LiveLab(directory, 1)) {
      FlowCache router = FlowCache.feeding(lab, directory);
      router.add(40, 40, System.currentTimeMillis(), Long.MAX_VALUE);
      SavedQuery floods =
          lab.client.submit(
              QueryText.parse("SELECT dst_ip HAVING bytes > 10 Gbps WITHIN 10% NAMED 'floods'"));
      long briefFromMs = System.currentTimeMillis() + 2 * Epochs.LENGTH_MS;
      router.add(41, 30, briefFromMs, briefFromMs + 2 * Epochs.LENGTH_MS);
      browser.open(lab.cluster.apis().get(0) + "/#token=" + lab.cluster.token());
      browser.go("queries");
      browser.awaitText(".queries", "Gbps\n4× threshold");
      browser.screenshot("revisions-queries");
      // The key shows with its revision, and the badge once the next status names that answer.
      browser.await(
          "its badge", () -> browser.texts(".queries .badges").equals(List.of("revised")));

      browser.go("queries/" + floods.id());
      browser.awaitText(".keys", "203.0.113.40");
      browser.awaitText(".notice", "only in revisions");
      browser.awaitText(".reading", "threshold 10 Gbps");
      browser.awaitText(".recent-keys", "203.0.113.41");
      browser.awaitText(".epochs", " s old");
      browser.screenshot("revisions-query");
      assertThat(browser.texts("main").get(0)).doesNotContain("No data", "Overdue");

      browser.go("fleet");
      browser.awaitText(".facts", "for its exports");
      browser.awaitText("main", "All is well");

      // The more queries there are, the fewer epochs a new page asks for.
      ObjectNode batch = JsonNodeFactory.instance.objectNode();
      batch
          .putArray("queries")
          .addAll(
              Collections.nCopies(
                  500,
                  batch
                      .objectNode()
                      .put("text", "SELECT dst_ip HAVING bytes > 10 Gbps WITHIN 10%")));
      lab.client.call(Request.post("/v1/queries/batch", batch));
      assertThat(lab.client.list()).hasSize(501);
      browser.open(lab.cluster.apis().get(0) + "/#/queries?search=floods");
      browser.await(
          "its row",
          () ->
              browser.has(".queries .strip :not(.none)")
                  && !browser.texts(".queries .badges").contains("waiting"));
      assertThat(browser.texts(".queries").getFirst()).contains("203.0.113.40");
      assertThat(browser.scriptErrors()).isEmpty();
    }
  }

  @Test
  @Timeout(180)
  void aPauseBesideADeadSwitchDoesNotSetTheLiveViewBack() throws Exception {
    Workload workload = Workload.parse("demo,seed=5,switches=3,flood");
    LabSpec spec = new LabSpec(directory, new SwitchTraffic.Generated(workload));
    try (Browser browser = new Browser();
        Cluster cluster = Cluster.up(spec.coordinators(1).switchesPerProcess(1).lightLoad());
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      SavedQuery heavy = client.submit(Examples.HEAVY_PREFIXES);
      browser.open(cluster.apis().get(0) + "/#token=" + cluster.token());
      browser.go("queries/" + heavy.id());
      browser.await("an answer", () -> browser.shownEpoch() > 0);
      cluster.kill("switch-2");
      cluster.pause("switch-1");
      long paused = Epochs.at(System.currentTimeMillis());
      browser.await("four answers", () -> browser.shownEpoch() >= paused + 3);
      cluster.resume("switch-1");
      browser.await("two more", () -> browser.shownEpoch() >= paused + 5);

      JsonNode latest = client.call(Request.get("/v1/queries/" + heavy.id() + "/answers/latest"));
      assertThat(browser.shownEpoch()).isGreaterThanOrEqualTo(latest.path("epoch").asLong() - 1);
      assertThat(browser.scriptErrors()).isEmpty();
    }
  }

  /** A flood of 20 Gbit/s with three vectors, of which the least has a tenth. */
  @Test
  @Timeout(180)
  void followUpsOnSamplesShowEveryVectorOfAFlood() throws Exception {
    try (Browser browser = new Browser();
        LiveLab lab = new LiveLab(directory, 1)) {
      lab.startSampledSwitch(2, 7, 11);
      SavedQuery floods =
          lab.client.submit(QueryText.parse("SELECT dst_ip/24 HAVING bytes > 10 Gbps WITHIN 20%"));
      browser.open(lab.cluster.apis().get(0) + "/#token=" + lab.cluster.token());
      browser.go("queries/" + floods.id());
      browser.awaitText(".keys", "203.0.113.0/24");
      browser.clickButton("Follow up");
      for (String port : List.of("1011", "1007", "1002")) {
        browser.awaitText(".breakdown", port);
      }
      browser.await("five answers", () -> browser.texts(".follow-ups .badges").size() == 5);
      browser.screenshot("follow-up-on-samples");
      assertThat(browser.texts(".follow-ups .badges")).noneMatch(text -> text.contains("degraded"));
      assertThat(browser.scriptErrors()).isEmpty();
    }
  }
}
