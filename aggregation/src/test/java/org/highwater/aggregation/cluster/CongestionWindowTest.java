package org.highwater.aggregation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.time.TimeBudget;
import org.junit.jupiter.api.Test;

class CongestionWindowTest {
  private final CongestionWindow window = new CongestionWindow();

  @Test
  void copiesStopWhileAcknowledgementsAreOverdue() {
    window.onRoundTrip(40);

    assertThat(window.isOverdue(40 + 2 * TimeBudget.HEARTBEAT_MS)).isFalse();
    assertThat(window.isOverdue(300)).isTrue();
  }

  @Test
  void aPathThatHasBecomeLongerDoesNotStopThemForGood() {
    window.onRoundTrip(1);
    for (int ms = 0; ms < 120_000; ms += TimeBudget.HEARTBEAT_MS) {
      window.onRoundTrip(120);
    }

    assertThat(window.isOverdue(120 + TimeBudget.HEARTBEAT_MS)).isFalse();
    assertThat(window.isOverdue(400)).isTrue();
  }
}
