package org.highwater.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TrafficStatsTest {
  @Test
  void fourMillionPacketsAnEpochNeedHelpersAndAsManyFlowRecordsDoNot() {
    assertThat(TrafficStats.needsHelpers(4e6, 4e6)).isTrue();
    assertThat(TrafficStats.needsHelpers(4e6, 4e7)).isFalse();
    assertThat(TrafficStats.needsHelpers(6e6, 6e7)).isTrue();
  }
}
