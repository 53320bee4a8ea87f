package org.highwater.aggregation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.highwater.core.time.TimeBudget;
import org.junit.jupiter.api.Test;

class InboundLinkTest {
  private static final int STEP_MS = 4;

  private final InboundLink link = new InboundLink(TimeBudget.DEFAULT);
  private final List<QueueDelay> peers = List.of(new QueueDelay(), new QueueDelay());
  private long nowMs;

  @Test
  void aLinkIsNotPacedForABurstOrForOneSlowPeer() {
    run(1_000, 1_000, 5, 5);
    run(200, 1_000, 60, 60);
    run(1_000, 1_000, 5, 5);
    run(5_000, 1_000, 5, 300);

    assertThat(link.isPaced()).isFalse();
  }

  @Test
  void aStandingQueueHasItPacedBelowWhatArrivedUntilItIsCalm() {
    run(1_000, 1_000, 5, 5);
    run(600, 1_000, 60, 60);
    assertThat(link.credit()).isZero();
    run(100, 500, 5, 5);

    assertThat(link.isPaced()).isTrue();
    assertThat(link.bytesPerSecond()).isBetween(800_000L, 900_000L);

    run(16_000, 500, 5, 5);
    assertThat(link.isPaced()).isFalse();
  }

  @Test
  void aDelayThatOutlastsTheArrivalsIsThePathsOwn() {
    run(1_000, 1_000, 5, 5);
    run(300, 1_000, 60, 60);
    run(400, 0, 60, 60);
    assertThat(link.isPaced()).isFalse();

    run(5_000, 1_000, 60, 60);
    assertThat(link.isPaced()).isFalse();
  }

  @Test
  void aQueueThatOverflowsAndLetsLittleThroughIsNotTakenForThePathsOwnDelay() {
    run(1_000, 1_000, 5, 5);
    run(300, 1_000, 60, 60);
    for (int i = 0; i < 4; i++) {
      run(240, 0);
      run(120, 0, 60, 60);
    }

    assertThat(link.isFull()).isTrue();
  }

  @Test
  void aSilenceMayBeADropOnlyJustAfterAQueueHasStood() {
    run(1_000, 1_000, 5, 5);
    assertThat(link.mayHaveDropped(nowMs)).isFalse();
    run(600, 1_000, 60, 60);
    assertThat(link.mayHaveDropped(nowMs)).isTrue();
    run(1_000, 500, 5, 5);
    assertThat(link.mayHaveDropped(nowMs)).isFalse();
  }

  @Test
  void queuesAtAllThePeersAreNotItsOwnIfSwitchesArePrompt() {
    assertThat(isPacedBesideSwitchesDelayedBy(0, 0, 0, 0)).isFalse();
    assertThat(link.isCrowded(nowMs)).isFalse();
  }

  @Test
  void aLinkIsPacedThoughAFewSwitchesArePromptAmongSlowOnes() {
    assertThat(isPacedBesideSwitchesDelayedBy(0, 0, 0, 55)).isTrue();
  }

  @Test
  void switchesThatAreLateForTheirOwnReasonsDoNotHideThePromptOnes() {
    assertThat(isPacedBesideSwitchesDelayedBy(0, 55, 55, 0, 55, 55, 0, 55, 55, 0, 55)).isFalse();
  }

  @Test
  void briefDelaysBelowTheKnownRateDoNotLowerIt() {
    run(1_000, 1_000, 5, 5);
    run(600, 1_000, 60, 60);
    for (int i = 0; i < 10; i++) {
      int grantedPerMs = (int) (0.8 * link.bytesPerSecond() / 1_000);
      run(400, grantedPerMs, 5, 5);
      run(160, grantedPerMs, 60, 60);
    }
    run(400, 500, 5, 5);

    assertThat(link.bytesPerSecond()).isGreaterThan(800_000L);
  }

  private boolean isPacedBesideSwitchesDelayedBy(int... delaysMs) {
    List<QueueDelay> switches = Stream.generate(QueueDelay::new).limit(delaysMs.length).toList();
    for (int round = 0; round < 50; round++) {
      boolean queued = round >= 25;
      run(TimeBudget.HEARTBEAT_MS, 1_000, queued ? 60 : 5, queued ? 60 : 5);
      for (int i = 0; i < delaysMs.length; i++) {
        link.onDated(switches.get(i), nowMs - (queued ? delaysMs[i] : 0), nowMs);
      }
    }
    return link.isPaced();
  }

  private void run(int forMs, int bytesPerMs, int... delaysMs) {
    for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += STEP_MS) {
      for (int i = 0; i < delaysMs.length && nowMs % TimeBudget.HEARTBEAT_MS == 0; i++) {
        peers.get(i).onHeartbeat(nowMs - delaysMs[i], nowMs);
      }
      link.onReceived(bytesPerMs * STEP_MS, true, nowMs);
      link.tick(peers, false, nowMs);
    }
  }
}
