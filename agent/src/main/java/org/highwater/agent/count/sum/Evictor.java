package org.highwater.agent.count.sum;

import java.util.SplittableRandom;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.count.table.EntryValue;
import org.highwater.agent.count.table.SumTable;
import org.highwater.agent.count.table.SumTables;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SumSlot;
import org.highwater.agent.sample.SamplingThresholds;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.plan.RangeRounding;

/**
 * Frees counters by removing keys with small counts (<em>light</em> keys) from the sum tables, as
 * far as each measurement's error budget allows. For each measurement, known by its <em>slot</em>,
 * it picks whichever of two ways frees more for that budget.
 *
 * <ul>
 *   <li>A switch with much of the traffic drops them, as Misra-Gries does. {@link TokenBuckets}
 *       keep any key from losing more than the <em>maximum undercount</em>, which is declared as
 *       slack.
 *   <li>One with little uses threshold sampling (Duffield, Lund and Thorup 2005): a count below the
 *       <em>eviction threshold</em> is lifted to it or dropped, at random and without bias, and is
 *       then held like any other. That is declared as variance.
 * </ul>
 *
 * <p>Neither suits a range of prefixes, where the errors of a prefix's addresses add up. Its light
 * keys get an {@link OrderedRounding}.
 *
 * <p>"Sums" in docs/accuracy.md has the proof, and journal/light-keys.md compares the two ways.
 */
final class Evictor implements SumTable.InsertPolicy {
  /**
   * Error budget is not wasted on a measurement that holds this few counters. Chosen by judgement.
   */
  private static final int FEW_ENTRIES = 8;

  /**
   * Sampling begins only at this many times {@link ErrorBudgetAllocator#BREAK_EVEN_UNDERCOUNTS},
   * where it ends, since each new start adds variance. Chosen by judgement.
   */
  private static final double SAMPLE_FROM_BREAK_EVENS = 1.5;

  /**
   * A fast link samples in passing only with a threshold of so many maximum undercounts. Changing
   * to buckets later took it 7,000 more counters (journal/the-mix-on-full-links.md).
   */
  private static final double FAST_PASSING_BREAK_EVEN = 7;

  /** A sum that will end up dropping spends only this part of that budget on sampling first. */
  private static final double PASSING_PART = 0.08;

  /**
   * The eviction threshold usually stops at this many times the maximum undercount. A higher one
   * frees few counters, and a coarse rounding at the close saves more bytes. Chosen by judgement.
   */
  private static final int ENOUGH_UNDERCOUNTS = 5;

  /**
   * The maximum undercount is at most one part in so many of the matching traffic. Chosen by
   * judgement.
   */
  private static final int MIN_TRAFFIC_PER_UNDERCOUNT = 24;

  /** A rounding before the close adds at most one part in so many to the slack. By judgement. */
  private static final int SLACK_PER_EARLY_QUANTUM = 256;

  /** Nearly every packet is lighter than a sampling threshold of so many bytes. */
  private static final int FULL_PACKET_BYTES = 1_500;

  /** All traffic looks light beside a head start. About this part of it will go on being so. */
  private static final double LASTING_LIGHT_PART = 0.6;

  private final SumTables tables;
  private final ErrorBudget errorBudget;
  private final CounterBudget budget;
  private final SplittableRandom random;
  private final int[] listed = new int[SumTable.STAGED];

  @SuppressWarnings("NullAway.Init")
  private SumSlot[] slots;

  /** Of the traffic so far. It is below 1 while the flow cache is being emptied. */
  private double countedPart;

  /** Null for a slot that has none. */
  @SuppressWarnings("NullAway.Init")
  private TokenBuckets[] buckets;

  @SuppressWarnings("NullAway.Init")
  private SamplingThresholds thresholds;

  private int bucketCounters;

  /** By slot, during an eviction pass: the largest count that may go. */
  @SuppressWarnings("NullAway.Init")
  private long[] lightUpTo;

  Evictor(
      SumTables tables, ErrorBudget errorBudget, CounterBudget budget, SplittableRandom random) {
    this.tables = tables;
    this.errorBudget = errorBudget;
    this.budget = budget;
    this.random = random;
  }

  /**
   * @param previousSlot for each slot, the one that it had in the last epoch, or -1
   * @param presuming whether the first thresholds follow from the last epoch's traffic. Token
   *     buckets then begin at their last size, since finding it anew takes dozens of eviction
   *     passes
   */
  void open(
      CompiledPlan compiled, int[] previousSlot, SamplingThresholds first, boolean presuming) {
    TokenBuckets[] lastBuckets = buckets;
    SamplingThresholds lastThresholds = thresholds;
    slots = compiled.sums;
    countedPart = 1;
    buckets = new TokenBuckets[slots.length];
    bucketCounters = 0;
    thresholds = first;
    lightUpTo = new long[slots.length];
    for (int slot = 0; presuming && slot < slots.length; slot++) {
      int last = previousSlot[slot];
      int counters =
          last < 0 || lastBuckets[last] == null
              ? 0
              : lastBuckets[last].countersForSampled(lastThresholds.of(last));
      boolean allSampled = first.of(slot) >= (slots[slot].countsBytes() ? FULL_PACKET_BYTES : 1);
      if (counters > 0
          && allSampled
          && !slots[slot].isAbsolute()
          && bucketCounters + counters <= budget.entryLimit() / 2) {
        buckets[slot] = new TokenBuckets(counters, first.of(slot));
        hold(counters);
      }
    }
  }

  /** See {@link SumCounter#noteCounted}. */
  void noteCounted(double part) {
    countedPart = part;
  }

  /** Of the tables and the token buckets. */
  int counters() {
    return bucketCounters + tables.entries();
  }

  int bucketCounters(int slot) {
    return buckets[slot] == null ? 0 : buckets[slot].counters();
  }

  /** Takes note of sampling thresholds that have risen. */
  void follow(SamplingThresholds risen) {
    thresholds = risen;
    for (int slot = 0; slot < slots.length; slot++) {
      if (buckets[slot] != null) {
        buckets[slot].follow(risen.of(slot));
      }
    }
  }

  /**
   * @param hard whether eviction thresholds go as high as the error budget allows
   */
  void evict(boolean hard) {
    for (int slot = 0; slot < slots.length; slot++) {
      boolean worthIt =
          tables.entriesOf(slot) > FEW_ENTRIES
              || buckets[slot] != null
              || errorBudget.isDegraded(slot);
      lightUpTo[slot] =
          !worthIt
              ? 0
              : slots[slot].isRange()
                  ? Math.abs(errorBudget.quantum(slot, RangeRounding.EVICTION_PART)) - 1
                  : choose(slot, hard);
    }
    long[] light = new long[slots.length];
    int[] entries = new int[slots.length];
    tables.forEach(table -> addLight(table, light, entries));
    long[] stepsOfRanges = new long[slots.length];
    for (int slot = 0; slot < slots.length; slot++) {
      if (slots[slot].isRange()) {
        stepsOfRanges[slot] = prepareRounding(slot, light[slot], entries[slot]);
      } else if (errorBudget.evictionThreshold(slot) == 0) {
        prepareDropping(slot, light[slot], entries[slot]);
      }
    }
    roundRanges(stepsOfRanges);
    tables.forEach(this::clearOut);
  }

  /**
   * Does to a new key at once what an eviction pass would do to it later, so that light keys never
   * take an entry.
   */
  @Override
  public long admit(int slot, long keyHash, long weight) {
    TokenBuckets own = buckets[slot];
    if (own == null) {
      return sample(slot, weight);
    }
    if (own.isRefillDue()) {
      refill(slot);
    }
    return own.take(keyHash, weight) ? 0 : EntryValue.of(weight, own.mostLost(keyHash));
  }

  @Override
  public boolean mayAbsorb(int slot, long weight) {
    return buckets[slot] != null && buckets[slot].takesInRuns(weight);
  }

  @Override
  public int absorb(int slot, long[] keyHashes, long[] weights, int from, int to) {
    TokenBuckets own = buckets[slot];
    return own == null ? from : own.takeUnits(keyHashes, weights, from, to);
  }

  private long sample(int slot, long count) {
    long threshold = errorBudget.evictionThreshold(slot);
    if (count >= threshold) {
      return count;
    }
    // Without a branch: the threshold with probability count / threshold, and otherwise 0.
    return threshold & (Math.multiplyHigh(random.nextLong() >>> 1, 2 * threshold) - count) >> 63;
  }

  private void refill(int slot) {
    TokenBuckets own = buckets[slot];
    double granted =
        errorBudget.pacedSlack(slot, own.remainder(), own.trafficAtRefill(), countedPart);
    long untilFull = own.capacity() - own.slack();
    if (granted < untilFull) {
      // No bucket can overflow yet, so there is nothing to gain by waiting.
      granted =
          Math.max(
              granted, (double) Math.min(untilFull, errorBudget.unspentSlack(slot, countedPart)));
    }
    grant(slot, granted);
    if (own.isReviewDue()) {
      // The updates in hand may all need entries. And growing can save no more than the entries.
      int more = Math.min(freeCounters() - SumTable.STAGED, tables.entriesOf(slot));
      int before = own.counters();
      own.review(
          thresholds.of(slot),
          countedPart * errorBudget.affordableUndercount(slot),
          before + Math.max(0, more));
      hold(own.counters() - before);
    }
  }

  private void grant(int slot, double slack) {
    TokenBuckets own = buckets[slot];
    double useful = Math.min(slack, (double) Math.max(0, highestUndercount(slot) - own.slack()));
    errorBudget.spendOnEviction(slot, own.refill(useful, countedPart * errorBudget.matched(slot)));
  }

  private long highestUndercount(int slot) {
    return errorBudget.isDegraded(slot)
        ? EntryValue.MAX_LOSS
        : errorBudget.matched(slot) / MIN_TRAFFIC_PER_UNDERCOUNT;
  }

  private int freeCounters() {
    return budget.entryLimit() - counters();
  }

  private void hold(int moreForBuckets) {
    budget.holdEntries(counters() + Math.max(0, moreForBuckets));
    bucketCounters += moreForBuckets;
  }

  /** Doubles a sum's error budget, which frees half of its buckets at once. */
  void degrade(int slot) {
    errorBudget.degrade(slot);
    if (buckets[slot] != null) {
      int before = buckets[slot].counters();
      buckets[slot].halve();
      hold(buckets[slot].counters() - before);
    }
  }

  /** Before the close, where slots that sample are better served by one coarse rounding. */
  void absorbOnly() {
    for (int slot = 0; slot < slots.length; slot++) {
      if (buckets[slot] != null) {
        grant(slot, (double) errorBudget.unspentSlack(slot));
      }
      lightUpTo[slot] = undercount(slot);
    }
    tables.forEach(this::clearOut);
  }

  private long undercount(int slot) {
    return buckets[slot] == null ? 0 : buckets[slot].slack();
  }

  /** A coarser rounding before the close would take the slack that its buckets live on. */
  long coarsestEarlyQuantum(int slot) {
    return buckets[slot] == null
        ? Long.MAX_VALUE
        : 1 + buckets[slot].slack() / SLACK_PER_EARLY_QUANTUM;
  }

  /** Picks sampling or dropping for a slot, and returns the largest count that could go. */
  private long choose(int slot, boolean hard) {
    double maxUndercount = errorBudget.affordableUndercount(slot);
    double growth = errorBudget.growthAtFixedPrice(slot);
    boolean forGood = samplesForGood(slot, growth);
    double part = Math.min(ErrorBudgetAllocator.EVICTION_PART, forGood ? 1 : PASSING_PART * growth);
    if (!forGood && !samplesForNow(slot, part, maxUndercount)) {
      errorBudget.endSampling(slot);
      return Math.min(undercount(slot) + errorBudget.unspentSlack(slot), highestUndercount(slot));
    }
    dropBuckets(slot);
    errorBudget.raiseEvictionThreshold(
        slot, part, hard ? Double.POSITIVE_INFINITY : ENOUGH_UNDERCOUNTS * maxUndercount);
    return Math.max(0, errorBudget.evictionThreshold(slot) - 1);
  }

  /** Whether sampling will still be the better way when the budget has caught up with its price. */
  private boolean samplesForGood(int slot, double growth) {
    double undercounts =
        errorBudget.evictionThreshold(slot) > 0
            ? ErrorBudgetAllocator.BREAK_EVEN_UNDERCOUNTS
            : SAMPLE_FROM_BREAK_EVENS * ErrorBudgetAllocator.BREAK_EVEN_UNDERCOUNTS;
    return errorBudget.affordableEvictionThreshold(slot, growth, 1)
        > Math.max(2, undercounts * errorBudget.affordableUndercount(slot, growth));
  }

  /**
   * Sampling goes on until there is slack to take over with. Without any, every key needs an entry.
   */
  private boolean samplesForNow(int slot, double part, double maxUndercount) {
    double present = (double) errorBudget.evictionThreshold(slot);
    return present > 0
        ? present > passingBreakEven() * (double) errorBudget.unspentSlack(slot)
        : buckets[slot] == null
            && slots[slot].isAbsolute()
            && errorBudget.affordableEvictionThreshold(slot, 1, part)
                > Math.max(2, SAMPLE_FROM_BREAK_EVENS * passingBreakEven() * maxUndercount);
  }

  private double passingBreakEven() {
    return errorBudget.isFastLink()
        ? FAST_PASSING_BREAK_EVEN
        : ErrorBudgetAllocator.BREAK_EVEN_UNDERCOUNTS;
  }

  /** What keys have lost there stays declared, and later buckets begin from no slack. */
  private void dropBuckets(int slot) {
    bucketCounters -= bucketCounters(slot);
    buckets[slot] = null;
  }

  /**
   * @param light the counts up to {@link #lightUpTo}, added up
   * @param entries how many those are
   */
  private void prepareDropping(int slot, long light, int entries) {
    if (errorBudget.isDegraded(slot)
        && entries == tables.entriesOf(slot)
        && light < errorBudget.unspentSlack(slot) / 4) {
      // Dropping them all needs no buckets, so that degrading can always get down to nothing.
      dropBuckets(slot);
      errorBudget.spendOnEviction(slot, light);
      return;
    }
    int room = Math.min(freeCounters(), entries);
    if (buckets[slot] == null && room >= TokenBuckets.MIN_COUNTERS) {
      double usualWeight = Math.min((double) light / entries, errorBudget.meanWeight(slot));
      double firstSlack = countedPart * lightUpTo[slot];
      buckets[slot] =
          new TokenBuckets(
              errorBudget.hasSinglePackets() ? TokenBuckets.Depth.SHALLOW : TokenBuckets.Depth.DEEP,
              usualWeight,
              thresholds.of(slot),
              (double) light * Math.max(1, LASTING_LIGHT_PART * errorBudget.timesEarned(slot)),
              firstSlack,
              room);
      hold(buckets[slot].counters());
    }
    if (buckets[slot] != null) {
      refill(slot);
    }
    lightUpTo[slot] = undercount(slot);
  }

  /**
   * The same for a range of prefixes. Returns the step that the budget pays for, or 0 if it would
   * free too few. Every rounding costs its whole variance, so the budget is saved until then.
   */
  private long prepareRounding(int slot, long light, int entries) {
    long step = lightUpTo[slot] + 1;
    if (step > EntryValue.MAX_SAMPLING_THRESHOLD) {
      errorBudget.spendOnEviction(slot, light);
      return 0;
    }
    lightUpTo[slot] = 0;
    double wanted =
        errorBudget.isDegraded(slot) ? 0 : RangeRounding.LEAST_FREED_PART * tables.entriesOf(slot);
    return entries - light / step > wanted ? step : 0;
  }

  /**
   * @param steps by slot, the most that the budget pays for; 0 for a slot that is left alone
   */
  private void roundRanges(long[] steps) {
    OrderedRounding.refine(tables, steps);
    for (int slot = 0; slot < steps.length; slot++) {
      errorBudget.spendOnRounding(slot, -steps[slot], 0);
    }
    tables.forEach(table -> OrderedRounding.apply(table, steps, true, random));
  }

  /** Adds up, by slot, the counts that may go, and how many they are. */
  private void addLight(SumTable table, long[] light, int[] entries) {
    for (int entry = 0; entry < table.size(); entry++) {
      int slot = table.slot(entry);
      long isLight = ~((lightUpTo[slot] - table.count(entry)) >> 63);
      light[slot] += table.count(entry) & isLight;
      entries[slot] -= (int) isLight;
    }
  }

  private void clearOut(SumTable table) {
    for (int first = 0; first < table.size(); first += listed.length) {
      int count = listLight(table, first);
      for (int i = 0; i < count; i++) {
        table.setValue(listed[i], afterEviction(table, listed[i]));
      }
    }
    table.dropZeros();
  }

  private long afterEviction(SumTable table, int entry) {
    int slot = table.slot(entry);
    if (buckets[slot] == null) {
      return errorBudget.evictionThreshold(slot) == 0 ? 0 : sample(slot, table.count(entry));
    }
    long value = table.value(entry);
    return buckets[slot].absorbEntry(
            table.keyHash(entry), table.count(entry), EntryValue.lostBefore(value))
        ? 0
        : value;
  }

  /** Which entries are light is as good as random, so no branch depends on it. */
  private int listLight(SumTable table, int first) {
    int end = Math.min(table.size(), first + listed.length);
    int count = 0;
    for (int entry = first; entry < end; entry++) {
      listed[count] = entry;
      count += (int) ((table.count(entry) - lightUpTo[table.slot(entry)] - 1) >>> 63);
    }
    return count;
  }
}
