package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Fleet;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.Test;

class OutdatedCollectorsTest {
  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @Test
  void everyCoordinatorKnowsOfAnOldStandbyUntilItIsUpgraded() {
    cluster.run(300);
    connectStandby(WireVersion.FIRST);
    for (ReportNode node : cluster.nodes.values()) {
      assertThat(node.fleet().outdatedCollectors())
          .singleElement()
          .returns(WireVersion.FIRST, old -> old.build().wireVersion())
          .returns(DeviceSet.EMPTY, Fleet.Collectors::first)
          .returns(DeviceSet.parse("1"), Fleet.Collectors::standby);
    }

    connectStandby(WireVersion.newest());
    assertThat(cluster.nodes.get("b").fleet().outdatedCollectors()).isEmpty();
  }

  private void connectStandby(int wireVersion) {
    ReportNodeFixture.Link standby =
        cluster
        .new Link(
            cluster.nodes.get("a").switches(),
            Identity.Role.SWITCH,
            Identity.switchName(1, true),
            _ -> {});
    standby.speaks = wireVersion;
    standby.receive(cluster.status(true, wireVersion));
    cluster.run(600);
  }
}
