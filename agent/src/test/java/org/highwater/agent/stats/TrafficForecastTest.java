package org.highwater.agent.stats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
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
  void aSurgeOfBytesWithNoMoreRecordsIsToldOnceBeforeItsEpochCloses() {
    run(EPOCH, false, 0);
    forecast.sealed(epochOf(50_000, 5_000));
    assertThat(run(EPOCH + 1, true, 0))
        .extracting(StatsMessage.Builder::getBytes)
        .containsExactly(50_000L);
  }

  @Test
  void aShiftToAnotherPortIsToldWithTheLastEpochsTotals() {
    assertThat(toldOfAShift(0, 0)).isEmpty();
    assertThat(toldOfAShift(0, 0.2))
        .singleElement()
        .matches(told -> told.getRecords() == 50_000 && told.getSampleCount() > 0);
  }

  @Test
  void aSwitchThatSamplesOneRecordStillNoticesAShiftOfATenthButNotALargeFlow() {
    assertThat(toldOfAShift(0, 0.1)).singleElement().matches(StatsMessage.Builder::getReshaped);
    assertThat(toldOfAShift(0, 0.05)).isEmpty();
  }

  @Test
  void aShiftAfterHalfTimeIsToldBeforeTheCloseWithoutSamples() {
    assertThat(toldOfAShift(3_000, 0.4))
        .singleElement()
        .matches(told -> told.getForecast() && told.getSampleCount() == 0);
  }

  /** What is told until 400 ms before the close, if a part of steady traffic moves to a port. */
  private static List<StatsMessage.Builder> toldOfAShift(int fromMs, double part) {
    TrafficForecast steady = new TrafficForecast();
    SplittableRandom random = new SplittableRandom(1);
    List<StatsMessage.Builder> told = new ArrayList<>();
    RecordBatch batch = new RecordBatch();
    for (long epoch = EPOCH; epoch < EPOCH + 3; epoch++) {
      boolean isLast = epoch == EPOCH + 2;
      told.clear();
      steady.open(epoch, epoch > EPOCH);
      for (int ms = 10; ms <= Epochs.LENGTH_MS - (isLast ? 400 : 0); ms += 10) {
        long nowMs = Epochs.startMs(epoch) + ms;
        for (batch.size = 0; batch.size < 100; ) {
          int port = isLast && ms > fromMs && random.nextDouble() < part ? 53 : 80;
          long header = Header.of(false, random.nextInt(1 << 16), port, 17, 0);
          batch.add(nowMs - 1, 0, random.nextLong(1L << 32), 0, 7, header, 1, 1);
        }
        steady.saw(batch, 0, batch.size);
        StatsMessage.Builder soFar =
            epochOf(10L * ms, 10L * ms).addAllSample(List.of(0L, 1L, 0L, 7L, 0L, 1L, 1L));
        Optional.ofNullable(steady.due(nowMs, () -> soFar)).ifPresent(told::add);
      }
      steady.sealed(epochOf(50_000, 50_000));
    }
    return told;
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
