package org.highwater.aggregation.rows;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.highwater.aggregation.pages.Lane;
import org.highwater.aggregation.pages.Pages;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.frame.KeyLayout;
import org.jspecify.annotations.Nullable;

/**
 * All that one coordinator has decoded of one measurement in one epoch. Safe for any thread.
 *
 * <p>Nobody knows in advance how large it will be. So its rows go to one {@link Partition} until
 * that is full, then to 8 new ones, and then to 64. None is ever moved to another partition. A
 * merge also begins such a new <em>generation</em>, so that late rows can be read alone.
 */
public final class MeasurementRows {
  private static final int FULL_PARTITION_WORDS = HashSort.MAX_WORDS / 2;
  private static final int GROWTH = 8;

  /** Each generation takes pages of its own, so marks add no more than a few. */
  private static final int MAX_GENERATIONS = 6;

  /** Totals are not used if switches that were left out have swollen them by more than this. */
  private static final double MAX_EXCESS = 1.5;

  final Pages pages;
  final long seed;

  /** Null for a sum. */
  public final @Nullable PairSampling sampling;

  public final KeyLayout layout;

  /** Numbers the sorts of all its partitions. */
  final AtomicInteger sorts = new AtomicInteger();

  /** By shape. */
  private final List<RowFormat> formats;

  private final DeclaredErrors declared;

  /** The oldest first. Only the last takes rows. */
  private final List<List<Partition>> generations = new CopyOnWriteArrayList<>();

  private boolean hasGenerationEnded;
  private long words;
  private long rows;

  MeasurementRows(Schema schema, int index, Pages pages) {
    this.pages = pages;
    seed = schema.partitioner().seed();
    formats = schema.formats(index);
    layout = schema.layout(index);
    Measurement measurement = schema.measurement(index);
    sampling = measurement.measure().isDistinct() ? PairSampling.of(measurement) : null;
    declared = new DeclaredErrors(pages);
  }

  /** Adds at most {@link HashSort#MAX_WORDS}. Returns false if the pool had no room for some. */
  boolean append(int shape, long[] added, int length) {
    RowFormat format = formats.get(shape);
    List<Partition> open = partitionsFor(format, length);
    if (open.size() == 1) {
      return open.getFirst().append(format, added, 0, length);
    }
    HashSort sorter = HashSort.ofThread();
    int[] starts = sorter.sort(format, seed, added, length, new Buckets(0, 1, open.size()), null);
    boolean kept = true;
    for (int index = 0; index < open.size() && kept; index++) {
      int own = starts[index + 1] - starts[index];
      kept = own == 0 || open.get(index).append(format, sorter.output, starts[index], own);
    }
    return kept;
  }

  private synchronized List<Partition> partitionsFor(RowFormat format, int length) {
    int present = generations.isEmpty() ? 0 : generations.getLast().size();
    boolean grows =
        present < Partitioner.MAX_PARTITIONS && words >= (long) present * FULL_PARTITION_WORDS;
    if (grows || hasGenerationEnded) {
      hasGenerationEnded = false;
      int next = grows ? Math.max(1, present * GROWTH) : present;
      generations.add(
          IntStream.range(0, next).mapToObj(index -> new Partition(this, index, next)).toList());
    }
    words += length;
    rows += length / format.stride;
    return generations.getLast();
  }

  /** Returns the generation that the next rows will go to. */
  public synchronized int endGeneration() {
    if (generations.size() >= MAX_GENERATIONS) {
      return generations.size() - 1;
    }
    hasGenerationEnded = true;
    return generations.size();
  }

  public DeclaredErrors declared() {
    return declared;
  }

  /** The size of its rows, which is no less than their number. */
  public synchronized long words() {
    return words;
  }

  synchronized long rows() {
    return rows;
  }

  /** Values from this up are not counted at a level. No amount of a sum reaches it. */
  public long cutAt(int level) {
    return sampling == null ? Long.MAX_VALUE : sampling.cut(level);
  }

  /** The highest sampling level of any sender so far. */
  public int level() {
    return declared.highestLevel();
  }

  /** About what part of its rows is below the level's cut. */
  public double partBelow(int level) {
    return sampling == null
        ? 1
        : Math.min(
            1, declared.unsampledPairs() * sampling.probability(level) / Math.max(1, rows()));
  }

  /**
   * The level's cut if most rows are above it, as in a storm. Otherwise setting them aside costs
   * more than it saves.
   */
  long sheddingCut(int level) {
    return sampling != null && partBelow(level) < 0.5 ? sampling.cut(level) : Long.MAX_VALUE;
  }

  /** Those that share any key with this one of a merge. */
  List<Partition> partitionsOf(Buckets wanted) {
    return partitionsOf(wanted, 0);
  }

  private List<Partition> partitionsOf(Buckets wanted, int firstGeneration) {
    List<Partition> found = new ArrayList<>();
    for (int index = firstGeneration; index < generations.size(); index++) {
      List<Partition> generation = generations.get(index);
      int first = wanted.partition() * generation.size() / wanted.partitions();
      found.addAll(
          generation.subList(first, first + Math.max(1, generation.size() / wanted.partitions())));
    }
    return found;
  }

  /** About how many words one partition of a merge has. */
  public long wordsOf(Buckets wanted) {
    return partitionsOf(wanted).stream().mapToLong(each -> each.wordsIn(wanted)).sum();
  }

  /**
   * Hands over one partition for a sketch. Each row either goes to the reader, or is in a total:
   * with its amount, or with 1 if its coupon may be below the level's cut.
   *
   * @param mass what the merge's contributors declared here for the whole measurement
   * @param firstGeneration earlier ones are left out
   */
  public void sketch(
      Buckets wanted,
      int firstGeneration,
      int level,
      long mass,
      BucketTotals.Sink totals,
      RowReader reader) {
    double sortedMass = partitionsOf(Buckets.ALL).stream().mapToDouble(Partition::sortedMass).sum();
    boolean swollen = sortedMass > MAX_EXCESS * mass;
    partitionsOf(wanted, firstGeneration)
        .forEach(each -> each.sketch(wanted, level, swollen ? null : totals, reader));
  }

  /**
   * Reads every row of the chosen buckets once, and some other rows of their partition.
   *
   * @param firstGeneration earlier ones are left out
   */
  public void readBuckets(Buckets wanted, int firstGeneration, BitSet chosen, RowReader reader) {
    partitionsOf(wanted, firstGeneration)
        .forEach(each -> each.readBuckets(wanted, _ -> chosen, reader));
  }

  /**
   * The same, with a choice that depends on when the rows were sorted.
   *
   * @param chosen by the number of the rows' sort. Those that have had none are all read
   */
  public void readBuckets(Buckets wanted, IntFunction<BitSet> chosen, RowReader reader) {
    partitionsOf(wanted).forEach(each -> each.readBuckets(wanted, chosen, reader));
  }

  /** Sorts the rows so far of one partition of a merge. */
  public void sort(Buckets wanted) {
    partitionsOf(wanted).forEach(Partition::sort);
  }

  /**
   * The number of the next sort. A reading that begins after this call has the rows of all earlier
   * ones.
   */
  public int nextSort() {
    return sorts.get();
  }

  /** An empty one, whose memory goes back to the pool with the rows'. */
  public Lane newLane() {
    return new Lane(pages);
  }
}
