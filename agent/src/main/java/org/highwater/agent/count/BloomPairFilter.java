package org.highwater.agent.count;

import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;

/**
 * A Bloom filter with five bits of one word for each pair. The chance of holding back a new pair is
 * exactly the mean of {@code (set bits / 64)^5} over the words, which is kept up to date; words are
 * wiped in turn whenever it would pass {@link PairSampling#COMPACT}'s limit.
 */
final class BloomPairFilter implements PairFilter {
  static final int PAIRS_PER_WORD = 6;
  private static final double FULL_WORD = 0x1p30;

  private long[] words = {};
  private long risk;
  private long riskLimit;
  private int nextToWipe;
  private int added;
  private boolean crowded;

  @Override
  public boolean add(long hash) {
    int at = Hashing.index(hash, words.length);
    long before = words[at];
    long after =
        before
            | 1L << hash
            | 1L << (hash >>> 6)
            | 1L << (hash >>> 12)
            | 1L << (hash >>> 18)
            | 1L << (hash >>> 24);
    if (after == before) {
      return false;
    }
    words[at] = after;
    risk += risk(after) - risk(before);
    added++;
    while (risk > riskLimit) {
      crowded = true;
      risk -= risk(words[nextToWipe]);
      words[nextToWipe] = 0;
      nextToWipe = nextToWipe + 1 == words.length ? 0 : nextToWipe + 1;
    }
    return true;
  }

  private static long risk(long word) {
    long bits = Long.bitCount(word);
    return bits * bits * bits * bits * bits;
  }

  @Override
  public void reset(int counters) {
    words = new long[counters];
    // A little under the limit, as indexing by multiplication is not perfectly even.
    riskLimit = (long) (0.999 * PairSampling.COMPACT.falseSuppression() * FULL_WORD * counters);
    risk = 0;
    nextToWipe = 0;
    added = 0;
    crowded = false;
  }

  @Override
  public int counters() {
    return words.length;
  }

  @Override
  public boolean isCrowded() {
    return crowded;
  }

  @Override
  public int countersWanted() {
    return added / PAIRS_PER_WORD;
  }
}
