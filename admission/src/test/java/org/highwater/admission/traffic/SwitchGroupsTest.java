package org.highwater.admission.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SwitchGroupsTest {
  @Test
  void aLargeFleetHasAFewHundredPlacesAndItsBusiestSwitchesHaveTheirOwn() {
    List<SwitchPeaks> fleet =
        new SplittableRandom(1)
            .doubles(20_000)
            .mapToObj(draw -> SwitchPeaks.expected(1e6 * Math.pow(1e4, draw)))
            .toList();
    SwitchGroups groups = new SwitchGroups(fleet);
    double[] records = fleet.stream().mapToDouble(SwitchPeaks::records).toArray();
    double[] highest = groups.highest(records);
    double busiest = Arrays.stream(records).max().orElseThrow();

    assertThat(groups.members.length).isLessThan(400);
    for (int at = 0; at < records.length; at++) {
      int place = groups.placeOf[at];
      assertThat(highest[place] / records[at]).isBetween(1.0, 1.051);
      if (records[at] > 0.99 * busiest) {
        assertThat(groups.members[place]).containsExactly(at);
      }
    }
  }
}
