package org.highwater.agent.count.table;

import java.util.Arrays;
import org.highwater.agent.lanes.Lanes;

/**
 * One batch's updates of a {@link SumTable}, divided into those whose entry was found and the
 * others. The lists hold nothing once the batch is measured.
 */
final class Lookups {
  /** As a staged key's number, it is neither found nor missed. */
  static final int IGNORED = -1;

  private static final int LONGS_A_LINE = 8;

  /** The table as it was when the first key was looked up. */
  long generation = -1;

  int entries;

  @SuppressWarnings("NullAway.Init")
  KeyIndex index;

  char[] foundNumbers = {};
  long[] foundWeights = {};
  int found;

  int[] missedItems = {};
  long[] missedHashes = {};
  long[] missedWeights = {};
  int missed;

  /**
   * Appends staged keys that have been looked up. Which were found is as good as random.
   *
   * @param first the first key's place in the two lists
   */
  void addAll(StagedKeys staged, int count, int[] items, long[] weights, int first) {
    makeRoom(count);
    int[] keys = staged.ints;
    markAllFound(staged.numbers, count, keys);
    addAllFound(keys, Lanes.keepNonNegative(keys, 0, count, keys), weights, first);
    markAllMissed(staged.numbers, count, keys);
    addAllMissed(
        keys, Lanes.keepNonNegative(keys, 0, count, keys), staged.hashes, items, weights, first);
  }

  /** {@code (number - 1) << 8 | key}, which is negative for the others. */
  private static void markAllFound(int[] numbers, int count, int[] marked) {
    for (int key = 0; key < count; key++) {
      marked[key] = (numbers[key] - 1) << 8 | key;
    }
  }

  private static void markAllMissed(int[] numbers, int count, int[] marked) {
    for (int key = 0; key < count; key++) {
      marked[key] = numbers[key] | -numbers[key] | key;
    }
  }

  private void addAllFound(int[] marked, int more, long[] weights, int first) {
    char[] toNumbers = foundNumbers;
    long[] toWeights = foundWeights;
    int end = found;
    for (int i = 0; i < more; i++) {
      int both = marked[i];
      toNumbers[end + i] = (char) ((both >>> 8) + 1);
      toWeights[end + i] = weights[first + (both & 0xff)];
    }
    found = end + more;
  }

  private void addAllMissed(
      int[] keys, int more, long[] hashes, int[] items, long[] weights, int first) {
    int end = missed;
    int[] toItems = missedItems;
    long[] toHashes = missedHashes;
    long[] toWeights = missedWeights;
    for (int i = 0; i < more; i++) {
      int key = keys[i];
      toItems[end + i] = items[first + key];
      toHashes[end + i] = hashes[key];
      toWeights[end + i] = weights[first + key];
    }
    missed = end + more;
  }

  private void makeRoom(int more) {
    if (found + more > foundNumbers.length) {
      foundNumbers = Arrays.copyOf(foundNumbers, (found + more) * 5 / 4);
      foundWeights = Arrays.copyOf(foundWeights, foundNumbers.length);
    }
    if (missed + more > missedItems.length) {
      missedItems = Arrays.copyOf(missedItems, (missed + more) * 5 / 4);
      missedHashes = Arrays.copyOf(missedHashes, missedItems.length);
      missedWeights = Arrays.copyOf(missedWeights, missedItems.length);
    }
  }

  /** See {@link SumUpdates#fetch}. */
  long fetch() {
    long any = 0;
    for (int at = 0; at < found; at += LONGS_A_LINE) {
      any += foundNumbers[at] + foundWeights[at];
    }
    for (int at = 0; at < missed; at += LONGS_A_LINE) {
      any += missedItems[at] + missedHashes[at] + missedWeights[at];
    }
    return any;
  }

  /** What the lists hold, at 64 bits each. */
  int counters() {
    return Math.ceilDiv(5 * found + 10 * missed, 4);
  }
}
