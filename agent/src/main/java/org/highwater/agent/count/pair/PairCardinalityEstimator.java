package org.highwater.agent.count.pair;

import java.util.Arrays;
import org.highwater.agent.plan.PairSlot;

/**
 * How many different pairs each distinct count has seen, against its envelope. Its reports cannot
 * tell, since a full filter has pairs sent again.
 *
 * <p>This is linear counting (Whang, Vander-Zanden and Taylor 1990). Each count has a bitmap over
 * the lowest hashes, in which its envelope would put about one pair to a bit. With m bits the error
 * there is 1.3/√m, so the counts that send most get the most bits.
 */
final class PairCardinalityEstimator {
  /** Beyond the word that each has as part of its own state. It is under 1% of the counters. */
  private static final int MAX_WORDS = 512;

  /** A count that sends 100,000 reports then has an error of about 1%. */
  private static final int REPORTS_A_WORD = 512;

  /** It reads low by so many standard errors, so that chance seldom puts a count beyond. */
  private static final double MARGIN = 3;

  private PairSlot[] slots = {};
  private long[] words = {};
  private int[] firstWord = {0};

  /** How many of the hashes' top 62 bits fall to one bit of the map. */
  private long[] widths = {};

  /** The hashes' top 62 bits from which on they are not in the map. */
  private long[] limits = {};

  void open(PairSlot[] next) {
    slots = next;
    double reports = Arrays.stream(slots).mapToDouble(PairSlot::reservedReports).sum();
    double reportsAWord = Math.max(REPORTS_A_WORD, reports / MAX_WORDS);
    firstWord = new int[slots.length + 1];
    widths = new long[slots.length];
    limits = new long[slots.length];
    for (int slot = 0; slot < slots.length; slot++) {
      PairSlot pairs = slots[slot];
      firstWord[slot + 1] = firstWord[slot] + 1 + (int) (pairs.reservedReports() / reportsAWord);
      long finest = pairs.cut(pairs.level()) / bits(slot);
      widths[slot] = Math.max(1, Math.min(finest, (long) (0x1p62 / pairs.reservedPairs())));
      limits[slot] = widths[slot] * bits(slot);
    }
    words = new long[firstWord[slots.length]];
  }

  private int bits(int slot) {
    return Long.SIZE * (firstWord[slot + 1] - firstWord[slot]);
  }

  int counters() {
    return words.length - slots.length;
  }

  /** 1 if {@link #see} would note this hash, or else 0. */
  int maps(int slot, long hash) {
    return (int) (((hash >>> 2) - limits[slot]) >>> 63);
  }

  /** Due for every pair that is picked, whatever the present cut. With fewer it reads low. */
  void see(int slot, long hash) {
    if (maps(slot, hash) == 1) {
      int bit = (int) ((hash >>> 2) / widths[slot]);
      words[firstWord[slot] + bit / Long.SIZE] |= 1L << bit;
    }
  }

  /** The part of its envelope that it has used, or less. A full map reads a few envelopes. */
  double used(int slot) {
    int bits = bits(slot);
    int empty = bits;
    for (int word = firstWord[slot]; word < firstWord[slot + 1]; word++) {
      empty -= Long.bitCount(words[word]);
    }
    double load = Math.log(bits / Math.max(0.5, empty));
    double loadAtEnvelope = Math.max(1, slots[slot].reservedPairs()) * widths[slot] / 0x1p62;
    return load / (loadAtEnvelope + MARGIN * Math.sqrt(Math.expm1(loadAtEnvelope) / bits));
  }
}
