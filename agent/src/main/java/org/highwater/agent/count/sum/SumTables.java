package org.highwater.agent.count.sum;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.ExtendedKeyFields;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.frame.KeyLayout;

/** The entries of all sums: one {@link SumTable} for short keys, and one for long ones. */
final class SumTables implements Iterable<SumTable> {
  /**
   * While any sum has a wide key, the IPv6 table holds those of both families, and has these extra
   * words. The first has its top bit set for IPv6.
   */
  static final int INGRESS = 0;

  static final int LABELS = 1;

  private final SumTable v4;
  private final SumTable v6;
  private final List<SumTable> both;

  /** The places in a selection of the updates that go to the IPv6 table. */
  private final int[] v6Updates = new int[SumTable.STAGED];

  @SuppressWarnings("NullAway.Init")
  private CompiledPlan compiled;

  SumTables(SplittableRandom random) {
    v4 = new SumTable(1, random);
    v6 = new SumTable(4, random);
    both = List.of(v4, v6);
  }

  void open(CompiledPlan next) {
    compiled = next;
    v4.reset(next.sums.length, 0);
    v6.reset(next.sums.length, next.hasWideSums ? 2 : 0);
  }

  /** Applies a selection's updates {@code [from, to)}, at most {@link SumTable#STAGED} of them. */
  void add(
      RecordBatch batch, SampledBatch selection, int from, int to, SumTable.InsertPolicy policy) {
    int longKeys = stageV4(batch, selection, from, to);
    v4.apply(to - from - longKeys, policy);
    stageV6(batch, selection, longKeys);
    if (compiled.hasWideSums) {
      stageWide(batch, selection, longKeys);
    }
    v6.apply(longKeys, policy);
  }

  /** Lists the IPv6 and the wide updates instead, and returns how many they are. */
  private int stageV4(RecordBatch batch, SampledBatch selection, int from, int to) {
    long[] masks = compiled.sumKeyMasks;
    byte[] isWide = compiled.sumIsWide;
    int[] items = selection.sums;
    long[] weights = selection.sumWeights;
    int listed = 0;
    for (int i = from; i < to; i++) {
      int slot = slotOf(items[i]);
      int row = rowOf(items[i]);
      long header = batch.header[row] & masks[2 * slot];
      long addresses = v4Addresses(batch, row) & masks[2 * slot + 1];
      v4.stageV4(i - from - listed, SumTable.tag(slot, header), addresses, weights[i]);
      v6Updates[listed] = i;
      listed += Header.family(header) | isWide[slot];
    }
    return listed;
  }

  private void stageV6(RecordBatch batch, SampledBatch selection, int count) {
    for (int i = 0; i < count; i++) {
      int slot = slotOf(selection.sums[v6Updates[i]]);
      int row = rowOf(selection.sums[v6Updates[i]]);
      KeyLayout key = compiled.sums[slot].key();
      v6.stageV6(
          i,
          SumTable.tag(slot, batch.header[row] & key.headerMask),
          batch.srcHigh[row] & key.srcHighMask,
          batch.srcLow[row] & key.srcLowMask,
          batch.dstHigh[row] & key.dstHighMask,
          batch.dstLow[row] & key.dstLowMask,
          selection.sumWeights[v6Updates[i]]);
    }
  }

  /** Completes what {@link #stageV6} staged, and stages again the wide keys that are not IPv6. */
  private void stageWide(RecordBatch batch, SampledBatch selection, int count) {
    int device = requireNonNull(selection.rules).device;
    for (int i = 0; i < count; i++) {
      int slot = slotOf(selection.sums[v6Updates[i]]);
      int row = rowOf(selection.sums[v6Updates[i]]);
      long header = batch.header[row] & compiled.sumKeyMasks[2 * slot];
      if (!Header.isV6(header)) {
        long addresses = v4Addresses(batch, row) & compiled.sumKeyMasks[2 * slot + 1];
        v6.stageV6(
            i, SumTable.tag(slot, header), addresses, 0, 0, 0, selection.sumWeights[v6Updates[i]]);
      }
      ExtendedKeyFields parts = compiled.sumKeyParts[slot];
      v6.stageExtra(
          i, INGRESS, (long) Header.family(header) << 63 | parts.ingress(device, batch, row));
      v6.stageExtra(i, LABELS, parts.labels(batch, row));
    }
  }

  private static int slotOf(int item) {
    return item >>> SampledBatch.SLOT_SHIFT;
  }

  private static int rowOf(int item) {
    return item >>> 1 & 0xff;
  }

  private static long v4Addresses(RecordBatch batch, int row) {
    return batch.srcLow[row] << 32 | batch.dstLow[row];
  }

  int count() {
    return both.size();
  }

  SumTable get(int index) {
    return both.get(index);
  }

  /** The entries of all sums. */
  int entries() {
    return v4.size() + v6.size();
  }

  /** The entries of one sum. */
  int entriesOf(int slot) {
    return v4.entriesOf(slot) + v6.entriesOf(slot);
  }

  @Override
  public Iterator<SumTable> iterator() {
    return both.iterator();
  }
}
