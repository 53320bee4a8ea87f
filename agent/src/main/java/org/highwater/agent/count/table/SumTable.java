package org.highwater.agent.count.table;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.core.flow.Header;

/**
 * A hash table from keys to exact counts, for one address family and any number of sums. It holds
 * fewer than 65,536 entries.
 *
 * <p>A key is {@code tag, address words, any extra words}, and its tag is the masked header and the
 * sum's slot. Entries lie in the order of their insertion, so an eviction pass is one pass over
 * dense memory, and the heavy keys, which come first, share cache lines. An IPv4 entry takes 24
 * bytes and an IPv6 one 48, beside the {@link KeyIndex}.
 *
 * <p>An update has two halves. Any thread may {@link #begin} and {@link #lookUp}, which only read.
 * One thread does everything else: it checks that the result {@link #isCurrent}, and then calls
 * {@link #addFound} and {@link #addMissed}. As with a sequence lock, a reader that overlaps a move
 * of entries gets nonsense, which that check discards. Entries that were only appended meanwhile
 * are missed, and {@link #addMissed} looks again.
 */
public final class SumTable {
  /** The most keys that are looked up, or that may get entries, in one call. */
  public static final int STAGED = 256;

  /** Above the bits of a header that a key can have. */
  private static final int SLOT_SHIFT = 40;

  private static final int FIRST_CAPACITY = 2 * STAGED;

  /** So many updates of one sum repay a loop of their own. */
  private static final int MIN_RUN = 4;

  /** Deals with a key that has no entry. */
  public interface InsertPolicy {
    /** What the key's entry starts at, or 0 if it gets none. */
    long admit(int slot, long keyHash, long weight);

    /** Whether {@link #absorb} is worth trying from an update of this weight on. */
    default boolean mayAbsorb(int slot, long weight) {
      return false;
    }

    /**
     * A faster way to give no entry to as many of one sum's updates as it likes, from the first on.
     * Returns where it stopped.
     */
    default int absorb(int slot, long[] keyHashes, long[] weights, int from, int to) {
      return from;
    }
  }

  /** Makes an update's key again. Few of those that were missed need it. */
  interface KeySource {
    void putKey(int item, long[] words, int at);
  }

  private final int addressWords;
  private final long[] keyInHand = new long[StagedKeys.MAX_WORDS];

  /** Entry e has the number e + 1 there, and in {@link #values}. */
  private KeyIndex index;

  private long[] values = new long[FIRST_CAPACITY + 1];
  private int size;

  /** An eviction pass may drop entries many times, so the index is rebuilt at the next update. */
  private boolean indexed;

  /** Rises after each rebuild. Within a generation, entries keep their numbers. */
  private volatile long generation;

  /** The entries whose keys other threads can rely on. */
  private volatile int published;

  /** Empty in a table whose keys are whole headers, which have no slot. */
  private int[] entriesOfSlot = {};

  /**
   * @param addressWords 1 for IPv4, 4 for IPv6
   * @param random gives the hash's secret seeds
   */
  SumTable(int addressWords, SplittableRandom random) {
    this.addressWords = addressWords;
    index = new KeyIndex(1 + addressWords, FIRST_CAPACITY, random.nextLong(), random.nextLong());
  }

  /**
   * Empties it, for keys of another shape.
   *
   * @param slots how many sums there are; 0 if tags are whole headers
   * @param extraWords that each key has after its addresses
   */
  void reset(int slots, int extraWords) {
    if (index.words != 1 + addressWords + extraWords) {
      index = index.resized(1 + addressWords + extraWords, FIRST_CAPACITY);
    }
    entriesOfSlot = new int[slots];
    size = 0;
    indexed = false;
  }

  static long tag(int slot, long maskedHeader) {
    return (long) slot << SLOT_SHIFT | (maskedHeader & ~Header.V6);
  }

  public boolean isV4() {
    return addressWords == 1;
  }

  /** Empties the lists, for look-ups in the table as it is now. */
  void begin(Lookups into) {
    into.generation = generation;
    into.entries = published;
    into.index = index;
    into.found = 0;
    into.missed = 0;
  }

  /**
   * Appends staged keys to the lists. A staged item has its sum's slot where a {@link
   * SampledBatch}'s does.
   */
  static void lookUp(StagedKeys staged, int count, Lookups into) {
    if (count > 0) {
      into.index.findAll(staged, count, into.entries);
      into.addAll(staged, count, staged.items, staged.weights, 0);
    }
  }

  /** Whether no entry has moved since the look-ups began. If not, new ones will be current. */
  boolean isCurrent(Lookups lookups) {
    reindex();
    return lookups.generation == generation;
  }

  void reindex() {
    if (!indexed) {
      index.rebuild(size);
      indexed = true;
      published = size;
      long next = generation + 1;
      generation = next;
    }
  }

  /** The look-ups must be current. */
  void addFound(Lookups lookups) {
    long[] all = values;
    char[] numbers = lookups.foundNumbers;
    long[] weights = lookups.foundWeights;
    for (int i = 0, count = lookups.found; i < count; i++) {
      all[numbers[i]] += weights[i];
    }
  }

  /**
   * Adds the missed updates that lie in {@code [first, end)}, at most {@link #STAGED}. Entries may
   * have moved.
   */
  void addMissed(Lookups lookups, int first, int end, KeySource keys, InsertPolicy policy) {
    int from = Math.max(0, first);
    int to = Math.min(lookups.missed, end);
    if (from >= to) {
      return;
    }
    makeRoom(size + to - from);
    reindex();
    KeyIndex known = index;
    int[] items = lookups.missedItems;
    long[] hashes = lookups.missedHashes;
    long[] weights = lookups.missedWeights;
    int runEnd = from;
    for (int i = from; i < to; i++) {
      int slot = items[i] >>> SampledBatch.SLOT_SHIFT;
      if (i + MIN_RUN <= to
          && items[i + MIN_RUN - 1] >>> SampledBatch.SLOT_SHIFT == slot
          && policy.mayAbsorb(slot, weights[i])) {
        runEnd = endOfAbsentRun(items, hashes, slot, Math.max(i, runEnd), to);
        i = policy.absorb(slot, hashes, weights, i, runEnd);
        if (i == to) {
          break;
        }
      }
      long hash = hashes[i];
      if (known.lacks(hash) || !addIfPresent(keys, items[i], hash, weights[i])) {
        long value = policy.admit(items[i] >>> SampledBatch.SLOT_SHIFT, hash, weights[i]);
        if (value != 0) {
          insert(keys, items[i], hash, value);
          // The key may come again.
          runEnd = i;
        }
      }
    }
    if (published != size) {
      published = size;
    }
  }

  /** A sum without a filter has its updates side by side. */
  private int endOfAbsentRun(int[] items, long[] hashes, int slot, int from, int to) {
    KeyIndex known = index;
    int end = from;
    while (end < to && items[end] >>> SampledBatch.SLOT_SHIFT == slot && known.lacks(hashes[end])) {
      end++;
    }
    return end;
  }

  private boolean addIfPresent(KeySource keys, int item, long hash, long weight) {
    keys.putKey(item, keyInHand, 0);
    int number = index.find(keyInHand, hash);
    values[number] += weight;
    return number != 0;
  }

  private void insert(KeySource keys, int item, long hash, long value) {
    keys.putKey(item, keyInHand, 0);
    index.append(keyInHand, hash, ++size);
    values[size] = value;
    noteEntries(slot(size - 1), 1);
  }

  private void makeRoom(int needed) {
    if (needed > index.capacity) {
      index = index.resized(index.words, Math.min(Character.MAX_VALUE, index.capacity * 3 / 2));
      values = Arrays.copyOf(values, index.capacity + 1);
      indexed = false;
    }
  }

  private void noteEntries(int slot, int more) {
    if (entriesOfSlot.length > 0) {
      entriesOfSlot[slot] += more;
    }
  }

  public int size() {
    return size;
  }

  public int entriesOf(int slot) {
    return entriesOfSlot[slot];
  }

  public int slot(int entry) {
    return (int) (word(entry, 0) >>> SLOT_SHIFT);
  }

  /** Of its key: the tag, and then the addresses. */
  public long word(int entry, int word) {
    return index.word(entry + 1, word);
  }

  public long extra(int entry, int extra) {
    return word(entry, 1 + addressWords + extra);
  }

  /** Of an entry whose value is an {@link EntryValue}. */
  public long count(int entry) {
    return EntryValue.count(value(entry));
  }

  public long value(int entry) {
    return values[entry + 1];
  }

  /** An entry whose value is set to 0 stays until {@link #dropZeros}. */
  public void setValue(int entry, long value) {
    values[entry + 1] = value;
  }

  /** The same for a key throughout the epoch. */
  public long keyHash(int entry) {
    return index.hashOf(entry + 1);
  }

  /**
   * Chains an entry to another, or to -1. The links take the index's space until the next update.
   */
  public void link(int entry, int next) {
    indexed = false;
    index.cellsAsScratch()[entry] = (char) (next + 1);
  }

  public int next(int entry) {
    return index.cellsAsScratch()[entry] - 1;
  }

  /** Forgets the entries whose count is 0. The others keep their order. */
  public void dropZeros() {
    int kept = 0;
    for (int entry = 0; entry < size; entry++) {
      int keeps = (int) (-count(entry) >>> 63);
      noteEntries(slot(entry), keeps - 1);
      index.move(entry + 1, kept + 1);
      values[kept + 1] = values[entry + 1];
      kept += keeps;
    }
    size = kept;
    indexed = false;
  }
}
