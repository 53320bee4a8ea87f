package org.highwater.traffic.sflow;

/**
 * Finds changes in how long an sFlow agent's datagrams take to arrive, by the uptime that each
 * states. Samples are stamped by arrival, so such a change moves traffic between epochs.
 *
 * <p>Any one datagram's lag is known only to within {@link #JITTER_MS}. But however coarse an
 * uptime is, it took a new value before the first datagram that has that value, and after the burst
 * before the last without it, since pmacct reads its clock only after each burst. The promptest of
 * those moments in each second shows a lasting change much more finely.
 */
public final class UptimeLag {
  /** Some agents count whole seconds, and some stamp a datagram a second before they send it. */
  private static final int JITTER_MS = 1_500;

  /** The error that clocks are allowed. */
  private static final int LASTING_CHANGE_MS = 250;

  /** A lag must last so long, and for two values of the uptime, to be more than a pause. */
  private static final int LASTING_MS = 900;

  /** pmacct's bursts took a millisecond or two. */
  private static final int BURST_MS = 15;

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

  private long burstReadMs;

  // The last datagram's burst began no earlier than this, and so did the one before it.
  private long burstMs;
  private long earlierBurstMs;

  // Of the moments at which the uptime took a new value.
  private double promptestMs;
  private double lastingMs;
  private long windowFromMs;
  private double windowLeastMs;

  /** Takes a datagram that arrived between these times, and says whether the lag has changed. */
  public boolean changed(int statedMs, long afterMs, long nowMs) {
    boolean ticked = heard && statedMs != lastUptimeMs;
    uptimeMs += statedMs - lastUptimeMs;
    lastUptimeMs = statedMs;
    double driftMs = DRIFT * Math.abs(nowMs - lastMs);
    lastMs = nowMs;
    leastMs = Math.min(leastMs + driftMs, (double) (nowMs - uptimeMs));
    mostMs = Math.max(mostMs - driftMs, (double) (afterMs - uptimeMs));
    promptestMs += driftMs;
    lastingMs -= driftMs;
    if (ticked) {
      tick(earlierBurstMs - uptimeMs, nowMs - uptimeMs, nowMs);
    }
    if (Math.abs(nowMs - burstReadMs) > BURST_MS) {
      burstReadMs = nowMs;
      earlierBurstMs = burstMs;
      burstMs = afterMs;
    }
    boolean shifted = proven && lastingMs - promptestMs > LASTING_CHANGE_MS;
    if (heard && mostMs - leastMs <= JITTER_MS && !shifted) {
      proven |= afterMs - steadySinceMs >= PROVEN_AFTER_MS;
      return false;
    }
    heard = true;
    steadySinceMs = nowMs;
    leastMs = (double) (nowMs - uptimeMs);
    mostMs = (double) (afterMs - uptimeMs);
    promptestMs = ticked ? leastMs : Double.POSITIVE_INFINITY;
    lastingMs = Double.NEGATIVE_INFINITY;
    windowLeastMs = Double.POSITIVE_INFINITY;
    windowFromMs = nowMs;
    return proven;
  }

  /** When the last datagram's uptime began, by this host's clock; the largest if not known. */
  public long stampedMs() {
    return proven ? (long) (uptimeMs + promptestMs) : Long.MAX_VALUE;
  }

  /** The lag of the uptime's new value lies between these two. */
  private void tick(long leastLagMs, long mostLagMs, long nowMs) {
    promptestMs = Math.min(promptestMs, (double) mostLagMs);
    boolean first = windowLeastMs == Double.POSITIVE_INFINITY;
    windowLeastMs = Math.min(windowLeastMs, (double) leastLagMs);
    if (first) {
      windowFromMs = nowMs;
    } else if (nowMs - windowFromMs >= LASTING_MS) {
      lastingMs = Math.max(lastingMs, windowLeastMs);
      windowLeastMs = (double) leastLagMs;
      windowFromMs = nowMs;
    }
  }
}
