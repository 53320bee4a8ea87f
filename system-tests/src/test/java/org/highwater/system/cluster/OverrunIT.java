package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.client.HighwaterClient;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.language.QueryText;
import org.highwater.system.support.MixedTrace;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three queries are admitted while ICMP has a few hundred pairs of addresses. The same volume then
 * comes from IPv6 pairs that are each just heavy enough to be reported, for which admission does
 * not reserve. So they stay inside their envelopes and need several times the switch.
 */
class OverrunIT {
  private static final int SWITCHES = 2;
  private static final int PINGS = 120_000;
  private static final int HEAVY_PAIRS = 20_000;

  private static final List<String> OVERRUNNING =
      Stream.of("src_ip, dst_ip", "src_ip", "dst_ip")
          .map(key -> "SELECT " + key + " WHERE proto = 1 HAVING SUM(packets) > 80 WITHIN 15%")
          .toList();

  private static final List<String> NEIGHBOURS =
      List.of(
          "SELECT dst_ip/24 HAVING SUM(bytes) > 1% OF TOTAL WITHIN 10%",
          "SELECT src_ip WHERE proto = 6 HAVING SUM(bytes) > 0.1% OF MATCHED WITHIN 10%",
          "SELECT src_ip, dst_ip WHERE proto = 6 HAVING SUM(packets) > 300 WITHIN 10%",
          "SELECT dst_port WHERE proto = 6 HAVING SUM(packets) > 0.2% OF MATCHED WITHIN 10%",
          "SELECT src_ip WHERE proto = 6 HAVING COUNT(DISTINCT dst_ip) > 500 WITHIN 30%");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void neighboursKeepTheirAnswersAndEverySwitchItsPlace() throws Exception {
    Path traces = directory.resolve("traces");
    Path sweep = directory.resolve("sweep");
    for (int id = 0; id < SWITCHES; id++) {
      MixedTrace.write(traces, id, PINGS, 200);
      MixedTrace.write(sweep, id, PINGS, HEAVY_PAIRS, true);
    }
    long shiftMs = Epochs.startMs(Epochs.at(System.currentTimeMillis()));
    LabSpec spec =
        new LabSpec(directory.resolve("lab"), new SwitchTraffic.Replayed(traces, shiftMs))
            .coordinators(1)
            .switchesPerProcess(SWITCHES);
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      // The plan takes 94% of a switch, which is within the noise of one epoch's sample.
      awaitStats(client, Epochs.at(System.currentTimeMillis()) + 2);
      List<Reader> neighbours = submit(client, NEIGHBOURS);
      List<Reader> overrunning = submit(client, OVERRUNNING);

      cluster.kill("switch-0");
      Files.move(traces, directory.resolve("calm"));
      Files.move(sweep, traces);
      cluster.restart("switch-0");
      awaitStats(client, overrunning.get(2).nextEpoch());

      long first = overrunning.get(2).presentEpoch();
      for (long epoch = first; epoch < first + 3; epoch++) {
        for (Reader neighbour : neighbours) {
          Answer answer = neighbour.answer(epoch);
          assertThat(answer.status()).as("%s", answer.reason()).isEqualTo(Answer.Status.OK);
          assertThat(answer.missing()).as("missing from %s", answer.query()).hasToString("");
        }
      }
      assertThat(client.devices())
          .as("the overrun is more than a switch can carry")
          .allMatch(device -> device.at("/stats/throttled").asInt() > 0);
    }
  }

  private static List<Reader> submit(HighwaterClient client, List<String> queries) {
    return queries.stream()
        .map(text -> new Reader(client, client.submit(QueryText.parse(text))))
        .toList();
  }

  private static void awaitStats(HighwaterClient client, long epoch) throws Exception {
    Shell.await(
        "every switch's statistics of epoch " + epoch,
        () -> client.devices().stream().allMatch(one -> one.at("/stats/epoch").asLong() >= epoch));
  }
}
