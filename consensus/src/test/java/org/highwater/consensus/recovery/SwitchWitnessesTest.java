package org.highwater.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import org.highwater.consensus.recovery.Witnesses.Testimony;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.catalog.Receipts;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;
import org.junit.jupiter.api.Test;

class SwitchWitnessesTest {
  private static final long CLUSTER = 7;
  private static final int REVOKED = 9;
  private static final ReceiptKey KEY = ReceiptKey.of(new byte[ReceiptKey.BYTES]);

  private long nowMs;
  private int nonce;
  private Optional<ReceiptKey> key = Optional.of(KEY);
  private final SwitchWitnesses switches =
      new SwitchWitnesses(
          Receipts.NONE,
          () -> nonce,
          () -> key,
          serial -> serial.intValue() == REVOKED,
          Clock.of(() -> nowMs));

  @Test
  void theFurthestGenuineReceiptCountsThoughMostAreEarlier() {
    listen();
    show(0, CLUSTER, 0);
    show(1, CLUSTER, 100);
    show(2, CLUSTER, 5);
    assertThat(testimony()).isEqualTo(new Testimony(true, new LogPosition(1, 100), 1));
  }

  @Test
  void noChangeToAReceiptIsBelievedEvenFromEverySwitch() {
    listen();
    List<Long> trail = KEY.seal(new Receipt(CLUSTER, 1, 5, List.of(1L, 5L, 9L))).trail();
    List<Receipt> forged =
        List.of(
            new Receipt(CLUSTER, 1, 6, trail),
            new Receipt(CLUSTER, 2, 5, trail),
            new Receipt(CLUSTER, 1, 5, List.of(1L, 6L, 9L, trail.getLast())),
            new Receipt(CLUSTER, 1, 5, trail.subList(0, 3)),
            new Receipt(CLUSTER, 1, 5, List.of()),
            new Receipt(CLUSTER, 1, 5, KEY.seal(new Receipt(8, 1, 5, List.of())).trail()),
            ReceiptKey.of(new byte[] {1}).seal(new Receipt(CLUSTER, 1, 5, List.of())));
    for (int device = 0; device < forged.size(); device++) {
      switches.onShown(device, BigInteger.ONE, List.of(forged.get(device)));
    }
    assertThat(testimony()).isEqualTo(Testimony.NO_OBJECTION);
  }

  @Test
  void aLogThatHasNoKeyYetHeedsTheReceiptsOfTheReleaseBefore() {
    key = Optional.empty();
    listen();
    switches.onShown(0, BigInteger.ONE, List.of(new Receipt(CLUSTER, 1, 100, List.of())));
    assertThat(testimony().saved().index()).isEqualTo(100);
  }

  @Test
  void aRevokedSwitchIsNotHeardAndAnotherClustersReceiptProvesNothing() {
    listen();
    show(REVOKED, CLUSTER, 100);
    assertThat(testimony()).isEqualTo(Testimony.SILENCE);

    show(0, CLUSTER + 1, 100);
    assertThat(testimony()).isEqualTo(Testimony.NO_OBJECTION);
  }

  /** O-801. */
  @Test
  void copiesThatAreUpgradedAgainAreHeldOnlyToTheirOwnReceipts() {
    ClusterIdentity upgraded = ClusterIdentity.derived(-1, List.of("a"));
    listen();
    show(0, upgraded.shownId(1), 100);
    assertThat(switches.about(upgraded)).contains(Testimony.NO_OBJECTION);
    nonce = 3;
    assertThat(switches.about(upgraded)).contains(Testimony.NO_OBJECTION);

    show(0, upgraded.shownId(3), 20);
    assertThat(switches.about(upgraded).orElseThrow().saved().index()).isEqualTo(20);
  }

  @Test
  void aPauseIsNoPartOfTheWait() {
    nowMs += 60_000;
    switches.onListening();
    assertThat(switches.about(new ClusterIdentity(CLUSTER, List.of("a")))).isEmpty();
  }

  private void listen() {
    for (int ms = 0; ms < TimeBudget.SWITCH_WAIT_MS; ms += 50) {
      nowMs += 50;
      switches.onListening();
    }
  }

  /** The switch has since worked for another cluster too. */
  private void show(int device, long cluster, long index) {
    switches.onShown(
        device,
        BigInteger.valueOf(device),
        new Receipt(CLUSTER + 2, 1, 1, List.of())
            .keptWith(List.of(KEY.seal(new Receipt(cluster, 1, index, List.of())))));
  }

  private Testimony testimony() {
    return switches.about(new ClusterIdentity(CLUSTER, List.of("a"))).orElseThrow();
  }
}
