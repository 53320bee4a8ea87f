package org.highwater.traffic.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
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
        new CardState(
            2,
            true,
            0,
            1_500,
            Set.of(),
            gro,
            false,
            0,
            missed,
            discarded,
            backlog,
            CardState.NO_UNCOUNTED_XDP,
            true),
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
  void anHourOfLldpThatWasNeverDiscardedDoesNotExplainADriversDrops() {
    for (long ms = 0; ms < 3_600_000; ms += 500) {
      bounds.sawDiscardable(ms);
      assertThat(unseen(0, 0, ms - 1_000)).isZero();
    }

    assertThat(unseen(5_000, 0, 3_599_000)).isEqualTo(4_998);
  }

  /** Linux adds what a driver drops and what nothing on the host wants to one count. */
  private static Counts afterDrops(int byTheDriver, int unwanted) {
    return counts(false, 70, 70 + byTheDriver + unwanted, 70, 0);
  }

  private InputLoss lossBesideAFrameOf(int etherType, Counts after) {
    Frame frame = new Frame();
    ByteBuffer.wrap(frame.bytes).putShort(Frame.ETHERNET_BYTES - 2, (short) etherType);
    if (frame.isDiscardable()) {
      bounds.sawDiscardable(1_000);
    }
    return bounds.beforeRings(BEFORE, after, 0);
  }

  /**
   * A limit of docs/reference/input-limits.md. An LLDP frame is captured. Either a daemon takes it
   * and the driver drops a packet, or there is no daemon and no drop.
   */
  @Test
  void aDriversDropBesideAFrameThatWasWantedLooksLikeThatFramesDiscard() {
    Counts faulty = afterDrops(1, 0);
    Counts healthy = afterDrops(0, 1);

    assertThat(faulty).isEqualTo(healthy);
    assertThat(lossBesideAFrameOf(0x88cc, healthy)).isEqualTo(InputLoss.NONE);
  }

  @Test
  void arpIsAlwaysWantedAndSoExplainsNoDrop() {
    assertThat(lossBesideAFrameOf(0x0806, afterDrops(1, 0))).isEqualTo(InputLoss.dropped(1, 1_522));
  }

  /** A card with an XDP program, which counts as received only what that program passes. */
  private static Counts afterXdp(int entered, int dropped) {
    return new Counts(
        new CardState(
            2, true, 0, 1_500, Set.of(), false, false, 0, 0, 0, 0, entered - dropped, true),
        1,
        1_522,
        0,
        0);
  }

  private static Counts withOwnProgram(int received, int ringDrops) {
    return new Counts(
        new CardState(
            2,
            true,
            0,
            1_500,
            Set.of(),
            true,
            false,
            received,
            0,
            0,
            0,
            CardState.NO_UNCOUNTED_XDP,
            true),
        1,
        0,
        ringDrops,
        0,
        true);
  }

  @Test
  void aFrameThatTheCapturesOwnProgramDropsIsOnePacketEvenWithGro() {
    bounds.sawPastXdp(1_000, 93);

    assertThat(bounds.inRings(withOwnProgram(0, 0), withOwnProgram(100, 7)))
        .isEqualTo(InputLoss.dropped(7, 7 * 1_522));
    assertThat(bounds.beforeRings(withOwnProgram(0, 0), withOwnProgram(100, 7), 0))
        .isEqualTo(InputLoss.NONE);
  }

  @Test
  void aFrameThatWasKeptFromTheCapturesOwnProgramMayHaveBeenMerged() {
    bounds.sawPastXdp(1_000, 99);

    assertThat(bounds.beforeRings(withOwnProgram(0, 0), withOwnProgram(100, 0), 0))
        .isEqualTo(DropBounds.merged(1, 65_536 + Frame.SNAPSHOT_BYTES));
  }

  /** A limit of docs/reference/input-limits.md. */
  @Test
  void whatXdpDropsBeforeTheCardCountsItLooksLikeLessTraffic() {
    Counts healthy = afterXdp(100, 0);
    bounds.sawPastXdp(1_000, 100);

    assertThat(afterXdp(150, 50)).isEqualTo(healthy);
    assertThat(bounds.beforeRings(afterXdp(0, 0), healthy, 0)).isEqualTo(InputLoss.NONE);
  }
}
