package org.highwater.lab.bench.drive;

import org.highwater.core.time.Epochs;

/** Waiting for moments of the wall clock, which is what epochs follow. */
public final class WallClock {
  private WallClock() {}

  public static long epoch() {
    return Epochs.at(System.currentTimeMillis());
  }

  public static void until(long unixMs) throws InterruptedException {
    for (long left; (left = unixMs - System.currentTimeMillis()) > 0; ) {
      Thread.sleep(left);
    }
  }

  public static void epochs(int count) throws InterruptedException {
    until(Epochs.closeMs(epoch() + count - 1));
  }
}
