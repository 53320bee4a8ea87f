package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixture begins 900 ms before the close, and the merge is requested 400 ms before it. */
class StandingMergeTest {
  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @ParameterizedTest
  @ValueSource(ints = {800, 200})
  void aReportThatIsWholeBeforeTheCloseCountsThoughNoMergeAwaitsItsSwitch(int beforeCloseMs) {
    DeviceSet fleet = DeviceSet.parse("0-2");
    cluster.catalog =
        new Catalog(cluster.catalog.plan(), fleet, cluster.catalog.members(), Set.of());
    List<ReportNodeFixture.Link> staying = List.of(cluster.honest, cluster.hostile);
    for (int aheadMs = 900; aheadMs > 0; aheadMs -= 100) {
      staying.forEach(link -> link.receive(message(withThePlan())));
      if (aheadMs == beforeCloseMs) {
        reportUnannounced();
      }
      cluster.run(100);
    }
    staying.forEach(link -> link.receive(FuzzTargets.HONEST_FRAME));
    cluster.run(500);

    assertThat(cluster.answers)
        .filteredOn(answer -> answer.revision() == 0)
        .hasSameSizeAs(FuzzTargets.PLAN.queries())
        .allSatisfy(answer -> assertThat(answer.contributors()).isEqualTo(fleet));
  }

  /** It names no plan and says that it is far behind, so it has no home and is not awaited. */
  private void reportUnannounced() {
    ReportNodeFixture.Link link =
        cluster
        .new Link(cluster.nodes.get("a").switches(), Identity.Role.SWITCH, "switch-2", _ -> {});
    link.receive(message(cluster.statusOf(true, 1).setBehindMs(60_000)));
    link.receive(FuzzTargets.HONEST_FRAME);
  }

  private SwitchStatus.Builder withThePlan() {
    return cluster.statusOf(true, 1).setPlanVersion(2).setPlanBaseVersion(1);
  }

  private static byte[] message(SwitchStatus.Builder status) {
    return Messages.control(Upstream.newBuilder().setStatus(status).build());
  }
}
