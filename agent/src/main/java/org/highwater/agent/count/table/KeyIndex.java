package org.highwater.agent.count.table;

import java.util.Arrays;
import org.highwater.core.flow.Hashing;

/**
 * Numbers up to a fixed count of keys from 1, and finds a key's number. All keys have the same
 * count of words, and lie back to back in the order of their numbers.
 *
 * <p>The index is a Swiss table (Kulukundis 2017): a hash picks a group of eight cells, and one
 * word holds a <em>mark</em> of seven hash bits for each cell. So one read from a small array shows
 * that a key is absent. A key takes its own words, and 8 to 12 bytes of the index.
 *
 * <p>One thread writes. Others may call {@link #findAll} meanwhile, with no lock, and get a true
 * result as long as no key changes its number.
 */
final class KeyIndex {
  /** A tag, and both IPv4 addresses. */
  static final int V4_WORDS = 2;

  static final int V6_WORDS = 5;

  private static final int CELLS = Long.BYTES;

  /** At most so many keys for each group. One group in eighty is then full. */
  private static final int KEYS_A_GROUP = 3;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;

  /** A mark has its top bit set. A group fills from its lowest byte, so a full one is negative. */
  private static final long TOP_BITS = LOW_BITS << 7;

  /** No key begins with this, so number 0 matches none. */
  private static final long NO_TAG = -1;

  final int words;
  final int capacity;

  private final long seedA;
  private final long seedB;
  private final long[] keys;
  private final long[] marks;
  private final char[] cells;

  /**
   * @param capacity below 65,536
   */
  KeyIndex(int words, int capacity, long seedA, long seedB) {
    this.words = words;
    this.capacity = capacity;
    this.seedA = seedA;
    this.seedB = seedB;
    keys = new long[(capacity + 1) * words];
    keys[0] = NO_TAG;
    marks = new long[Math.ceilDiv(capacity, KEYS_A_GROUP)];
    cells = new char[CELLS * marks.length];
  }

  /** With the same hashes. It has the same keys if they have the same words, but no index yet. */
  KeyIndex resized(int newWords, int newCapacity) {
    KeyIndex next = new KeyIndex(newWords, newCapacity, seedA, seedB);
    if (newWords == words) {
      System.arraycopy(keys, 0, next.keys, 0, keys.length);
    }
    return next;
  }

  /**
   * Hashes the staged keys, and finds nearly all of those whose numbers are up to {@code last}. It
   * tries only one cell for each. Every step is a short loop without a branch, so that many cache
   * misses are in flight (group prefetching: Chen, Ailamaki, Gibbons and Mowry 2004). Those that
   * read no table are vectorized, which halves the time of one loop that does it all.
   */
  void findAll(StagedKeys staged, int count, int last) {
    hashAll(staged.words, count, staged.hashes);
    probeAll(staged, count, last);
    compareAll(staged.words, count, staged.numbers, staged.longs);
    forgetAllDifferent(staged.longs, count, staged.numbers);
  }

  /** The same for keys of two words that are staged as columns. */
  void findAllInColumns(StagedKeys staged, int count, int last) {
    hashAll(staged.tags, staged.addresses, count, staged.hashes);
    probeAll(staged, count, last);
    compareAll(staged.tags, staged.addresses, count, staged.numbers, staged.longs);
    forgetAllDifferent(staged.longs, count, staged.numbers);
  }

  private void hashAll(long[] tags, long[] addresses, int count, long[] hashes) {
    for (int key = 0; key < count; key++) {
      hashes[key] = hashOfFirstWords(tags[key], addresses[key]);
    }
  }

  private void hashAll(long[] staged, int count, long[] hashes) {
    for (int key = 0; key < count; key++) {
      hashes[key] = hash(staged, words * key);
    }
  }

  private void probeAll(StagedKeys staged, int count, int last) {
    pickAllGroups(staged.hashes, count, marks.length, staged.numbers);
    readAllMarks(marks, staged.numbers, count, staged.longs);
    matchAll(staged.hashes, count, staged.longs);
    readAllCells(cells, staged.longs, count, staged.numbers);
    forgetAllAbove(last, count, staged.numbers);
  }

  private static void pickAllGroups(long[] hashes, int count, int size, int[] groups) {
    for (int key = 0; key < count; key++) {
      groups[key] = Hashing.index(hashes[key], size);
    }
  }

  private static void readAllMarks(long[] marks, int[] groups, int count, long[] into) {
    for (int key = 0; key < count; key++) {
      into[key] = marks[groups[key]];
    }
  }

  private static void matchAll(long[] hashes, int count, long[] marks) {
    for (int key = 0; key < count; key++) {
      marks[key] = matches(marks[key], hashes[key]);
    }
  }

  /**
   * Replaces groups with numbers. With no match it reads the very first cell, which stays cached.
   */
  private static void readAllCells(char[] cells, long[] matches, int count, int[] groups) {
    for (int key = 0; key < count; key++) {
      int bit = Long.numberOfTrailingZeros(matches[key]);
      groups[key] = cells[(CELLS * groups[key] + (bit >>> 3)) & ((bit >>> 6) - 1)];
    }
  }

  private static void forgetAllAbove(int last, int count, int[] numbers) {
    for (int key = 0; key < count; key++) {
      numbers[key] &= ~((last - numbers[key]) >> 31);
    }
  }

  private void compareAll(
      long[] tags, long[] addresses, int count, int[] numbers, long[] differences) {
    long[] all = keys;
    for (int key = 0; key < count; key++) {
      int at = V4_WORDS * numbers[key];
      differences[key] = (all[at] ^ tags[key]) | (all[at + 1] ^ addresses[key]);
    }
  }

  private void compareAll(long[] staged, int count, int[] numbers, long[] differences) {
    for (int key = 0; key < count; key++) {
      differences[key] = difference(numbers[key], staged, words * key);
    }
  }

  private static void forgetAllDifferent(long[] differences, int count, int[] numbers) {
    for (int key = 0; key < count; key++) {
      numbers[key] &= (int) ((differences[key] | -differences[key]) >>> 63) - 1;
    }
  }

  /**
   * The top bit of each byte that has the hash's mark, and perhaps of used ones above the first.
   */
  private static long matches(long group, long hash) {
    long others = group ^ (markOf(hash) * LOW_BITS);
    return (others - LOW_BITS) & ~others & TOP_BITS;
  }

  private static long markOf(long hash) {
    return (hash & 0x7f) | 0x80;
  }

  /** 0 if the numbered key is the one that begins at {@code from}. */
  private long difference(int number, long[] key, int from) {
    long[] all = keys;
    int at = words * number;
    long bits = (all[at] ^ key[from]) | (all[at + 1] ^ key[from + 1]);
    if (words == V6_WORDS) {
      bits |= (all[at + 2] ^ key[from + 2]) | (all[at + 3] ^ key[from + 3]);
      bits |= all[at + 4] ^ key[from + 4];
    } else if (words != V4_WORDS) {
      for (int word = V4_WORDS; word < words; word++) {
        bits |= all[at + word] ^ key[from + word];
      }
    }
    return bits;
  }

  private long hashOfFirstWords(long first, long second) {
    return Hashing.fold(first ^ seedA, second ^ seedB);
  }

  private long hash(long[] key, int at) {
    long hash = hashOfFirstWords(key[at], key[at + 1]);
    if (words == V6_WORDS) {
      hash += Hashing.fold(key[at + 2] ^ seedB, key[at + 3] ^ seedA);
      hash = Hashing.fold(hash ^ seedA, key[at + 4] ^ seedB);
    } else if (words != V4_WORDS) {
      for (int word = V4_WORDS; word < words; word++) {
        hash = Hashing.fold(hash ^ seedA, key[at + word] ^ seedB);
      }
    }
    return hash;
  }

  long hashOf(int number) {
    return hash(keys, words * number);
  }

  /** True only if no key has this hash, and for about 19 in 20 of such hashes. */
  boolean lacks(long hash) {
    long group = marks[Hashing.index(hash, marks.length)];
    return (matches(group, hash) | (group & Long.MIN_VALUE)) == 0;
  }

  /**
   * The key's number, or 0. It moves ahead of others with its mark, where {@link #findAll} looks.
   */
  int find(long[] key, long hash) {
    for (int group = Hashing.index(hash, marks.length); ; group = after(group)) {
      long all = matches(marks[group], hash);
      for (long bits = all; bits != 0; bits &= bits - 1) {
        char number = cells[firstCell(group, bits)];
        if (difference(number, key, 0) == 0) {
          if (bits != all) {
            cells[firstCell(group, bits)] = cells[firstCell(group, all)];
            cells[firstCell(group, all)] = number;
          }
          return number;
        }
      }
      if (marks[group] >= 0) {
        return 0;
      }
    }
  }

  private static int firstCell(int group, long matches) {
    return CELLS * group + (Long.numberOfTrailingZeros(matches) >>> 3);
  }

  private int after(int group) {
    return group + 1 == marks.length ? 0 : group + 1;
  }

  /**
   * @param number one more than the last
   */
  void append(long[] key, long hash, int number) {
    copy(key, 0, number);
    enter(hash, number);
  }

  private void enter(long hash, int number) {
    int group = Hashing.index(hash, marks.length);
    while (marks[group] < 0) {
      group = after(group);
    }
    int used = Long.bitCount(marks[group] & TOP_BITS);
    marks[group] |= markOf(hash) << (Byte.SIZE * used);
    cells[CELLS * group + used] = (char) number;
  }

  private void copy(long[] key, int from, int number) {
    long[] all = keys;
    int at = words * number;
    all[at] = key[from];
    all[at + 1] = key[from + 1];
    if (words != V4_WORDS) {
      System.arraycopy(key, from + V4_WORDS, all, at + V4_WORDS, words - V4_WORDS);
    }
  }

  long word(int number, int word) {
    return keys[words * number + word];
  }

  /** Gives a key another number. Nothing can be found until {@link #rebuild}. */
  void move(int from, int to) {
    copy(keys, words * from, to);
  }

  /** Lends the cells, of which there are more than keys. Nothing can be found until a rebuild. */
  char[] cellsAsScratch() {
    return cells;
  }

  /** Indexes the keys up to this number, and no others. */
  void rebuild(int last) {
    Arrays.fill(marks, 0);
    for (int number = 1; number <= last; number++) {
      enter(hashOf(number), number);
    }
  }
}
