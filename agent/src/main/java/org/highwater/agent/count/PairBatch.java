package org.highwater.agent.count;

import java.util.Arrays;
import org.highwater.agent.plan.PairSlot;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.KeyLayout;

/**
 * Sampled pairs that wait to be reported together, so that a key is written once for all its
 * coupons, and only where it differs from the key before. Each pair holds a counter meanwhile.
 */
final class PairBatch {
  static final int CAPACITY = 2_048;

  private static final int PAIR_BITS = 12;
  private static final int ORDER_BITS = 37;

  /** Receives each slot's block when it is full, and after the slot's last pair. */
  interface Sink {
    void take(int slot);
  }

  private final ByteSink keys = new ByteSink();
  private final int[] keyStarts = new int[CAPACITY];
  private final long[] coupons = new long[CAPACITY];

  /** From the top: slot, family, something that brings equal and like keys together, the pair. */
  private final long[] order = new long[CAPACITY];

  private int size;

  boolean isFull() {
    return size == CAPACITY;
  }

  void add(int slot, KeyLayout key, RecordBatch batch, int row, long coupon) {
    int start = keys.size();
    long header = batch.header[row];
    int family = Header.family(header & key.headerMask);
    if (family == 0) {
      key.writeV4(keys, batch.srcLow[row] << 32 | batch.dstLow[row], header);
    } else {
      key.writeV6(
          keys,
          batch.srcHigh[row],
          batch.srcLow[row],
          batch.dstHigh[row],
          batch.dstLow[row],
          header);
    }
    long rank = (2L * slot + family) << ORDER_BITS | rank(keys.array(), start, keys.size());
    order[size] = rank << PAIR_BITS | size;
    keyStarts[size] = start;
    coupons[size++] = coupon;
  }

  /** A short key itself; of a long one, its first three bytes and a hash. */
  private static long rank(byte[] bytes, int start, int end) {
    long first = Long.reverseBytes(ByteSource.fixedAt(bytes, start, Math.min(4, end - start)));
    if (end - start <= 4) {
      return first >>> 64 - ORDER_BITS;
    }
    long hash = 0;
    for (int at = start; at < end; at += 8) {
      hash = (hash + ByteSource.fixedAt(bytes, at, Math.min(8, end - at))) * 0x9e3779b97f4a7c15L;
    }
    return (first & -1L << 40 | hash >>> 24) >>> 64 - ORDER_BITS;
  }

  /** Empties the batch, slot by slot, leaving out pairs that a slot's present level rules out. */
  void writeTo(BlockBuilder block, PairSlot[] slots, short[] levels, Sink sink) {
    Arrays.sort(order, 0, size);
    for (int i = 0; i < size; i++) {
      int pair = (int) order[i] & (1 << PAIR_BITS) - 1;
      int slot = slotOf(order[i]);
      boolean v6 = (order[i] >>> PAIR_BITS + ORDER_BITS & 1) != 0;
      PairSampling sampling = slots[slot].sampling();
      if (coupons[pair] < sampling.cut(levels[slot])) {
        block
            .reportPair(v6, keys.array(), keyStarts[pair], slots[slot].key().bytes(v6))
            .fixed(coupons[pair], sampling.couponBytes(levels[slot]));
      }
      if (i + 1 == size
          || slotOf(order[i + 1]) != slot
          || block.size() >= BlockBuilder.FULL_BYTES) {
        sink.take(slot);
      }
    }
    size = 0;
    keys.clear();
  }

  private static int slotOf(long ordered) {
    return (int) (ordered >>> PAIR_BITS + ORDER_BITS + 1);
  }
}
