package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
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
            sites);

    Verdict verdict = Checker.check(chaos.run(_ -> {}), Integer.MAX_VALUE);

    assertThat(verdict.passed()).as(verdict.report()).isTrue();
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
