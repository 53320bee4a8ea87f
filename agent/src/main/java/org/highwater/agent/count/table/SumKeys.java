package org.highwater.agent.count.table;

import org.highwater.agent.lanes.Lanes;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.ExtendedKeyFields;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/** Writes the keys that one batch's records have in a plan's sums, as the tables hold them. */
record SumKeys(CompiledPlan compiled, int device, RecordBatch batch) {
  /**
   * Stages the items {@code [from, to)} as if all had short keys. It lists the IPv6 and the wide
   * ones as deferred, and returns how many those are.
   */
  int stageShort(int[] items, int from, int to, StagedKeys staged) {
    int count = to - from;
    System.arraycopy(items, from, staged.items, 0, count);
    stageMasked(staged.items, count, batch.header, compiled.sumHeaderMasks, staged.tags);
    stageMasked(staged.items, count, staged.addressesOfRow, compiled.sumV4Masks, staged.addresses);
    markAllV6(staged.tags, count, staged.deferred);
    for (int key = 0; compiled.hasWideSums && key < count; key++) {
      staged.deferred[key] =
          compiled.sumIsWide[slotOf(staged.items[key])] == 0 ? staged.deferred[key] : key;
    }
    stageTags(staged.items, count, staged.tags);
    return Lanes.keepNonNegative(staged.deferred, 0, count, staged.deferred);
  }

  /** Once for a batch, before {@link #stageShort}. */
  void stageRows(long[] addresses) {
    long[] sources = batch.srcLow;
    long[] destinations = batch.dstLow;
    for (int row = 0, size = batch.size; row < size; row++) {
      addresses[row] = v4Addresses(sources[row], destinations[row]);
    }
  }

  private static void stageMasked(
      int[] items, int count, long[] column, long[] masks, long[] into) {
    for (int key = 0; key < count; key++) {
      int item = items[key];
      into[key] = column[item >>> 1 & (column.length - 1)] & masks[slotOf(item)];
    }
  }

  private static void markAllV6(long[] headers, int count, int[] marked) {
    for (int key = 0; key < count; key++) {
      marked[key] = (Header.family(headers[key]) - 1) | key;
    }
  }

  private static void stageTags(int[] items, int count, long[] headers) {
    for (int key = 0; key < count; key++) {
      headers[key] = SumTable.tag(slotOf(items[key]), headers[key]);
    }
  }

  /** Stages the keys that were deferred, at so many words each. */
  void stageLong(SampledBatch selection, int first, int count, int words, StagedKeys staged) {
    for (int key = 0; key < count; key++) {
      int place = first + staged.deferred[key];
      staged.items[key] = selection.sums[place];
      staged.weights[key] = selection.sumWeights[place];
      putLong(staged.items[key], staged.words, words * key);
    }
  }

  void putShort(int item, long[] words, int at) {
    int slot = slotOf(item);
    words[at] = SumTable.tag(slot, batch.header[rowOf(item)] & compiled.sumHeaderMasks[slot]);
    words[at + 1] =
        v4Addresses(batch.srcLow[rowOf(item)], batch.dstLow[rowOf(item)])
            & compiled.sumV4Masks[slot];
  }

  void putLong(int item, long[] words, int at) {
    int slot = slotOf(item);
    int row = rowOf(item);
    long header = batch.header[row] & compiled.sumHeaderMasks[slot];
    if (Header.isV6(header)) {
      long[] masks = compiled.sumV6Masks;
      words[at] = SumTable.tag(slot, header);
      words[at + 1] = batch.srcHigh[row] & masks[4 * slot];
      words[at + 2] = batch.srcLow[row] & masks[4 * slot + 1];
      words[at + 3] = batch.dstHigh[row] & masks[4 * slot + 2];
      words[at + 4] = batch.dstLow[row] & masks[4 * slot + 3];
    } else {
      putShort(item, words, at);
      words[at + 2] = 0;
      words[at + 3] = 0;
      words[at + 4] = 0;
    }
    if (compiled.hasWideSums) {
      ExtendedKeyFields parts = compiled.sumKeyParts[slot];
      int extras = at + KeyIndex.V6_WORDS;
      words[extras + SumTables.INGRESS] =
          (long) Header.family(header) << 63 | parts.ingress(device, batch, row);
      words[extras + SumTables.LABELS] = parts.labels(batch, row);
      if (compiled.sumsReadRouting) {
        words[extras + SumTables.NETWORKS] = compiled.sums[slot].key().networks(batch, row);
        words[extras + SumTables.EGRESS] = compiled.sums[slot].key().egress(batch, row);
      }
    }
  }

  private static int slotOf(int item) {
    return item >>> SampledBatch.SLOT_SHIFT;
  }

  private static int rowOf(int item) {
    return item >>> 1 & 0xff;
  }

  private static long v4Addresses(long source, long destination) {
    return source << 32 | destination;
  }
}
