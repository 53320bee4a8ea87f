package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Envelope;
import org.highwater.language.QueryText;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;

/** An envelope covers the last epoch, also where the pooled samples are not like it. */
class UnevenTrafficTest {
  private static final int ROWS = 400;
  private static final long RECORDS_A_ROW = 100;
  private static final long TUNNEL_BYTES = 625_000_000;

  private final TestNetwork network = new TestNetwork();
  private final List<TrafficStats> told = new ArrayList<>();

  @Test
  void largePacketsFloodOneSwitchOnAPortThatAllCarry() {
    for (int epoch = 1; epoch <= 3; epoch++) {
      for (int device = 0; device < TestNetwork.SWITCHES; device++) {
        boolean flooded = epoch == 3 && device == 0;
        tell(stats(epoch, flooded ? 200 : 40, flooded ? 1_400 : 100).setDevice(device));
      }
    }

    assertThat(envelopeOnThePort().busiestSwitch()).isGreaterThan(200 * RECORDS_A_ROW * 1_400.0);
  }

  @Test
  void anEnvelopeCoversAFloodOfNewSourcesAtOneSwitch() {
    for (int epoch = 1; epoch <= 3; epoch++) {
      for (int device = 0; device < TestNetwork.SWITCHES; device++) {
        StatsMessage.Builder stats =
            stats(epoch, 0, 100).setDevice(device).setAddressPairs(ROWS * RECORDS_A_ROW);
        for (long row = 0; row < ROWS; row++) {
          int port = row < (epoch == 3 && device == 0 ? 400 : 40) ? 53 : 443;
          long source = (100L * device + epoch) * ROWS + row;
          stats.addAllFlowSample(List.of(0L, source, 0L, 7L, Header.of(false, 999, port, 17, 0)));
        }
        tell(stats);
      }
    }

    assertThat(envelopeOf("COUNT(DISTINCT src_ip) > 2000").busiestSwitch())
        .isGreaterThan(400.0 * RECORDS_A_ROW);
  }

  @Test
  void aForecastLacksATunnelOfTheEpochsSecondHalf() {
    tell(withTunnel(withTunnel(stats(1, 4, 100), 80), 53));
    tell(withTunnel(stats(2, 4, 100), 80).setForecast(true));

    assertThat(envelopeOnThePort().busiestSwitch()).isGreaterThan(TUNNEL_BYTES);
  }

  @Test
  void thereAreMoreTunnelsThanTheSampleHolds() {
    StatsMessage.Builder stats = stats(1, 4, 100);
    for (int port = 100; port < 132; port++) {
      withTunnel(stats, port);
    }
    stats.setBytes(100 * TUNNEL_BYTES).setLargeThresholdBytes(3 * TUNNEL_BYTES);
    for (int epoch = 1; epoch <= 3; epoch++) {
      tell(stats.setEpoch(epoch));
    }

    assertThat(envelopeOnThePort().busiestSwitch()).isGreaterThan(TUNNEL_BYTES);
  }

  private static StatsMessage.Builder stats(int epoch, int rowsOnThePort, long theirBytes) {
    StatsMessage.Builder stats =
        StatsMessage.newBuilder()
            .setEpoch(epoch)
            .setRecords(ROWS * RECORDS_A_ROW)
            .setPackets(ROWS * RECORDS_A_ROW)
            .setFlows(ROWS * RECORDS_A_ROW);
    for (int row = 0; row < ROWS; row++) {
      long bytes = row < rowsOnThePort ? theirBytes : 100;
      stats
          .addAllSample(row(row < rowsOnThePort ? 53 : 443, bytes))
          .setBytes(stats.getBytes() + RECORDS_A_ROW * bytes);
    }
    return stats;
  }

  private static StatsMessage.Builder withTunnel(StatsMessage.Builder stats, int port) {
    return stats
        .addAllLargeSample(row(port, TUNNEL_BYTES))
        .setBytes(stats.getBytes() + TUNNEL_BYTES);
  }

  private static List<Long> row(int port, long bytes) {
    return List.of(0L, 1L, 0L, 7L, Header.of(false, 999, port, 17, 0), 1L, bytes);
  }

  private void tell(StatsMessage.Builder stats) {
    told.add(TrafficStatsCodec.decode(stats.build()));
  }

  private Envelope envelopeOnThePort() {
    return envelopeOf("SUM(bytes) > 10000000");
  }

  private Envelope envelopeOf(String having) {
    network.policy.refresh(told, network.catalog());
    return network
        .assess(
            QueryText.parse("SELECT dst_ip WHERE dst_port = 53 HAVING " + having + " WITHIN 20%"))
        .envelope();
  }
}
