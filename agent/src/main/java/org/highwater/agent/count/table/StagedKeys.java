package org.highwater.agent.count.table;

import org.highwater.agent.lanes.Lanes;
import org.highwater.core.flow.RecordBatch;

/**
 * A thread's working space for looking up at most {@link SumTable#STAGED} keys. It holds nothing
 * between calls.
 */
final class StagedKeys {
  /** A tag, two IPv6 addresses, and the extra words. */
  static final int MAX_WORDS = 9;

  private static final ThreadLocal<StagedKeys> OF_THREAD = ThreadLocal.withInitial(StagedKeys::new);

  /** The keys, back to back. */
  final long[] words = new long[MAX_WORDS * SumTable.STAGED];

  /** By key, where the caller's lists have them in another order. */
  final int[] items = new int[SumTable.STAGED];

  final long[] weights = new long[SumTable.STAGED];

  /** The keys that are for another table. */
  final int[] deferred = new int[SumTable.STAGED + Lanes.PADDING];

  /** By key, from {@link KeyIndex#findAll}: its hash, and its entry's number or 0. */
  final long[] hashes = new long[SumTable.STAGED];

  final int[] numbers = new int[SumTable.STAGED + Lanes.PADDING];

  /** Keys of two words may be staged as two columns instead. */
  final long[] tags = new long[SumTable.STAGED];

  final long[] addresses = new long[SumTable.STAGED];

  /** By row of the batch in hand: both IPv4 addresses. */
  final long[] addressesOfRow = new long[RecordBatch.CAPACITY];

  /** By key, for what one loop hands to the next. */
  final long[] longs = new long[SumTable.STAGED];

  final int[] ints = new int[SumTable.STAGED + Lanes.PADDING];

  static StagedKeys ofThisThread() {
    return OF_THREAD.get();
  }
}
