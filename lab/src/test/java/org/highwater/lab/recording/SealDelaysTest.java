package org.highwater.lab.recording;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Test;

class SealDelaysTest {
  private static final Workload FLEET = Workload.of(Profile.KESTREL, 7);
  private static final SealDelays DELAYS = SealDelays.of(FLEET, 1_500);

  @Test
  void theLongestDelayOfAnEpochHasTheStatedMedianAndTail() {
    int[] longest =
        IntStream.range(0, 1_000)
            .map(
                epoch ->
                    IntStream.range(0, FLEET.switches())
                        .filter(id -> !DELAYS.alwaysLate().contains(id))
                        .map(id -> DELAYS.ms(id, epoch))
                        .max()
                        .orElseThrow())
            .sorted()
            .toArray();

    assertThat(longest[500]).isBetween(230, 280);
    assertThat(Arrays.stream(longest).filter(ms -> ms > 500).count()).isBetween(70L, 130L);
  }

  @Test
  void theAlwaysLateAreAThousandthOfTheSwitchesAndLessOfTheTraffic() {
    long all = IntStream.range(0, FLEET.switches()).mapToLong(id -> FLEET.records(id, 9)).sum();

    assertThat(DELAYS.alwaysLate().stream()).hasSize(4).allMatch(id -> DELAYS.ms(id, 9) >= 1_500);
    assertThat(DELAYS.alwaysLate().stream().mapToLong(id -> FLEET.records(id, 9)).sum())
        .isLessThan(all / 1_000);
  }

  @Test
  void aPlayerReadsBackWhatItIsGiven() {
    assertThat(SealDelays.parse(DELAYS.text())).isEqualTo(DELAYS);
    SealDelays starved = DELAYS.withBehind(DeviceSet.parse("7,100-139"), 30_000);
    assertThat(SealDelays.parse(starved.text())).isEqualTo(starved);
    assertThat(SealDelays.parse(SealDelays.NONE.text()).ms(3, 9)).isZero();
  }
}
