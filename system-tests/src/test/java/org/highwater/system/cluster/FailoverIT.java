package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Query;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.traffic.Workload;
import org.highwater.system.support.Reader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Coordinators die under real processes, and every epoch still gets its one right answer. */
class FailoverIT {
  private static final Workload WORKLOAD = Workload.parse("demo,seed=11,switches=6,markers");
  private static final DeviceSet ALL = DeviceSet.parse("0-5");
  private static final List<Query> QUERIES =
      List.of(Examples.HEAVY_PREFIXES, Examples.SUPERSPREADERS);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  @Tag("smoke")
  void answersStayRightWhenTheLeaderIsKilled() throws Exception {
    try (Cluster cluster = Cluster.up(spec());
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      List<Reader> readers =
          QUERIES.stream().map(query -> new Reader(client, client.submit(query))).toList();
      Reader reader = readers.get(1);
      Answer first = reader.answer(reader.nextEpoch());

      cluster.kill(client.call(Request.get("/v1/status")).get("leader").asText());
      Answer last = reader.answer(reader.nextEpoch());

      assertThat(last.contributors()).isEqualTo(ALL);
      assertThat(reader.answer(first.epoch())).isEqualTo(first);
      List<Oracle.Claim> claims = new ArrayList<>();
      for (long epoch = first.epoch(); epoch <= last.epoch(); epoch++) {
        for (int i = 0; i < QUERIES.size(); i++) {
          claims.add(new Oracle.Claim(QUERIES.get(i), readers.get(i).answer(epoch)));
        }
      }
      assertThat(Oracle.of(WORKLOAD).check(claims)).isEmpty();
    }
  }

  @Test
  @Tag("timed")
  void killingAnyOrAllLosesNothing() throws Exception {
    try (Cluster cluster = Cluster.up(spec());
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      List<Reader> readers =
          QUERIES.stream().map(query -> new Reader(client, client.submit(query))).toList();
      Reader reader = readers.get(1);
      List<Answer> published = new ArrayList<>(List.of(reader.answer(reader.nextEpoch())));
      assertThat(published.get(0).status()).isEqualTo(Answer.Status.OK);

      // A leader changes only when it fails, so one of these is the leader.
      String[] names = cluster.coordinators().stream().map(LabProcess::name).toArray(String[]::new);
      for (String name : names) {
        cluster.kill(name);
        published.add(reader.answer(reader.presentEpoch()));
        cluster.restart(name);
        cluster.awaitHealthy();
      }
      assertThat(published).allSatisfy(answer -> assertThat(answer.contributors()).isEqualTo(ALL));

      cluster.restart(names);
      cluster.awaitHealthy();
      long last = reader.nextEpoch();
      assertThat(reader.answer(last).contributors()).isEqualTo(ALL);
      assertThat(client.list().stream().map(SavedQuery::id))
          .containsExactlyInAnyOrderElementsOf(
              readers.stream().map(each -> each.query().id()).toList());
      for (Answer answer : published) {
        assertThat(reader.answer(answer.epoch())).isEqualTo(answer);
      }
      for (int i = 0; i < QUERIES.size(); i++) {
        checkEveryEpoch(cluster, readers.get(i), QUERIES.get(i), last);
      }
    }
  }

  private LabSpec spec() {
    return new LabSpec(directory, new SwitchTraffic.Generated(WORKLOAD)).switchesPerProcess(3);
  }

  private static void checkEveryEpoch(Cluster cluster, Reader reader, Query query, long last)
      throws Exception {
    List<Oracle.Claim> claims = new ArrayList<>();
    for (long epoch = reader.query().firstEpoch(); epoch <= last; epoch++) {
      Answer answer = reader.answer(epoch);
      for (URI coordinator : cluster.apis()) {
        assertThat(reader.answerAt(coordinator, epoch)).isEqualTo(answer);
      }
      assertThat(AnswerForm.faults(query, answer, ALL)).isEmpty();
      claims.add(new Oracle.Claim(query, answer));
    }
    assertThat(Oracle.of(WORKLOAD).check(claims)).isEmpty();
  }
}
