package org.highwater.agent.count.pair;

/**
 * Remembers which pairs were reported in this epoch, to save reporting them again. Reporting one
 * again costs only uplink. Wrongly holding a new pair back is in the bound, so its chance is capped
 * here.
 */
interface PairFilter {
  /** Whether the pair, given by a hash that is new for each epoch and switch, must be reported. */
  boolean add(long hash);

  /** Uses up to this many counters for the rest of the epoch. It may forget everything. */
  void grow(int counters);

  /** A small gain would not repay what growing costs. */
  default int leastWorthGrowingTo() {
    return counters() * 3 / 2 + 1;
  }

  int counters();

  /** Whether it should grow now, if it can. */
  boolean wantsToGrow();

  /** The counters that would have held all that it was given since it last forgot everything. */
  int countersWanted();
}
