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
 * renumbering, or a move into a bundle. The router rules that out by showing every listed port once
 * that traffic has begun or resumed, and the operator by stating that the other is the core's.
 *
 * <p>A port whose traffic all leaves by listed ports is what the list makes it: a link to the core.
 * It is doubted only if it first appears after a listed port that was in use has fallen silent, so
 * a backup link may be idle beside it. Its owner guards it.
 */
public final class EdgePorts {
  /** The output of traffic whose record has no place for one. */
  public static final long UNKNOWN_OUTPUT = -1;

  /** Chosen, not measured: more ports and subinterfaces than one router has. They take 6 MB. */
  private static final int MAX_PORTS = 65_536;

  /** In sFlow, the device itself. Like 0, it can be listed but not renumbered. */
  private static final long NO_INTERFACE = 0x3FFF_FFFF;

  /** Chosen, not measured: a port and its replacement may both carry traffic for so long. */
  private static final int OVERLAP_MS = 60_000;

  private static final int NAMED_PORTS = 8;
  private static final long NEVER = Long.MIN_VALUE;

  private final class Unlisted {
    long firstMs;

    // Its latest spell of traffic. An idle epoch ends a spell, once that is beyond doubt.
    long fromMs;
    long untilMs;

    boolean reachesEdge;
    boolean bypassesEdge;

    Unlisted(long startMs) {
      firstMs = startMs;
      fromMs = startMs;
      untilMs = startMs;
    }

    /** Whether it may have taken the place of a listed port that was last seen at this time. */
    boolean mayReplace(long seenMs, long nowMs) {
      if (reachesEdge && !bypassesEdge) {
        return seenMs != NEVER && seenMs < overlapEndMs(firstMs, nowMs);
      }
      return seenMs < overlapEndMs(fromMs, nowMs);
    }

    /** Traffic that was there when the exports began has replaced nothing since. */
    long overlapEndMs(long startMs, long nowMs) {
      return startMs <= firstExportMs + Epochs.LENGTH_MS
          ? startMs
          : Math.clamp(Math.min(nowMs, untilMs), startMs, startMs + OVERLAP_MS);
    }
  }

  private final EdgeInterfaces edges;
  private final Map<Long, Long> lastSeenMs = new HashMap<>();
  private final Map<Long, Unlisted> unlisted = new HashMap<>();

  private long firstExportMs = NEVER;

  public EdgePorts(EdgeInterfaces edges) {
    this.edges = edges;
    edges.numbers().filter(EdgePorts::isPort).forEach(port -> lastSeenMs.put(port, NEVER));
  }

  private static boolean isPort(long number) {
    return number != 0 && number != NO_INTERFACE;
  }

  /** Comes before the ports of each datagram, with its arrival. */
  public void heard(long nowMs) {
    firstExportMs = firstExportMs == NEVER ? nowMs : firstExportMs;
  }

  /** The router had this port at this time. */
  public void saw(long port, long timeMs) {
    if (!edges.isAll()) {
      lastSeenMs.computeIfPresent(port, (unused, beforeMs) -> Math.max(beforeMs, timeMs));
    }
  }

  /**
   * Traffic that entered by this port between these times is not counted.
   *
   * @param output 0 if it left by no single port, or {@link #UNKNOWN_OUTPUT}
   */
  public void leftOut(long input, long output, long fromMs, long untilMs) {
    if (!isPort(input) || !edges.omits(input)) {
      return;
    }
    if (unlisted.size() >= MAX_PORTS) {
      // Those still in use appear anew.
      unlisted.clear();
    }
    Unlisted port = unlisted.computeIfAbsent(input, unused -> new Unlisted(fromMs));
    port.reachesEdge |= isPort(output) && edges.contains(output);
    port.bypassesEdge |= isPort(output) && !edges.contains(output);
    if (fromMs > port.untilMs + Epochs.LENGTH_MS) {
      port.fromMs = allSeenSince(port.overlapEndMs(port.fromMs, fromMs)) ? fromMs : port.fromMs;
    } else if (untilMs >= port.fromMs - Epochs.LENGTH_MS || !allSeenSince(fromMs)) {
      // Flows are exported out of order, so any other is of an earlier spell.
      port.fromMs = Math.min(port.fromMs, fromMs);
    }
    port.firstMs = Math.min(port.firstMs, fromMs);
    port.untilMs = Math.max(port.untilMs, untilMs);
  }

  private boolean allSeenSince(long timeMs) {
    return lastSeenMs.values().stream().allMatch(seenMs -> seenMs >= timeMs);
  }

  /** Names the ports that may have been mistaken for each other in this epoch; null if none. */
  public @Nullable String unmatched(long epoch) {
    long closeMs = Epochs.closeMs(epoch);
    long quietestMs = lastSeenMs.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    long quietestInUseMs =
        lastSeenMs.values().stream()
            .filter(seenMs -> seenMs != NEVER)
            .min(Long::compare)
            .orElse(Long.MAX_VALUE);
    List<Map.Entry<Long, Unlisted>> doubtful =
        unlisted.entrySet().stream()
            .filter(each -> Epochs.at(each.getValue().fromMs) <= epoch)
            .filter(each -> Epochs.at(each.getValue().untilMs) >= epoch)
            .filter(
                each ->
                    each.getValue().mayReplace(quietestMs, closeMs)
                        || each.getValue().mayReplace(quietestInUseMs, closeMs))
            .sorted(Map.Entry.comparingByKey())
            .limit(NAMED_PORTS)
            .toList();
    if (doubtful.isEmpty()) {
      return null;
    }
    List<Long> silent =
        lastSeenMs.entrySet().stream()
            .filter(
                listed ->
                    doubtful.stream()
                        .anyMatch(each -> each.getValue().mayReplace(listed.getValue(), closeMs)))
            .map(Map.Entry::getKey)
            .sorted()
            .limit(NAMED_PORTS)
            .toList();
    return "traffic enters by %s, and the listed %s has not been seen since that began"
        .formatted(doubtful.stream().map(Map.Entry::getKey).toList(), silent);
  }
}
