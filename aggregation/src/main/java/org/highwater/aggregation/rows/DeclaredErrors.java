package org.highwater.aggregation.rows;

import java.util.BitSet;
import org.highwater.aggregation.pages.Lane;
import org.highwater.aggregation.pages.Pages;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.frame.Summary;
import org.jspecify.annotations.Nullable;

/**
 * What each sender has declared for one measurement: the sampling level of each pack of pairs, and
 * the {@link Summary} of its last block. Safe for any thread.
 *
 * <pre>
 * one word     the sender, 2 bits for what follows, the level and start level, and the two
 *              threshold codes, or else the number of pairs
 * [3 words]    mass, slack and variance
 * [1 word]     unmatched jumbo bytes
 * </pre>
 */
public final class DeclaredErrors {
  static final int MAX_WORDS = 5;

  private static final long HAS_SUMMARY = 1L << RowFormat.SENDER_BITS;
  private static final long HAS_JUMBOS = HAS_SUMMARY << 1;
  private static final int LEVEL_SHIFT = 26;
  private static final int START_LEVEL_SHIFT = 37;
  private static final int LEVEL_MASK = (1 << 11) - 1;
  private static final int RECORD_CODE_SHIFT = 48;
  private static final int EVICTION_CODE_SHIFT = 56;
  private static final int PAIRS_SHIFT = 37;
  private static final int BATCH_WORDS = 512;

  /** So that a few switches cannot make the others' pairs be dropped. */
  private static final int MIN_MAJORITY = 64;

  /** Takes declarations. */
  public interface Reader {
    void read(int sender, int level, @Nullable Summary summary);
  }

  private final Lane lane;
  private volatile int highestLevel;
  private double unsampledPairs;
  private volatile int majorityLevel;

  /**
   * The senders that have passed the majority's level, how many they are, and the lowest level
   * among them.
   */
  private final BitSet risen = new BitSet();

  private int risenCount;
  private int lowestRisen = PairSampling.MAX_LEVEL;
  private int senders;

  DeclaredErrors(Pages pages) {
    lane = new Lane(pages);
  }

  /** The one word that declares so many pairs of a pack. */
  static long ofPack(int sender, int level, int pairs) {
    return sender | (long) level << LEVEL_SHIFT | (long) pairs << PAIRS_SHIFT;
  }

  /** Writes a block's declaration, and returns how many words it took. */
  static int write(long[] words, int at, int sender, int level, @Nullable Summary summary) {
    words[at] = sender | (long) level << LEVEL_SHIFT;
    if (summary == null) {
      return 1;
    }
    words[at] |=
        HAS_SUMMARY
            | (long) summary.startLevel() << START_LEVEL_SHIFT
            | (long) summary.recordThresholdCode() << RECORD_CODE_SHIFT
            | (long) summary.evictionThresholdCode() << EVICTION_CODE_SHIFT;
    words[at + 1] = summary.mass();
    words[at + 2] = summary.slack();
    words[at + 3] = Double.doubleToRawLongBits(summary.variance());
    if (summary.unmatchedJumboBytes() > 0) {
      words[at] |= HAS_JUMBOS;
      words[at + 4] = summary.unmatchedJumboBytes();
    }
    return lengthOf(words[at]);
  }

  private static int lengthOf(long first) {
    return (first & HAS_SUMMARY) == 0 ? 1 : (first & HAS_JUMBOS) == 0 ? MAX_WORDS - 1 : MAX_WORDS;
  }

  private static int senderOf(long first) {
    return (int) (first & (HAS_SUMMARY - 1));
  }

  private static int levelOf(long first) {
    return (int) (first >>> LEVEL_SHIFT) & LEVEL_MASK;
  }

  /** Adds what {@link #write} wrote. Returns false if the pool has no room. */
  synchronized boolean append(long[] words, int length) {
    int highest = highestLevel;
    for (int at = 0; at < length; at += lengthOf(words[at])) {
      highest = Math.max(highest, levelOf(words[at]));
      followMajority(senderOf(words[at]), levelOf(words[at]));
      if ((words[at] & HAS_SUMMARY) == 0) {
        unsampledPairs +=
            (double) (words[at] >>> PAIRS_SHIFT)
                / PairSampling.COMPACT.probability(levelOf(words[at]));
      }
    }
    highestLevel = highest;
    return lane.append(words, 0, length);
  }

  private void followMajority(int sender, int level) {
    senders = Math.max(senders, sender + 1);
    if (level > majorityLevel && !risen.get(sender)) {
      risen.set(sender);
      lowestRisen = Math.min(lowestRisen, level);
      if (++risenCount >= Math.max(MIN_MAJORITY, senders / 2)) {
        majorityLevel = lowestRisen;
        risen.clear();
        risenCount = 0;
        lowestRisen = PairSampling.MAX_LEVEL;
      }
    }
  }

  /**
   * A level that half of the senders have reached, as when the tuner thins the whole fleet. It only
   * rises. Pairs above its cut are no longer decoded, so no merge of these rows may count at a
   * lower one.
   */
  public int majorityLevel() {
    return majorityLevel;
  }

  /** Of any sender so far. */
  int highestLevel() {
    return highestLevel;
  }

  /** About how many pairs all senders so far would have sent at level 0. */
  public synchronized double unsampledPairs() {
    return unsampledPairs;
  }

  public synchronized void read(Reader reader) {
    long[] words = new long[Math.min(BATCH_WORDS, lane.words())];
    for (int position = 0; position < lane.words(); ) {
      int length = Math.min(words.length, lane.words() - position);
      lane.read(position, words, 0, length);
      int at = 0;
      for (; at < length && at + lengthOf(words[at]) <= length; at += lengthOf(words[at])) {
        long first = words[at];
        int sender = senderOf(first);
        if ((first & HAS_SUMMARY) == 0) {
          reader.read(sender, levelOf(first), null);
        } else {
          reader.read(
              sender,
              levelOf(first),
              new Summary(
                  words[at + 1],
                  words[at + 2],
                  Double.longBitsToDouble(words[at + 3]),
                  (int) (first >>> RECORD_CODE_SHIFT) & 0xff,
                  (int) (first >>> EVICTION_CODE_SHIFT),
                  (int) (first >>> START_LEVEL_SHIFT) & LEVEL_MASK,
                  (first & HAS_JUMBOS) == 0 ? 0 : words[at + 4]));
        }
      }
      position += at;
    }
  }
}
