package org.highwater.agent.count.table;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.agent.sample.SamplingRules;
import org.highwater.core.flow.RecordBatch;

/**
 * The entries of all sums: one {@link SumTable} for short keys, and one for long ones.
 *
 * <p>Most of an update's time goes into making, hashing and finding its key. Any thread may do that
 * ({@link #lookUp}), so threads divide it by packets while there is one set of counters. Everything
 * else is for the switch's own thread.
 */
public final class SumTables implements Iterable<SumTable> {
  /**
   * While any sum has a wide key, the IPv6 table holds those of both families, and has these extra
   * words. The first has its top bit set for IPv6.
   */
  public static final int INGRESS = 0;

  public static final int LABELS = 1;

  // These two follow while any sum reads a routing field.
  public static final int NETWORKS = 2;
  public static final int EGRESS = 3;

  private final SumTable v4;
  private final SumTable v6;
  private final List<SumTable> both;

  public SumTables(SplittableRandom random) {
    v4 = new SumTable(1, random);
    v6 = new SumTable(4, random);
    both = List.of(v4, v6);
  }

  public void open(CompiledPlan next) {
    v4.reset(next.sums.length, 0);
    v6.reset(
        next.sums.length, !next.hasWideSums ? 0 : 1 + (next.sumsReadRouting ? EGRESS : LABELS));
  }

  /** Finds the entries of a selection's updates. It changes nothing, and is for any thread. */
  public void lookUp(RecordBatch batch, SampledBatch selection, SumUpdates into) {
    v4.begin(into.shortKeys);
    v6.begin(into.longKeys);
    SumKeys keys = keysOf(batch, selection);
    StagedKeys staged = StagedKeys.ofThisThread();
    int[] items = selection.sums;
    if (selection.sumCount > 0) {
      keys.stageRows(staged.addressesOfRow);
    }
    for (int from = 0; from < selection.sumCount; from += SumTable.STAGED) {
      int to = Math.min(selection.sumCount, from + SumTable.STAGED);
      int longKeys = keys.stageShort(items, from, to, staged);
      into.shortKeys.index.findAllInColumns(staged, to - from, into.shortKeys.entries);
      for (int key = 0; key < longKeys; key++) {
        staged.numbers[staged.deferred[key]] = Lookups.IGNORED;
      }
      into.shortKeys.addAll(staged, to - from, items, selection.sumWeights, from);
      keys.stageLong(selection, from, longKeys, into.longKeys.index.words, staged);
      SumTable.lookUp(staged, longKeys, into.longKeys);
    }
  }

  private static SumKeys keysOf(RecordBatch batch, SampledBatch selection) {
    SamplingRules rules = requireNonNull(selection.rules);
    return new SumKeys(rules.compiled, rules.device, batch);
  }

  /** Adds the updates that have entries. If any entry has moved, it first looks all up again. */
  public void addFound(RecordBatch batch, SampledBatch selection, SumUpdates updates) {
    boolean shortHold = v4.isCurrent(updates.shortKeys);
    boolean longHold = v6.isCurrent(updates.longKeys);
    if (!shortHold || !longHold) {
      lookUp(batch, selection, updates);
    }
    v4.addFound(updates.shortKeys);
    v6.addFound(updates.longKeys);
  }

  /** Adds {@code [from, to)} of the other updates, at most {@link SumTable#STAGED} of them. */
  public void addMissed(
      RecordBatch batch,
      SampledBatch selection,
      SumUpdates updates,
      int from,
      int to,
      SumTable.InsertPolicy policy) {
    SumKeys keys = keysOf(batch, selection);
    int shortKeys = updates.shortKeys.missed;
    v4.addMissed(updates.shortKeys, from, to, keys::putShort, policy);
    v6.addMissed(updates.longKeys, from - shortKeys, to - shortKeys, keys::putLong, policy);
  }

  public int count() {
    return both.size();
  }

  public SumTable get(int index) {
    return both.get(index);
  }

  /** The entries of all sums. */
  public int entries() {
    return v4.size() + v6.size();
  }

  /** The entries of one sum. */
  public int entriesOf(int slot) {
    return v4.entriesOf(slot) + v6.entriesOf(slot);
  }

  @Override
  public Iterator<SumTable> iterator() {
    return both.iterator();
  }
}
