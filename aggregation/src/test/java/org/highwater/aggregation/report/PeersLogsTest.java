package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.catalog.Fleet;
import org.junit.jupiter.api.Test;

class PeersLogsTest {
  /** O-105. */
  @Test
  void everyCoordinatorKnowsWhichOfThoseThatItReachesAreInTheLog() {
    ReportNodeFixture cluster = new ReportNodeFixture();
    for (boolean isOut : new boolean[] {false, true, false}) {
      cluster.secondIsOutOfTouch = isOut;
      cluster.run(1_000);
      for (ReportNode node : cluster.nodes.values()) {
        assertThat(node.fleet().peers())
            .allMatch(Fleet.Peer::reachable)
            .extracting(Fleet.Peer::inLog)
            .containsExactly(true, !isOut);
      }
    }
  }
}
