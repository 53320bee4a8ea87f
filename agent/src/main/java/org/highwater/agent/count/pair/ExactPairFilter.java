package org.highwater.agent.count.pair;

import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;

/** Whole hashes in sets of four, for {@link PairSampling#EXACT}. A full set drops one of them. */
final class ExactPairFilter implements PairFilter {
  private static final int WAYS = 4;

  private long[] hashes = {};
  private int added;

  @Override
  public boolean add(long hash) {
    int first = Hashing.index(hash, hashes.length / WAYS) * WAYS;
    int free = first + (added & WAYS - 1);
    for (int at = first; at < first + WAYS; at++) {
      if (hashes[at] == 0) {
        free = at;
        break;
      }
      if (hashes[at] == hash) {
        return false;
      }
    }
    hashes[free] = hash;
    added++;
    return true;
  }

  @Override
  public void grow(int counters) {
    reset(counters);
  }

  /** Forgets everything, and uses this many counters from now on. */
  void reset(int counters) {
    hashes = new long[counters];
    added = 0;
  }

  @Override
  public int counters() {
    return hashes.length;
  }

  @Override
  public boolean wantsToGrow() {
    return added > hashes.length * 3 / 4;
  }

  @Override
  public int countersWanted() {
    return (int) (added / PairSampling.EXACT.pairsACounter());
  }
}
