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
 */
final class SumTable {
  private static final int SLOT_SHIFT = 40;
  private static final int ENTRY_BITS = 0xffff;
  private static final int FIRST_CAPACITY = 256;

  private final int stride;
  private final long seedA;
  private final long seedB;
  private long[] entries;

  /** 16 bits of the hash, and the entry's number plus 1. */
  private int[] index;

  private int size;

  /**
   * @param addressWords 1 for IPv4, 4 for IPv6
   */
  SumTable(int addressWords, SplittableRandom random) {
    stride = addressWords + 2;
    seedA = random.nextLong();
    seedB = random.nextLong();
    entries = new long[FIRST_CAPACITY * stride];
    index = new int[2 * FIRST_CAPACITY];
  }

  static long tag(int slot, long maskedHeader) {
    return (long) slot << SLOT_SHIFT | maskedHeader & ~Header.V6;
  }

  /** Whether the key is new. */
  boolean addV4(long tag, long addresses, long weight) {
    long hash = Hashing.fold(tag ^ seedA, addresses ^ seedB);
    int mark = (int) hash & ~ENTRY_BITS;
    int mask = index.length - 1;
    int at = Hashing.index(hash, index.length);
    for (int found; (found = index[at]) != 0; at = at + 1 & mask) {
      int base = ((found & ENTRY_BITS) - 1) * 3;
      if ((found & ~ENTRY_BITS) == mark && entries[base] == tag && entries[base + 1] == addresses) {
        entries[base + 2] += weight;
        return false;
      }
    }
    int base = size * 3;
    entries[base] = tag;
    entries[base + 1] = addresses;
    entries[base + 2] = weight;
    return inserted(at, mark);
  }

  boolean addV6(long tag, long srcHigh, long srcLow, long dstHigh, long dstLow, long weight) {
    long hash = hashV6(tag, srcHigh, srcLow, dstHigh, dstLow);
    int mark = (int) hash & ~ENTRY_BITS;
    int mask = index.length - 1;
    int at = Hashing.index(hash, index.length);
    for (int found; (found = index[at]) != 0; at = at + 1 & mask) {
      int base = ((found & ENTRY_BITS) - 1) * 6;
      if ((found & ~ENTRY_BITS) == mark
          && entries[base] == tag
          && entries[base + 1] == srcHigh
          && entries[base + 2] == srcLow
          && entries[base + 3] == dstHigh
          && entries[base + 4] == dstLow) {
        entries[base + 5] += weight;
        return false;
      }
    }
    int base = size * 6;
    entries[base] = tag;
    entries[base + 1] = srcHigh;
    entries[base + 2] = srcLow;
    entries[base + 3] = dstHigh;
    entries[base + 4] = dstLow;
    entries[base + 5] = weight;
    return inserted(at, mark);
  }

  private long hashV6(long tag, long srcHigh, long srcLow, long dstHigh, long dstLow) {
    long first = Hashing.fold(srcHigh ^ seedA, srcLow ^ seedB) + tag;
    return Hashing.fold(first ^ seedB, Hashing.fold(dstHigh ^ seedB, dstLow ^ seedA) ^ seedA);
  }

  private boolean inserted(int at, int mark) {
    index[at] = mark | ++size;
    if (size * stride == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
      index = new int[2 * index.length];
      reindex();
    }
    return true;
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
   * Chains an entry to another, in the index's space: the index is of no use again until {@link
   * #subtract} or {@link #clear}.
   */
  void link(int entry, int next) {
    index[entry] = next;
  }

  int next(int entry) {
    return index[entry];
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
    Arrays.fill(index, 0);
    reindex();
  }

  void clear() {
    size = 0;
    Arrays.fill(index, 0);
  }

  private void reindex() {
    long[] all = entries;
    int mask = index.length - 1;
    for (int entry = 0, base = 0; entry < size; base += stride) {
      long hash =
          stride == 3
              ? Hashing.fold(all[base] ^ seedA, all[base + 1] ^ seedB)
              : hashV6(all[base], all[base + 1], all[base + 2], all[base + 3], all[base + 4]);
      int at = Hashing.index(hash, index.length);
      while (index[at] != 0) {
        at = at + 1 & mask;
      }
      index[at] = (int) hash & ~ENTRY_BITS | ++entry;
    }
  }
}
