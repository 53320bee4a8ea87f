package org.highwater.consensus.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.highwater.core.time.Clock;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a hears from b. */
class SeatsTest {
  private static final ClusterIdentity CLUSTER = new ClusterIdentity(1, List.of("a", "b", "c"));

  private final Random random = new Random(1);
  private long nowMs = 1_000_000;
  private final Seats a = seated("a");
  private final Seats b = seated("b");

  @Test
  void aMessageThatWasLongOnItsWayEndsNoRunAndHidesNoLaterLoss() {
    assertThat(actsOnBWithItsClockAt(nowMs)).isTrue();
    long sentMs = nowMs;
    nowMs += 60_000;
    a.hear("b", b.vector(), sentMs, sentMs);

    assertThat(a.mayActOn("b", b.vector())).isTrue();
    assertThat(actsOnBWithItsClockAt(nowMs - 1_000)).isFalse();
  }

  @Test
  void driftASlewedClockOrAShortStopEndsNoRun() {
    long lostMs = 0;
    for (; lostMs < 10_000; lostMs += 20) {
      nowMs += 200;
      assertThat(actsOnBWithItsClockAt(nowMs - lostMs)).isTrue();
    }
    nowMs += 3_600_000;
    assertThat(actsOnBWithItsClockAt(nowMs - lostMs - 3_000)).isTrue();
    assertThat(actsOnBWithItsClockAt(nowMs - lostMs - 3_000 - ClockOffset.TOLERANCE_MS)).isTrue();
  }

  @Test
  void aRunThatLostTimeStaysEndedAndTheNextCounts() {
    actsOnBWithItsClockAt(nowMs);
    assertThat(actsOnBWithItsClockAt(nowMs - ClockOffset.TOLERANCE_MS - 1)).isFalse();
    assertThat(actsOnBWithItsClockAt(nowMs)).isFalse();

    b.learn(a.table());
    assertThat(b.isUnseated()).isTrue();
    b.claim("b:1", random);
    assertThat(actsOnBWithItsClockAt(0)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "L-3701: one node that has gained time ends the runs of all its peers",
      withExceptions = AssertionError.class)
  void aNodeThatSeesEveryPeerLoseTimeAlikeUnseatsNone() {
    Seats c = seated("c");
    for (long gainedMs : new long[] {0, 1_000}) {
      a.hear("b", b.vector(), nowMs - gainedMs, nowMs);
      a.hear("c", c.vector(), nowMs - gainedMs, nowMs);
      b.hear("c", c.vector(), nowMs, nowMs);
      c.hear("b", b.vector(), nowMs, nowMs);
      nowMs += 200;
    }

    b.learn(a.table());
    assertThat(b.isUnseated()).as("whether b is unseated").isFalse();
  }

  @Test
  void noNumberOfRestartsOutranksALaterDisk() {
    Seats successor = seated("b");
    successor.onAnotherDisk();
    successor.claim("new:1", random);
    a.learn(successor.table());
    for (int i = 0; i < 100; i++) {
      b.claim("old:1", random);
    }
    a.learn(b.table());

    assertThat(actsOnBWithItsClockAt(nowMs)).isFalse();
    assertThat(a.table().locations())
        .containsEntry("b", new SeatTable.Location(successor.run(), "new:1"));
    b.learn(a.table());
    assertThat(b.table().condition()).isEqualTo(DiskCondition.DISPLACED);
  }

  @Test
  void aCopyOfAnotherSeatsDiskSpeaksForNothingThatThisSeatSaved() {
    b.replace(a.table(), Map.of());
    assertThat(b.table().condition()).isEqualTo(DiskCondition.DISPLACED);
  }

  private boolean actsOnBWithItsClockAt(long sentMs) {
    a.hear("b", b.vector(), sentMs, nowMs);
    return a.mayActOn("b", b.vector());
  }

  private Seats seated(String name) {
    Seats seats = new Seats(name, Clock.of(() -> nowMs));
    seats.replace(SeatTable.first(CLUSTER, name, DiskCondition.WHOLE, Map.of()), Map.of());
    seats.resume(name + ":1");
    return seats;
  }
}
