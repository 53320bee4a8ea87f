package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.catalog.Receipts;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.ReceiptCodec;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OtherLogsReceiptsTest implements Receipts {
  private static final Receipt GENUINE = new Receipt(7, 1, 10, List.of(1L));
  private static final Receipt FORGED = new Receipt(7, 1, 10, List.of(2L));

  private final ReportNodeFixture cluster = new ReportNodeFixture(List.of("a"), this);
  private boolean isStopped;

  /** O-812 and L-25. */
  @Test
  void oneGenuineReceiptStopsTheLogThoughMostSwitchesHaveNone() {
    cluster.run(400);
    cluster.installedSwitches = 2;
    show(cluster.hostile, GENUINE);
    assertThat(cluster.hostile.closed).isTrue();
    assertThat(isStopped).isTrue();
  }

  @Test
  @ExpectedToFail(
      value =
          "L-913: a stray copy's receipt is genuine, and so stops the log that it was copied from",
      withExceptions = AssertionError.class)
  void aLogThatHasBeenServingGoesOnThoughOneSwitchOnceWorkedForAStrayCopy() {
    cluster.run(400);
    cluster.installedSwitches = 2;
    show(cluster.honest, latest());
    show(cluster.hostile, latest());
    show(cluster.hostile, GENUINE);
    assertThat(isStopped).as("whether the log is stopped").isFalse();
  }

  /** L-913. */
  @Test
  void switchesWithOtherReceiptsAreServedOnceTheTimeIsProven() {
    cluster.run(400);
    cluster.installedSwitches = 2;
    show(cluster.hostile, FORGED);
    show(cluster.honest, FORGED);
    assertThat(List.of(cluster.hostile, cluster.honest)).noneMatch(link -> link.closed);
    assertThat(isStopped).isFalse();
  }

  /** A copy from before an upgrade draws another key than the log that it replaces. */
  @Test
  void aSwitchWithAnotherKeysReceiptProvesNoTimeAfterAPowerCut() {
    cluster.catalog = withOnlySwitch(1);
    cluster.installedSwitches = 1;
    cluster.restart("a");
    cluster.run(6_000);
    show(cluster.connectHostile(BigInteger.ONE, 1), FORGED);
    assertThat(cluster.nodes.get("a").fleet().mayKnowOfMore()).isTrue();

    cluster.connectHostile(BigInteger.ONE, 1);
    cluster.run(300);
    assertThat(cluster.nodes.get("a").fleet().mayKnowOfMore()).isFalse();
  }

  /** O-951. */
  @ParameterizedTest(name = "it is genuine: {0}")
  @ValueSource(booleans = {false, true})
  void theReceiptOfASwitchThatIsNotEnrolledIsReadBeforeItIsRefused(boolean isGenuine) {
    cluster.catalog = withOnlySwitch(0);
    cluster.run(400);
    ReportNodeFixture.Link stranger = cluster.openHostile();
    show(stranger, isGenuine ? GENUINE : FORGED);
    assertThat(stranger.closed).isTrue();
    assertThat(isStopped).isEqualTo(isGenuine);
  }

  private Catalog withOnlySwitch(int id) {
    Catalog both = cluster.catalog;
    return new Catalog(both.plan(), DeviceSet.parse("" + id), both.members(), Set.of());
  }

  private void show(ReportNodeFixture.Link link, Receipt receipt) {
    SwitchStatus.Builder status =
        cluster.statusOf(true, 1).addReceipts(ReceiptCodec.write(receipt));
    link.receive(Messages.control(Upstream.newBuilder().setStatus(status).build()));
    cluster.run(300);
  }

  @Override
  public boolean isGenuine(Receipt shown) {
    return shown.equals(GENUINE);
  }

  @Override
  public Receipt latest() {
    return new Receipt(7, 1, 9, List.of());
  }

  @Override
  public void onOutrun(int device) {
    isStopped = true;
  }
}
