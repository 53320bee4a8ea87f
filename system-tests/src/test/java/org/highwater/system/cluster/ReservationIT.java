package org.highwater.system.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.highwater.client.HighwaterClient;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.highwater.traffic.ipfix.IpfixWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A query can cost more below its envelope than at it. Here the local threshold is about two
 * packets at the envelope and under one at half of it, where every key must be reported.
 */
class ReservationIT {
  private static final int SWITCHES = 4;
  private static final int EPOCHS = 36;

  /** At each switch, round and round. */
  private static final int[] PAIRS_BY_EPOCH = {60_000, 25_000, 12_000};

  private static final Query PAIRS =
      QueryJson.parse(
          """
          {"key": ["src_ip", "dst_ip"], "measure": "packets",
           "threshold": {"absolute": 36}, "epsilon": 0.15}"""
              .getBytes(UTF_8));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void aSwitchUsesNoMoreThanWasReservedBelowTheEnvelope() throws Exception {
    Path traces = Files.createDirectories(directory.resolve("traces"));
    for (int id = 0; id < SWITCHES; id++) {
      writeSweep(traces.resolve("switch-" + id + ".ipfix"), new SplittableRandom(id));
    }
    long shiftMs = Epochs.startMs(Epochs.at(System.currentTimeMillis()));
    LabSpec spec =
        new LabSpec(directory.resolve("lab"), new SwitchTraffic.Replayed(traces, shiftMs))
            .coordinators(1)
            .switchesPerProcess(SWITCHES);
    try (Cluster cluster = Cluster.up(spec);
        HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      awaitStats(client, Epochs.at(System.currentTimeMillis()) + PAIRS_BY_EPOCH.length);
      JsonNode verdict = client.explain(PAIRS);
      SavedQuery saved =
          client.submit(
              verdict.has("offer")
                  ? PAIRS.withThreshold(verdict.at("/offer/threshold/absolute").asDouble())
                  : PAIRS);
      long reservedBytes = saved.json().at("/cost/uplink").asLong();

      long mostBytes = 0;
      for (int n = 0; n < PAIRS_BY_EPOCH.length; n++) {
        Answer answer = new Reader(client, saved).answer(saved.firstEpoch() + n);
        assertThat(answer.status()).isEqualTo(Answer.Status.OK);
        awaitStats(client, answer.epoch());
        for (JsonNode device : client.devices()) {
          assertThat(device.at("/stats/throttled").asInt()).as("sums coarsened").isZero();
          mostBytes = Math.max(mostBytes, device.at("/stats/report_bytes").asLong());
        }
      }
      assertThat(mostBytes).isLessThanOrEqualTo(reservedBytes);
      assertThat(mostBytes).as("an epoch near the most expensive").isGreaterThan(reservedBytes / 4);
    }
  }

  private static void awaitStats(HighwaterClient client, long epoch) throws Exception {
    Shell.await(
        "every switch's statistics of epoch " + epoch,
        () -> client.devices().stream().allMatch(one -> one.at("/stats/epoch").asLong() >= epoch));
  }

  /** One ICMP packet for each pair of addresses, from the start of 1970. */
  private static void writeSweep(Path file, SplittableRandom random) throws IOException {
    long icmp = Header.of(false, 0, 0, 1, 0);
    try (IpfixWriter writer = IpfixWriter.create(file)) {
      RecordBatch batch = new RecordBatch();
      for (int epoch = 0; epoch < EPOCHS; epoch++) {
        int pairs = PAIRS_BY_EPOCH[epoch % PAIRS_BY_EPOCH.length];
        for (long pair = 0; pair < pairs; pair++) {
          long timeMs = Epochs.startMs(epoch) + pair * Epochs.LENGTH_MS / pairs;
          batch.add(
              timeMs, 0, random.nextLong(1L << 32), 0, random.nextLong(1L << 32), icmp, 1, 32);
          if (batch.isFull()) {
            writer.write(batch);
            batch.size = 0;
          }
        }
      }
      writer.write(batch);
    }
  }
}
