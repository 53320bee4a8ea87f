package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Map;
import java.util.Set;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.FleetChanges;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.Summary;
import org.junit.jupiter.api.Test;

/** Whoever has stolen a switch's key seals an epoch ahead of time. */
class RevokedSwitchTest {
  private static final BigInteger STOLEN = BigInteger.TWO;

  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @Test
  void itsFramesAreInNoAnswerOfAnEpochThatClosesAfterTheRevocation() {
    sealWithFalseSlack(1);
    revoke();

    cluster.finish();

    assertAllAreOkWith("0");
  }

  @Test
  void aRevokedSwitchsFramesDoNotKeepItsReplacementOut() {
    // As many runs as are held of one switch.
    for (int incarnation = 2; incarnation < 6; incarnation++) {
      sealWithFalseSlack(incarnation);
    }
    revoke();
    cluster.connectHostile(BigInteger.TEN, 9).receive(FuzzTargets.HONEST_FRAME);

    cluster.finish();

    assertAllAreOkWith("0-1");
  }

  @Test
  void revokingAnotherCertificateDropsNothing() {
    cluster.hostile.receive(FuzzTargets.HONEST_FRAME);
    revoke();

    cluster.finish();

    assertAllAreOkWith("0-1");
  }

  @Test
  void untilItIsRevokedItsFalseErrorIsInTheBoundAsAFloodedSwitchsWouldBe() {
    // As the switch's only process: beside another, the thief would just make it missing.
    sealWithFalseSlack(1);

    cluster.finish();

    assertThat(cluster.answers)
        .filteredOn(answer -> answer.status() != Answer.Status.OK)
        .isNotEmpty()
        .allMatch(
            answer ->
                answer.status() == Answer.Status.DEGRADED && answer.contributors().contains(1));
  }

  private void sealWithFalseSlack(long incarnation) {
    ReportNodeFixture.Link thief = cluster.connectHostile(STOLEN, incarnation);
    FrameBuilder frames = new FrameBuilder((epoch, frame, last) -> thief.receive(frame));
    frames.open(FuzzTargets.EPOCH);
    PlannedQuery sum = FuzzTargets.PLAN.queries().get(0);
    frames.add(
        sum.measurement().id(), new BlockBuilder(), 1, new Summary(1 << 20, 1 << 20, 0, 0, 0));
    frames.seal(FuzzTargets.SEAL);
    cluster.run(50);
  }

  private void revoke() {
    Catalog before = cluster.catalog;
    long nowMs = Epochs.closeMs(FuzzTargets.EPOCH) - 500;
    cluster.catalog =
        new Catalog(
            before.plan(),
            before.enrolled(),
            before.members(),
            Set.of(STOLEN),
            FleetChanges.NONE.plus(nowMs, 0),
            Map.of());
    cluster.run(100);
  }

  private void assertAllAreOkWith(String contributors) {
    assertThat(cluster.answers)
        .isNotEmpty()
        .allMatch(answer -> answer.contributors().equals(DeviceSet.parse(contributors)))
        .allMatch(answer -> answer.status() == Answer.Status.OK);
  }
}
