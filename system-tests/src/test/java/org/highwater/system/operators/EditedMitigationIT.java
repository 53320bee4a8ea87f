package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.system.support.SteadyTrace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An operator edits the query behind a route at a real BGP speaker. */
class EditedMitigationIT {
  private static final String QUERY =
      "SELECT dst_ip HAVING SUM(bytes) > %d WITHIN 20%% NAMED 'floods'";
  private static final String ROUTE = "203.0.113.1/32";
  private static final String RIB = "global rib -a ipv4";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** The new threshold is above the flood, so only the rule's hold-down keeps the route. */
  @Test
  @Timeout(120)
  void aBlackholeOutlastsANewThresholdAndANewNameAndEndsWithTheQuery() throws Exception {
    Path traces = SteadyTrace.write(directory.resolve("traces/switch-0.ipfix")).getParent();
    SwitchTraffic traffic = new SwitchTraffic.Replayed(traces, System.currentTimeMillis());
    try (BgpSpeaker speaker = BgpSpeaker.alone(directory);
        Mitigate mitigate = Mitigate.start(directory, speaker, "blackhole", Program.freePort());
        Cluster cluster =
            Cluster.up(new LabSpec(directory.resolve("lab"), traffic).coordinators(1))) {
      String token = Run.on(cluster, "token issue desk --role operator").ok().out();
      String desk = "--token-file=" + Files.writeString(directory.resolve("desk"), token);
      Path file =
          Files.writeString(
              directory.resolve("desk.sql"), QUERY.formatted(SteadyTrace.BYTES_PER_EPOCH / 2));
      Run.on(cluster, "query apply", desk, "-f", file).ok();
      Run.on(
              cluster,
              "alert destination set routes",
              "--blackhole=http://127.0.0.1:" + mitigate.port(),
              "--bearer-token-file=" + mitigate.secret())
          .ok();
      Run.on(cluster, "alert add floods --on keys --hold-down 15m --to routes", desk).ok();
      speaker.await(RIB, routes -> routes.contains(ROUTE));

      Files.writeString(file, QUERY.formatted(SteadyTrace.BYTES_PER_EPOCH * 2));
      Run.on(cluster, "query apply", desk, "-f", file).ok();
      JsonNode renamed = Run.on(cluster, "query edit floods --name attacks --json", desk).json();

      assertThat(
              Run.on(
                      cluster,
                      "query watch attacks --json --epochs 3 --from-epoch",
                      renamed.get("from_epoch"))
                  .documents())
          .isNotEmpty()
          .allMatch(answer -> answer.get("version").asInt() == 3 && answer.get("keys").isEmpty());
      assertThat(speaker.ask(RIB)).contains(ROUTE);
      assertThat(mitigate.log()).content().doesNotContain("withdrew");

      assertThat(Run.on(cluster, "query cancel attacks", desk).ok().out())
          .contains("desk's alert rule a-1 to routes");
      speaker.await(RIB, routes -> !routes.contains(ROUTE));
    }
  }
}
