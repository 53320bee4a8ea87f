package org.highwater.admission.stats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.TrafficStats;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;

class OutlierLimitTest {
  private static final DeviceSet FLEET = DeviceSet.parse("0-9");
  private static final long FULL_LINK = 60_000_000;

  @Test
  void aLoneGiantCountsAsFourTimesTheNextHoweverOftenItSaysSo() {
    List<TrafficStats> recentStats =
        List.of(stats(0, FULL_LINK), stats(1, 100), stats(0, FULL_LINK + 1), stats(2, 1_000));
    OutlierLimit limit = new OutlierLimit(recentStats, FLEET, DeviceSet.EMPTY);

    assertThat(limit.winsorised())
        .extracting(TrafficStats::records)
        .containsExactly(4_000L, 100L, 4_000L, 1_000L);
    assertThat(limit.implausible()).containsOnlyKeys(0);
  }

  @Test
  void othersAreBelieved() {
    assertBelieved(FLEET, DeviceSet.EMPTY, 1_500_000, 0);
    assertBelieved(FLEET, DeviceSet.EMPTY, FULL_LINK, FULL_LINK / 3, 0);
    assertBelieved(FLEET, DeviceSet.parse("0"), FULL_LINK, 0);
    assertBelieved(DeviceSet.parse("0"), DeviceSet.EMPTY, FULL_LINK);
  }

  @Test
  void aSwitchsOwnBudgetsArePricedForAllThatItStates() {
    OutlierLimit limit =
        new OutlierLimit(List.of(stats(0, FULL_LINK), stats(1, 1_000_000)), FLEET, DeviceSet.EMPTY);

    assertThat(limit.believed().getFirst().records()).isEqualTo(FULL_LINK);
  }

  @Test
  void aSwitchsOwnBudgetsAreNotPricedForMoreThanAnySwitchCouldHave() {
    OutlierLimit limit =
        new OutlierLimit(List.of(stats(0, 1L << 40), stats(1, 1_000)), FLEET, DeviceSet.EMPTY);

    assertThat(limit.believed().getFirst().records()).isEqualTo(4_000);
  }

  private static void assertBelieved(DeviceSet enrolled, DeviceSet trusted, long... records) {
    List<TrafficStats> recentStats =
        IntStream.range(0, records.length).mapToObj(id -> stats(id, records[id])).toList();
    OutlierLimit limit = new OutlierLimit(recentStats, enrolled, trusted);

    assertThat(limit.believed()).isEqualTo(recentStats);
    assertThat(limit.implausible()).isEmpty();
  }

  private static TrafficStats stats(int device, long records) {
    return TrafficStatsCodec.decode(
        StatsMessage.newBuilder().setDevice(device).setRecords(records).build());
  }
}
