package org.highwater.agent.count.pair;

import java.util.Arrays;
import org.highwater.core.time.Epochs;

/**
 * What each distinct count would have sent in this epoch at its planned level, and how fast. Its
 * rate is the lower of its last two windows', so a single burst is not taken to go on until the
 * close.
 */
final class PairDemand {
  private final float[] bytes;
  private final float[] words;
  private final float[] windowBytes;
  private final float[] lastWindowRate;
  private final float[] bytesPerMs;
  private int windowStartMs;
  private int windows;

  PairDemand(int slots) {
    bytes = new float[slots];
    words = new float[slots];
    windowBytes = new float[slots];
    lastWindowRate = new float[slots];
    bytesPerMs = new float[slots];
  }

  int slots() {
    return bytes.length;
  }

  void add(int slot, double moreBytes, double moreWords) {
    bytes[slot] += (float) moreBytes;
    words[slot] += (float) moreWords;
    windowBytes[slot] += (float) moreBytes;
  }

  /**
   * Ends the window if it is long enough. Call it just after a pack, which then lies in it whole.
   */
  void advanceTo(int elapsedMs) {
    int lengthMs = elapsedMs - windowStartMs;
    if (lengthMs >= Epochs.MIN_FORECAST_MS) {
      for (int slot = 0; slot < bytes.length; slot++) {
        float rate = windowBytes[slot] / lengthMs;
        bytesPerMs[slot] = Math.min(rate, lastWindowRate[slot]);
        lastWindowRate[slot] = rate;
      }
      Arrays.fill(windowBytes, 0);
      windowStartMs = elapsedMs;
      windows++;
    }
  }

  /** Until then every rate is 0. */
  boolean hasRates() {
    return windows >= 2;
  }

  double bytes(int slot) {
    return bytes[slot];
  }

  double bytesPerMs(int slot) {
    return bytesPerMs[slot];
  }

  /** What the open window and the last have brought beyond twice the rate. */
  double burstBytes(int slot, int elapsedMs) {
    double recent = windowBytes[slot] + lastWindowRate[slot] * Epochs.MIN_FORECAST_MS;
    int recentMs = elapsedMs - windowStartMs + Epochs.MIN_FORECAST_MS;
    return Math.max(0, recent - 2 * bytesPerMs[slot] * recentMs);
  }

  double wordsPerByte(int slot) {
    return words[slot] / Math.max(1, bytes[slot]);
  }
}
