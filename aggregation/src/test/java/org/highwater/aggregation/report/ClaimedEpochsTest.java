package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.aggregation.report.FuzzTargets.EPOCH;

import java.util.List;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.PeerMessage;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What keeps an epoch open on real report nodes, when its first answers lack a switch. */
@Tag("slow")
class ClaimedEpochsTest {
  private final ReportNodeFixture cluster = new ReportNodeFixture();
  private final ReportNodeFixture.Link late = cluster.hostile;

  @BeforeEach
  void answerWithoutTheLateSwitch() {
    cluster.finalizedBelowEpoch = EPOCH;
    cluster.finish();
  }

  @Test
  void anEpochThatNobodyClaimsIsOpenForFortySeconds() {
    run(36_000, 0);
    assertOpenAt("a", "b");

    run(5_000, 0);
    assertFinished();
  }

  @Test
  void aSwitchThatHasYetToDeliverItKeepsItOpen() {
    run(240_000, EPOCH);

    assertOpenAt("a");
  }

  @Test
  void aPeerKeepsItOpenOnlyForAsLongAsItSaysSo() {
    run(60_000, EPOCH);
    assertOpenAt("b");

    run(Epochs.REVISION_MS + 1_000, 0);
    assertFinished();
  }

  @Test
  void aLeaderOfTheEarlierWireVersionIsToldOfABacklogInTheFieldThatItReads() {
    cluster.wireVersion = WireVersion.FIRST;
    cluster.betweenNodes = ClaimedEpochsTest::withoutDebts;

    run(240_000, EPOCH);

    assertOpenAt("a", "b");
  }

  private static byte[] withoutDebts(byte[] message) {
    if (Messages.isFrame(message)) {
      return message;
    }
    PeerMessage.Builder parsed = Messages.parseControl(message, PeerMessage.parser()).toBuilder();
    return parsed.hasHeartbeat()
        ? Messages.control(
            parsed.setHeartbeat(parsed.getHeartbeat().toBuilder().clearDebts()).build())
        : message;
  }

  @Test
  void aFrameThatComesAtTheLastMomentKeepsItOpenUntilItsRevisionIsMade() {
    run(36_000, 0);
    cluster.dropsProposals = true;
    late.receive(FuzzTargets.HONEST_FRAME);
    run(240_000, 0);
    assertOpenAt("a", "b");

    cluster.dropsProposals = false;
    run(2 * Epochs.REVISION_MS + 1_000, 0);
    assertThat(cluster.answers.getLast().contributors()).isEqualTo(cluster.catalog.enrolled());
    assertFinished();
  }

  @Test
  void aRevisionThatIsNeverMadeDoesNotKeepItOpenForEver() {
    cluster.dropsProposals = true;
    late.receive(FuzzTargets.HONEST_FRAME);
    run(Epochs.LONGEST_CLAIM_MS - Epochs.LENGTH_MS, 0);
    assertOpenAt("a", "b");

    run(2 * Epochs.LENGTH_MS, 0);
    assertFinished();
  }

  /** Both switches stay connected. The late one names its oldest undelivered epoch, or 0. */
  private void run(long forMs, long undeliveredEpoch) {
    for (long ms = 0; ms < forMs; ms += 200) {
      cluster.honest.receive(cluster.status(true, 1));
      var status = cluster.statusOf(true, 1).setOldestUndeliveredEpoch(undeliveredEpoch);
      late.receive(Messages.control(Upstream.newBuilder().setStatus(status).build()));
      cluster.run(200);
    }
  }

  private void assertOpenAt(String... names) {
    assertThat(List.of(names)).map(this::firstRevisableEpoch).allMatch(first -> first <= EPOCH);
  }

  private void assertFinished() {
    assertThat(List.of("a", "b")).map(this::firstRevisableEpoch).allMatch(first -> first > EPOCH);
  }

  private long firstRevisableEpoch(String name) {
    return cluster.nodes.get(name).fleet().firstRevisableEpoch();
  }
}
