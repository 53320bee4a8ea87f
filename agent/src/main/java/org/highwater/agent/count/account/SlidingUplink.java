package org.highwater.agent.count.account;

import java.util.Arrays;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.TimeBudget;

/**
 * Works out when an epoch's reports would leave through the pacer's sliding window, on a link that
 * never failed. After an idle second a whole close leaves at once, and after a busy one it waits.
 */
final class SlidingUplink {
  private static final int SLICE_MS = 100;
  private static final int SLICES = Math.ceilDiv(TimeBudget.UPLINK_WINDOW_MS, SLICE_MS);

  /** The bytes that left in each slice of the window. */
  private final int[] sent = new int[SLICES];

  private int slice;
  private int inWindow;
  private long waiting;

  void open() {
    Arrays.fill(sent, 0);
    slice = 0;
    inWindow = 0;
    waiting = 0;
  }

  void advanceTo(int elapsedMs) {
    while (slice < elapsedMs / SLICE_MS) {
      inWindow -= sent[++slice % SLICES];
      sent[slice % SLICES] = 0;
      add(0);
    }
  }

  void add(int bytes) {
    waiting += bytes;
    int leaving = (int) Math.min(waiting, Budgets.CLOSING_BYTES - inWindow);
    sent[slice % SLICES] += leaving;
    inWindow += leaving;
    waiting -= leaving;
  }

  /** Bytes that could be added now and be gone within this time, which is less than a window. */
  long roomWithin(int ms) {
    long room = Budgets.CLOSING_BYTES - inWindow - waiting;
    for (int ahead = 1; ahead <= ms / SLICE_MS; ahead++) {
      room += sent[(slice + ahead) % SLICES];
    }
    return room;
  }
}
