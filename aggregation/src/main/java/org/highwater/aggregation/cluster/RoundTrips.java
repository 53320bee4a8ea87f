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
  /** The longest is rounded up to this, so that the timers which follow it seldom change. */
  private static final int STEP_MS = 10;

  private final String name;
  private final Map<String, Map<String, Integer>> byMeasurer = new ConcurrentHashMap<>();
  private volatile int longestMs;
  private long toldMs = Long.MIN_VALUE / 2;

  RoundTrips(String name) {
    this.name = name;
  }

  /** In milliseconds, as the first of them has measured it. Safe for any thread. */
  public OptionalInt between(String from, String to) {
    Integer ms = byMeasurer.getOrDefault(from, Map.of()).get(to);
    return ms == null ? OptionalInt.empty() : OptionalInt.of(ms);
  }

  /** The longest between any two members, or 0 if none is known. Safe for any thread. */
  public int longestMs() {
    return longestMs;
  }

  /** Measures this node's links and adds them, if that is due. */
  void describe(Collection<Peer> peers, long now, PeerHeartbeat.Builder heartbeat) {
    if (now - toldMs >= Epochs.LENGTH_MS || peers.stream().anyMatch(this::isNewlyMeasured)) {
      toldMs = now;
      Map<String, Integer> own = new HashMap<>();
      for (Peer peer : peers) {
        String other = peer.member.name();
        between(name, other).ifPresent(ms -> own.put(other, ms));
        peer.leastRoundTripMs().ifPresent(ms -> own.put(other, ms));
      }
      byMeasurer.put(name, Map.copyOf(own));
      heartbeat.putAllRoundTripsMs(own);
      longestMs =
          byMeasurer.entrySet().stream()
              .filter(each -> each.getKey().equals(name) || own.containsKey(each.getKey()))
              .flatMap(each -> each.getValue().values().stream())
              .map(ms -> Math.ceilDiv(ms, STEP_MS) * STEP_MS)
              .reduce(0, Math::max);
    }
  }

  private boolean isNewlyMeasured(Peer peer) {
    return between(name, peer.member.name()).isEmpty() && peer.leastRoundTripMs().isPresent();
  }

  void hear(String peer, PeerHeartbeat heartbeat) {
    if (heartbeat.getRoundTripsMsCount() > 0) {
      byMeasurer.put(peer, Map.copyOf(heartbeat.getRoundTripsMsMap()));
    }
  }
}
