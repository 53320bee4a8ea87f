package org.highwater.agent.count.sum;

import static java.util.Objects.requireNonNull;

import java.util.SplittableRandom;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.ExtendedKeyFields;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.agent.sample.SamplingRules;
import org.highwater.agent.sample.SamplingThresholds;
import org.highwater.core.flow.CacheLinePadding;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.frame.KeyLayout;
import org.jspecify.annotations.Nullable;

/**
 * The tables of some of the sums, with a share of the free counters. One thread at a time uses a
 * partition, and no two partitions have a sum in common, so they can count side by side.
 *
 * <p>It takes a batch through the sampling thresholds of its sums that have no filter, which make
 * most of a fast link's updates. One draw for a record serves them all, so the records that pass a
 * higher sampling threshold are among those that passed the one before. A sum's updates are staged
 * as one run.
 */
final class SumPartition extends CacheLinePadding {
  private static final int ROWS = RecordBatch.CAPACITY;

  /**
   * While any sum has a wide key, the IPv6 table holds those of both families, and has these extra
   * words. The first has its top bit set for IPv6.
   */
  static final int INGRESS = 0;

  static final int LABELS = 1;

  final SumTable v4;
  final SumTable v6;
  final SplittableRandom random;

  /** By row: uniform in [0, 2^63). */
  private final long[] draws = new long[ROWS];

  /** By row, for the IPv4 records that passed the lowest sampling threshold: both addresses. */
  private final long[] addresses = new long[ROWS];

  /** The records that pass the sampling threshold in hand. */
  private final int[] v4Rows = new int[ROWS];

  private final int[] v6Rows = new int[ROWS];

  /** The selected updates that go to the IPv6 table. */
  private final int[] v6Items = new int[SumTable.STAGED];

  private int v4Count;
  private int v6Count;
  private int v4Staged;
  private int v6Staged;

  @SuppressWarnings("NullAway.Init")
  private CompiledPlan compiled;

  @SuppressWarnings("NullAway.Init")
  private SumTable.@Nullable InsertPolicy insertPolicy;

  private int askAtSize;
  private int mostSize;

  /** By slot: whether it counts the sum. */
  @SuppressWarnings("NullAway.Init")
  private boolean[] owned;

  @SuppressWarnings("NullAway.Init")
  private RecordBatch batch;

  private int from;
  private int to;

  @SuppressWarnings("NullAway.Init")
  private SamplingThresholds thresholds;

  private int unit;

  /**
   * In {@link SamplingThresholds#unfiltered} of the unit; and the sum that is there, with its
   * sampling threshold.
   */
  private int place;

  private int slot;
  private long threshold;

  /**
   * @param tableSeed the same in all partitions, so that a key keeps its hash if its sum moves
   * @param random secret, and used by no other partition
   */
  SumPartition(long tableSeed, SplittableRandom random) {
    SplittableRandom seeds = new SplittableRandom(tableSeed);
    v4 = new SumTable(1, seeds);
    v6 = new SumTable(4, seeds);
    this.random = random;
  }

  void open(CompiledPlan next) {
    compiled = next;
    v4.reset(next.sums.length, 0);
    v6.reset(next.sums.length, next.hasWideSums ? 2 : 0);
  }

  void own(boolean[] unfilteredSums) {
    owned = unfilteredSums;
  }

  /**
   * @param untilAsking after so many new entries it has no {@link #room} until this is called again
   * @param most new entries, and no fewer than {@code untilAsking}
   * @param newPolicy null to let every new key in
   */
  void allow(int untilAsking, int most, SumTable.@Nullable InsertPolicy newPolicy) {
    askAtSize = size() + untilAsking;
    mostSize = size() + most;
    insertPolicy = newPolicy;
  }

  private int size() {
    return v4.size() + v6.size();
  }

  /** How many updates may be staged now. */
  int room() {
    return size() >= askAtSize ? 0 : Math.min(SumTable.STAGED, mostSize - size());
  }

  /** Applies a selection's updates {@code [first, end)}, for which it must have {@link #room}. */
  void countSelected(RecordBatch records, SampledBatch selection, int first, int end) {
    SamplingRules rules = requireNonNull(selection.rules);
    int v6Updates = stageSelectedV4(records, selection, first, end);
    v4.apply(end - first - v6Updates, insertPolicy);
    stageSelectedV6(records, rules.thresholds, v6Updates);
    if (compiled.hasWideSums) {
      stageWide(records, rules, v6Updates);
    }
    v6.apply(v6Updates, insertPolicy);
  }

  /** Lists the IPv6 and the wide items instead, and returns how many they are. */
  private int stageSelectedV4(RecordBatch batch, SampledBatch selection, int from, int to) {
    long[] masks = compiled.sumKeyMasks;
    byte[] isWide = compiled.sumIsWide;
    SamplingThresholds thresholds = requireNonNull(selection.rules).thresholds;
    int[] items = selection.sums;
    int v6Updates = 0;
    for (int i = from; i < to; i++) {
      int item = items[i];
      int slot = item >>> SampledBatch.SLOT_SHIFT;
      int row = item >>> 1 & 0xff;
      long header = batch.header[row] & masks[2 * slot];
      long addresses = (batch.srcLow[row] << 32 | batch.dstLow[row]) & masks[2 * slot + 1];
      long weight = SamplingThresholds.lift(thresholds.of(slot), weightOf(batch, item));
      v4.stageV4(i - from - v6Updates, SumTable.tag(slot, header), addresses, weight);
      v6Items[v6Updates] = item;
      v6Updates += Header.family(header) | isWide[slot];
    }
    return v6Updates;
  }

  private void stageSelectedV6(RecordBatch batch, SamplingThresholds thresholds, int count) {
    for (int i = 0; i < count; i++) {
      int slot = v6Items[i] >>> SampledBatch.SLOT_SHIFT;
      int row = v6Items[i] >>> 1 & 0xff;
      long weight = SamplingThresholds.lift(thresholds.of(slot), weightOf(batch, v6Items[i]));
      stageV6(i, slot, compiled.sums[slot].key(), batch, row, weight);
    }
  }

  /**
   * Completes what {@link #stageSelectedV6} staged, and stages again the wide keys that are not
   * IPv6.
   */
  private void stageWide(RecordBatch batch, SamplingRules rules, int count) {
    for (int i = 0; i < count; i++) {
      int slot = v6Items[i] >>> SampledBatch.SLOT_SHIFT;
      int row = v6Items[i] >>> 1 & 0xff;
      long header = batch.header[row] & compiled.sumKeyMasks[2 * slot];
      if (!Header.isV6(header)) {
        long addresses =
            (batch.srcLow[row] << 32 | batch.dstLow[row]) & compiled.sumKeyMasks[2 * slot + 1];
        long weight =
            SamplingThresholds.lift(rules.thresholds.of(slot), weightOf(batch, v6Items[i]));
        v6.stageV6(i, SumTable.tag(slot, header), addresses, 0, 0, 0, weight);
      }
      ExtendedKeyFields parts = compiled.sumKeyParts[slot];
      v6.stageExtra(
          i, INGRESS, (long) Header.family(header) << 63 | parts.ingress(rules.device, batch, row));
      v6.stageExtra(i, LABELS, parts.labels(batch, row));
    }
  }

  private static long weightOf(RecordBatch batch, int item) {
    long bytes = batch.bytes[item >>> 1 & 0xff];
    return bytes ^ ((bytes ^ batch.packets[item >>> 1 & 0xff]) & -(item & 1L));
  }

  /** Draws for rows {@code [first, end)}, which must not change until they have been counted. */
  void begin(RecordBatch next, int first, int end, SamplingThresholds nextThresholds) {
    batch = next;
    from = first;
    to = end;
    thresholds = nextThresholds;
    long seed = random.nextLong();
    for (int row = first; row < end; row++) {
      draws[row] = Hashing.draw(seed, row) >>> 1;
    }
    unit = 0;
    place = -1;
    threshold = 0;
    v4Count = 0;
    v6Count = 0;
    v4Staged = 0;
    v6Staged = 0;
  }

  /** Goes on with the batch. False if it ran out of room before the end. */
  boolean count() {
    while (hasUpdates()) {
      int room = room();
      if (room == 0) {
        return false;
      }
      int v4Updates = 0;
      int v6Updates = 0;
      while (room > 0 && hasUpdates()) {
        KeyLayout key = compiled.sums[slot].key();
        int ofV4 = Math.min(room, v4Count - v4Staged);
        int ofV6 = Math.min(room - ofV4, v6Count - v6Staged);
        stageV4(v4Updates, key, v4Rows, v4Staged, ofV4);
        v4Updates += ofV4;
        if (Header.isV6(key.headerMask)) {
          stageV6(v6Updates, key, ofV6);
          v6Updates += ofV6;
        } else {
          // A key without addresses is the same in both families.
          stageV4(v4Updates, key, v6Rows, v6Staged, ofV6);
          v4Updates += ofV6;
        }
        v4Staged += ofV4;
        v6Staged += ofV6;
        room -= ofV4 + ofV6;
      }
      v4.apply(v4Updates, insertPolicy);
      v6.apply(v6Updates, insertPolicy);
    }
    return true;
  }

  /** Moves on to the next sum that has any, if the one in hand has no more. */
  private boolean hasUpdates() {
    while (v4Staged == v4Count && v6Staged == v6Count && unit < 2) {
      int[] slots = thresholds.unfiltered[unit];
      boolean noneLeft = threshold > 0 && v4Count + v6Count == 0;
      if (++place == slots.length || noneLeft) {
        unit++;
        place = -1;
        threshold = 0;
      } else if (owned[slots[place]]) {
        turnTo(slots[place]);
      }
    }
    return unit < 2;
  }

  private void turnTo(int nextSlot) {
    long lower = threshold;
    slot = nextSlot;
    threshold = Math.max(1, thresholds.of(slot));
    if (lower == 0) {
      sortByFamily(listPassing());
    } else if (threshold > lower) {
      v4Count = narrow(v4Rows, v4Count);
      v6Count = narrow(v6Rows, v6Count);
    }
    v4Staged = 0;
    v6Staged = 0;
  }

  private long[] weights() {
    return unit == 0 ? batch.bytes : batch.packets;
  }

  /** 1 with the chance {@code weight / sampling threshold}, or else 0. */
  private static int passes(long draw, long threshold, long weight) {
    return (int) ((Math.multiplyHigh(draw, 2 * threshold) - weight) >>> 63);
  }

  private int listPassing() {
    long[] weights = weights();
    long[] uniform = draws;
    int[] rows = v4Rows;
    long least = threshold;
    int count = 0;
    for (int row = from, end = to; row < end; row++) {
      rows[count] = row;
      count += passes(uniform[row], least, weights[row]);
    }
    return count;
  }

  private void sortByFamily(int count) {
    RecordBatch records = batch;
    int v6Found = 0;
    for (int i = 0; i < count; i++) {
      int row = v4Rows[i];
      addresses[row] = records.srcLow[row] << 32 | records.dstLow[row];
      v4Rows[i - v6Found] = row;
      v6Rows[v6Found] = row;
      v6Found += Header.family(records.header[row]);
    }
    v4Count = count - v6Found;
    v6Count = v6Found;
  }

  private int narrow(int[] rows, int count) {
    long[] weights = weights();
    long[] uniform = draws;
    long least = threshold;
    int left = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[left] = row;
      left += passes(uniform[row], least, weights[row]);
    }
    return left;
  }

  private void stageV4(int firstUpdate, KeyLayout key, int[] rows, int first, int count) {
    long[] headers = batch.header;
    long[] weights = weights();
    long[] both = addresses;
    long tag = SumTable.tag(slot, 0);
    long headerMask = key.headerMask & ~Header.V6;
    long addressMask = key.v4Mask;
    long least = threshold;
    for (int i = 0; i < count; i++) {
      int row = rows[first + i];
      long weight = SamplingThresholds.lift(least, weights[row]);
      v4.stageV4(
          firstUpdate + i, (headers[row] & headerMask) | tag, both[row] & addressMask, weight);
    }
  }

  private void stageV6(int firstUpdate, KeyLayout key, int count) {
    long[] weights = weights();
    for (int i = 0; i < count; i++) {
      int row = v6Rows[v6Staged + i];
      stageV6(
          firstUpdate + i, slot, key, batch, row, SamplingThresholds.lift(threshold, weights[row]));
    }
    for (int i = 0; i < count && compiled.hasWideSums; i++) {
      v6.stageExtra(firstUpdate + i, INGRESS, 0);
      v6.stageExtra(firstUpdate + i, LABELS, 0);
    }
  }

  private void stageV6(
      int update, int ofSlot, KeyLayout key, RecordBatch records, int row, long weight) {
    v6.stageV6(
        update,
        SumTable.tag(ofSlot, records.header[row] & key.headerMask),
        records.srcHigh[row] & key.srcHighMask,
        records.srcLow[row] & key.srcLowMask,
        records.dstHigh[row] & key.dstHighMask,
        records.dstLow[row] & key.dstLowMask,
        weight);
  }
}
