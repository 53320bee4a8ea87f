package org.highwater.traffic.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.highwater.core.flow.InputLoss;
import org.highwater.traffic.capture.DropBounds.Counts;
import org.junit.jupiter.api.Test;

/** The counts of real cards, which a virtual one cannot be made to show. */
class DropBoundsTest {
  private static final Counts BEFORE = counts(false, 70, 70, 70, 0);

  private final DropBounds bounds = new DropBounds();

  private static Counts counts(boolean gro, long missed, long discarded, long backlog, long ring) {
    return new Counts(
        new CardState(2, true, 0, 1_500, Set.of(), gro, false, missed, discarded, backlog),
        1,
        1_522,
        ring,
        0);
  }

  private long unseen(long discarded, long backlog, long explainedSinceMs) {
    return bounds
        .beforeRings(BEFORE, counts(false, 70, 70 + discarded, 70 + backlog, 0), explainedSinceMs)
        .dropped()
        .packets();
  }

  @Test
  void whatACardMissesWasNeverMerged() {
    assertThat(bounds.beforeRings(BEFORE, counts(true, 75, 70, 70, 0), 0))
        .isEqualTo(InputLoss.dropped(5, 5 * 9_216));
  }

  @Test
  void aDiscardIsALossUnlessACapturedFrameExplainsIt() {
    assertThat(unseen(3, 0, 0)).isEqualTo(3);
    bounds.sawDiscardable(1_000);
    bounds.sawDiscardable(1_000);
    assertThat(unseen(3, 0, 0)).isEqualTo(1);
    bounds.sawDiscardable(1_000);
    assertThat(unseen(1, 1, 0)).as("a full input queue comes before the capture").isEqualTo(1);
    assertThat(unseen(1, 0, 1_001)).as("an old frame explains none").isEqualTo(1);
    assertThat(unseen(0, 9, 0)).as("another card's").isZero();
  }

  @Test
  void withGroADroppedFrameMayBeAPacketForEachByte() {
    assertThat(bounds.inRings(BEFORE, counts(false, 70, 70, 70, 2)))
        .isEqualTo(InputLoss.dropped(2, 2 * 1_522));
    InputLoss.Amount merged = bounds.inRings(BEFORE, counts(true, 70, 70, 70, 2)).dropped();
    assertThat(merged.packets()).isGreaterThanOrEqualTo(2 * 1_460);
    assertThat(merged.bytes()).isGreaterThanOrEqualTo(2 * 1_460 * 41);
  }

  @Test
  void countersThatBeginAgainAreAGap() {
    assertThat(counts(false, 71, 70, 70, 0).continues(BEFORE)).isTrue();
    assertThat(counts(false, 3, 70, 70, 0).continues(BEFORE)).isFalse();
  }

  @Test
  void anHourOfArpThatWasNeverDiscardedDoesNotExplainADriversDrops() {
    for (long ms = 0; ms < 3_600_000; ms += 500) {
      bounds.sawDiscardable(ms);
      assertThat(unseen(0, 0, ms - 1_000)).isZero();
    }

    assertThat(unseen(5_000, 0, 3_599_000)).isEqualTo(4_998);
  }
}
