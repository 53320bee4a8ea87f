package org.highwater.system.console;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.highwater.client.Request;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.launch.LabProcess;
import org.highwater.system.operators.Run;
import org.junit.jupiter.api.Test;

/** A running cluster is given sites, one restart at a time, and then loses some switches. */
class ConsoleSitesIT extends ConsoleLab {
  private static final List<String> SITES = List.of("fra", "lon", "nyc");

  @Test
  void theConsoleAndTheCommandLineCountMissingSwitchesByTheSitesThatARunningClusterWasGiven()
      throws IOException {
    for (int i = 0; i < SITES.size(); i++) {
      String name = cluster.coordinators().get(i).name();
      Files.writeString(cluster.configuration(name), "site: " + SITES.get(i) + "\n", APPEND);
      cluster.stop(name);
      cluster.restart(name);
      cluster.awaitHealthy();
    }
    browser.await("every switch at home in its site", this::isSettled);
    LabProcess lost = cluster.switchProcesses().getFirst();
    DeviceSet ids = cluster.switchesOf(List.of(lost.name()));
    List<String> counts =
        sites()
            .valueStream()
            .map(site -> countIn(site, ids) + " in " + site.path("name").asText())
            .filter(count -> !count.startsWith("0 "))
            .toList();
    String summary = "(" + String.join(", ", counts) + ")";
    assertThat(counts).isNotEmpty();

    cluster.kill(lost.name());

    browser.go("queries/" + heavy.id());
    browser.awaitText("main", "2 switches missing " + summary);
    browser.go("fleet");
    browser.awaitText(".figures", summary);
    browser.go("cluster");
    browser.awaitText("table.sites", "nyc");
    assertThat(browser.texts("table.sites tbody tr"))
        .hasSize(3)
        .allMatch(row -> row.contains(" ms"));
    browser.screenshotsAtBothWidths("sites");
    assertThat(Run.on(cluster, "status").out())
        .contains("do not contribute to the answers", summary)
        .containsPattern("fra +coordinator-0 .* ms to lon, \\d+ ms to nyc");
  }

  private boolean isSettled() {
    JsonNode sites = sites();
    return sites.findValuesAsText("name").equals(SITES)
        && sites.findValues("connected").stream().mapToInt(JsonNode::asInt).sum() == 4
        && sites.findValues("homed_elsewhere").stream().allMatch(count -> count.asInt() == 0)
        && sites.findValues("round_trips_ms").stream().allMatch(trips -> trips.size() == 2);
  }

  private JsonNode sites() {
    return client.call(Request.get("/v1/status")).path("sites");
  }

  private static int countIn(JsonNode site, DeviceSet ids) {
    return DeviceSet.parse(site.path("switch_ids").asText()).intersect(ids).size();
  }
}
