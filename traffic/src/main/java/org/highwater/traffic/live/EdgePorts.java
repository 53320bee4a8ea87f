package org.highwater.traffic.live;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.jspecify.annotations.Nullable;

/**
 * Checks a router's list of edge interfaces against its exports. Traffic from an unlisted port is
 * left out, which is wrong if that port is at the edge: after a typo, a renumbering, or a move into
 * a bundle.
 *
 * <p>If the operator lists the core's ports too, any port in neither list is doubted. Otherwise the
 * router must show every listed port once an unlisted one's traffic has begun or resumed, and again
 * any listed port whose traffic turns up there. Its owner guards it.
 */
public final class EdgePorts {
  /** Chosen, not measured: more ports and subinterfaces than one router has. They take 6 MB. */
  private static final int MAX_PORTS = 65_536;

  /** In sFlow, the device itself. Like 0, it can be listed but not renumbered. */
  private static final long NO_INTERFACE = 0x3FFF_FFFF;

  /** Chosen, not measured: a port and its replacement may both carry traffic for so long. */
  private static final int OVERLAP_MS = 60_000;

  /** Chosen, not measured. They take 64 kB. */
  private static final int RECENT_PAIRS = 4_096;

  private static final int NAMED_PORTS = 8;
  private static final int LISTED_PORTS = 100;
  private static final long NEVER = Long.MIN_VALUE;

  /** Traffic between addresses that a listed port used to carry, and an unlisted one carries. */
  private record Move(long listed, long unlisted) {}

  /** The latest spell of some traffic. An idle epoch ends a spell, once that is beyond doubt. */
  private final class Spell {
    long fromMs;
    long untilMs;

    Spell(long startMs) {
      fromMs = startMs;
      untilMs = startMs;
    }

    void add(long startMs, long endMs) {
      if (startMs > untilMs + Epochs.LENGTH_MS) {
        fromMs = isBeyondDoubt(overlapEndMs(startMs)) ? startMs : fromMs;
      } else if (endMs >= fromMs - Epochs.LENGTH_MS || !isBeyondDoubt(startMs)) {
        // Flows are exported out of order, so any other is of an earlier spell.
        fromMs = Math.min(fromMs, startMs);
      }
      untilMs = Math.max(untilMs, endMs);
    }

    boolean touches(long epoch) {
      return Epochs.at(fromMs) <= epoch && Epochs.at(untilMs) >= epoch;
    }

    /**
     * It may have taken the place of a listed port that was last seen before this. Traffic that was
     * there when the exports began has replaced nothing since.
     */
    long overlapEndMs(long nowMs) {
      return fromMs <= firstExportMs + Epochs.LENGTH_MS
          ? fromMs
          : Math.clamp(Math.min(nowMs, untilMs), fromMs, fromMs + OVERLAP_MS);
    }
  }

  private final EdgeInterfaces edges;
  private final Map<Long, Long> lastSeenMs = new HashMap<>();
  private final Map<Long, Spell> unlisted = new HashMap<>();
  private final Map<Move, Spell> moves = new HashMap<>();

  // Hashes of the pairs of addresses that lately entered by listed ports, and those ports.
  private final long[] pairs;
  private final long[] portsOfPairs;

  private long firstExportMs = NEVER;

  public EdgePorts(EdgeInterfaces edges) {
    this.edges = edges;
    edges.numbers().filter(EdgePorts::isPort).forEach(port -> lastSeenMs.put(port, NEVER));
    pairs = new long[edges.isAll() || edges.listsCore() ? 0 : RECENT_PAIRS];
    portsOfPairs = new long[pairs.length];
  }

  private static boolean isPort(long number) {
    return number != 0 && number != NO_INTERFACE;
  }

  private static long pairOf(RecordBatch one) {
    long source = Hashing.chain(Hashing.chain(0, one.srcHigh[0]), one.srcLow[0]);
    return Hashing.chain(Hashing.chain(source, one.dstHigh[0]), one.dstLow[0]);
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

  /** This record entered by a listed port, up to this time. */
  public void entered(RecordBatch one, long untilMs) {
    long input = Integer.toUnsignedLong(one.inIf[0]);
    saw(input, untilMs);
    if (pairs.length > 0) {
      long pair = pairOf(one);
      int slot = Math.floorMod(pair, pairs.length);
      pairs[slot] = pair;
      portsOfPairs[slot] = input;
    }
  }

  /** This record, which flowed between these times, is not counted. */
  public void leftOut(RecordBatch one, long fromMs, long untilMs) {
    long input = Integer.toUnsignedLong(one.inIf[0]);
    leftOut(input, fromMs, untilMs);
    if (pairs.length > 0 && unlisted.containsKey(input)) {
      long pair = pairOf(one);
      int slot = Math.floorMod(pair, pairs.length);
      if (pairs[slot] == pair && lastSeenMs.containsKey(portsOfPairs[slot])) {
        moves
            .computeIfAbsent(new Move(portsOfPairs[slot], input), unused -> new Spell(fromMs))
            .add(fromMs, untilMs);
      }
    }
  }

  /** Traffic that entered by this port between these times is not counted. */
  public void leftOut(long input, long fromMs, long untilMs) {
    if (!isPort(input) || !edges.omits(input)) {
      return;
    }
    if (unlisted.size() + moves.size() >= MAX_PORTS) {
      // Those still in use appear anew.
      unlisted.clear();
      moves.clear();
    }
    unlisted.computeIfAbsent(input, unused -> new Spell(fromMs)).add(fromMs, untilMs);
  }

  /** Whether an unlisted port's traffic up to this time is known not to be the edge's. */
  private boolean isBeyondDoubt(long timeMs) {
    return !edges.listsCore() && lastSeenMs.values().stream().allMatch(seenMs -> seenMs >= timeMs);
  }

  /** Names the ports whose traffic may wrongly be left out of this epoch; null if none. */
  public @Nullable String unmatched(long epoch) {
    long closeMs = Epochs.closeMs(epoch);
    long quietestMs = lastSeenMs.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    SortedSet<Long> doubtful = new TreeSet<>();
    long neededMs = NEVER;
    for (Map.Entry<Long, Spell> port : unlisted.entrySet()) {
      Spell spell = port.getValue();
      if (spell.touches(epoch) && (edges.listsCore() || quietestMs < spell.overlapEndMs(closeMs))) {
        doubtful.add(port.getKey());
        neededMs = Math.max(neededMs, spell.overlapEndMs(closeMs));
      }
    }
    SortedSet<Long> silent = silentSince(neededMs);
    moves.forEach(
        (move, spell) -> {
          if (Epochs.at(spell.fromMs) <= epoch
              && Epochs.at(requireNonNull(unlisted.get(move.unlisted())).untilMs) >= epoch
              && lastSeenMs.getOrDefault(move.listed(), NEVER) < spell.overlapEndMs(closeMs)) {
            doubtful.add(move.unlisted());
            silent.add(move.listed());
          }
        });
    if (doubtful.isEmpty()) {
      return null;
    }
    return edges.listsCore()
        ? "traffic enters by %s, which neither list has (if that is the core, add it to core_interfaces)"
            .formatted(first(doubtful))
        : "traffic enters by %s, and the listed %s has not been seen since (if that is the core, add 'core_interfaces: %s')"
            .formatted(
                first(doubtful),
                first(silent),
                unlisted.keySet().stream().sorted().limit(LISTED_PORTS).toList());
  }

  private SortedSet<Long> silentSince(long timeMs) {
    SortedSet<Long> silent = new TreeSet<>(lastSeenMs.keySet());
    silent.removeIf(port -> lastSeenMs.getOrDefault(port, NEVER) >= timeMs);
    return silent;
  }

  private static String first(SortedSet<Long> ports) {
    return ports.stream().limit(NAMED_PORTS).toList().toString();
  }
}
