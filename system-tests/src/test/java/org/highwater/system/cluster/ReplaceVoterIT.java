package org.highwater.system.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.nio.file.Path;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.traffic.Workload;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Answers go on while the log has other voters than an administrator has asked for. */
class ReplaceVoterIT {
  private static final Workload WORKLOAD = Workload.parse("demo,seed=11,switches=6");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void changesThatMustWaitForADeadVoterStopNoAnswers() throws Exception {
    LabSpec spec =
        new LabSpec(directory, new SwitchTraffic.Generated(WORKLOAD)).switchesPerProcess(6);
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      Reader reader = new Reader(client, client.submit(Examples.HEAVY_PREFIXES));
      cluster.kill("coordinator-2");

      // The replacement never starts, as if it took long to copy the snapshot.
      Request add =
          Request.put(
              "/v1/coordinators/replacement",
              JsonNodeFactory.instance
                  .objectNode()
                  .put("log", "127.0.0.1:1")
                  .put("peer", "127.0.0.1:2")
                  .put("switches", "127.0.0.1:3")
                  .put("api", "http://127.0.0.1:4"));
      client.send(add).orThrow();
      assertNextAnswerIsWhole(reader);

      // The log keeps this live voter, since it would have no majority without it.
      client.send(Request.delete("/v1/coordinators/coordinator-1")).orThrow();
      assertNextAnswerIsWhole(reader);

      // Now it can drop the dead one, and then the live one as well.
      client.send(Request.delete("/v1/coordinators/coordinator-2")).orThrow();
      Shell.await(
          "one voter",
          () ->
              new String(
                      client.sendTo(cluster.apis().get(0), Request.get("/metrics")).body(), UTF_8)
                  .contains("highwater_log_voters 1.0"));
      cluster.kill("coordinator-1");
      assertNextAnswerIsWhole(reader);
    }
  }

  private static void assertNextAnswerIsWhole(Reader reader) throws Exception {
    assertThat(reader.answer(reader.nextEpoch()).contributors()).isEqualTo(DeviceSet.parse("0-5"));
  }
}
