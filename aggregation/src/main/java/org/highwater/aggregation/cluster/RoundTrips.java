package org.highwater.aggregation.cluster;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.PeerHeartbeat;

/**
 * The distance between every two coordinators: the least round trip that TCP has lately seen, which
 * no queue adds to. Each coordinator tells the others its own once an epoch. A link that is down
 * keeps its last figure.
 */
public final class RoundTrips {
  private final String name;
  private final Map<String, Map<String, Integer>> byMeasurer = new ConcurrentHashMap<>();
  private long toldMs = Long.MIN_VALUE / 2;

  RoundTrips(String name) {
    this.name = name;
  }

  /** In milliseconds, as the first of them has measured it. Safe for any thread. */
  public OptionalInt between(String from, String to) {
    Integer ms = byMeasurer.getOrDefault(from, Map.of()).get(to);
    return ms == null ? OptionalInt.empty() : OptionalInt.of(ms);
  }

  /** Between any two coordinators; 0 if none has been measured. */
  public int longestMs() {
    return byMeasurer.values().stream().flatMap(own -> own.values().stream()).reduce(0, Math::max);
  }

  /** Measures this node's links and adds them, if that is due. */
  void describe(Collection<Peer> peers, long now, PeerHeartbeat.Builder heartbeat) {
    if (now - toldMs >= Epochs.LENGTH_MS) {
      toldMs = now;
      Map<String, Integer> own = new HashMap<>();
      for (Peer peer : peers) {
        String other = peer.member.name();
        between(name, other).ifPresent(ms -> own.put(other, ms));
        peer.leastRoundTripMs().ifPresent(ms -> own.put(other, ms));
      }
      byMeasurer.put(name, Map.copyOf(own));
      heartbeat.putAllRoundTripsMs(own);
    }
  }

  void hear(String peer, PeerHeartbeat heartbeat) {
    if (heartbeat.getRoundTripsMsCount() > 0) {
      byMeasurer.put(peer, Map.copyOf(heartbeat.getRoundTripsMsMap()));
    }
  }
}
