package org.highwater.system.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.time.Epochs;
import org.highwater.lab.chaos.Chaos;
import org.highwater.lab.chaos.FaultKind;
import org.highwater.lab.check.Checker;
import org.highwater.lab.check.Verdict;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.sites.Sites;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lab in three sites, whose packets pass through the delay line. */
class SitesIT {
  private static final Workload TRAFFIC =
      Workload.of(Profile.DEMO, 1).withSwitches(4).withLoad(0.25);

  @TempDir Path directory;

  @BeforeEach
  void requireIsolation() throws Exception {
    LabIT.assumeIsolation();
  }

  @Test
  void processesAreDealtInTurnAndAHandshakeTakesItsSitesRoundTrip() throws Exception {
    LabSpec spec =
        new LabSpec(directory, new SwitchTraffic.Generated(TRAFFIC))
            .lightLoad()
            .sites(new Sites(3, List.of(10, 60, 110), 0, true));
    try (Cluster cluster = Cluster.up(spec)) {
      assertThat(Cluster.open(directory).processes())
          .extracting(LabProcess::site)
          .containsExactly("site-0", "site-1", "site-2", "site-0", "site-1", "site-2", "site-0");
      List<URI> apis = cluster.apis();
      assertThat(quickestHandshakeMs(apis.get(0))).isBetween(60.0, 85.0);
      assertThat(quickestHandshakeMs(apis.get(1))).isBetween(110.0, 135.0);
      assertThat(quickestHandshakeMs(apis.get(2))).isLessThan(25);
      assertThatSwitchesAndClientsStayInTheirSites(cluster);
    }
    assertThat(Cluster.down(directory)).as("processes left").isZero();
  }

  @Test
  @Tag("timed")
  void everyPromiseHoldsThroughALostSite() throws Exception {
    Sites sites = new Sites(3, List.of(90), 0.01, false);
    Chaos chaos =
        new Chaos(
            directory,
            1,
            3,
            TRAFFIC,
            2,
            25,
            List.of(FaultKind.LOSE_SITE),
            2,
            true,
            false,
            false,
            false,
            sites,
            false);

    Verdict verdict = Checker.check(chaos.run(_ -> {}), Integer.MAX_VALUE);

    assertThat(verdict.passed()).as(verdict.report()).isTrue();
  }

  /**
   * A neighbour that was given the lead would raise it, and depose the next leader on its return.
   */
  @Test
  @Tag("timed")
  void aLeadersSiteThatIsCutOffKeepsItsTerm() throws Exception {
    LabSpec spec =
        new LabSpec(directory, new SwitchTraffic.Generated(TRAFFIC))
            .lightLoad()
            .coordinators(5)
            .switchesPerProcess(4)
            .sites(new Sites(3, List.of(120), 0, false));
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      int cutOff = 0;
      // The last site has one coordinator, and its loss moves the lead to a site with two.
      for (int cuts = 0; cuts < 3 && cutOff < 2; cuts++) {
        Thread.sleep(Epochs.LENGTH_MS);
        String leader = client.call(Request.get("/v1/status")).path("leader").asText();
        List<String> site = cluster.siteOf(leader);
        String termBefore = termOf(cluster.process(leader));
        cluster.cut(site, false);
        Thread.sleep(Epochs.LENGTH_MS);
        List<String> terms = new ArrayList<>();
        for (LabProcess coordinator : cluster.coordinators()) {
          if (site.contains(coordinator.name())) {
            terms.add(termOf(coordinator));
          }
        }
        assertThat(terms).containsOnly(termBefore);
        cutOff = terms.size();
        cluster.heal();
        cluster.awaitHealthy();
      }
      assertThat(cutOff).isEqualTo(2);
    }
  }

  private static String termOf(LabProcess coordinator) throws IOException {
    return metricsOf(URI.create(requireNonNull(coordinator.api())))
        .lines()
        .filter(line -> line.startsWith("highwater_log_term "))
        .findAny()
        .orElseThrow();
  }

  private static String metricsOf(URI api) throws IOException {
    try (InputStream metrics = api.resolve("/metrics").toURL().openStream()) {
      return new String(metrics.readAllBytes(), UTF_8);
    }
  }

  private static void assertThatSwitchesAndClientsStayInTheirSites(Cluster cluster)
      throws Exception {
    try (HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      JsonNode status = client.call(Request.get("/v1/status"));
      for (int tries = 0; tries < 60 && !isSettled(status); tries++) {
        Thread.sleep(500);
        status = client.call(Request.get("/v1/status"));
      }
      assertThat(status.path("name").asText()).isEqualTo("coordinator-2");
      assertThat(status.path("sites").findValuesAsText("switch_ids"))
          .containsExactly("0,3", "1", "2");
      assertThat(status.at("/sites/0/round_trips_ms/site-1").asInt()).isBetween(10, 35);
      assertThat(status.at("/sites/1/round_trips_ms/site-2").asInt()).isBetween(110, 135);
      JsonNode devices = client.call(Request.get("/v1/devices")).path("devices");
      assertThat(devices.findValuesAsText("site"))
          .containsExactly("site-0", "site-1", "site-2", "site-0");
      assertThat(devices.findValuesAsText("home"))
          .containsExactly("coordinator-0", "coordinator-1", "coordinator-2", "coordinator-0");
      Thread.sleep(Epochs.LENGTH_MS + 1_000);
      assertThat(metricsOf(cluster.apis().getLast()))
          .contains(
              "highwater_site_switches{site=\"site-0\"} 2.0",
              "highwater_site_switches_missing{site=\"site-1\"} 0.0",
              "highwater_site_round_trip_seconds{site=\"site-1\",to=\"site-2\"} 0.1");
    }
  }

  private static boolean isSettled(JsonNode status) {
    JsonNode sites = status.path("sites");
    return sites.findValuesAsText("connected").equals(List.of("2", "1", "1"))
        && sites.findValuesAsText("homed_elsewhere").equals(List.of("0", "0", "0"))
        && sites.findValues("round_trips_ms").stream().allMatch(trips -> trips.size() == 2);
  }

  private static double quickestHandshakeMs(URI api) throws IOException {
    long quickest = Long.MAX_VALUE;
    for (int i = 0; i < 10; i++) {
      try (Socket socket = new Socket()) {
        long startNanos = System.nanoTime();
        socket.connect(new InetSocketAddress(api.getHost(), api.getPort()));
        quickest = Math.min(quickest, System.nanoTime() - startNanos);
      }
    }
    return quickest / 1e6;
  }
}
