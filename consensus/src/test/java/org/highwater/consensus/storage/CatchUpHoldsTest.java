package org.highwater.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.time.Clock;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CatchUpHoldsTest {
  private long nowMs;
  private boolean diskIsShort;
  private final CatchUpHolds holds = new CatchUpHolds(Clock.of(() -> nowMs), () -> diskIsShort);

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
  @ExpectedToFail(
      value = "L-3704: a short disk holds nothing, so every copy loses its files",
      withExceptions = AssertionError.class)
  void aFollowerThatMakesProgressKeepsItsHoldOnAShortDisk() {
    diskIsShort = true;
    holds.hold("b", 1_000);
    holds.advance("b", 2_000, 3_000);
    assertThat(holds.indexes()).containsExactly(2_000L);
  }

  @Test
  void aFollowerThatMakesNoProgressCannotFillTheDisk() {
    holds.hold("b", 1_000);
    diskIsShort = true;
    assertThat(holds.indexes()).isEmpty();

    diskIsShort = false;
    nowMs += CatchUpHolds.LEASE_MS;
    holds.advance("b", 1_000, 3_000);
    assertThat(holds.indexes()).containsExactly(1_000L);
    nowMs += 1;
    assertThat(holds.indexes()).isEmpty();
  }
}
