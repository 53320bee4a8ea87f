package org.highwater.traffic.live;

import java.util.SortedMap;
import java.util.TreeMap;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.jspecify.annotations.Nullable;

/**
 * Finds traffic that enters a router by a port which is listed neither at the edge nor in the core.
 * Such a port may be an edge port after a typo, a renumbering or a move into a bundle, so its
 * epochs are incomplete. Its owner guards it.
 */
public final class EdgePorts {
  /** Chosen, not measured: more ports and subinterfaces than one router has. */
  private static final int MAX_PORTS = 65_536;

  /** In sFlow, the device itself. Like 0, it is no port. */
  private static final long NO_INTERFACE = 0x3FFF_FFFF;

  private static final int NAMED_PORTS = 100;

  private record Span(long firstEpoch, long lastEpoch) {
    Span plus(Span other) {
      return new Span(Math.min(firstEpoch, other.firstEpoch), Math.max(lastEpoch, other.lastEpoch));
    }
  }

  private final EdgeInterfaces edges;
  private final SortedMap<Long, Span> unlisted = new TreeMap<>();

  public EdgePorts(EdgeInterfaces edges) {
    this.edges = edges;
  }

  /** Traffic that entered by this port between these times is not counted. */
  public void leftOut(long input, long fromMs, long untilMs) {
    if (input != 0 && input != NO_INTERFACE && edges.omits(input)) {
      // Beyond the limit, the epochs are noted under another unlisted port.
      long port = unlisted.size() < MAX_PORTS ? input : unlisted.firstKey();
      unlisted.merge(port, new Span(Epochs.at(fromMs), Epochs.at(untilMs)), Span::plus);
    }
  }

  /** Names the unlisted ports if any had traffic in this epoch, and forgets earlier epochs. */
  public @Nullable String unmatched(long epoch) {
    unlisted.values().removeIf(span -> span.lastEpoch() < epoch);
    return unlisted.values().stream().noneMatch(span -> span.firstEpoch() <= epoch)
        ? null
        : "traffic enters by %s, which neither list has"
            .formatted(unlisted.keySet().stream().limit(NAMED_PORTS).toList());
  }
}
