package org.highwater.agent.count.pair;

import java.util.Arrays;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;

/**
 * A blocked Bloom filter (Putze, Sanders and Singler 2007), with six bits of one 512-bit block for
 * each pair. The chance of holding back a new pair is exactly the mean of {@code (set bits /
 * 512)^6} over the blocks, which is kept up to date; blocks are wiped in turn whenever it would
 * pass {@link PairSampling#COMPACT}'s limit.
 *
 * <p>Where flows last, the pairs that filled it first are the likeliest to come again, and a full
 * filter does best to keep them and take no more. Where they are brief, it should move on. So once
 * it is full only a few blocks go on taking pairs, as a trial, and the others join them if they let
 * more through (set dueling: Qureshi and others, 2007).
 */
final class BloomPairFilter implements PairFilter {
  static final int BLOCK_WORDS = 8;

  private static final int PLACES = 6;
  private static final int PLACE_BITS = 9;

  /** Risks drop this many bits, rounding up, so that their sum fits a word. */
  private static final int RISK_SHIFT = 14;

  private static final long FULL_BLOCK = 1L << (PLACES * PLACE_BITS - RISK_SHIFT);

  /** One block in so many takes part in the trial. The value was not measured. */
  private static final int TRIAL_ONE_IN = 16;

  private long[] words = {};

  /** The blocks in these first words take new pairs. */
  private int openWords;

  /** How many more pairs the closed blocks have let through than open ones would have. */
  private int regret;

  private long risk;
  private long riskLimit;
  private int nextToWipe;
  private int added;
  private boolean full;

  @Override
  public boolean add(long hash) {
    int block = blockOf(hash);
    long present = 1;
    for (int place = 0; place < PLACES; place++) {
      int bit = (int) (hash >>> (PLACE_BITS * place));
      present &= words[block + (bit >>> 6 & BLOCK_WORDS - 1)] >>> bit;
    }
    if (present != 0) {
      return false;
    }
    added++;
    if (openWords < words.length) {
      scoreTrial(block);
    }
    if (block >= openWords) {
      return true;
    }
    risk -= riskOf(block);
    for (int place = 0; place < PLACES; place++) {
      int bit = (int) (hash >>> (PLACE_BITS * place));
      words[block + (bit >>> 6 & BLOCK_WORDS - 1)] |= 1L << bit;
    }
    risk += riskOf(block);
    if (risk > riskLimit && !full) {
      full = true;
      openWords = Math.max(1, words.length / BLOCK_WORDS / TRIAL_ONE_IN) * BLOCK_WORDS;
      // The closed blocks must be within the limit by themselves, as they are never wiped.
      nextToWipe = block;
    }
    while (risk > riskLimit) {
      risk -= riskOf(nextToWipe);
      Arrays.fill(words, nextToWipe, nextToWipe + BLOCK_WORDS, 0);
      nextToWipe = (nextToWipe + BLOCK_WORDS) % openWords;
    }
    return true;
  }

  /** A good start is soon forgotten, so a fast flow that begins late is not resent for long. */
  private void scoreTrial(int missedBlock) {
    int maxRegret = words.length / 8;
    regret = Math.max(-maxRegret, regret + (missedBlock < openWords ? 1 - TRIAL_ONE_IN : 1));
    if (regret > maxRegret) {
      openWords = words.length;
    }
  }

  private int blockOf(long hash) {
    return BLOCK_WORDS * Hashing.index(Hashing.scramble(hash), words.length / BLOCK_WORDS);
  }

  private long riskOf(int block) {
    long bits = 0;
    for (int word = 0; word < BLOCK_WORDS; word++) {
      bits += Long.bitCount(words[block + word]);
    }
    long cubed = bits * bits * bits;
    return (cubed * cubed + (1L << RISK_SHIFT) - 1) >>> RISK_SHIFT;
  }

  @Override
  public void grow(int counters) {
    reset(counters);
  }

  /** Forgets everything, and uses this many counters from now on. */
  void reset(int counters) {
    int blocks = counters / BLOCK_WORDS;
    words = new long[blocks * BLOCK_WORDS];
    // A little under the limit, as indexing by multiplication is not perfectly even.
    riskLimit = (long) (0.999 * PairSampling.COMPACT.falseSuppression() * FULL_BLOCK * blocks);
    openWords = words.length;
    regret = 0;
    risk = 0;
    nextToWipe = 0;
    added = 0;
    full = false;
  }

  @Override
  public int counters() {
    return words.length;
  }

  @Override
  public boolean wantsToGrow() {
    return full;
  }

  @Override
  public int countersWanted() {
    return (int) (added / PairSampling.COMPACT.pairsACounter());
  }
}
