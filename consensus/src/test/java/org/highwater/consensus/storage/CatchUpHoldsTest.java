package org.highwater.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.consensus.storage.CatchUpHolds.Room;
import org.highwater.core.time.Clock;
import org.junit.jupiter.api.Test;

class CatchUpHoldsTest {
  private long nowMs;
  private Room room = Room.AMPLE;
  private final CatchUpHolds holds = new CatchUpHolds(Clock.of(() -> nowMs), () -> room);

  @Test
  void aHoldFollowsItsFollowerUpToTheLatestSnapshot() {
    holds.advance("b", 50, 3_000);
    assertThat(holds.indexes()).isEmpty();

    holds.hold("b", 1_000);
    nowMs += CatchUpHolds.LEASE_MS;
    holds.advance("b", 2_000, 3_000);
    nowMs += CatchUpHolds.LEASE_MS;
    assertThat(holds.indexes()).containsExactly(2_000L);

    holds.advance("b", 3_000, 3_000);
    assertThat(holds.indexes()).isEmpty();
  }

  @Test
  void aFollowerThatMakesProgressKeepsItsHoldOnAShortDisk() {
    room = Room.SHORT;
    holds.hold("b", 1_000);
    holds.advance("b", 2_000, 3_000);
    assertThat(holds.indexes()).containsExactly(2_000L);
  }

  @Test
  void aShortDiskHoldsASlowCopyAndItsLoadButNotForAFollowerThatHasDied() {
    room = Room.SHORT;
    holds.hold("b", 1_000);
    for (int chunk = 0; chunk < 3; chunk++) {
      nowMs += CatchUpHolds.SHORT_LEASE_MS;
      holds.renew("b");
    }
    nowMs += 3 * CatchUpHolds.SHORT_LEASE_MS;
    assertThat(holds.indexes()).containsExactly(1_000L);
    nowMs += 1;
    assertThat(holds.indexes()).isEmpty();
  }

  @Test
  void noHoldTakesTheRoomThatTheLogNeeds() {
    holds.hold("b", 1_000);
    holds.renew("b");
    room = Room.NONE;
    assertThat(holds.indexes()).isEmpty();
  }

  @Test
  void aFollowerThatMakesNoProgressCannotFillTheDisk() {
    holds.hold("b", 1_000);
    room = Room.SHORT;
    assertThat(holds.indexes()).isEmpty();

    room = Room.AMPLE;
    nowMs += CatchUpHolds.LEASE_MS;
    holds.advance("b", 1_000, 3_000);
    assertThat(holds.indexes()).containsExactly(1_000L);
    nowMs += 1;
    assertThat(holds.indexes()).isEmpty();
  }
}
