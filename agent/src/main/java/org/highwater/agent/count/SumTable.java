package org.highwater.agent.count;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.KeyLayout;

/**
 * Counts of one address family, for all sum measurements together. Entries lie back to back as
 * {@code tag, address words, count}, where the tag is the masked header and the slot; a separate
 * index finds them, so that a sweep is one pass over memory.
 *
 * <p>Updates are staged, and then applied a probe at a time for the whole list, with no branch on
 * what a probe found. That way the processor has many cache misses in flight and mispredicts none.
 */
final class SumTable {
  /** The most updates that may be staged. */
  static final int STAGED = 256;

  private static final int SLOT_SHIFT = 40;
  private static final int FIRST_CAPACITY = 2 * STAGED;

  /** Cells of the index for each entry that there is room for. */
  private static final int SPARSENESS = 4;

  private final int stride;
  private final long seedA;
  private final long seedB;
  private long[] entries;

  /** An entry's number plus 1. */
  private char[] index;

  private int size;

  /** Staged updates, laid out as entries. */
  private final long[] staged;

  /** For those not applied yet: {@code cell of the index << 8 | number of the update}. */
  private final int[] probes = new int[STAGED];

  /**
   * @param addressWords 1 for IPv4, 4 for IPv6
   */
  SumTable(int addressWords, SplittableRandom random) {
    stride = addressWords + 2;
    seedA = random.nextLong();
    seedB = random.nextLong();
    entries = new long[FIRST_CAPACITY * stride];
    index = new char[SPARSENESS * FIRST_CAPACITY];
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
   */
  void apply(int count, int[] held) {
    if ((size + count + 1) * stride > entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
      index = new char[2 * index.length];
      reindex();
    }
    int before = size;
    for (int update = 0; update < count; update++) {
      probes[update] = home(staged, update * stride) << 8 | update;
    }
    while (count > 0) {
      count = stride == 3 ? probeV4(count) : probeV6(count);
    }
    for (int entry = before; entry < size; entry++) {
      held[slot(entry)]++;
    }
  }

  private int home(long[] words, int at) {
    long hash = Hashing.fold(words[at] ^ seedA, words[at + 1] ^ seedB);
    if (stride != 3) {
      hash += Hashing.fold(words[at + 2] ^ seedB, words[at + 3] ^ seedA);
      hash = Hashing.fold(hash ^ seedA, words[at + 4] ^ seedB);
    }
    return Hashing.index(hash, index.length);
  }

  /**
   * Each update is written past the last entry, where an empty cell then finds it. Returns how many
   * met another key, and must try the next cell.
   */
  private int probeV4(int count) {
    long[] all = entries;
    char[] cells = index;
    int end = size;
    int left = 0;
    for (int i = 0; i < count; i++) {
      int probe = probes[i];
      int from = 3 * (probe & 0xff);
      int cell = probe >>> 8 & cells.length - 1;
      long tag = staged[from];
      long addresses = staged[from + 1];
      all[3 * end] = tag;
      all[3 * end + 1] = addresses;
      all[3 * end + 2] = 0;
      int empty = cells[cell] - 1 >> 31;
      end -= empty;
      int found = cells[cell] | end & empty;
      cells[cell] = (char) found;
      int at = 3 * found - 3;
      long difference = all[at] ^ tag | all[at + 1] ^ addresses;
      long other = (difference | -difference) >> 63;
      all[at + 2] += staged[from + 2] & ~other;
      probes[left] = probe + (1 << 8);
      left -= (int) other;
    }
    size = end;
    return left;
  }

  private int probeV6(int count) {
    long[] all = entries;
    char[] cells = index;
    int end = size;
    int left = 0;
    for (int i = 0; i < count; i++) {
      int probe = probes[i];
      int from = 6 * (probe & 0xff);
      int cell = probe >>> 8 & cells.length - 1;
      for (int word = 0; word < 5; word++) {
        all[6 * end + word] = staged[from + word];
      }
      all[6 * end + 5] = 0;
      int empty = cells[cell] - 1 >> 31;
      end -= empty;
      int found = cells[cell] | end & empty;
      cells[cell] = (char) found;
      int at = 6 * found - 6;
      long difference = 0;
      for (int word = 0; word < 5; word++) {
        difference |= all[at + word] ^ staged[from + word];
      }
      long other = (difference | -difference) >> 63;
      all[at + 5] += staged[from + 5] & ~other;
      probes[left] = probe + (1 << 8);
      left -= (int) other;
    }
    size = end;
    return left;
  }

  int size() {
    return size;
  }

  int slot(int entry) {
    return (int) (entries[entry * stride] >>> SLOT_SHIFT);
  }

  long count(int entry) {
    return entries[entry * stride + stride - 1];
  }

  void setCount(int entry, long count) {
    entries[entry * stride + stride - 1] = count;
  }

  /** Adds to each slot's figure the number of its entries that are above its threshold. */
  void countAbove(long[] thresholds, int[] above) {
    for (int entry = 0; entry < size; entry++) {
      int slot = slot(entry);
      above[slot] += (int) (thresholds[slot] - count(entry) >>> 63);
    }
  }

  /**
   * Chains an entry to another, or to -1, in the index's space: the index is of no use again until
   * {@link #subtract} or {@link #clear}.
   */
  void link(int entry, int next) {
    index[entry] = (char) (next + 1);
  }

  int next(int entry) {
    return index[entry] - 1;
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

  /** Takes each slot's amount off all of its counts, and forgets those with nothing left. */
  void subtract(long[] amounts) {
    long[] all = entries;
    int kept = 0;
    for (int at = 0, end = size * stride; at < end; at += stride) {
      long left = all[at + stride - 1] - amounts[(int) (all[at] >>> SLOT_SHIFT)];
      // Copied either way: which entries survive is as good as random to the branch predictor.
      all[kept] = all[at];
      all[kept + 1] = all[at + 1];
      if (stride != 3) {
        all[kept + 2] = all[at + 2];
        all[kept + 3] = all[at + 3];
        all[kept + 4] = all[at + 4];
      }
      all[kept + stride - 1] = left;
      kept += stride & (int) (-left >> 63);
    }
    size = kept / stride;
    Arrays.fill(index, (char) 0);
    reindex();
  }

  void clear() {
    size = 0;
    Arrays.fill(index, (char) 0);
  }

  private void reindex() {
    for (int entry = 0; entry < size; entry++) {
      int cell = home(entries, entry * stride);
      while (index[cell] != 0) {
        cell = cell + 1 & index.length - 1;
      }
      index[cell] = (char) (entry + 1);
    }
  }
}
