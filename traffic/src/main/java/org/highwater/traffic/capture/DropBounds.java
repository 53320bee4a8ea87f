package org.highwater.traffic.capture;

import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.traffic.live.CaptureLosses;

/**
 * Turns one card's counts of dropped frames into upper bounds on the packets and bytes of the wire.
 * Linux counts a merged frame once. So where frames may be merged, a dropped one is taken for the
 * worst that it can have been: a packet for each byte, each with the longest headers.
 */
final class DropBounds {
  /** The longest frame that GRO or GSO makes without BIG TCP, and with it. */
  private static final int MERGED_BYTES = 65_536 + Frame.SNAPSHOT_BYTES;

  private static final int BIG_TCP_BYTES = 8 * 65_536;

  /**
   * The counts so far, at one look.
   *
   * @param openings how often its rings have been made
   * @param shortDrops of the rings for frames of up to {@code shortBytes}
   * @param longDrops of the ring for longer ones
   * @param byXdp whether the rings are an {@link XdpTap}'s, whose frames are all short and unmerged
   */
  record Counts(
      CardState card,
      int openings,
      int shortBytes,
      long shortDrops,
      long longDrops,
      boolean byXdp) {
    Counts(CardState card, int openings, int shortBytes, long shortDrops, long longDrops) {
      this(card, openings, shortBytes, shortDrops, longDrops, false);
    }

    /** Whether the same rings have captured ever since the earlier look. */
    boolean continues(Counts earlier) {
      return openings == earlier.openings && card.continues(earlier.card);
    }
  }

  private boolean sawShortMerged;
  private int longestBytes;

  /** Captured frames that Linux may have discarded afterwards, and that explain no discard yet. */
  private final RecentFrames discardable = new RecentFrames();

  private final RecentFrames pastXdp = new RecentFrames();

  void sawMerged(int wireBytes, int shortBytes) {
    sawShortMerged |= wireBytes <= shortBytes;
    longestBytes = Math.max(longestBytes, wireBytes);
  }

  /** Notes a frame that Linux discards if nothing here wants it. */
  void sawDiscardable(long timeMs) {
    sawDiscardable(timeMs, 1);
  }

  void sawDiscardable(long timeMs, long frames) {
    discardable.add(timeMs, frames);
  }

  /** Notes captured packets, while an XDP program runs whose verdicts are not counted. */
  void sawPastXdp(long timeMs, long packets) {
    pastXdp.add(timeMs, packets);
  }

  /** What the card received, and an XDP program did not pass on, or the capture's own never saw. */
  private long takenByXdp(Counts before, Counts after, long explainedSinceMs) {
    if (!after.byXdp && (!before.card.hasUncountedXdp() || !after.card.hasUncountedXdp())) {
      return 0;
    }
    long received =
        after.byXdp
            ? after.card.received() - before.card.received()
            : after.card.offeredToXdp() - before.card.offeredToXdp();
    long ringDrops = after.shortDrops + after.longDrops - before.shortDrops - before.longDrops;
    return pastXdp.unexplained(
        Math.max(0, received - ringDrops), explainedSinceMs - CaptureLosses.CARD_LAG_MS);
  }

  /** What the rings had no room for between two looks. */
  InputLoss inRings(Counts before, Counts after) {
    return shortFrames(after.shortDrops - before.shortDrops, before, after)
        .plus(longFrames(after.longDrops - before.longDrops));
  }

  /**
   * What never reached the rings between two looks. Every frame until the second must have been
   * noted.
   *
   * @param explainedSinceMs a frame that was captured before this explains no discard any more
   */
  InputLoss beforeRings(Counts before, Counts after, long explainedSinceMs) {

    long discarded = after.card.discarded() - before.card.discarded();
    long inBacklog =
        Math.clamp(after.card.backlogDrops() - before.card.backlogDrops(), 0, discarded);
    long unseen = inBacklog + discardable.unexplained(discarded - inBacklog, explainedSinceMs);

    // A driver that keeps frames from the capture's own program may do so because they are merged.
    long taken = takenByXdp(before, after, explainedSinceMs);
    long missed = after.card.missed() - before.card.missed() + (after.byXdp ? 0 : taken);
    int packetBytes = Math.max(after.card.mtu(), InputSampling.JUMBO_PACKET_BYTES);
    return InputLoss.dropped(missed, missed * packetBytes)
        .plus(longFrames(after.byXdp ? taken : 0))
        .plus(
            longestBytes > after.shortBytes && !after.byXdp
                ? longFrames(unseen)
                : shortFrames(unseen, before, after));
  }

  private InputLoss shortFrames(long frames, Counts before, Counts after) {
    if (after.byXdp) {
      int mtu = Math.max(before.card.mtu(), after.card.mtu());
      return InputLoss.dropped(frames, frames * (mtu + Card.LINK_HEADER_BYTES));
    }
    return sawShortMerged || before.card.gro() || after.card.gro()
        ? merged(frames, after.shortBytes)
        : InputLoss.dropped(frames, frames * after.shortBytes);
  }

  private InputLoss longFrames(long frames) {
    return merged(frames, longestBytes > MERGED_BYTES ? BIG_TCP_BYTES : MERGED_BYTES);
  }

  /** The most that so many merged frames of up to this length can have been. */
  static InputLoss merged(long frames, int frameBytes) {
    return InputLoss.dropped(frames * frameBytes, frames * frameBytes * Frame.SNAPSHOT_BYTES);
  }
}
