package org.highwater.agent.early;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.highwater.wire.codec.ByteSink;

/**
 * The credit of a fixed number of keys, each counted since it last got its entry, so never too
 * much. It is lossy counting (Manku and Motwani 2002) with a median for the floor: a full table
 * drops the half of its keys that can have had least. So of a total N, a key loses at most 2N
 * divided by the capacity.
 *
 * <p>An entry is two counters: its key with its credit, and two floats.
 */
final class CreditTable {

  static final int ABSENT = -1;

  private final Hasher64 hasher;
  private final int keyBytes;

  /** Each is padded with zeros to the same length. */
  private final byte[] keys;

  private final double[] credits;

  /** The most that the key can have had before it got its entry. */
  private final float[] missed;

  /** Its credit when it was last reported, rounded up. */
  private final float[] reported;

  /** Open addressing. A place holds an entry's number plus 1, or else 0. */
  private final char[] index;

  private int size;
  private double floor;

  /**
   * @param seed secret
   */
  CreditTable(int capacity, int keyBytes, long seed) {
    this.keyBytes = keyBytes;
    hasher = Hashing.komihash5_0(seed);
    keys = new byte[capacity * keyBytes];
    credits = new double[capacity];
    missed = new float[capacity];
    reported = new float[capacity];
    index = new char[4 * Integer.highestOneBit(capacity)];
  }

  /** Entries are numbered from 0, until the next {@link #add}. */
  int size() {
    return size;
  }

  void add(byte[] key, double credit) {
    int place = placeOf(key, 0);
    if (index[place] == 0) {
      if (size == credits.length) {
        evict();
        place = placeOf(key, 0);
      }
      System.arraycopy(key, 0, keys, size * keyBytes, keyBytes);
      credits[size] = 0;
      missed[size] = (float) floor;
      reported[size] = 0;
      index[place] = (char) ++size;
    }
    credits[index[place] - 1] += credit;
  }

  /** The key's entry, or {@link #ABSENT}. */
  int find(byte[] key) {
    return index[placeOf(key, 0)] - 1;
  }

  double credit(int entry) {
    return credits[entry];
  }

  double reported(int entry) {
    return reported[entry];
  }

  void markReported(int entry) {
    reported[entry] = Math.nextUp((float) credits[entry]);
  }

  /** A secret number in [0, 1) that the key keeps if it is evicted and comes back. */
  double phase(int entry) {
    return (hasher.hashBytesToLong(keys, entry * keyBytes, keyBytes) >>> 16) * 0x1p-48;
  }

  byte firstByte(int entry) {
    return keys[entry * keyBytes];
  }

  void writeKey(int entry, int bytes, ByteSink sink) {
    sink.append(keys, entry * keyBytes, bytes);
  }

  /** The place that has the key, or the free one where it belongs. */
  private int placeOf(byte[] from, int at) {
    int mask = index.length - 1;
    int place = (int) hasher.hashBytesToLong(from, at, keyBytes) & mask;
    while (index[place] != 0) {
      int end = index[place] * keyBytes;
      if (Arrays.equals(keys, end - keyBytes, end, from, at, at + keyBytes)) {
        break;
      }
      place = (place + 1) & mask;
    }
    return place;
  }

  private void evict() {
    double[] most = new double[size];
    Arrays.setAll(most, entry -> missed[entry] + credits[entry]);
    Arrays.sort(most);
    floor = most[(size - 1) / 2];
    Arrays.fill(index, (char) 0);
    int kept = 0;
    for (int entry = 0; entry < size; entry++) {
      if (missed[entry] + credits[entry] > floor) {
        System.arraycopy(keys, entry * keyBytes, keys, kept * keyBytes, keyBytes);
        credits[kept] = credits[entry];
        missed[kept] = missed[entry];
        reported[kept] = reported[entry];
        int place = placeOf(keys, kept * keyBytes);
        index[place] = (char) ++kept;
      }
    }
    size = kept;
  }
}
