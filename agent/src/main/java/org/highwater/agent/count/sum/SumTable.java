package org.highwater.agent.count.sum;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from keys to exact counts, for one address family and any number of sums. It holds
 * fewer than 65,536 entries, and one thread at a time may use it.
 *
 * <p>Entries lie back to back, in the order of their insertion, as {@code tag, address words, any
 * extra words, count}. The tag is the masked header and the sum's slot. A separate index finds them
 * by linear probing, so an eviction pass is one pass over dense memory. An IPv4 entry takes 24
 * bytes, an IPv6 one 48, and the index about 8 more.
 *
 * <p>Updates are staged, and then applied a step at a time for the whole list (group prefetching:
 * Chen, Ailamaki, Gibbons and Mowry 2004). That way the processor has many cache misses in flight,
 * and only a key that is not in its first cell can cost it a mispredicted branch.
 */
final class SumTable {
  /** The most updates that may be staged: one for each record of a batch. */
  static final int STAGED = 256;

  /** Above the bits of a header that a key can have. */
  private static final int SLOT_SHIFT = 40;

  private static final int V4_STRIDE = 3;
  private static final int V6_STRIDE = 6;
  private static final int FIRST_CAPACITY = 2 * STAGED;

  /** Cells of the index for each entry. Seven keys in eight are then in their first cell. */
  private static final int SPARSENESS = 4;

  /** The index grows no further than 256 kB, a quarter of a core's second-level cache. */
  private static final int MAX_CELLS = 1 << 17;

  /** No key has this tag. */
  private static final long NO_TAG = -1;

  /** Deals with a key that has no entry. */
  interface InsertPolicy {
    /** What the key's entry starts at, or 0 if it gets none. */
    long admit(int slot, long keyHash, long weight);
  }

  private final int addressWords;
  private final long seedA;
  private final long seedB;
  private int stride;

  /** Entry e begins at {@code (e + 1) * stride}, after a sentinel that empty cells lead to. */
  private long[] entries;

  /** An entry's number plus 1, or 0 in an empty cell. */
  private char[] index;

  /** An eviction pass may drop entries many times, so the index is rebuilt at the next update. */
  private boolean indexed;

  private int size;

  /** Empty in a table whose keys are whole headers, which have no slot. */
  private int[] entriesOfSlot = {};

  /** Staged updates, laid out as entries. */
  private long[] staged;

  /** By update: its key's hash, and where the entry in its first cell begins. */
  private final long[] hashes = new long[STAGED];

  private final int[] found = new int[STAGED];

  /** Keeps the compiler from dropping the reads that only fetch. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  /**
   * @param addressWords 1 for IPv4, 4 for IPv6
   * @param random gives the hash's secret seeds
   */
  SumTable(int addressWords, SplittableRandom random) {
    this.addressWords = addressWords;
    seedA = random.nextLong();
    seedB = random.nextLong();
    allocate(addressWords + 2);
  }

  /**
   * Empties it, for keys of another shape.
   *
   * @param slots how many sums there are; 0 if tags are whole headers
   * @param extraWords that each key has after its addresses
   */
  void reset(int slots, int extraWords) {
    if (stride != addressWords + extraWords + 2) {
      allocate(addressWords + extraWords + 2);
    }
    entriesOfSlot = new int[slots];
    size = 0;
    indexed = false;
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

  boolean isV4() {
    return addressWords == 1;
  }

  /** For a table whose keys have no extra words. Its fixed stride makes a loop of these faster. */
  void stageV4(int update, long tag, long addresses, long weight) {
    long[] words = staged;
    words[V4_STRIDE * update] = tag;
    words[V4_STRIDE * update + 1] = addresses;
    words[V4_STRIDE * update + 2] = weight;
  }

  /** For an IPv4 table whose keys have one extra word. */
  void stageV4(int update, long tag, long addresses, long extra, long weight) {
    int at = stride * update;
    staged[at] = tag;
    staged[at + 1] = addresses;
    staged[at + 2] = extra;
    staged[at + 3] = weight;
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

  /**
   * Adds the first {@code count} staged updates to their keys' entries.
   *
   * @param insertPolicy null to give every new key an entry
   */
  void apply(int count, @Nullable InsertPolicy insertPolicy) {
    if (count == 0) {
      return;
    }
    makeRoom(size + count);
    if (!indexed) {
      reindex();
    }
    if (stride == V4_STRIDE) {
      locateV4(count);
    } else {
      locateLong(count);
    }
    fetch(count);
    int missed = stride == V4_STRIDE ? addV4(count) : addLong(count);
    for (int i = 0; i < missed; i++) {
      insert(found[i], insertPolicy);
    }
  }

  private void makeRoom(int needed) {
    if ((needed + 1) * stride > entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    while (needed * SPARSENESS > index.length && index.length < MAX_CELLS) {
      index = new char[2 * index.length];
      indexed = false;
    }
  }

  /** Hashes each update's key, and reads its first cell. */
  private void locateV4(int count) {
    long[] words = staged;
    char[] cells = index;
    for (int update = 0; update < count; update++) {
      long hash =
          Hashing.fold(words[V4_STRIDE * update] ^ seedA, words[V4_STRIDE * update + 1] ^ seedB);
      hashes[update] = hash;
      found[update] = V4_STRIDE * cells[firstCell(hash, cells)];
    }
  }

  private void locateLong(int count) {
    char[] cells = index;
    for (int update = 0; update < count; update++) {
      hashes[update] = hash(staged, update * stride);
      found[update] = stride * cells[firstCell(hashes[update], cells)];
    }
  }

  private long hash(long[] words, int at) {
    long hash = Hashing.fold(words[at] ^ seedA, words[at + 1] ^ seedB);
    if (stride == V6_STRIDE) {
      hash += Hashing.fold(words[at + 2] ^ seedB, words[at + 3] ^ seedA);
      hash = Hashing.fold(hash ^ seedA, words[at + 4] ^ seedB);
    } else if (stride != V4_STRIDE) {
      for (int word = 2; word < stride - 1; word++) {
        hash = Hashing.fold(hash ^ seedA, words[at + word] ^ seedB);
      }
    }
    return hash;
  }

  private static int firstCell(long hash, char[] cells) {
    return (int) (hash >>> 32) & cells.length - 1;
  }

  /** The shorter a loop, the more of its cache misses the processor has in flight at once. */
  private void fetch(int count) {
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
      int from = V4_STRIDE * update;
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

  /** 0 if the entry and the staged update that begin at these places have the same key. */
  private long difference(int at, int from) {
    long[] all = entries;
    long bits = (all[at] ^ staged[from]) | (all[at + 1] ^ staged[from + 1]);
    if (stride == V6_STRIDE) {
      bits |= (all[at + 2] ^ staged[from + 2]) | (all[at + 3] ^ staged[from + 3]);
      bits |= all[at + 4] ^ staged[from + 4];
    } else if (stride != V4_STRIDE) {
      for (int word = 2; word < stride - 1; word++) {
        bits |= all[at + word] ^ staged[from + word];
      }
    }
    return bits;
  }

  /** Most often the first cell is empty. */
  private void insert(int update, @Nullable InsertPolicy insertPolicy) {
    char[] cells = index;
    int from = update * stride;
    long weight = staged[from + stride - 1];
    int cell = firstCell(hashes[update], cells);
    for (; cells[cell] != 0; cell = (cell + 1) & cells.length - 1) {
      int at = cells[cell] * stride;
      if (difference(at, from) == 0) {
        entries[at + stride - 1] += weight;
        return;
      }
    }
    int slot = (int) (staged[from] >>> SLOT_SHIFT);
    weight = insertPolicy == null ? weight : insertPolicy.admit(slot, hashes[update], weight);
    if (weight != 0) {
      copy(staged, from, size);
      setValue(size, weight);
      cells[cell] = (char) ++size;
      noteEntries(slot, 1);
    }
  }

  private void noteEntries(int slot, int more) {
    if (entriesOfSlot.length > 0) {
      entriesOfSlot[slot] += more;
    }
  }

  private void copy(long[] words, int from, int toEntry) {
    long[] all = entries;
    int to = startOf(toEntry);
    all[to] = words[from];
    all[to + 1] = words[from + 1];
    all[to + 2] = words[from + 2];
    if (stride == V6_STRIDE) {
      all[to + 3] = words[from + 3];
      all[to + 4] = words[from + 4];
      all[to + 5] = words[from + 5];
    } else if (stride != V4_STRIDE) {
      System.arraycopy(words, from + 3, all, to + 3, stride - 3);
    }
  }

  private int startOf(int entry) {
    return (entry + 1) * stride;
  }

  int size() {
    return size;
  }

  int entriesOf(int slot) {
    return entriesOfSlot[slot];
  }

  int slot(int entry) {
    return (int) (entries[startOf(entry)] >>> SLOT_SHIFT);
  }

  /** Of its key: the tag, and then the addresses. */
  long word(int entry, int word) {
    return entries[startOf(entry) + word];
  }

  long extra(int entry, int extra) {
    return word(entry, 1 + addressWords + extra);
  }

  /** Of an entry whose value is an {@link EntryValue}. */
  long count(int entry) {
    return EntryValue.count(value(entry));
  }

  long value(int entry) {
    return word(entry, stride - 1);
  }

  /** An entry whose value is set to 0 stays until {@link #dropZeros}. */
  void setValue(int entry, long value) {
    entries[startOf(entry) + stride - 1] = value;
  }

  /** The same for a key throughout the epoch. */
  long keyHash(int entry) {
    return hash(entries, startOf(entry));
  }

  /**
   * Chains an entry to another, or to -1. The links take the index's space until the next update.
   */
  void link(int entry, int next) {
    indexed = false;
    index[entry] = (char) (next + 1);
  }

  int next(int entry) {
    return index[entry] - 1;
  }

  /** Forgets the entries whose count is 0. The others keep their order. */
  void dropZeros() {
    int kept = 0;
    for (int entry = 0; entry < size; entry++) {
      int keeps = (int) (-count(entry) >>> 63);
      noteEntries(slot(entry), keeps - 1);
      copy(entries, startOf(entry), kept);
      kept += keeps;
    }
    size = kept;
    indexed = false;
  }

  private void reindex() {
    Arrays.fill(index, (char) 0);
    indexed = true;
    for (int entry = 0; entry < size; entry++) {
      int cell = firstCell(keyHash(entry), index);
      while (index[cell] != 0) {
        cell = (cell + 1) & index.length - 1;
      }
      index[cell] = (char) (entry + 1);
    }
  }
}
