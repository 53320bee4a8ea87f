package org.highwater.system.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Envelopes on real processes, from an idle network through its first traffic into a storm. */
class EnvelopeIT {
  private static final Workload TRAFFIC = Workload.parse("demo,seed=3,switches=4,load=10");

  private static final List<Query> CHEAP =
      List.of(
          query(
              """
              {"key": ["dst_ip/24"], "measure": "bytes", "filter": {"src_port": [53]},
               "threshold": {"share": 0.1, "of": "matched"}, "epsilon": 0.2}"""),
          query(
              """
              {"key": ["src_ip"], "measure": {"distinct": ["dst_ip"]}, "filter": {"dst_port": [23]},
               "threshold": {"absolute": 3000}, "epsilon": 0.5}"""));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void envelopesFollowTheTrafficAndCheapQueriesFitInAStorm() throws Exception {
    SwitchTraffic.Scripted script =
        SwitchTraffic.Scripted.create(
            directory.resolve("script"), TRAFFIC.withStartEpoch(epochsAhead(1_000)));
    LabSpec spec =
        new LabSpec(directory.resolve("lab"), script).coordinators(1).switchesPerProcess(4);
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      SavedQuery blind = client.submit(Examples.SUPERSPREADERS, "first");
      Workload flowing = TRAFFIC.withStartEpoch(epochsAhead(SwitchTraffic.Scripted.NOTICE_EPOCHS));
      script.change(flowing);
      expectRaisedEnvelope(client, blind);

      SavedQuery greedy = fillTheUplink(client);
      long storm = epochsAhead(SwitchTraffic.Scripted.NOTICE_EPOCHS);
      script.change(flowing.with(new Event(Event.Kind.STORM_UP, storm, Event.FOREVER)));
      Shell.await(
          "the storm's first answer",
          () -> client.query(greedy.id()).json().at("/traffic/epoch").asLong() >= storm);
      assertThat(client.query(greedy.id()).json().at("/traffic/outside_envelope").asBoolean())
          .isTrue();
      assertThat(
              Shell.highwater(
                      "query",
                      "list",
                      "--outside",
                      "--cluster",
                      directory.resolve("lab/cluster.json"))
                  .succeeds())
          .contains(greedy.id() + " ");

      for (SavedQuery cheap : CHEAP.stream().map(client::submit).toList()) {
        Answer answer = new Reader(client, cheap).answer(cheap.firstEpoch());
        assertThat(answer.status()).as(answer.reason()).isEqualTo(Answer.Status.OK);
      }
    }
  }

  private static void expectRaisedEnvelope(HighwaterClient client, SavedQuery blind)
      throws Exception {
    Shell.await(
        "a larger envelope",
        () ->
            client.query(blind.id()).json().at("/envelope/from_epoch").asLong()
                > blind.firstEpoch());
    JsonNode raised = client.query(blind.id()).json();
    assertThat(raised.at("/traffic/busiest_switch").asDouble())
        .isGreaterThan(blind.json().at("/envelope/busiest_switch").asDouble());
    assertThat(raised.at("/traffic/part_of_envelope").asDouble()).isBetween(0.3, 0.7);
    assertThat(client.submit(Examples.SUPERSPREADERS, "first").json())
        .as("the reply to a retry")
        .isEqualTo(blind.json());
  }

  /**
   * With ever cheaper distinct counts, each of which matches nearly everything. Returns the last of
   * the most expensive ones.
   */
  private static SavedQuery fillTheUplink(HighwaterClient client) {
    SavedQuery last = fillWith(client, 2_000, 1);
    fillWith(client, 8_000, 300);
    fillWith(client, 32_000, 600);
    return last;
  }

  private static SavedQuery fillWith(HighwaterClient client, int threshold, int firstPort) {
    SavedQuery last = null;
    for (int port = firstPort; ; port++) {
      Query greedy =
          query(
              """
              {"key": ["dst_ip"], "measure": {"distinct": ["src_ip"]},
               "filter": {"src_port": [[%d, 65535]]},
               "threshold": {"absolute": %d}, "epsilon": 0.5}"""
                  .formatted(port, threshold));
      try {
        last = client.submit(greedy);
      } catch (ProblemException refused) {
        assertThat(refused.status()).isEqualTo(422);
        assertThat(last).isNotNull();
        return last;
      }
    }
  }

  private static long epochsAhead(int epochs) {
    return Epochs.at(System.currentTimeMillis()) + epochs;
  }

  private static Query query(String json) {
    return QueryJson.parse(json.getBytes(UTF_8));
  }
}
