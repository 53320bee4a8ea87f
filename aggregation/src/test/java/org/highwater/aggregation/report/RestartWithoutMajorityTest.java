package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.HeldFrames;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A coordinator has restarted, and takes frames before it knows who is enrolled or revoked. */
class RestartWithoutMajorityTest {
  private static final BigInteger STOLEN = BigInteger.TWO;

  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @BeforeEach
  void restart() {
    cluster.caughtUp = false;
    cluster.restart("a");
  }

  @Test
  void whatItStoredIsInTheAnswersOnceItHasCaughtUp() {
    connect(BigInteger.TEN).receive(FuzzTargets.HONEST_FRAME);
    cluster.run(50);
    Downstream told = probe(connect(BigInteger.TEN));
    assertThat(told.getStoring()).isTrue();
    assertThat(told.getHeldList()).extracting(HeldFrames::getEpoch).contains(FuzzTargets.EPOCH);

    assertThat(contributorsAfterCatchingUp()).containsOnly(DeviceSet.parse("1"));
  }

  @Test
  void whatARevokedKeySentIsInNone() {
    connect(STOLEN).receive(FuzzTargets.HONEST_FRAME);

    assertThat(contributorsAfterCatchingUp()).containsOnly(DeviceSet.parse(""));
  }

  @Test
  void aRevokedKeyLeavesRoomForItsReplacement() {
    ReportNodeFixture.Link thief = connect(STOLEN);
    FrameBuilder frames = new FrameBuilder((epoch, frame, last) -> thief.receive(frame));
    for (long epoch = 1; epoch < 100_000; epoch++) {
      frames.open(epoch);
      frames.seal(FuzzTargets.SEAL);
    }
    cluster.run(50);
    assertThat(thief.closed).isTrue();
    assertThat(probe(connect(STOLEN)).getStoring()).isFalse();

    connect(BigInteger.TEN).receive(FuzzTargets.HONEST_FRAME);

    assertThat(contributorsAfterCatchingUp()).containsOnly(DeviceSet.parse("1"));
  }

  private ReportNodeFixture.Link connect(BigInteger serial) {
    return cluster.connectHostile(serial, 1);
  }

  private Downstream probe(ReportNodeFixture.Link link) {
    SwitchStatus.Builder status =
        Messages.parseControl(cluster.status(false, 1), Upstream.parser()).getStatus().toBuilder();
    status.setPlanVersion(1).setProbe(true);
    link.receive(Messages.control(Upstream.newBuilder().setStatus(status).build()));
    cluster.run(50);
    return cluster.toHostile.stream()
        .map(message -> Messages.parseControl(message, Downstream.parser()))
        .filter(Downstream::getProbed)
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  private List<DeviceSet> contributorsAfterCatchingUp() {
    cluster.run(50);
    Catalog before = cluster.catalog;
    cluster.catalog =
        new Catalog(before.plan(), before.enrolled(), before.members(), Set.of(STOLEN));
    cluster.caughtUp = true;
    cluster.run(8_000);
    return cluster.answers.stream().map(answer -> answer.contributors()).toList();
  }

  @Test
  void aNodeWhoseLogBecomesUnreadableStillNamesItsClusterToSwitches() {
    cluster.id = "own";
    cluster.caughtUp = true;
    cluster.run(500);
    cluster.id = "";
    cluster.run(500);
    cluster.toHostile.clear();
    connect(BigInteger.TEN);
    cluster.run(500);

    assertThat(cluster.toHostile)
        .map(message -> Messages.parseControl(message, Downstream.parser()))
        .filteredOn(Downstream::hasGreeting)
        .extracting(told -> told.getGreeting().getCluster())
        .containsOnly("own");
  }
}
