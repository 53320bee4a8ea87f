package org.highwater.agent.count.pair;

/**
 * Remembers which pairs were reported in this epoch, to save reporting them again. Forgetting costs
 * only uplink. Wrongly holding a new pair back is in the bound, so its chance is capped here.
 */
interface PairFilter {
  /** Whether the pair, given by a hash that is new for each epoch and switch, must be reported. */
  boolean add(long hash);

  /** Forgets everything, and uses this many counters from now on. */
  void reset(int counters);

  int counters();

  /** Whether it has begun to forget for lack of room. */
  boolean isCrowded();

  /** The counters that would have held all that it was given since the reset. */
  int countersWanted();
}
