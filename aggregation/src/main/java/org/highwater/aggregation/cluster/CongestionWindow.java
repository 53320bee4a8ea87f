package org.highwater.aggregation.cluster;

import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.Messages;

/**
 * How many bytes of spare copies may be unacknowledged on one link. It shrinks as soon as the
 * heartbeats' round trip rises, as LEDBAT does (RFC 6817), so spare copies use only the capacity
 * that reports, merges and the log leave free. With a fixed window they filled the links' queues,
 * and healthy coordinators took each other for faulty: see journal/store-then-ask.md.
 */
final class CongestionWindow {
  private static final long MIN_BYTES = 2L * Messages.MAX_UPSTREAM_BYTES;

  /** About a minute of heartbeats, which is LEDBAT's period for its base delay. */
  private static final int BASE_SAMPLES = 60_000 / TimeBudget.HEARTBEAT_MS;

  private long bytes = MIN_BYTES;
  private long shortestRoundTripMs = Long.MAX_VALUE;
  private long shortestLatelyMs = Long.MAX_VALUE;
  private int samples;
  private boolean limiting;

  /** Takes one heartbeat's round trip. */
  void onRoundTrip(long roundTripMs) {
    shortestLatelyMs = Math.min(shortestLatelyMs, roundTripMs);
    shortestRoundTripMs = Math.min(shortestRoundTripMs, roundTripMs);
    if (++samples == BASE_SAMPLES) {
      // Otherwise a path that has become longer would be taken for a full one for good.
      shortestRoundTripMs = shortestLatelyMs;
      shortestLatelyMs = Long.MAX_VALUE;
      samples = 0;
    }
    if (roundTripMs - shortestRoundTripMs > TimeBudget.HEARTBEAT_MS) {
      bytes = Math.max(MIN_BYTES, bytes * 3 / 4);
    } else if (limiting) {
      bytes += bytes / 2;
    } else {
      // A window that is not used says nothing of the link any more (RFC 7661).
      bytes = Math.max(MIN_BYTES, bytes - bytes / 16);
    }
    limiting = false;
  }

  /**
   * Whether an acknowledgement that has been awaited for so long is overdue. The smallest window is
   * seconds of a narrow link, and a full link may lose the heartbeats that would name a rate, so
   * the sender must stop by itself.
   */
  boolean isOverdue(long lagMs) {
    return lagMs - 3L * TimeBudget.HEARTBEAT_MS > shortestRoundTripMs;
  }

  /**
   * @param maxBytes what the configured link rate allows
   */
  boolean hasRoom(long inFlightBytes, long maxBytes) {
    bytes = Math.min(bytes, Math.max(MIN_BYTES, maxBytes));
    limiting |= inFlightBytes >= bytes;
    return inFlightBytes < bytes;
  }
}
