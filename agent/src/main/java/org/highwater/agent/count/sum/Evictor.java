package org.highwater.agent.count.sum;

import java.util.SplittableRandom;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SumSlot;
import org.highwater.agent.sample.SamplingThresholds;
import org.highwater.core.bound.ErrorBudgetAllocator;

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
 * <p>"Sums" in docs/accuracy.md has the proof, and journal/light-keys.md compares the two ways.
 */
final class Evictor implements SumTable.InsertPolicy {
  /**
   * Error budget is not wasted on a measurement that holds this few counters. Chosen by judgement.
   */
  private static final int FEW_ENTRIES = 8;

  /**
   * Sampling begins only if its threshold can be this many times the maximum undercount. That is
   * well past {@link ErrorBudgetAllocator#BREAK_EVEN_UNDERCOUNTS}, where it ends, since each new
   * start adds variance. This is 1.5 times that point, by judgement.
   */
  private static final double SAMPLE_FROM_UNDERCOUNTS = 3;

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

  void open(CompiledPlan compiled, SamplingThresholds first) {
    slots = compiled.sums;
    countedPart = 1;
    buckets = new TokenBuckets[slots.length];
    bucketCounters = 0;
    thresholds = first;
    lightUpTo = new long[slots.length];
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
      lightUpTo[slot] = worthIt ? choose(slot, hard) : 0;
    }
    long[] light = new long[slots.length];
    int[] entries = new int[slots.length];
    tables.forEach(table -> addLight(table, light, entries));
    for (int slot = 0; slot < slots.length; slot++) {
      if (errorBudget.evictionThreshold(slot) == 0) {
        prepareDropping(slot, light[slot], entries[slot]);
      }
    }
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
    double worthSamplingAbove =
        maxUndercount
            * (errorBudget.evictionThreshold(slot) > 0
                ? ErrorBudgetAllocator.BREAK_EVEN_UNDERCOUNTS
                : SAMPLE_FROM_UNDERCOUNTS);
    if (errorBudget.affordableEvictionThreshold(slot) <= Math.max(2, worthSamplingAbove)) {
      errorBudget.endSampling(slot);
      return Math.min(undercount(slot) + errorBudget.unspentSlack(slot), highestUndercount(slot));
    }
    dropBuckets(slot);
    errorBudget.raiseEvictionThreshold(
        slot,
        ErrorBudgetAllocator.EVICTION_PART,
        hard ? Double.POSITIVE_INFINITY : ENOUGH_UNDERCOUNTS * maxUndercount);
    return Math.max(0, errorBudget.evictionThreshold(slot) - 1);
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
              (double) light,
              firstSlack,
              room);
      hold(buckets[slot].counters());
    }
    if (buckets[slot] != null) {
      refill(slot);
    }
    lightUpTo[slot] = undercount(slot);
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
