package org.highwater.agent.count.sum;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SumSlot;
import org.highwater.core.bound.ErrorBudgetAllocator;

/**
 * Clears the sum tables of light keys, as far as each measurement's credit allows, in whichever of
 * two ways that credit buys more of. A switch with much of the traffic pours them into the {@link
 * CountMinFilter}, for slack. One with little samples them, for variance: a count below the
 * <em>floor</em> is lifted to it or dropped, at random and without bias, and is then held like any
 * other.
 */
final class Evictor {
  /** Credit is not wasted on a measurement that holds this few counters. */
  private static final int FEW_ENTRIES = 8;

  /** Every run of sampling is paid for, so one begins only at a floor well past breaking even. */
  private static final double SAMPLE_FROM_DEPTHS = 3;

  /** A higher floor frees few counters, and a coarse rounding at the close saves more bytes. */
  private static final int ENOUGH_DEPTHS = 5;

  /** The depth is at most one part in so many of the matching traffic. */
  private static final int MIN_DEPTHS = 24;

  private final List<SumTable> tables;
  private final ErrorBudget credit;
  private final CounterBudget budget;
  private final SplittableRandom random;
  private final int[] listed = new int[SumTable.STAGED];

  private SumSlot[] slots;
  private int unfiltered;
  private double filteredPart;
  private double unfilteredPart;

  /** Null for a slot that has none. */
  private CountMinFilter[] sieves;

  private int sieveCounters;

  /** By slot, during a sift: the largest count that may go. */
  private long[] lightUpTo;

  Evictor(
      List<SumTable> tables, ErrorBudget credit, CounterBudget budget, SplittableRandom random) {
    this.tables = tables;
    this.credit = credit;
    this.budget = budget;
    this.random = random;
  }

  void open(CompiledPlan program) {
    slots = program.sums;
    unfiltered = program.unfiltered;
    noteCounted(1, 1);
    sieves = new CountMinFilter[slots.length];
    sieveCounters = 0;
    lightUpTo = new long[slots.length];
  }

  /** See {@link SumCounter#noteCounted}. */
  void noteCounted(double byFiltered, double byUnfiltered) {
    filteredPart = byFiltered;
    unfilteredPart = byUnfiltered;
  }

  /** Of the tables and the sieve. */
  int counters() {
    int counters = sieveCounters;
    for (int i = 0; i < tables.size(); i++) {
      counters += tables.get(i).size();
    }
    return counters;
  }

  int sieveCounters(int slot) {
    return sieves[slot] == null ? 0 : sieves[slot].counters();
  }

  /**
   * @param held each slot's entries, which this keeps up to date
   * @param hard whether floors go as high as the credit allows
   */
  void sift(int[] held, boolean hard) {
    for (int slot = 0; slot < held.length; slot++) {
      boolean worthIt =
          held[slot] > FEW_ENTRIES || sieves[slot] != null || credit.isCoarsened(slot);
      lightUpTo[slot] = worthIt ? choose(slot, hard) : 0;
    }
    clearOut(held);
  }

  /**
   * Does to a new key at once what a sweep would do to it later, so that light keys never take an
   * entry. That takes no more credit: the floor and the sieve stay as the last sweep left them.
   * Threads may use doors side by side, for different slots and with coins of their own.
   */
  SumTable.InsertPolicy door(SplittableRandom coins) {
    return (slot, keyHash, weight) -> admit(slot, keyHash, weight, coins);
  }

  private long admit(int slot, long keyHash, long weight, SplittableRandom coins) {
    long floor = credit.floor(slot);
    if (weight < floor) {
      return floor & Math.multiplyHigh(coins.nextLong() >>> 1, 2 * floor) - weight >> 63;
    }
    CountMinFilter sieve = sieves[slot];
    return sieve == null || weight == 0 ? weight : sieve.pour(keyHash, weight);
  }

  /** Before the close, where slots that sample are better served by one coarse rounding. */
  void pourOnly(int[] held) {
    Arrays.setAll(lightUpTo, slot -> sieves[slot] != null ? depthAllowed(slot) : 0);
    clearOut(held);
  }

  private long choose(int slot, boolean hard) {
    double depth = credit.wholeDepth(slot);
    double worth =
        depth
            * (credit.floor(slot) > 0
                ? ErrorBudgetAllocator.BREAK_EVEN_DEPTHS
                : SAMPLE_FROM_DEPTHS);
    if (credit.wholeFloor(slot) <= Math.max(2, worth)) {
      credit.endSampling(slot);
      return depthAllowed(slot);
    }
    giveUpSieve(slot);
    credit.raiseFloor(
        slot,
        ErrorBudgetAllocator.SWEEP_PART,
        hard ? Double.POSITIVE_INFINITY : ENOUGH_DEPTHS * depth);
    return Math.max(0, credit.floor(slot) - 1);
  }

  /** What keys have lost there is forgotten, so a later sieve pays for its depth in full. */
  private void giveUpSieve(int slot) {
    sieveCounters -= sieveCounters(slot);
    sieves[slot] = null;
  }

  private long depthAllowed(int slot) {
    long depth = sieves[slot] == null ? 0 : sieves[slot].depth();
    long allowed = depth + credit.threshold(slot, ErrorBudgetAllocator.SWEEP_PART);
    if (credit.isCoarsened(slot)) {
      return allowed;
    }
    // Cells that fill while the sieve is small stay full when it grows, so depth waits for traffic.
    double counted = slots[slot].filter() == unfiltered ? unfilteredPart : filteredPart;
    return Math.max(depth, (long) (counted * Math.min(allowed, credit.matched(slot) / MIN_DEPTHS)));
  }

  private void clearOut(int[] held) {
    long[] light = new long[held.length];
    int[] entries = new int[held.length];
    tables.forEach(table -> addLight(table, light, entries));
    for (int slot = 0; slot < held.length; slot++) {
      if (credit.floor(slot) > 0) {
        continue;
      }
      if (credit.isCoarsened(slot)
          && entries[slot] == held[slot]
          && light[slot] < credit.threshold(slot, ErrorBudgetAllocator.SWEEP_PART) / 4) {
        // Dropping them all needs no cells, so that coarsening can always get down to nothing.
        giveUpSieve(slot);
        credit.spendOnSweep(slot, light[slot]);
      } else if (lightUpTo[slot] == 0 || !deepen(slot, light[slot], entries[slot])) {
        lightUpTo[slot] = 0;
      }
    }
    tables.forEach(table -> clearOut(table, held));
  }

  /** Adds up, by slot, the counts that may go, and how many they are. */
  private void addLight(SumTable table, long[] light, int[] entries) {
    for (int entry = 0; entry < table.size(); entry++) {
      int slot = table.slot(entry);
      long isLight = ~(lightUpTo[slot] - table.count(entry) >> 63);
      light[slot] += table.count(entry) & isLight;
      entries[slot] -= (int) isLight;
    }
  }

  private boolean deepen(int slot, long light, int entries) {
    if (light == 0 && sieves[slot] == null) {
      return false;
    }
    CountMinFilter sieve = sieves[slot] == null ? new CountMinFilter() : sieves[slot];
    long depth = sieve.depth();
    int own = sieve.counters();
    if (!sieve.deepen(lightUpTo[slot], light, entries, own + budget.entryLimit() - counters())) {
      return false;
    }
    sieves[slot] = sieve;
    sieveCounters += sieve.counters() - own;
    budget.holdEntries(counters());
    credit.spendOnSweep(slot, sieve.depth() - depth);
    return true;
  }

  /** Which entries go is as good as random, so no branch depends on it. */
  private void clearOut(SumTable table, int[] held) {
    for (int first = 0; first < table.size(); first += listed.length) {
      int count = listLight(table, first);
      for (int i = 0; i < count; i++) {
        int slot = table.slot(listed[i]);
        boolean dropsAll = credit.floor(slot) == 0 && sieves[slot] == null;
        long left =
            dropsAll ? 0 : admit(slot, table.keyHash(listed[i]), table.count(listed[i]), random);
        table.setCount(listed[i], left);
        held[slot] -= (int) (left - 1 >>> 63);
      }
    }
    table.dropZeros();
  }

  private int listLight(SumTable table, int first) {
    int end = Math.min(table.size(), first + listed.length);
    int count = 0;
    for (int entry = first; entry < end; entry++) {
      listed[count] = entry;
      count += (int) (table.count(entry) - lightUpTo[table.slot(entry)] - 1 >>> 63);
    }
    return count;
  }
}
