package org.highwater.agent.sample;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.highwater.agent.classify.Classifier;
import org.highwater.agent.lanes.Lanes;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.Sieve;
import org.highwater.agent.plan.SlotLists;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/**
 * Finds the records that some measurement may sample, without finding which. It runs the first
 * steps of a {@link BatchSampler}, with the same classes, draws, hashes and levels. So a record
 * that it leaves out is one that no sampler would pick with that draw, by these rules or by any
 * that sample less. One thread at a time uses a screen.
 */
public final class Screen {
  private static final int ROWS = RecordBatch.CAPACITY;

  private final CompiledPlan compiled;
  private final Classifier.Scratch scratch = new Classifier.Scratch();
  private final ThresholdSampler sums = new ThresholdSampler();
  private final PairHashSampler pairs = new PairHashSampler();

  /** By row: its levels for sums in the upper half, and those for pairs in the lower. */
  private final long[] levels = new long[ROWS];

  private final long[] reached = new long[ROWS];

  /** By class: added to a record's levels, this sets the guard of each field that is at its cut. */
  private final long[] lifts;

  private long guards;

  @SuppressWarnings("NullAway.Init")
  private SamplingRules rules;

  /** The measurements that the records of {@link #assumeClasses} match. */
  private int[] assumedSums = {};

  private int[] assumedPairs = {};
  private boolean assumesV6;

  /** Of those sums, by unit: the lowest sampling threshold. */
  private final long[] leastThresholds = new long[2];

  /** Of those distinct counts, at the first slot of each shape: the highest cut. Otherwise 0. */
  private final long[] highestCuts;

  public Screen(CompiledPlan compiled) {
    this.compiled = compiled;
    lifts = new long[compiled.classes];
    highestCuts = new long[compiled.pairs.length];
  }

  /** Goes by these rules from now on. They are of its plan. */
  public void follow(SamplingRules next) {
    rules = next;
    Sieve ofSums = next.thresholds.sieve();
    Sieve ofPairs = next.shapes.sieveOfOthers();
    guards = join(ofSums.guards(), ofPairs.guards());
    for (int at = 0; at < lifts.length; at++) {
      lifts[at] = guards - join(ofSums.leastCutsOf(at), ofPairs.leastCutsOf(at));
    }
    findAssumedCuts();
  }

  private static long join(int upper, int lower) {
    return (long) upper << Integer.SIZE | Integer.toUnsignedLong(lower);
  }

  /** Replaces the selection with the records' classes. */
  public void classify(RecordBatch batch, int from, int to, SampledBatch into) {
    into.clear(rules);
    compiled.classifier.classify(batch, from, to, scratch, into.hitSink);
  }

  /**
   * Lists the rows that may be sampled, and returns how many they are.
   *
   * @param classified the whole batch, by {@link #classify}
   */
  public int listSampled(RecordBatch batch, long[] draws, SampledBatch classified, int[] rows) {
    int size = batch.size;
    putLevels(
        sums.levels(batch, 0, size, draws),
        pairs.levels(batch, 0, size, requireNonNull(classified.rules)),
        size,
        levels);
    putLifted(levels, lifts[lifts.length - 1], size, reached);
    addLifted(levels, lifts, classified.hits, classified.hitCount, reached);
    reachWithoutLevels(batch, classified);
    listReached(reached, guards, size, rows);
    return Lanes.keepNonNegative(rows, 0, size, rows);
  }

  private void reachWithoutLevels(RecordBatch batch, SampledBatch classified) {
    SlotLists lists = rules.shapes.withoutLevels;
    if (lists.slots().length == 0) {
      return;
    }
    for (int i = 0; i < classified.hitCount; i++) {
      reachByHashes(lists, classified.hits[i] >>> 8, batch, classified.hits[i] & 0xff);
    }
    int ofAll = lifts.length - 1;
    if (lists.starts()[ofAll] < lists.slots().length) {
      for (int row = 0; row < batch.size; row++) {
        reachByHashes(lists, ofAll, batch, row);
      }
    }
  }

  private void reachByHashes(SlotLists lists, int someClass, RecordBatch batch, int row) {
    for (int at = lists.starts()[someClass]; at < lists.starts()[someClass + 1]; at++) {
      int slot = lists.slots()[at];
      long hash = PairHashSampler.hash(slot, batch, row, rules);
      reached[row] |= ((hash >>> 2) - rules.shapes.cuts[slot]) >> 63;
    }
  }

  private static void putLevels(int[] ofSums, int[] ofPairs, int size, long[] levels) {
    for (int row = 0; row < size; row++) {
      levels[row] = (long) ofSums[row] << Integer.SIZE | ofPairs[row];
    }
  }

  private static void putLifted(long[] levels, long lift, int size, long[] reached) {
    for (int row = 0; row < size; row++) {
      reached[row] = levels[row] + lift;
    }
  }

  private static void addLifted(long[] levels, long[] lifts, int[] hits, int count, long[] all) {
    for (int i = 0; i < count; i++) {
      int hit = hits[i];
      all[hit & (all.length - 1)] |= levels[hit & (levels.length - 1)] + lifts[hit >>> 8];
    }
  }

  private static void listReached(long[] reached, long guards, int size, int[] rows) {
    for (int row = 0; row < size; row++) {
      rows[row] = (int) ((((reached[row] & guards) >>> 1) - 1) >> 63) | row;
    }
  }

  /** Says which classes and which family {@link #markSampled} takes all records to have. */
  public void assumeClasses(int[] classes, long header) {
    IntPredicate matches =
        filter ->
            filter == compiled.unfiltered
                || IntStream.of(compiled.classesOfFilter[filter])
                    .anyMatch(own -> IntStream.of(classes).anyMatch(each -> each == own));
    assumedSums =
        IntStream.range(0, compiled.sums.length)
            .filter(slot -> matches.test(compiled.sums[slot].filter()))
            .toArray();
    assumedPairs =
        IntStream.range(0, compiled.pairs.length)
            .filter(slot -> matches.test(compiled.pairs[slot].filter()))
            .toArray();
    assumesV6 = Header.isV6(header);
    findAssumedCuts();
  }

  private void findAssumedCuts() {
    Arrays.fill(leastThresholds, Long.MAX_VALUE);
    for (int slot : assumedSums) {
      int unit = compiled.sums[slot].countsBytes() ? 0 : 1;
      leastThresholds[unit] = Math.min(leastThresholds[unit], rules.thresholds.of(slot));
    }
    Arrays.fill(highestCuts, 0);
    for (int slot : assumedPairs) {
      int first = rules.shapes.firstOfShape[slot];
      highestCuts[first] = Math.max(highestCuts[first], rules.shapes.cuts[slot]);
    }
  }

  /**
   * Writes a negative mark for each record that may be sampled, if it is as {@link #assumeClasses}
   * said. It reads no table. Weights are below 2^31.
   */
  public void markSampled(RecordBatch batch, long[] draws, long[] marks) {
    Arrays.fill(marks, 0);
    ThresholdSampler.markAll(batch.bytes, draws, leastThresholds[0], batch.size, marks);
    ThresholdSampler.markAll(batch.packets, draws, leastThresholds[1], batch.size, marks);
    for (int slot = 0; slot < highestCuts.length; slot++) {
      if (highestCuts[slot] > 0) {
        pairs.hashFamily(slot, assumesV6, batch, rules, reached);
        markAll(reached, highestCuts[slot], batch.size, marks);
      }
    }
  }

  private static void markAll(long[] hashes, long cut, int size, long[] marks) {
    for (int row = 0; row < size; row++) {
      marks[row] |= (hashes[row] >>> 2) - cut;
    }
  }
}
