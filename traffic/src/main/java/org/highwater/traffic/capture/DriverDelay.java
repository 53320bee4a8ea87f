package org.highwater.traffic.capture;

import org.highwater.traffic.live.CaptureLosses;

/**
 * Tells how old a card's counts are. A driver that reads them by a timer counts drops late, and
 * shows that beforehand: its count of received frames stands still while frames are captured. But
 * one may count frames at once and only its drops late, so a driver that is not known to read them
 * on request is given the longest timer.
 */
final class DriverDelay {
  /** A count that stands still for longer does not include the captured frames at all. */
  private static final int LONGEST_MS = CaptureLosses.CARD_LAG_MS + CaptureLosses.UNCOUNTED_MS;

  private long lastFrameMs = Long.MIN_VALUE;
  private long received;
  private long lastLookMs;
  private long changedMs;
  private long countedMs;

  void sawFrame(long timeMs) {
    lastFrameMs = timeMs;
  }

  /**
   * Takes a count that was read between these times, once every frame before them has been seen.
   *
   * @return the time before which the driver has counted all drops
   */
  long countedUntilMs(
      long receivedFrames, boolean countsDropsOnRequest, long fromMs, long untilMs) {
    if (receivedFrames != received) {
      countedMs = lastLookMs;
      changedMs = untilMs;
    } else if (lastFrameMs <= changedMs) {
      countedMs = fromMs;
    }
    received = receivedFrames;
    lastLookMs = fromMs;
    long shownMs = fromMs - countedMs > LONGEST_MS ? fromMs : countedMs;
    return countsDropsOnRequest ? shownMs : Math.min(shownMs, fromMs - CaptureLosses.CARD_LAG_MS);
  }
}
