package org.highwater.aggregation.early;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * What switches have reported of one key in one epoch. Its <em>credit</em> is the sum of each
 * switch's highest, and proves a notice. Its <em>estimate</em> counts the local thresholds that
 * were crossed. That is unbiased however thinly the key is spread, and decides only whether the key
 * is watched.
 */
final class KeyProgress {

  /** The pace is an exponential average over this time. */
  private static final double PACE_MS = 500;

  final ByteString key;

  /** The credit that its notice needs. */
  final double needed;

  /** By switch: the bits of its credit in the upper half, and its steps in the lower. */
  private final Int2LongMap reports = new Int2LongOpenHashMap(1);

  private double credit;
  private double estimate;
  private double recent;
  private long recentMs;

  KeyProgress(ByteString key, double needed, long nowMs) {
    this.key = key;
    this.needed = needed;
    recentMs = nowMs;
  }

  /** A report that is repeated or overtaken changes nothing. */
  void hear(int device, float total, int steps, double step, long nowMs) {
    long before = reports.get(device);
    float creditBefore = Float.intBitsToFloat((int) (before >>> 32));
    if (total > creditBefore) {
      reports.put(device, (long) Float.floatToIntBits(total) << 32 | steps);
      credit += (double) total - creditBefore;
      double grown = step * Math.max(0, steps - (int) before);
      estimate += grown;
      recent = pacePerMs(nowMs) * PACE_MS + grown;
      recentMs = nowMs;
    }
  }

  double credit() {
    return credit;
  }

  double estimate() {
    return Math.max(estimate, credit);
  }

  int switches() {
    return reports.size();
  }

  double pacePerMs(long nowMs) {
    return recent * Math.exp((recentMs - nowMs) / PACE_MS) / PACE_MS;
  }

  /** Whether it will have its notice's credit within so long, at its present pace. */
  boolean passesWithin(int ms, long nowMs) {
    return estimate() + ms * pacePerMs(nowMs) >= needed;
  }

  /** Once all switches have reported it in small steps, its credit is the better estimate. */
  void trustCredit() {
    estimate = credit;
  }
}
