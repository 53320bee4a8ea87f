package org.highwater.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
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

  private long nowMs;
  private int nonce;
  private final SwitchWitnesses switches =
      new SwitchWitnesses(
          Receipts.NONE,
          () -> nonce,
          serial -> serial.intValue() == REVOKED,
          Clock.of(() -> nowMs));

  @Test
  void oneFalseReceiptIsOutvotedEitherWay() {
    listen();
    show(0, CLUSTER, 100);
    show(1, CLUSTER, Long.MAX_VALUE);
    assertThat(testimony().saved().index()).isEqualTo(100);

    show(1, CLUSTER, 0);
    show(2, CLUSTER, 100);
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
            .keptWith(List.of(new Receipt(cluster, 1, index, List.of()))));
  }

  private Testimony testimony() {
    return switches.about(new ClusterIdentity(CLUSTER, List.of("a"))).orElseThrow();
  }
}
