package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Query;
import org.highwater.identity.Authority;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.Roles;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.traffic.Workload;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Voters that take no reports, beside aggregators that leave, join and die while switches report.
 */
@Tag("timed")
class RolesIT {
  private static final List<Query> QUERIES =
      List.of(Examples.HEAVY_PREFIXES, Examples.SUPERSPREADERS);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private Workload workload = Workload.parse("demo,seed=11,switches=6,markers");
  private DeviceSet running = DeviceSet.parse("0-5");
  private DeviceSet dead = DeviceSet.EMPTY;

  /** Ids below 128 are dealt out in turn. */
  @Test
  void switchesThatArePlacedByHashMoveAtNoCost() throws Exception {
    workload = workload.withSwitches(152);
    running = DeviceSet.parse("128-151");
    dead = DeviceSet.parse("0-127");
    anAggregatorLeavesAndJoinsAtNoCost();
  }

  @Test
  void anAggregatorLeavesAndJoinsAtNoCost() throws Exception {
    String stayer = "coordinator-1";
    String mover = "coordinator-2";
    try (Cluster cluster = up(new Roles(1, 2, false));
        HighwaterClient client =
            HighwaterClient.connect(cluster.apis().subList(0, 1), cluster.token())) {
      List<Reader> readers = submit(client);
      awaitHomes(client, stayer, mover);

      String path = "/v1/coordinators/" + mover;
      ObjectNode member = client.call(Request.get("/v1/status")).at("/coordinators/2").deepCopy();
      member.retain("log", "peer", "switches", "api", "voter");
      client.call(Request.put(path, member.deepCopy().put("aggregator", false)));
      awaitHomes(client, stayer);
      Path tls = directory.resolve("tls");
      Shell.highwater("members", "remove", mover, "--dir", tls, "--cluster", directory).succeeds();
      cluster.wipe(mover);

      Files.delete(tls.resolve(mover + ".pem"));
      Files.delete(tls.resolve(mover + ".key"));
      Authority.load(tls).issueCoordinator(mover, List.of("127.0.0.1"), tls);
      cluster.restart(mover);
      readers.getFirst().answer(readers.getFirst().nextEpoch());
      client.call(Request.put(path, member));
      awaitHomes(client, stayer, mover);

      assertWholeRightAndOnTime(readers);
    }
  }

  @Test
  void aKilledAggregatorCostsNoSwitchAndWithNoneTheVotersStillAnswer() throws Exception {
    try (Cluster cluster = up(new Roles(3, 2, false));
        HighwaterClient client =
            HighwaterClient.connect(cluster.apis().subList(0, 3), cluster.token())) {
      List<Reader> readers = submit(client);
      awaitHomes(client, "coordinator-3", "coordinator-4");

      cluster.kill("coordinator-3");
      awaitHomes(client, "coordinator-4");

      assertWholeRightAndOnTime(readers);

      cluster.kill("coordinator-4");
      Answer empty = readers.getFirst().answer(readers.getFirst().nextEpoch());
      assertThat(empty.status()).isEqualTo(Answer.Status.NO_DATA);
      assertThat(empty.late()).isFalse();
    }
  }

  private Cluster up(Roles roles) throws IOException {
    return Cluster.up(
        new LabSpec(directory, new SwitchTraffic.Generated(workload))
            .roles(roles)
            .dead(dead)
            .switchesPerProcess(dead.size() + running.size())
            .lightLoad());
  }

  /** Returns when the first answer is there. */
  private static List<Reader> submit(HighwaterClient client) throws Exception {
    List<Reader> readers =
        client.submitAll(QUERIES).stream()
            .map(result -> new Reader(client, result.saved()))
            .toList();
    readers.getFirst().answer(readers.getFirst().query().firstEpoch());
    return readers;
  }

  private void assertWholeRightAndOnTime(List<Reader> readers) throws Exception {
    long last = readers.getFirst().presentEpoch();
    List<Oracle.Claim> claims = new ArrayList<>();
    for (int i = 0; i < QUERIES.size(); i++) {
      for (long epoch = readers.get(i).query().firstEpoch(); epoch <= last; epoch++) {
        Answer answer = readers.get(i).answer(epoch);
        assertThat(answer.contributors()).as("epoch %d", epoch).isEqualTo(running);
        assertThat(answer.late()).as("epoch %d is late", epoch).isFalse();
        claims.add(new Oracle.Claim(QUERIES.get(i), answer));
      }
    }
    assertThat(Oracle.of(workload).check(claims)).isEmpty();
  }

  /** As a voter tells it. */
  private void awaitHomes(HighwaterClient client, String... homes) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    Set<String> seen;
    do {
      Thread.sleep(250);
      seen =
          client.devices().stream()
              .filter(device -> running.contains(device.path("id").asInt()))
              .map(device -> device.path("home").asText())
              .collect(Collectors.toSet());
    } while (!seen.equals(Set.of(homes)) && System.nanoTime() < deadline);
    assertThat(seen).containsOnly(homes);
  }
}
