package org.highwater.agent.count.sum;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.core.flow.CacheLinePadding;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.jspecify.annotations.Nullable;

/**
 * Counts of one address family, for all sum measurements together. Entries lie back to back as
 * {@code tag, address words, any extra words, count}, where the tag is the masked header and the
 * slot; a separate index finds them, so that an eviction pass is one pass over memory.
 *
 * <p>Updates are staged, and then applied a step at a time for the whole list. That way the
 * processor has many cache misses in flight, and only a new key can cost it a mispredicted branch.
 */
final class SumTable extends CacheLinePadding {
  /** The most updates that may be staged. */
  static final int STAGED = 256;

  private static final int SLOT_SHIFT = 40;
  private static final int FIRST_CAPACITY = 2 * STAGED;

  /** Cells of the index for each entry, as long as it is no larger than a part of the cache. */
  private static final int SPARSENESS = 4;

  private static final int MAX_CELLS = 1 << 17;

  /** The tag of the first entry while there is none. */
  private static final long NO_TAG = -1;

  /** Deals with a key that has no entry. */
  interface InsertPolicy {
    /** What the key's entry starts at, or 0 if it gets none. */
    long admit(int slot, long keyHash, long weight);
  }

  private final int addressWords;
  private int stride;
  private final long seedA;
  private final long seedB;
  private long[] entries;

  /** An entry's number plus 1. */
  private char[] index;

  /** An eviction pass may evict many times, so the index is only rebuilt for the next update. */
  private boolean indexed;

  private int size;

  /** Staged updates, laid out as entries. */
  private long[] staged;

  /** By update: its key's hash, and where the entry in its home cell begins. */
  private final long[] hashes = new long[STAGED];

  private final int[] found = new int[STAGED];

  /** Keeps the compiler from dropping the reads that only fetch. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  /**
   * @param addressWords 1 for IPv4, 4 for IPv6
   */
  SumTable(int addressWords, SplittableRandom random) {
    this.addressWords = addressWords;
    seedA = random.nextLong();
    seedB = random.nextLong();
    allocate(addressWords + 2);
  }

  /** Empties it. From now on each key has so many words after its addresses. */
  void clear(int extraWords) {
    if (stride != addressWords + extraWords + 2) {
      allocate(addressWords + extraWords + 2);
    }
    clear();
  }

  private void allocate(int words) {
    stride = words;
    entries = new long[FIRST_CAPACITY * stride];
    index = new char[SPARSENESS * FIRST_CAPACITY];
    staged = new long[STAGED * stride];
    entries[0] = NO_TAG;
  }

  static long tag(int slot, long maskedHeader) {
    return (long) slot << SLOT_SHIFT | (maskedHeader & ~Header.V6);
  }

  /** For a caller that stages a run of updates itself, laid out as entries are. */
  long[] staged() {
    return staged;
  }

  boolean isV4() {
    return addressWords == 1;
  }

  void stageV4(int update, long tag, long addresses, long weight) {
    int at = stride * update;
    staged[at] = tag;
    staged[at + 1] = addresses;
    staged[at + stride - 1] = weight;
  }

  void stageV6(
      int update, long tag, long srcHigh, long srcLow, long dstHigh, long dstLow, long weight) {
    int at = stride * update;
    staged[at] = tag;
    staged[at + 1] = srcHigh;
    staged[at + 2] = srcLow;
    staged[at + 3] = dstHigh;
    staged[at + 4] = dstLow;
    staged[at + stride - 1] = weight;
  }

  /** Sets one of an update's words after the addresses, counted from 0. All must be set. */
  void stageExtra(int update, int extra, long word) {
    staged[stride * update + 1 + addressWords + extra] = word;
  }

  long extra(int entry, int extra) {
    return word(entry, 1 + addressWords + extra);
  }

  /**
   * Applies the first {@code count} staged updates, and counts new keys by slot in {@code held}.
   *
   * @param held null for a table without slots
   * @param insertPolicy null to let every new key in
   */
  void apply(int count, int @Nullable [] held, @Nullable InsertPolicy insertPolicy) {
    makeRoom(size + count + 1);
    if (!indexed) {
      reindex();
    }
    if (stride == 3) {
      hashV4(count);
    } else {
      hashLong(count);
    }
    fetch(count);
    int missed = stride == 3 ? addV4(count) : addLong(count);
    for (int i = 0; i < missed; i++) {
      insert(found[i], held, insertPolicy);
    }
  }

  private void hashV4(int count) {
    long[] words = staged;
    long[] into = hashes;
    long first = seedA;
    long second = seedB;
    for (int update = 0; update < count; update++) {
      into[update] = Hashing.fold(words[3 * update] ^ first, words[3 * update + 1] ^ second);
    }
  }

  private void hashLong(int count) {
    for (int update = 0; update < count; update++) {
      hashes[update] = hash(staged, update * stride);
    }
  }

  private void makeRoom(int needed) {
    if (needed * stride > entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    while (needed * SPARSENESS > index.length && index.length < MAX_CELLS) {
      index = new char[2 * index.length];
      indexed = false;
    }
  }

  private long hash(long[] words, int at) {
    long hash = Hashing.fold(words[at] ^ seedA, words[at + 1] ^ seedB);
    if (stride == 6) {
      hash += Hashing.fold(words[at + 2] ^ seedB, words[at + 3] ^ seedA);
      hash = Hashing.fold(hash ^ seedA, words[at + 4] ^ seedB);
    } else if (stride != 3) {
      for (int word = 2; word < stride - 1; word++) {
        hash = Hashing.fold(hash ^ seedA, words[at + word] ^ seedB);
      }
    }
    return hash;
  }

  private static int home(long hash, char[] cells) {
    return (int) (hash >>> 32) & cells.length - 1;
  }

  /**
   * Finds the entry in each update's home cell, or else the first, and touches it. The shorter a
   * loop, the more of its cache misses the processor has in flight at once.
   */
  private void fetch(int count) {
    char[] cells = index;
    for (int update = 0; update < count; update++) {
      int entry = cells[home(hashes[update], cells)] - 1;
      found[update] = (entry & ~(entry >> 31)) * stride;
    }
    long[] all = entries;
    long sum = 0;
    for (int update = 0; update < count; update++) {
      sum += all[found[update]] + all[found[update] + stride - 1];
    }
    touched = sum;
  }

  /** Adds the updates whose key was found, and lists the others in {@link #found}. */
  private int addV4(int count) {
    long[] all = entries;
    int missed = 0;
    for (int update = 0; update < count; update++) {
      int at = found[update];
      int from = 3 * update;
      long difference = (all[at] ^ staged[from]) | (all[at + 1] ^ staged[from + 1]);
      long other = (difference | -difference) >> 63;
      all[at + 2] += staged[from + 2] & ~other;
      found[missed] = update;
      missed -= (int) other;
    }
    return missed;
  }

  private int addLong(int count) {
    int missed = 0;
    for (int update = 0; update < count; update++) {
      long difference = difference(found[update], stride * update);
      long other = (difference | -difference) >> 63;
      entries[found[update] + stride - 1] += staged[stride * update + stride - 1] & ~other;
      found[missed] = update;
      missed -= (int) other;
    }
    return missed;
  }

  private long difference(int at, int from) {
    long[] all = entries;
    long bits = (all[at] ^ staged[from]) | (all[at + 1] ^ staged[from + 1]);
    if (stride == 6) {
      bits |= (all[at + 2] ^ staged[from + 2]) | (all[at + 3] ^ staged[from + 3]);
      bits |= all[at + 4] ^ staged[from + 4];
    } else if (stride != 3) {
      for (int word = 2; word < stride - 1; word++) {
        bits |= all[at + word] ^ staged[from + word];
      }
    }
    return bits;
  }

  /** Most often the home cell is empty. */
  private void insert(int update, int @Nullable [] held, @Nullable InsertPolicy insertPolicy) {
    long[] all = entries;
    char[] cells = index;
    int from = update * stride;
    int cell = home(hashes[update], cells);
    for (; cells[cell] != 0; cell = cell + 1 & cells.length - 1) {
      int at = (cells[cell] - 1) * stride;
      if (difference(at, from) == 0) {
        all[at + stride - 1] += staged[from + stride - 1];
        return;
      }
    }
    int slot = (int) (staged[from] >>> SLOT_SHIFT);
    long weight = staged[from + stride - 1];
    weight = insertPolicy == null ? weight : insertPolicy.admit(slot, hashes[update], weight);
    if (weight != 0) {
      copy(staged, from, size * stride);
      setCount(size, weight);
      cells[cell] = (char) ++size;
      if (held != null) {
        held[slot]++;
      }
    }
  }

  private void copy(long[] words, int from, int to) {
    long[] all = entries;
    all[to] = words[from];
    all[to + 1] = words[from + 1];
    all[to + 2] = words[from + 2];
    if (stride == 6) {
      all[to + 3] = words[from + 3];
      all[to + 4] = words[from + 4];
      all[to + 5] = words[from + 5];
    } else if (stride != 3) {
      System.arraycopy(words, from + 3, all, to + 3, stride - 3);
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

  /** The same for a key throughout the epoch. */
  long keyHash(int entry) {
    return hash(entries, entry * stride);
  }

  /**
   * Chains an entry to another, or to -1, in the index's space: the index is of no use again until
   * {@link #dropZeros} or {@link #clear}.
   */
  void link(int entry, int next) {
    index[entry] = (char) (next + 1);
  }

  int next(int entry) {
    return index[entry] - 1;
  }

  /** Moves the entries of some slots to a table with the same seeds, which has none of theirs. */
  void moveTo(SumTable other, boolean[] ofSlot) {
    for (int entry = 0; entry < size; entry++) {
      if (ofSlot[slot(entry)]) {
        other.makeRoom(other.size + 2);
        other.copy(entries, entry * stride, other.size++ * stride);
        setCount(entry, 0);
      }
    }
    other.indexed = false;
    dropZeros();
  }

  /** Forgets the entries whose count is 0. */
  void dropZeros() {
    int kept = 0;
    for (int entry = 0; entry < size; entry++) {
      copy(entries, entry * stride, kept * stride);
      kept += (int) (-count(entry) >>> 63);
    }
    size = kept;
    entries[kept * stride] = NO_TAG;
    indexed = false;
  }

  void clear() {
    size = 0;
    dropZeros();
  }

  private void reindex() {
    Arrays.fill(index, (char) 0);
    indexed = true;
    for (int entry = 0; entry < size; entry++) {
      int cell = home(keyHash(entry), index);
      while (index[cell] != 0) {
        cell = cell + 1 & index.length - 1;
      }
      index[cell] = (char) (entry + 1);
    }
  }
}
