package org.highwater.traffic.live;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.jspecify.annotations.Nullable;

/**
 * Checks a router's list of edge interfaces against its exports. Traffic from an unlisted port is
 * left out, which is wrong if that port is at the edge: after a typo, a renumbering, or a move into
 * a bundle.
 *
 * <p>If the operator lists the core's ports too, any port in neither list is doubted. Otherwise the
 * router must show that every listed port still exists after that traffic, and none may have fallen
 * silent as it began. Its owner guards it.
 */
public final class EdgePorts {
  /** Chosen, not measured: more ports and subinterfaces than one router has. They take 6 MB. */
  private static final int MAX_PORTS = 65_536;

  /** In sFlow, the device itself. Like 0, it can be listed but not renumbered. */
  private static final long NO_INTERFACE = 0x3FFF_FFFF;

  private static final int NAMED_PORTS = 8;
  private static final int LISTED_PORTS = 100;

  /** Chosen, not measured: a port that had flows in so many epochs seldom lacks any by chance. */
  private static final int STEADY_EPOCHS = 4;

  private static final long NEVER = Long.MIN_VALUE;

  private static final class Span {
    long fromMs = Long.MAX_VALUE;
    long untilMs = NEVER;

    /** A listed port whose steady traffic stopped as this one's began; or 0. */
    long replaced;

    boolean decided;
  }

  /** The last 64 epochs in which flows entered by a port. */
  private static final class Inputs {
    long lastEpoch;

    /** The lowest bit is for that epoch. */
    long bits;

    void add(long epoch) {
      if (epoch > lastEpoch) {
        bits = epoch - lastEpoch < Long.SIZE ? bits << (epoch - lastEpoch) : 0;
        lastEpoch = epoch;
      }
      bits |= bit(epoch);
    }

    long bit(long epoch) {
      return epoch <= lastEpoch && lastEpoch - epoch < Long.SIZE ? 1L << (lastEpoch - epoch) : 0;
    }

    boolean stoppedIn(long epoch) {
      return (bits & bit(epoch + 1)) == 0
          && LongStream.range(epoch - STEADY_EPOCHS, epoch)
              .allMatch(each -> (bits & bit(each)) != 0);
    }
  }

  private final EdgeInterfaces edges;
  private final SortedMap<Long, Long> lastSeenMs = new TreeMap<>();
  private final SortedMap<Long, Inputs> inputs = new TreeMap<>();
  private final SortedMap<Long, Span> unlisted = new TreeMap<>();

  public EdgePorts(EdgeInterfaces edges) {
    this.edges = edges;
    edges.numbers().filter(EdgePorts::isPort).forEach(port -> lastSeenMs.put(port, NEVER));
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

  /** A flow entered by this port between these times. */
  public void entered(long port, long fromMs, long untilMs) {
    saw(port, untilMs);
    if (lastSeenMs.containsKey(port)) {
      Inputs epochs = inputs.computeIfAbsent(port, unused -> new Inputs());
      for (long epoch = Epochs.at(fromMs); epoch <= Epochs.at(untilMs); epoch++) {
        epochs.add(epoch);
      }
    }
  }

  /** Traffic that entered by this port between these times is not counted. */
  public void leftOut(long input, long fromMs, long untilMs) {
    if (!isPort(input) || !edges.omits(input)) {
      return;
    }
    if (unlisted.size() >= MAX_PORTS) {
      // Those still in use appear anew.
      unlisted.clear();
    }
    Span span = unlisted.computeIfAbsent(input, unused -> new Span());
    span.fromMs = Math.min(span.fromMs, fromMs);
    span.untilMs = Math.max(span.untilMs, untilMs);
  }

  /** Names the ports whose traffic may wrongly be left out of this epoch; null if none. */
  public @Nullable String unmatched(long epoch) {
    SortedMap<Long, Span> carrying = new TreeMap<>(unlisted);
    carrying
        .values()
        .removeIf(span -> Epochs.at(span.fromMs) > epoch || Epochs.at(span.untilMs) < epoch);
    if (carrying.isEmpty()) {
      return null;
    }
    List<Long> named = carrying.keySet().stream().limit(NAMED_PORTS).toList();
    if (edges.listsCore()) {
      return "traffic enters by %s, which neither list has (if that is the core, add it to core_interfaces)"
          .formatted(named);
    }
    carrying.values().forEach(span -> findReplaced(span, epoch));
    Set<Long> replaced =
        carrying.values().stream().map(span -> span.replaced).collect(Collectors.toSet());
    long neededMs =
        Math.min(
            Epochs.closeMs(epoch),
            carrying.values().stream().mapToLong(span -> span.untilMs).max().orElseThrow());
    List<Long> silent =
        lastSeenMs.entrySet().stream()
            .filter(port -> port.getValue() < neededMs || replaced.contains(port.getKey()))
            .map(Map.Entry::getKey)
            .limit(NAMED_PORTS)
            .toList();
    return silent.isEmpty()
        ? null
        : "traffic enters by %s, and the listed %s has not been seen since (if that is the core, add 'core_interfaces: %s')"
            .formatted(named, silent, unlisted.keySet().stream().limit(LISTED_PORTS).toList());
  }

  /** It is decided for good once the epoch after the span's first is final. */
  private void findReplaced(Span span, long epoch) {
    long first = Epochs.at(span.fromMs);
    if (!span.decided) {
      span.decided = epoch > first + 1;
      span.replaced =
          inputs.entrySet().stream()
              .filter(port -> port.getValue().stoppedIn(first))
              .map(Map.Entry::getKey)
              .findFirst()
              .orElse(0L);
    }
  }
}
