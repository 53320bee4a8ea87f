package org.highwater.traffic.ipfix;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Hashes of the totals that a stream's latest flows have had. A flow that has gone idle may end
 * with a record whose deltas are 0 and whose totals are as before, and that record hides nothing.
 * It takes up to 4 MB. What it has forgotten only widens a bound.
 */
public final class SeenTotals {
  /** The most that fit a table of 2 MB. */
  private static final int GENERATION = 196_000;

  private LongSet newer = new LongOpenHashSet();
  private LongSet older = new LongOpenHashSet();

  public boolean has(long hash) {
    return newer.contains(hash) || older.contains(hash);
  }

  /** Returns whether it had been seen. */
  public boolean see(long hash) {
    if (newer.size() == GENERATION) {
      LongSet oldest = older;
      oldest.clear();
      older = newer;
      newer = oldest;
    }
    return !newer.add(hash) || older.contains(hash);
  }
}
