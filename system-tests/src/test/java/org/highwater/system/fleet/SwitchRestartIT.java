package org.highwater.system.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.highwater.client.HighwaterClient;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.traffic.Workload;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A switch is killed while it has reports that no coordinator has, and its successor sends them.
 */
class SwitchRestartIT {
  private static final Workload WORKLOAD =
      Workload.parse("demo,seed=11,switches=2,load=0.25,markers");
  private static final List<Query> QUERIES =
      List.of(Examples.HEAVY_PREFIXES, Examples.SUPERSPREADERS);
  private static final String SWITCH = "switch-1";
  private static final String COORDINATOR = "coordinator-0";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private interface Step {
    void take(Cluster cluster) throws Exception;
  }

  @Test
  void aSwitchThatIsKilledDuringItsCutLosesOnlyTheEpochThatItWasMeasuring() throws Exception {
    String needs = "[ $(id -u) = 0 ] && command -v ip && command -v nft";
    assumeTrue(
        new ProcessBuilder("sh", "-c", needs).start().waitFor() == 0
            || "true".equals(System.getenv("CI")),
        "needs root, iproute2 and nftables");

    assertThatSealedEpochsOutlastAKill(
        spec().isolate(true), cluster -> cluster.cut(List.of(SWITCH), false), Cluster::heal);
  }

  @Test
  void aSwitchThatIsKilledDuringAnOutageLosesOnlyTheEpochThatItWasMeasuring() throws Exception {
    assertThatSealedEpochsOutlastAKill(
        spec(), cluster -> cluster.kill(COORDINATOR), cluster -> cluster.restart(COORDINATOR));
  }

  private LabSpec spec() {
    return new LabSpec(directory, new SwitchTraffic.Generated(WORKLOAD))
        .coordinators(1)
        .lightLoad();
  }

  private static void assertThatSealedEpochsOutlastAKill(LabSpec spec, Step fault, Step repair)
      throws Exception {
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      List<Reader> readers =
          QUERIES.stream().map(query -> new Reader(client, client.submit(query))).toList();
      long first = readers.getLast().nextEpoch();
      WallClock.until(Epochs.closeMs(first) - 1_500);
      fault.take(cluster);
      WallClock.until(Epochs.closeMs(first + 1) + 3_500);
      cluster.kill(SWITCH);
      repair.take(cluster);
      cluster.restart(SWITCH);
      cluster.awaitHealthy();

      List<Oracle.Claim> claims = new ArrayList<>();
      for (int i = 0; i < QUERIES.size(); i++) {
        Reader reader = readers.get(i);
        for (long epoch : List.of(first, first + 1)) {
          Shell.await(
              "both switches in epoch " + epoch,
              () ->
                  reader
                      .everyRevision(epoch)
                      .getLast()
                      .contributors()
                      .equals(DeviceSet.parse("0-1")));
        }
        assertThat(reader.everyRevision(first + 2).getLast().contributors().contains(1)).isFalse();
        for (Answer answer : reader.everyRevision(first + 2)) {
          claims.add(new Oracle.Claim(QUERIES.get(i), answer));
        }
      }
      assertThat(Oracle.of(WORKLOAD).check(claims)).isEmpty();
    }
  }
}
