package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.catalog.Receipts;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.ReceiptCodec;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OtherLogsReceiptsTest implements Receipts {
  private final ReportNodeFixture cluster = new ReportNodeFixture(List.of("a"), this);
  private boolean isStopped;

  /** L-913 and O-812. */
  @Test
  void aMinorityWithThemIsServedAndAMajorityStopsTheLog() {
    cluster.run(400);
    cluster.installedSwitches = 2;

    show(cluster.hostile);
    assertThat(cluster.hostile.closed).isFalse();
    assertThat(isStopped).isFalse();

    show(cluster.honest);
    assertThat(cluster.hostile.closed).isTrue();
    assertThat(isStopped).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "O-951: a log that knows of no switch waits for none",
      withExceptions = AssertionError.class)
  void aLogThatKnowsOfNoSwitchWaitsForOneAfterAPowerCut() {
    cluster.restart("a");
    cluster.run(10_000);
    assertThat(cluster.nodes.get("a").fleet().mayKnowOfMore()).isTrue();
  }

  private void show(ReportNodeFixture.Link link) {
    SwitchStatus.Builder status =
        cluster.statusOf(true, 1).addReceipts(ReceiptCodec.write(new Receipt(7, 1, 10, List.of())));
    link.receive(Messages.control(Upstream.newBuilder().setStatus(status).build()));
    cluster.run(300);
  }

  @Override
  public Receipt latest() {
    return new Receipt(7, 1, 9, List.of());
  }

  @Override
  public void onOutrun() {
    isStopped = true;
  }
}
