package org.highwater.agent.count.sum;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.KeyLayout;

/**
 * Counts of one address family, for all sum measurements together. Entries lie back to back as
 * {@code tag, address words, count}, where the tag is the masked header and the slot; a {@link
 * KeyIndex} finds them, so that a sweep is one pass over memory.
 *
 * <p>Updates are staged, and then applied a step at a time for the whole list. That way the
 * processor has many cache misses in flight, and finding a key costs no mispredicted branch.
 */
final class SumTable {
  /** The most updates that may be staged. */
  static final int STAGED = 256;

  private static final int SLOT_SHIFT = 40;
  private static final int FIRST_CAPACITY = 2 * STAGED;

  /** Deals with a key that has no entry. */
  interface Door {
    /** What the key's entry starts at, or 0 if it gets none. */
    long admit(int slot, long keyHash, long weight);
  }

  private final int stride;
  private final long seedA;
  private final long seedB;
  private final KeyIndex index = new KeyIndex();
  private long[] entries;

  /** A sweep may sift many times, so the index is only rebuilt for the next update. */
  private boolean indexed;

  private int size;

  /** Staged updates, laid out as entries. */
  private final long[] staged;

  private final long[] hashes = new long[STAGED];

  /** {@code cell << 8 | update}, for those whose mark is in their home group. */
  private final int[] marked = new int[STAGED];

  /** The other updates. */
  private final int[] missed = new int[STAGED];

  /** Keeps the compiler from dropping the reads that only fetch. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  /**
   * @param addressWords 1 for IPv4, 4 for IPv6
   */
  SumTable(int addressWords, SplittableRandom random) {
    stride = addressWords + 2;
    seedA = random.nextLong();
    seedB = random.nextLong();
    entries = new long[FIRST_CAPACITY * stride];
    staged = new long[STAGED * stride];
  }

  static long tag(int slot, long maskedHeader) {
    return (long) slot << SLOT_SHIFT | maskedHeader & ~Header.V6;
  }

  void stageV4(int update, long tag, long addresses, long weight) {
    staged[3 * update] = tag;
    staged[3 * update + 1] = addresses;
    staged[3 * update + 2] = weight;
  }

  void stageV6(
      int update, long tag, long srcHigh, long srcLow, long dstHigh, long dstLow, long weight) {
    int at = 6 * update;
    staged[at] = tag;
    staged[at + 1] = srcHigh;
    staged[at + 2] = srcLow;
    staged[at + 3] = dstHigh;
    staged[at + 4] = dstLow;
    staged[at + 5] = weight;
  }

  /**
   * Applies the first {@code count} staged updates, and counts new keys by slot in {@code held}.
   *
   * @param door null to let every new key in
   */
  void apply(int count, int[] held, Door door) {
    if (count == 0) {
      return;
    }
    makeRoom(size + count);
    hashAll(staged, 0, count);
    int hits = lookUp(count);
    fetch(hits);
    int misses = stride == 3 ? addV4(hits, count - hits) : addV6(hits, count - hits);
    for (int i = 0; i < misses; i++) {
      insert(missed[i], held, door);
    }
  }

  private void makeRoom(int needed) {
    if (needed * stride > entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    if (index.grows(needed) || !indexed) {
      reindex();
    }
  }

  private void hashAll(long[] words, int first, int count) {
    if (stride == 3) {
      for (int i = 0, at = 3 * first; i < count; i++, at += 3) {
        hashes[i] = Hashing.fold(words[at] ^ seedA, words[at + 1] ^ seedB);
      }
    } else {
      for (int i = 0; i < count; i++) {
        hashes[i] = hash(words, (first + i) * stride);
      }
    }
  }

  private long hash(long[] words, int at) {
    long hash = Hashing.fold(words[at] ^ seedA, words[at + 1] ^ seedB);
    if (stride != 3) {
      hash += Hashing.fold(words[at + 2] ^ seedB, words[at + 3] ^ seedA);
      hash = Hashing.fold(hash ^ seedA, words[at + 4] ^ seedB);
    }
    return hash;
  }

  /** Sorts the updates into {@link #marked} and {@link #missed}, and returns how many are marked. */
  private int lookUp(int count) {
    int hits = 0;
    for (int update = 0; update < count; update++) {
      int group = index.home(hashes[update]);
      long matches = index.matches(group, hashes[update]);
      marked[hits] = KeyIndex.cell(group, matches) << 8 | update;
      missed[update - hits] = update;
      hits += (int) ((matches | -matches) >>> 63);
    }
    return hits;
  }

  /**
   * Turns cells into entries, and touches those. The shorter a loop, the more of its cache misses
   * the processor has in flight at once.
   */
  private void fetch(int hits) {
    for (int i = 0; i < hits; i++) {
      marked[i] = index.entry(marked[i] >>> 8) << 8 | marked[i] & 0xff;
    }
    long[] all = entries;
    long sum = 0;
    for (int i = 0; i < hits; i++) {
      int at = (marked[i] >>> 8) * stride;
      sum += all[at] + all[at + stride - 1];
    }
    touched = sum;
  }

  /** Adds the marked updates. The few whose mark was another key's join the missed. */
  private int addV4(int hits, int misses) {
    long[] all = entries;
    for (int i = 0; i < hits; i++) {
      int at = 3 * (marked[i] >>> 8);
      int from = 3 * (marked[i] & 0xff);
      if ((all[at] ^ staged[from] | all[at + 1] ^ staged[from + 1]) == 0) {
        all[at + 2] += staged[from + 2];
      } else {
        missed[misses++] = marked[i] & 0xff;
      }
    }
    return misses;
  }

  private int addV6(int hits, int misses) {
    for (int i = 0; i < hits; i++) {
      if (!addTo(marked[i] >>> 8, marked[i] & 0xff)) {
        missed[misses++] = marked[i] & 0xff;
      }
    }
    return misses;
  }

  /** False if the entry is another key's. */
  private boolean addTo(int entry, int update) {
    boolean same = difference(entry * stride, update * stride) == 0;
    if (same) {
      entries[entry * stride + stride - 1] += staged[update * stride + stride - 1];
    }
    return same;
  }

  private long difference(int at, int from) {
    long[] all = entries;
    long bits = all[at] ^ staged[from] | all[at + 1] ^ staged[from + 1];
    if (stride != 3) {
      bits |= all[at + 2] ^ staged[from + 2] | all[at + 3] ^ staged[from + 3];
      bits |= all[at + 4] ^ staged[from + 4];
    }
    return bits;
  }

  /** The key may have an entry after all: one that spilled, or that an earlier update made. */
  private void insert(int update, int[] held, Door door) {
    long hash = hashes[update];
    int group = index.home(hash);
    if ((index.matches(group, hash) != 0 || index.after(group) >= 0) && search(update)) {
      return;
    }
    int from = update * stride;
    int slot = (int) (staged[from] >>> SLOT_SHIFT);
    long weight = staged[from + stride - 1];
    weight = door == null ? weight : door.admit(slot, hash, weight);
    if (weight != 0) {
      copy(staged, from, size * stride);
      setCount(size, weight);
      index.add(hash, size++);
      held[slot]++;
    }
  }

  private boolean search(int update) {
    long hash = hashes[update];
    for (int group = index.home(hash); group >= 0; group = index.after(group)) {
      for (long left = index.matches(group, hash); left != 0; left &= left - 1) {
        if (addTo(index.entry(KeyIndex.cell(group, left)), update)) {
          return true;
        }
      }
    }
    return false;
  }

  private void copy(long[] words, int from, int to) {
    long[] all = entries;
    all[to] = words[from];
    all[to + 1] = words[from + 1];
    all[to + 2] = words[from + 2];
    if (stride != 3) {
      all[to + 3] = words[from + 3];
      all[to + 4] = words[from + 4];
      all[to + 5] = words[from + 5];
    }
  }

  int size() {
    return size;
  }

  int slot(int entry) {
    return (int) (entries[entry * stride] >>> SLOT_SHIFT);
  }

  /** Of its key: the tag, and then the addresses. */
  long word(int entry, int word) {
    return entries[entry * stride + word];
  }

  long count(int entry) {
    return entries[entry * stride + stride - 1];
  }

  void setCount(int entry, long count) {
    entries[entry * stride + stride - 1] = count;
  }

  /** Adds up, by slot, the counts that are not above its limit, and how many they are. */
  void addLight(long[] limits, long[] light, int[] lightEntries) {
    for (int entry = 0; entry < size; entry++) {
      int slot = slot(entry);
      long isLight = ~(limits[slot] - count(entry) >> 63);
      light[slot] += count(entry) & isLight;
      lightEntries[slot] -= (int) isLight;
    }
  }

  /** The same for a key throughout the epoch. */
  long keyHash(int entry) {
    return hash(entries, entry * stride);
  }

  /**
   * Chains an entry to another, or to -1, in the index's space: the index is of no use again until
   * {@link #keep} or {@link #clear}.
   */
  void link(int entry, int next) {
    index.overwrite(entry, next + 1);
  }

  int next(int entry) {
    return index.entry(entry) - 1;
  }

  /** Adds the entry to the block, with its count. */
  void report(int entry, KeyLayout key, BlockBuilder block) {
    long[] all = entries;
    int at = entry * stride;
    ByteSink sink =
        stride == 3
            ? block.reportV4(key, all[at + 1], all[at])
            : block.reportV6(key, all[at + 1], all[at + 2], all[at + 3], all[at + 4], all[at]);
    sink.varint(count(entry));
  }

  /** Forgets the other entries, and takes them off {@code held}. */
  void keep(IntPredicate wanted, int[] held) {
    int kept = 0;
    for (int entry = 0; entry < size; entry++) {
      if (wanted.test(entry)) {
        copy(entries, entry * stride, kept++ * stride);
      } else {
        held[slot(entry)]--;
      }
    }
    size = kept;
    indexed = false;
  }

  void clear() {
    size = 0;
    indexed = false;
  }

  private void reindex() {
    index.clear();
    indexed = true;
    for (int first = 0; first < size; first += STAGED) {
      int count = Math.min(STAGED, size - first);
      hashAll(entries, first, count);
      for (int i = 0; i < count; i++) {
        index.add(hashes[i], first + i);
      }
    }
  }
}
