package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.catalog.NodeVersion;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.Test;

class UpgradesTest extends TwoNodes {
  @Test
  void finalizeNamesEachOldCollectorOfAPair() throws IOException {
    NodeVersion old = new NodeVersion("0.2.0", WireVersion.FIRST);
    fleet.outdated = List.of(new Fleet.Collectors(old, DeviceSet.parse("1"), DeviceSet.parse("0")));
    try (Node node = beforeFinalize("old")) {
      assertThat(node.get("/v1/upgrade").json().at("/builds/0/standby_collectors").asText())
          .isEqualTo("0");
      assertThat(node.send(Node.ADMIN, "POST", "/v1/upgrade/finalize", "{}").text("detail"))
          .contains("Still on 0.2.0: switch 1, the standby collector of switch 0");
    }
  }
}
