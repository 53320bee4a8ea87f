package org.highwater.traffic.collector;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.flow.RecordBatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IngressMonitorsTest {
  /** For 130 s, each of 600 ports ends flows of 15 lengths a second, and exports them both ways. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBusyRouterThatMetersBothWaysLeavesRoomForEvidence(boolean egressComesFirst) {
    IngressMonitors monitors = new IngressMonitors();
    RecordBatch one = new RecordBatch();
    one.packets[0] = 1;
    boolean hadRoom = true;
    for (long endMs = 1_000_000; endMs < 1_130_000; endMs += 1_000) {
      for (one.inIf[0] = 1; one.inIf[0] <= 600; one.inIf[0]++) {
        for (long startMs = endMs; startMs > endMs - 15_000; startMs -= 1_000) {
          hadRoom &= !egressComesFirst || monitors.sawLeaving(one, startMs, endMs, 1);
        }
        for (long startMs = endMs; startMs > endMs - 15_000; startMs -= 1_000) {
          monitors.sawEntering(one, startMs, endMs, 1);
          hadRoom &= egressComesFirst || monitors.sawLeaving(one, startMs, endMs, 1);
        }
      }
    }

    assertThat(hadRoom).isTrue();
    assertThat(monitors.unmonitoredPort(224)).isEmpty();
    monitors.sawLeaving(one, 1_121_000, 1_122_000, 1);
    assertThat(monitors.unmonitoredPort(224)).hasValue(601);
  }
}
