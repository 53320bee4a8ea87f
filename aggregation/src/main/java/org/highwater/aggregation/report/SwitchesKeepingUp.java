package org.highwater.aggregation.report;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.highwater.core.time.TimeBudget;

/**
 * The switches that coordinators have lately named as keeping up. A large fleet's sets change with
 * nearly every heartbeat, and every unfinished epoch asks for their union at every tick. So each
 * union is kept until one of its sets has become too old for it. Used by one thread.
 */
final class SwitchesKeepingUp {
  private record Named(BitSet switches, long heardMs) {}

  private static final class Union {
    final BitSet switches = new BitSet();
    long oldestMs = Long.MAX_VALUE;

    void add(Named named) {
      switches.or(named.switches());
      oldestMs = Math.min(oldestMs, named.heardMs());
    }
  }

  /** By coordinator, the oldest first. */
  private final Map<String, Deque<Named>> named = new HashMap<>();

  /** By the ms that it reaches back. Callers ask for only a few such times. */
  private final Map<Integer, Union> unions = new HashMap<>();

  /**
   * @param switches which must not be changed afterwards
   */
  void hear(String coordinator, BitSet switches, long nowMs) {
    Deque<Named> sets = named.computeIfAbsent(coordinator, _ -> new ArrayDeque<>());
    sets.removeIf(
        each -> nowMs - each.heardMs() > TimeBudget.EXPIRY_MS || each.switches().equals(switches));
    sets.add(new Named(switches, nowMs));
    unions.values().forEach(union -> union.add(sets.getLast()));
  }

  /**
   * A new set of those that were named in the last so many ms.
   *
   * @param ms at most {@link TimeBudget#EXPIRY_MS}
   */
  BitSet within(int ms, long nowMs) {
    Union union = unions.get(ms);
    if (union == null || union.oldestMs < nowMs - ms) {
      union = new Union();
      unions.put(ms, union);
      named.values().stream()
          .flatMap(Deque::stream)
          .filter(each -> each.heardMs() >= nowMs - ms)
          .forEach(union::add);
    }
    return (BitSet) union.switches.clone();
  }
}
