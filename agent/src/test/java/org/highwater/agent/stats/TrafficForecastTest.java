package org.highwater.agent.stats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.highwater.core.flow.Header;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;

class TrafficForecastTest {
  private static final long EPOCH = 100;

  private final TrafficForecast forecast = new TrafficForecast();

  @Test
  void anIdleSwitchSaysSoOnce() {
    forecast.open(EPOCH, false);
    assertThat(forecast.due(Epochs.startMs(EPOCH), StatsMessage::newBuilder).getForecast())
        .isTrue();
    assertThat(forecast.due(Epochs.closeMs(EPOCH), StatsMessage::newBuilder)).isNull();
  }

  @Test
  void totalsGrowWithTimeAndFlowsAsTheyHaveSoFar() {
    StatsMessage.Builder first = run(EPOCH, false, 1_000).get(0);
    assertThat(first.getRecords()).isEqualTo(50_000);
    assertThat(first.getFlows()).isCloseTo(flows(Epochs.LENGTH_MS), withinPercentage(2));
  }

  @Test
  void itStopsOnceAStatsMessageHasMostOfAnEpochsTraffic() {
    assertThat(run(EPOCH, false, 4_900)).isEmpty();
    assertThat(run(EPOCH + 1, true, 0)).hasSize(3);
    assertThat(run(EPOCH + 2, true, 0)).isEmpty();
    forecast.open(EPOCH + 3, true);
    assertThat(run(EPOCH + 4, true, 0)).isNotEmpty();
  }

  @Test
  void aSurgeIsToldOnceAndBeforeItsEpochCloses() {
    run(EPOCH, false, 0);
    forecast.sealed(epochOf(40_000, 40_000));
    assertThat(run(EPOCH + 1, true, 0)).isEmpty();
    forecast.sealed(epochOf(20_000, 40_000));
    assertThat(run(EPOCH + 2, true, 0))
        .extracting(StatsMessage.Builder::getRecords)
        .containsExactly(50_000L);
  }

  @Test
  void soIsASurgeOfBytesInAsManyRecords() {
    run(EPOCH, false, 0);
    forecast.sealed(epochOf(50_000, 5_000));
    assertThat(run(EPOCH + 1, true, 0))
        .extracting(StatsMessage.Builder::getBytes)
        .containsExactly(50_000L);
  }

  @Test
  void aShiftToAnotherPortIsToldWithTheLastEpochsTotals() {
    assertThat(afterHalfAnEpochWith(400, 0)).isNull();
    assertThat(afterHalfAnEpochWith(400, 80).getRecords()).isEqualTo(50_000);
  }

  private StatsMessage.Builder afterHalfAnEpochWith(int rows, int rowsOnANewPort) {
    run(EPOCH, false, 0);
    forecast.sealed(sampled(epochOf(50_000, 50_000), rows, 0));
    forecast.open(EPOCH + 1, true);
    forecast.sawRecord(Epochs.startMs(EPOCH + 1));
    return forecast.due(
        Epochs.startMs(EPOCH + 1) + 2_500,
        () -> sampled(epochOf(26_000, 26_000), rows, rowsOnANewPort));
  }

  private static StatsMessage.Builder sampled(
      StatsMessage.Builder stats, int rows, int rowsOnANewPort) {
    for (long row = 0; row < rows; row++) {
      long header = Header.of(false, 999, row < rowsOnANewPort ? 53 : 80, 17, 0);
      stats.addAllSample(List.of(0L, row << 8, 0L, 7L, header, 1L, 100L));
    }
    return stats;
  }

  private static StatsMessage.Builder epochOf(long records, long bytes) {
    return StatsMessage.newBuilder().setRecords(records).setBytes(bytes);
  }

  private List<StatsMessage.Builder> run(long epoch, boolean afterStats, int trafficFromMs) {
    forecast.open(epoch, afterStats);
    long firstMs = Epochs.startMs(epoch) + trafficFromMs;
    forecast.sawRecord(firstMs);
    List<StatsMessage.Builder> told = new ArrayList<>();
    for (int ms = 0; trafficFromMs + ms < Epochs.LENGTH_MS; ms += 50) {
      StatsMessage.Builder soFar =
          StatsMessage.newBuilder().setRecords(10L * ms).setBytes(10L * ms).setFlows(flows(ms));
      Optional.ofNullable(forecast.due(firstMs + ms, () -> soFar)).ifPresent(told::add);
    }
    return told;
  }

  private static long flows(int ms) {
    return Math.round(10 * Math.pow(ms, 0.8));
  }
}
