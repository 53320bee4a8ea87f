package org.highwater.system.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.identity.Authority;
import org.highwater.lab.attack.HostileSwitch;
import org.highwater.lab.attack.Revoking;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.language.QueryText;
import org.highwater.system.support.MixedTrace;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.codec.VolumeList;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.SamplingLevel;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A switch that contributes nothing claims absurd traffic in its progress, several times a second.
 */
class FalseProgressIT {
  private static final int HONEST = 3;
  private static final int LIAR = HONEST;
  private static final long ABSURD = 1L << 55;

  private static final List<String> QUERIES =
      List.of(
          "SELECT dst_ip/24 HAVING SUM(bytes) > 1% OF TOTAL WITHIN 10%",
          "SELECT src_ip, dst_ip HAVING SUM(packets) > 5000 WITHIN 10%",
          "SELECT src_ip HAVING SUM(packets) > 5000 WITHIN 10%",
          "SELECT dst_ip HAVING SUM(packets) > 5000 WITHIN 10%",
          "SELECT src_ip, dst_ip HAVING SUM(bytes) > 5000000 WITHIN 10%",
          "SELECT src_ip WHERE proto = 6 HAVING COUNT(DISTINCT dst_ip) > 500 WITHIN 30%");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void itDegradesNothingIsNamedAndIsForgottenOnRevocation() throws Exception {
    Path traces = directory.resolve("traces");
    for (int id = 0; id <= LIAR; id++) {
      MixedTrace.write(traces, id, id == LIAR ? 0 : 80_000, Integer.MAX_VALUE);
    }
    long shiftMs = Epochs.startMs(Epochs.at(System.currentTimeMillis()));
    Path lab = directory.resolve("lab");
    LabSpec spec =
        new LabSpec(lab, new SwitchTraffic.Replayed(traces, shiftMs))
            .coordinators(1)
            .switchesPerProcess(HONEST);
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      long whole = Epochs.at(System.currentTimeMillis()) + 1;
      Shell.await(
          "statistics",
          () ->
              client.devices().stream().allMatch(one -> one.at("/stats/epoch").asLong() >= whole));
      List<Reader> readers =
          QUERIES.stream()
              .map(text -> new Reader(client, client.submit(QueryText.parse(text))))
              .toList();
      // In a small fleet each switch goes by its own traffic alone, and a lie has less to work on.
      client.call(Request.put("/v1/devices/0-199", JsonNodeFactory.instance.objectNode()));
      cluster.kill("switch-" + LIAR);
      Credentials stolen =
          Authority.load(lab.resolve("tls")).issueSwitch(LIAR, directory.resolve("keys"));
      CoordinatorConfig config =
          CoordinatorConfig.load(lab.resolve("coordinators/coordinator-0.yaml"));

      long first = readers.get(readers.size() - 1).nextEpoch();
      long last = first + 4;
      try (HostileSwitch liar =
          new HostileSwitch(stolen, config.bindAddress(config.self().switchAddress()))) {
        while (System.currentTimeMillis() < Epochs.closeMs(last)) {
          liar.send(HostileSwitch.status());
          liar.send(Upstream.newBuilder().setProgress(absurdProgress()));
          liar.receive();
        }
        for (long epoch = first; epoch <= last; epoch++) {
          for (Reader reader : readers) {
            Answer answer = reader.answer(epoch);
            assertThat(answer.status()).as("%s", answer.reason()).isEqualTo(Answer.Status.OK);
            assertThat(answer.missing()).hasToString(LIAR + "-199");
          }
        }
        assertThat(named(client)).containsExactly(LIAR);
        assertThat(
                client.call(Request.get("/v1/status")).at("/switches/implausible/" + LIAR).asText())
            .startsWith("Switch " + LIAR + " claimed more traffic than all other switches");
        Shell.await(
            "the metric", () -> metrics(cluster).contains("\nhighwater_switches_implausible 1"));

        try (HostileSwitch again =
            new HostileSwitch(stolen, config.bindAddress(config.self().switchAddress()))) {
          again.wholePlan();
          client.call(Revoking.request(Authority.load(lab.resolve("tls")), stolen));
          assertThat(again.isClosedWhileBehaving()).isTrue();
        }
        readers.get(0).answer(readers.get(0).presentEpoch());
        assertThat(named(client)).isEmpty();
      }
    }
  }

  /** Measurements are numbered as their first queries are. */
  private static Progress.Builder absurdProgress() {
    VolumeList list = new VolumeList();
    Progress.Builder progress = Progress.newBuilder();
    for (int id = 1; id <= QUERIES.size(); id++) {
      list.add(id, LogScale.floor(ABSURD), 0);
      progress.addLevels(SamplingLevel.newBuilder().setMeasurement(id).setAbovePlan(500));
    }
    return progress
        .setEpoch(Epochs.at(System.currentTimeMillis()))
        .setBytes(ABSURD)
        .setPackets(ABSURD)
        .setMeasurements(list.build());
  }

  private static List<Integer> named(HighwaterClient client) {
    return client.devices().stream()
        .filter(device -> device.has("implausible"))
        .map(device -> device.path("id").asInt())
        .toList();
  }

  private static String metrics(Cluster cluster) throws IOException {
    try (InputStream in = cluster.apis().get(0).resolve("/metrics").toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
