package org.highwater.traffic.live;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.jspecify.annotations.Nullable;

/**
 * Checks a router's list of edge interfaces against its exports. Traffic from an unlisted port is
 * left out, which is wrong if that port is a listed one by another number: after a typo, a
 * renumbering, or a move into a bundle. The router rules that out by showing the listed port once
 * the other has appeared, and the operator by stating that the other is the core's. Its owner
 * guards it.
 */
public final class EdgePorts {
  /** Chosen, not measured: more ports and subinterfaces than one router has. They take 5 MB. */
  private static final int MAX_PORTS = 65_536;

  /** In sFlow, the device itself. Like 0, it can be listed but not renumbered. */
  private static final long NO_INTERFACE = 0x3FFF_FFFF;

  private static final int NAMED_PORTS = 8;

  /** From an unlisted port's first traffic to its last. */
  private record Span(long fromMs, long untilMs) {
    Span plus(Span other) {
      return new Span(Math.min(fromMs, other.fromMs), Math.max(untilMs, other.untilMs));
    }
  }

  private final EdgeInterfaces edges;
  private final Map<Long, Long> lastSeenMs = new HashMap<>();
  private final Map<Long, Span> unlisted = new HashMap<>();

  public EdgePorts(EdgeInterfaces edges) {
    this.edges = edges;
    edges.numbers().filter(EdgePorts::isPort).forEach(port -> lastSeenMs.put(port, Long.MIN_VALUE));
  }

  private static boolean isPort(long number) {
    return number != 0 && number != NO_INTERFACE;
  }

  /** The router had this port at this time. */
  public void saw(long port, long timeMs) {
    if (!edges.isAll()) {
      lastSeenMs.computeIfPresent(port, (unused, beforeMs) -> Math.max(beforeMs, timeMs));
    }
  }

  /** Traffic that entered by this port between these times is not counted. */
  public void leftOut(long input, long fromMs, long untilMs) {
    if (isPort(input) && edges.omits(input)) {
      if (unlisted.size() >= MAX_PORTS) {
        // Those still in use appear anew, which can only add to the doubt.
        unlisted.clear();
      }
      unlisted.merge(input, new Span(fromMs, untilMs), Span::plus);
    }
  }

  /** Names the ports that may have been mistaken for each other in this epoch; null if none. */
  public @Nullable String unmatched(long epoch) {
    long allSeenMs = lastSeenMs.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    List<Map.Entry<Long, Span>> doubtful =
        unlisted.entrySet().stream()
            .filter(each -> each.getValue().fromMs() > allSeenMs)
            .filter(each -> Epochs.at(each.getValue().fromMs()) <= epoch)
            .filter(each -> Epochs.at(each.getValue().untilMs()) >= epoch)
            .toList();
    if (doubtful.isEmpty()) {
      return null;
    }
    long newestMs =
        doubtful.stream().mapToLong(each -> each.getValue().fromMs()).max().orElseThrow();
    return "traffic enters by %s, and the listed %s has not been seen since that began"
        .formatted(
            firstFew(doubtful),
            firstFew(
                lastSeenMs.entrySet().stream()
                    .filter(each -> each.getValue() < newestMs)
                    .toList()));
  }

  private static <T> List<Long> firstFew(List<Map.Entry<Long, T>> ports) {
    return ports.stream().map(Map.Entry::getKey).sorted().limit(NAMED_PORTS).toList();
  }
}
