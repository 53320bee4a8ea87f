package org.highwater.traffic.export;

/**
 * Finds changes in how long an sFlow agent's datagrams take to arrive, by the uptime that each
 * states. Samples are stamped by arrival, so such a change moves traffic between epochs.
 */
final class UptimeLag {
  /** Some agents count whole seconds, and some stamp a datagram a second before they send it. */
  private static final int JITTER_MS = 1_500;

  /** Chosen, not measured: an uptime that has never kept time for so long is no clock. */
  private static final int PROVEN_AFTER_MS = 4_000;

  /** Twice the fastest that NTP slews a clock. */
  private static final double DRIFT = 0.001;

  private boolean heard;
  private boolean proven;
  private int lastUptimeMs;
  private long uptimeMs;
  private long lastMs;
  private long steadySinceMs;
  private double leastMs;
  private double mostMs;

  /** Takes a datagram that arrived between these times, and says whether the lag has changed. */
  boolean changed(int statedMs, long afterMs, long nowMs) {
    uptimeMs += statedMs - lastUptimeMs;
    lastUptimeMs = statedMs;
    double driftMs = DRIFT * Math.abs(nowMs - lastMs);
    lastMs = nowMs;
    leastMs = Math.min(leastMs + driftMs, (double) (nowMs - uptimeMs));
    mostMs = Math.max(mostMs - driftMs, (double) (afterMs - uptimeMs));
    if (heard && mostMs - leastMs <= JITTER_MS) {
      proven |= afterMs - steadySinceMs >= PROVEN_AFTER_MS;
      return false;
    }
    heard = true;
    steadySinceMs = nowMs;
    leastMs = (double) (nowMs - uptimeMs);
    mostMs = (double) (afterMs - uptimeMs);
    return proven;
  }
}
