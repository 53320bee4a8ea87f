package org.highwater.agent.count.sum;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SumSlot;
import org.highwater.core.bound.ErrorBudgetAllocator;

/**
 * Frees counters by removing keys with small counts (<em>light</em> keys) from the sum tables, as
 * far as each measurement's error budget allows. For each measurement, known by its <em>slot</em>,
 * it picks whichever of two ways frees more for that budget.
 *
 * <ul>
 *   <li>A switch with much of the traffic drops them, as Misra-Gries does. A {@link CountMinFilter}
 *       keeps any key from losing more than the <em>maximum undercount</em>, which is declared as
 *       slack.
 *   <li>One with little uses threshold sampling (Duffield, Lund and Thorup 2005): a count below the
 *       <em>eviction threshold</em> is lifted to it or dropped, at random and without bias, and is
 *       then held like any other. That is declared as variance.
 * </ul>
 *
 * <p>"Sums" in docs/accuracy.md has the proof, and journal/light-keys.md compares the two ways.
 */
final class Evictor {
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

  private final SumTables tables;
  private final ErrorBudget errorBudget;
  private final CounterBudget budget;
  private final SplittableRandom random;
  private final int[] listed = new int[SumTable.STAGED];

  @SuppressWarnings("NullAway.Init")
  private SumSlot[] slots;

  /** The filter number of the sums that have no filter. */
  private int unfiltered;

  private double filteredPart;
  private double unfilteredPart;

  /** Null for a slot that has none. */
  @SuppressWarnings("NullAway.Init")
  private CountMinFilter[] countMins;

  private int countMinCounters;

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

  void open(CompiledPlan compiled) {
    slots = compiled.sums;
    unfiltered = compiled.unfiltered;
    noteCounted(1, 1);
    countMins = new CountMinFilter[slots.length];
    countMinCounters = 0;
    lightUpTo = new long[slots.length];
  }

  /** See {@link SumCounter#noteCounted}. */
  void noteCounted(double byFiltered, double byUnfiltered) {
    filteredPart = byFiltered;
    unfilteredPart = byUnfiltered;
  }

  /** Of the tables and the count-min filter. */
  int counters() {
    return countMinCounters + tables.entries();
  }

  int countMinCounters(int slot) {
    return countMins[slot] == null ? 0 : countMins[slot].counters();
  }

  /**
   * @param hard whether eviction thresholds go as high as the error budget allows
   */
  void evict(boolean hard) {
    for (int slot = 0; slot < slots.length; slot++) {
      boolean worthIt =
          tables.entriesOf(slot) > FEW_ENTRIES
              || countMins[slot] != null
              || errorBudget.isDegraded(slot);
      lightUpTo[slot] = worthIt ? choose(slot, hard) : 0;
    }
    clearOut();
  }

  /**
   * Does to a new key at once what an eviction pass would do to it later, so that light keys never
   * take an entry. That takes no more error budget: the eviction threshold and the count-min filter
   * stay as the last eviction pass left them. Threads may use such policies side by side, for
   * different slots and each with its own random numbers.
   */
  SumTable.InsertPolicy insertPolicy(SplittableRandom coins) {
    return (slot, keyHash, weight) -> admit(slot, keyHash, weight, coins);
  }

  private long admit(int slot, long keyHash, long weight, SplittableRandom coins) {
    long evictionThreshold = errorBudget.evictionThreshold(slot);
    if (weight < evictionThreshold) {
      // Without a branch: the threshold with probability weight / threshold, and otherwise 0.
      return evictionThreshold
          & (Math.multiplyHigh(coins.nextLong() >>> 1, 2 * evictionThreshold) - weight) >> 63;
    }
    CountMinFilter countMin = countMins[slot];
    return countMin == null || weight == 0 ? weight : countMin.absorb(keyHash, weight);
  }

  /** Before the close, where slots that sample are better served by one coarse rounding. */
  void absorbOnly() {
    Arrays.setAll(lightUpTo, slot -> countMins[slot] != null ? undercountAllowed(slot) : 0);
    clearOut();
  }

  /** Picks sampling or dropping for a slot, and returns the largest count that may go. */
  private long choose(int slot, boolean hard) {
    double maxUndercount = errorBudget.affordableUndercount(slot);
    double worthSamplingAbove =
        maxUndercount
            * (errorBudget.evictionThreshold(slot) > 0
                ? ErrorBudgetAllocator.BREAK_EVEN_UNDERCOUNTS
                : SAMPLE_FROM_UNDERCOUNTS);
    if (errorBudget.affordableEvictionThreshold(slot) <= Math.max(2, worthSamplingAbove)) {
      errorBudget.endSampling(slot);
      return undercountAllowed(slot);
    }
    dropCountMin(slot);
    errorBudget.raiseEvictionThreshold(
        slot,
        ErrorBudgetAllocator.EVICTION_PART,
        hard ? Double.POSITIVE_INFINITY : ENOUGH_UNDERCOUNTS * maxUndercount);
    return Math.max(0, errorBudget.evictionThreshold(slot) - 1);
  }

  /**
   * What keys have lost there is forgotten, so a later count-min filter pays for its maximum
   * undercount in full.
   */
  private void dropCountMin(int slot) {
    countMinCounters -= countMinCounters(slot);
    countMins[slot] = null;
  }

  private long undercountAllowed(int slot) {
    long maxUndercount = countMins[slot] == null ? 0 : countMins[slot].maxUndercount();
    long allowed = maxUndercount + errorBudget.threshold(slot, ErrorBudgetAllocator.EVICTION_PART);
    if (errorBudget.isDegraded(slot)) {
      return allowed;
    }
    // Cells that fill while the count-min filter is small stay full when it grows, so the
    // maximum undercount rises only with the traffic that has been counted.
    double counted = slots[slot].filter() == unfiltered ? unfilteredPart : filteredPart;
    return Math.max(
        maxUndercount,
        (long)
            (counted * Math.min(allowed, errorBudget.matched(slot) / MIN_TRAFFIC_PER_UNDERCOUNT)));
  }

  private void clearOut() {
    long[] light = new long[slots.length];
    int[] entries = new int[slots.length];
    tables.forEach(table -> addLight(table, light, entries));
    for (int slot = 0; slot < slots.length; slot++) {
      if (errorBudget.evictionThreshold(slot) > 0) {
        continue;
      }
      if (errorBudget.isDegraded(slot)
          && entries[slot] == tables.entriesOf(slot)
          && light[slot] < errorBudget.threshold(slot, ErrorBudgetAllocator.EVICTION_PART) / 4) {
        // Dropping them all needs no cells, so that degrading can always get down to nothing.
        dropCountMin(slot);
        errorBudget.spendOnEviction(slot, light[slot]);
      } else if (lightUpTo[slot] == 0 || !raiseMaxUndercount(slot, light[slot], entries[slot])) {
        lightUpTo[slot] = 0;
      }
    }
    tables.forEach(this::clearOut);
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

  private boolean raiseMaxUndercount(int slot, long light, int entries) {
    if (light == 0 && countMins[slot] == null) {
      return false;
    }
    CountMinFilter countMin = countMins[slot] == null ? new CountMinFilter() : countMins[slot];
    long maxUndercount = countMin.maxUndercount();
    int own = countMin.counters();
    if (!countMin.raiseMaxUndercount(
        lightUpTo[slot], light, entries, own + budget.entryLimit() - counters())) {
      return false;
    }
    countMins[slot] = countMin;
    countMinCounters += countMin.counters() - own;
    budget.holdEntries(counters());
    errorBudget.spendOnEviction(slot, countMin.maxUndercount() - maxUndercount);
    return true;
  }

  /** Which entries go is as good as random, so no branch depends on it. */
  private void clearOut(SumTable table) {
    for (int first = 0; first < table.size(); first += listed.length) {
      int count = listLight(table, first);
      for (int i = 0; i < count; i++) {
        int slot = table.slot(listed[i]);
        boolean dropsAll = errorBudget.evictionThreshold(slot) == 0 && countMins[slot] == null;
        long left =
            dropsAll ? 0 : admit(slot, table.keyHash(listed[i]), table.count(listed[i]), random);
        table.setCount(listed[i], left);
      }
    }
    table.dropZeros();
  }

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
