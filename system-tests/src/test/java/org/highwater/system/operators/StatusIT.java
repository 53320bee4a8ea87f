package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.lab.launch.Cluster;
import org.highwater.system.traffic.LiveLab;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code status} judges the answers too, and {@code devices} says why a switch is not in them. */
class StatusIT {
  @TempDir Path directory;

  @Test
  @Timeout(120)
  void aConnectedSwitchThatContributesNothingNeedsAttention() throws Exception {
    try (LiveLab lab = new LiveLab(directory, 1)) {
      Cluster cluster = lab.cluster;
      Process replaying = lab.startSwitch(0, "from: traces/switch-0.ipfix");
      Run.on(cluster, "query add -n ports", RotatingPortTraffic.QUERY).ok();
      while (!Run.on(cluster, "query show ports").ok().out().contains("from 1 of 1 switches")) {
        Thread.sleep(250);
      }
      assertThat(Run.on(cluster, "status").ok().out()).contains("All is well.");

      replaying.destroyForcibly().waitFor();
      // No router exports to it, so it connects and then declines every epoch.
      lab.startSwitch(
          0, "from: 'ipfix://127.0.0.1:" + LiveLab.freePort() + "', export_delay_ms: 500");
      while (!Run.on(cluster, "devices --json")
          .json()
          .at("/devices/0/events")
          .has("epochs_incomplete")) {
        Thread.sleep(250);
      }
      assertThat(Run.on(cluster, "status").exits(ExitCodes.ATTENTION).out())
          .contains("1 of 1 switches connected", "1 query has no data", "devices --problems")
          .doesNotContain("All is well");
      assertThat(Run.on(cluster, "devices --problems").ok().out()).containsIgnoringCase("exporter");
    }
  }
}
