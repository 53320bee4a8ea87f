package org.highwater.agent.uplink;

import org.highwater.core.plan.Budgets;
import org.highwater.core.time.TimeBudget;

/**
 * The one owner of a switch's uplink: nothing is sent unless it fits the sliding second.
 *
 * <p>It is a window and not a token bucket, so that the close can use at once whatever the last
 * second left. The window is longer and the limit lower than the budget's, which leaves room for
 * jitter between here and the wire, and for the empty packets that acknowledge what comes down.
 */
public final class Pacer {
  /** A mutual TLS handshake with short certificate chains, and then some. */
  static final int HANDSHAKE_BYTES = 4_000;

  /** The window moves in steps of this, which is 1% of it. */
  private static final int SLICE_MS = 10;

  private static final int SLICES = TimeBudget.UPLINK_WINDOW_MS / SLICE_MS;
  private static final int LIMIT = Budgets.UPLINK_BYTES_PER_SECOND - 3_000;

  /** Reports leave this much for status messages, so that a busy switch is never taken for dead. */
  private static final int CONTROL_RESERVE = 5_000;

  /**
   * TLS 1.3 records with AES-GCM, rounded to the safe side, and TCP with timestamps at an MTU of
   * 1,500.
   */
  private static final int TLS_RECORD = 16_000;

  private static final int TLS_OVERHEAD = 38;
  private static final int SEGMENT = 1_448;
  private static final int SEGMENT_OVERHEAD = 52;

  private final int[] slices = new int[SLICES];
  private long slice = Long.MIN_VALUE / 2;
  private int inWindow;
  private int lastTaken;
  private int withheld;
  private long withheldUntilMs;

  /** What a message costs with its length, TLS, TCP and IP. */
  static int wireBytes(int messageBytes) {
    int encrypted = messageBytes + 4 + TLS_OVERHEAD * (1 + messageBytes / TLS_RECORD);
    return encrypted + SEGMENT_OVERHEAD * (1 + encrypted / SEGMENT);
  }

  boolean takeForControl(int wireBytes, long nowMs) {
    return take(wireBytes, LIMIT, nowMs);
  }

  boolean takeForReports(int wireBytes, long nowMs) {
    return take(wireBytes, reportLimit(nowMs), nowMs);
  }

  /** The longest message of reports that could be taken now. */
  int roomForReports(long nowMs) {
    slide(nowMs);
    int room = Math.max(0, reportLimit(nowMs) - inWindow);
    return room - (wireBytes(room) - room);
  }

  private int reportLimit(long nowMs) {
    return LIMIT - CONTROL_RESERVE - withheld(nowMs);
  }

  /** Keeps room for bytes that are stuck in a socket, and may leave at any time until then. */
  void withhold(int wireBytes, long nowMs, long untilMs) {
    withheld = withheld(nowMs) + wireBytes;
    withheldUntilMs = untilMs + SLICES * SLICE_MS;
  }

  private int withheld(long nowMs) {
    return nowMs < withheldUntilMs ? withheld : 0;
  }

  /** Dates the bytes last taken by when they were written, as the thread may have been held up. */
  void written(long nowMs) {
    slices[Math.floorMod(slice, SLICES)] -= lastTaken;
    inWindow -= lastTaken;
    takeAnyway(lastTaken, nowMs);
  }

  /** For bytes that have left already. */
  void takeAnyway(int wireBytes, long nowMs) {
    take(wireBytes, Integer.MAX_VALUE, nowMs);
  }

  private void slide(long nowMs) {
    long now = Math.floorDiv(nowMs, SLICE_MS);
    for (slice = Math.max(slice, now - SLICES); slice < now; ) {
      int at = Math.floorMod(++slice, SLICES);
      inWindow -= slices[at];
      slices[at] = 0;
    }
  }

  private boolean take(int bytes, int limit, long nowMs) {
    lastTaken = 0;
    slide(nowMs);
    if (inWindow + bytes > limit) {
      return false;
    }
    lastTaken = bytes;
    inWindow += bytes;
    slices[Math.floorMod(slice, SLICES)] += bytes;
    return true;
  }
}
