package org.highwater.aggregation.report;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.highwater.wire.message.Census;
import org.highwater.wire.message.PeerHeartbeat;

/**
 * Censuses that wait for a heartbeat: the latest of each switch, and its latest forecast. However
 * many switches send, a heartbeat stays far below the size at which a peer would hang up.
 */
final class TrafficStatsQueue {
  private static final int BYTES_PER_HEARTBEAT = 1 << 20;

  private final Map<Integer, Census> waiting = new LinkedHashMap<>();

  void add(Census census) {
    waiting.put(key(census), census);
  }

  /** For one that is told again, which must not take a newer one's place. */
  void addUnlessWaiting(Census census) {
    waiting.putIfAbsent(key(census), census);
  }

  private static int key(Census census) {
    return census.getForecast() ? ~census.getDevice() : census.getDevice();
  }

  void moveTo(PeerHeartbeat.Builder heartbeat) {
    Iterator<Census> oldestFirst = waiting.values().iterator();
    for (int bytes = 0; bytes < BYTES_PER_HEARTBEAT && oldestFirst.hasNext(); ) {
      Census census = oldestFirst.next();
      oldestFirst.remove();
      heartbeat.addCensus(census);
      bytes += census.getSerializedSize();
    }
  }
}
