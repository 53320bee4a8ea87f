package org.highwater.coordinator.merge;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.highwater.core.flow.Hashing;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.KeyLayout;

/**
 * Adds up a number for each packed key, exactly. A key of up to seven bytes is its own code; a
 * longer key's code is a hash, and its bytes are kept and compared too.
 *
 * <p>Additions wait in a queue, so that their cache misses can overlap however few keys each block
 * brings. Nothing shows them until {@link #settle}.
 */
final class KeyTable {
  private static final int SHORT_KEY_BYTES = 7;
  private static final int MOST_KEY_WORDS = 5;

  /** Sums stop here, and amounts are below it, so that none wraps around. */
  private static final long MOST = 1L << 62;

  private static final long V4 = 1L << 56;
  private static final long V6 = 1L << 57;
  private static final long ODD = 0x9e3779b97f4a7c15L;

  private static final int QUEUE = 128;
  private static final int LONG_QUEUE = 32;
  private static final int KEY_BYTES = 8 * MOST_KEY_WORDS;

  private final KeyLayout layout;
  private final long seed;

  /** Two for each word of a key. A distinct count's pairs know their key by its code alone. */
  private final long[] secrets;

  /** Code and number, side by side. A long key's code is negative, and 0 is no key. */
  private long[] cells;

  private int[] offsets;
  private byte[] longKeys = new byte[1];
  private int longKeyBytes;
  private int shift;
  private int size;

  /** Code and amount, side by side. Short and long keys queue apart, as they take other paths. */
  private final long[] shortQueue = new long[2 * QUEUE];

  private final long[] longQueue = new long[2 * LONG_QUEUE];
  private final byte[] queuedKeys = new byte[LONG_QUEUE * KEY_BYTES];
  private final int[] homes = new int[QUEUE];
  private int shortQueued;
  private int longQueued;

  /** Keeps the reads that warm the cache from being optimised away. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  KeyTable(KeyLayout layout, int expectedKeys, long seed) {
    this.layout = layout;
    this.seed = seed;
    secrets = new SplittableRandom(seed).longs(2 * MOST_KEY_WORDS).toArray();
    allocate(Integer.highestOneBit(Math.max(16, expectedKeys) * 3 / 2) * 2);
  }

  private void allocate(int capacity) {
    cells = new long[2 * capacity];
    // Either family's may be the longer, as in src_ip/32/8.
    int longest = Math.max(layout.bytes(false), layout.bytes(true));
    offsets = longest > SHORT_KEY_BYTES ? new int[capacity] : null;
    shift = Long.numberOfLeadingZeros(capacity) + 1;
  }

  long code(byte[] bytes, int at, int length, boolean v6) {
    long family = v6 ? V6 : V4;
    if (length <= SHORT_KEY_BYTES) {
      return ByteSource.fixedAt(bytes, at, length) | family;
    }
    long hash = 0;
    for (int done = 0; done < length; done += 8) {
      long word = ByteSource.fixedAt(bytes, at + done, Math.min(8, length - done));
      hash += Hashing.term(word, secrets[done / 4], secrets[done / 4 + 1]);
    }
    return hash & ~(V4 | V6) | family | Long.MIN_VALUE;
  }

  private int home(long code) {
    return (int) (Hashing.fold(code ^ seed, ODD) * ODD >>> shift);
  }

  void add(long code, byte[] bytes, int at, int length, long amount) {
    if (code > 0) {
      shortQueue[2 * shortQueued] = code;
      shortQueue[2 * shortQueued + 1] = amount;
      if (++shortQueued == QUEUE) {
        settleShort();
      }
    } else {
      longQueue[2 * longQueued] = code;
      longQueue[2 * longQueued + 1] = amount;
      System.arraycopy(bytes, at, queuedKeys, longQueued * KEY_BYTES, length);
      if (++longQueued == LONG_QUEUE) {
        settleLong();
      }
    }
  }

  /** Makes every addition so far. */
  void settle() {
    settleShort();
    settleLong();
  }

  /** Makes room for the queued keys, finds their first cells, and reads those into the cache. */
  private void approach(long[] queue, int count) {
    while (size + count > cells.length / 3) {
      grow();
    }
    for (int i = 0; i < count; i++) {
      homes[i] = home(queue[2 * i]);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += cells[2 * homes[i]];
    }
    touched += sum;
  }

  private void settleShort() {
    approach(shortQueue, shortQueued);
    long[] table = cells;
    int mask = table.length - 1;
    int added = 0;
    for (int i = 0; i < shortQueued; i++) {
      long code = shortQueue[2 * i];
      int at = 2 * homes[i];
      // One test for "this key or none", since which of the two it is cannot be predicted.
      while ((-table[at] & -(table[at] ^ code) | table[at]) < 0) {
        at = at + 2 & mask;
      }
      added += (int) (table[at] - 1 >>> 63);
      table[at] = code;
      table[at + 1] = Math.min(table[at + 1] + shortQueue[2 * i + 1], MOST);
    }
    size += added;
    shortQueued = 0;
  }

  private void settleLong() {
    approach(longQueue, longQueued);
    long sum = 0;
    for (int i = 0; i < longQueued; i++) {
      sum += longKeys[offsets[homes[i]]];
    }
    touched += sum;
    int mask = cells.length / 2 - 1;
    for (int i = 0; i < longQueued; i++) {
      long code = longQueue[2 * i];
      int length = layout.bytes((code & V6) != 0);
      int cell = homes[i];
      while (cells[2 * cell] != 0
          && !(cells[2 * cell] == code && sameBytes(cell, i * KEY_BYTES, length))) {
        cell = cell + 1 & mask;
      }
      if (cells[2 * cell] == 0) {
        cells[2 * cell] = code;
        keepBytes(cell, i * KEY_BYTES, length);
        size++;
      }
      cells[2 * cell + 1] = Math.min(cells[2 * cell + 1] + longQueue[2 * i + 1], MOST);
    }
    longQueued = 0;
  }

  private boolean sameBytes(int cell, int at, int length) {
    return Arrays.equals(
        longKeys, offsets[cell], offsets[cell] + length, queuedKeys, at, at + length);
  }

  private void keepBytes(int cell, int at, int length) {
    if (longKeyBytes + length > longKeys.length) {
      longKeys = Arrays.copyOf(longKeys, 2 * longKeys.length + 1024);
    }
    System.arraycopy(queuedKeys, at, longKeys, longKeyBytes, length);
    offsets[cell] = longKeyBytes;
    longKeyBytes += length;
  }

  private void grow() {
    long[] old = cells;
    int[] oldOffsets = offsets;
    allocate(old.length);
    int mask = cells.length / 2 - 1;
    for (int from = 0; from < old.length; from += 2) {
      if (old[from] != 0) {
        int cell = home(old[from]);
        while (cells[2 * cell] != 0) {
          cell = cell + 1 & mask;
        }
        cells[2 * cell] = old[from];
        cells[2 * cell + 1] = old[from + 1];
        if (old[from] < 0) {
          offsets[cell] = oldOffsets[from / 2];
        }
      }
    }
  }

  int size() {
    return size;
  }

  /** Visits the cells whose number is at least the cutoff, which is positive. */
  void forEachFrom(long cutoff, IntConsumer visitor) {
    for (int at = 1; at < cells.length; at += 2) {
      if (cells[at] >= cutoff) {
        visitor.accept(at / 2);
      }
    }
  }

  long number(int cell) {
    return cells[2 * cell + 1];
  }

  List<Object> key(int cell) {
    long code = cells[2 * cell];
    boolean v6 = (code & V6) != 0;
    byte[] packed =
        code > 0
            ? new ByteSink().fixed(code, layout.bytes(v6)).toArray()
            : Arrays.copyOfRange(longKeys, offsets[cell], offsets[cell] + layout.bytes(v6));
    return layout.read(v6, packed);
  }
}
