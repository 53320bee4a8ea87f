package org.highwater.aggregation.tune;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A sorted set of keys, each at an index, with finger search: a lookup begins where the last one
 * ended. Progress comes in rising order, so its lookups read memory in sequence, where a hash table
 * would miss the cache for each measurement of each switch.
 */
final class SortedKeys {
  /** A key that is further ahead than so many is found by binary search. */
  private static final int NEAR = 32;

  private final LongArrayList keys = new LongArrayList();
  private int finger;

  /** Returns -1 if the key is absent. */
  int indexOf(long key) {
    long[] sorted = keys.elements();
    int at = finger;
    if ((at > 0 && sorted[at - 1] >= key) || (at + NEAR < keys.size() && sorted[at + NEAR] < key)) {
      at = Arrays.binarySearch(sorted, 0, keys.size(), key);
      at = at < 0 ? -at - 1 : at;
    }
    while (at < keys.size() && sorted[at] < key) {
      at++;
    }
    finger = at;
    return at < keys.size() && sorted[at] == key ? at : -1;
  }

  boolean contains(long key) {
    return indexOf(key) >= 0;
  }

  /** Returns the key's index. If it is new, the indexes of all greater keys rise by one. */
  int add(long key) {
    if (!contains(key)) {
      keys.add(finger, key);
    }
    return finger;
  }

  long get(int index) {
    return keys.getLong(index);
  }
}
