package org.highwater.aggregation.report;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.StatsMessage;

/**
 * Statistics messages that wait for a heartbeat: the latest of each switch, and its latest
 * forecast. However many switches send, a heartbeat stays far below the size at which a peer would
 * hang up.
 */
final class TrafficStatsQueue {
  /** A sixteenth of the largest message. */
  private static final int BYTES_PER_HEARTBEAT = 1 << 20;

  private final Map<Integer, StatsMessage> waiting = new LinkedHashMap<>();
  private long roomBytes;

  void add(StatsMessage stats) {
    if (stats.getClockOnly()) {
      addUnlessWaiting(stats);
    } else {
      waiting.put(key(stats), stats);
    }
  }

  /** For one that is told again, which must not take a newer one's place. */
  void addUnlessWaiting(StatsMessage stats) {
    waiting.putIfAbsent(key(stats), stats);
  }

  private static int key(StatsMessage stats) {
    return stats.getForecast() ? ~stats.getDevice() : stats.getDevice();
  }

  /**
   * @param maxBytes on average; a heartbeat that exceeds it is made up for by the next ones
   */
  void moveTo(PeerHeartbeat.Builder heartbeat, long maxBytes) {
    Iterator<StatsMessage> oldestFirst = waiting.values().iterator();
    roomBytes = Math.min(0, roomBytes) + Math.min(BYTES_PER_HEARTBEAT, maxBytes);
    while (roomBytes > 0 && oldestFirst.hasNext()) {
      StatsMessage stats = oldestFirst.next();
      oldestFirst.remove();
      heartbeat.addStats(stats);
      roomBytes -= stats.getSerializedSize();
    }
  }
}
