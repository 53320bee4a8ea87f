package org.highwater.admission.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.TrafficStats;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.Census;
import org.junit.jupiter.api.Test;

class OutlierLimitTest {
  private static final DeviceSet FLEET = DeviceSet.parse("0-9");
  private static final long FULL_LINK = 60_000_000;

  @Test
  void aLoneGiantCountsAsFourTimesTheNextHoweverOftenItSaysSo() {
    List<TrafficStats> censuses =
        List.of(census(0, FULL_LINK), census(1, 100), census(0, FULL_LINK + 1), census(2, 1_000));
    OutlierLimit limit = new OutlierLimit(censuses, FLEET, DeviceSet.EMPTY);

    assertThat(limit.believed())
        .extracting(TrafficStats::records)
        .containsExactly(4_000L, 100L, 4_000L, 1_000L);
    assertThat(limit.outOfLine()).containsOnlyKeys(0);
  }

  @Test
  void othersAreBelieved() {
    assertBelieved(FLEET, DeviceSet.EMPTY, 1_500_000, 0);
    assertBelieved(FLEET, DeviceSet.EMPTY, FULL_LINK, FULL_LINK / 3, 0);
    assertBelieved(FLEET, DeviceSet.parse("0"), FULL_LINK, 0);
    assertBelieved(DeviceSet.parse("0"), DeviceSet.EMPTY, FULL_LINK);
  }

  private static void assertBelieved(DeviceSet enrolled, DeviceSet trusted, long... records) {
    List<TrafficStats> censuses =
        IntStream.range(0, records.length).mapToObj(id -> census(id, records[id])).toList();
    OutlierLimit limit = new OutlierLimit(censuses, enrolled, trusted);

    assertThat(limit.believed()).isEqualTo(censuses);
    assertThat(limit.outOfLine()).isEmpty();
  }

  private static TrafficStats census(int device, long records) {
    return TrafficStatsCodec.decode(
        Census.newBuilder().setDevice(device).setRecords(records).build());
  }
}
