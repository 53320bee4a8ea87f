package org.highwater.agent.count.sum;

import java.util.function.IntToDoubleFunction;
import java.util.function.ToLongFunction;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.plan.SumSlot;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.bound.SumBound;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.LoadShedding;
import org.highwater.core.plan.Reservation;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.Summary;

/**
 * Each sum measurement's account of error in this epoch: the slack and variance that it has spent,
 * and what the rest of its error budget would buy. What is spent here is what its summary declares.
 */
final class ErrorBudget {
  /** More than any count can be. A slack that wrapped around would be reported as none. */
  private static final long MAX_SLACK = 1L << 60;

  /** Enough to make any error budget the largest there is. */
  private static final int MAX_DOUBLINGS = 100;

  /**
   * Early reports leave the rest of the error budget for rounding at the close. It is just above
   * the part that eviction passes may spend.
   */
  private static final double EARLY_PART = 0.96;

  private final TrafficTotals totals;
  private final NetworkVolumeEstimate network;

  private SumSlot[] slots = {};

  @SuppressWarnings("NullAway.Init")
  private long[] slack;

  @SuppressWarnings("NullAway.Init")
  private double[] variance;

  /** While its light keys are being sampled, the count that they are lifted to; or else 0. */
  @SuppressWarnings("NullAway.Init")
  private long[] evictionThresholds;

  /** A {@link LogScale} code that no eviction threshold of this epoch was above. */
  @SuppressWarnings("NullAway.Init")
  private byte[] evictionThresholdCodes;

  /** How often the measurement's error budget was doubled to keep a budget. */
  private byte[] degraded = {};

  ErrorBudget(TrafficTotals totals, NetworkVolumeEstimate network) {
    this.totals = totals;
    this.network = network;
  }

  void open(SumSlot[] next) {
    slots = next;
    slack = new long[slots.length];
    variance = new double[slots.length];
    evictionThresholds = new long[slots.length];
    evictionThresholdCodes = new byte[slots.length];
    degraded = new byte[slots.length];
  }

  void degrade(int slot) {
    degraded[slot] = (byte) Math.min(MAX_DOUBLINGS, degraded[slot] + 1);
  }

  boolean isDegraded(int slot) {
    return degraded[slot] > 0;
  }

  /**
   * Sets the amounts of those inside their envelope to 0, and returns how much the others can give
   * up of theirs.
   */
  long spareThoseInside(int[] amounts, long budget) {
    long beyond = 0;
    for (int slot = 0; slot < amounts.length; slot++) {
      amounts[slot] = network.envelopePart(slot) > 1 ? amounts[slot] : 0;
      beyond += amounts[slot];
    }
    return beyond - (long) (LoadShedding.MIN_PART * budget);
  }

  /**
   * The slot to degrade next: the one furthest over its reservation, or else the largest.
   *
   * @param amounts by slot, of which one must be above 0
   */
  int nextToDegrade(int[] amounts, ToLongFunction<Reservation> reserved) {
    IntToDoubleFunction overrun =
        slot ->
            amounts[slot] == 0 ? 0 : amounts[slot] - reserved.applyAsLong(slots[slot].reserved());
    int slot = LoadShedding.next(amounts.length, overrun, this::isDegraded);
    return slot >= 0
        ? slot
        : LoadShedding.next(amounts.length, some -> amounts[some], this::isDegraded);
  }

  /** The local threshold that this part of the error budget buys. */
  long threshold(int slot, double part) {
    return (long) ErrorBudgetAllocator.slackFor(unspent(slot, part));
  }

  /** The local threshold that all of the error budget would buy, had none been spent. */
  double affordableUndercount(int slot) {
    return ErrorBudgetAllocator.slackFor(earned(slot));
  }

  /** The same for an eviction threshold. */
  double affordableEvictionThreshold(int slot) {
    return ErrorBudgetAllocator.evictionThresholdFor(earned(slot), network.variancePrice(slot));
  }

  long matched(int slot) {
    return totals.matched(slots[slot]);
  }

  long evictionThreshold(int slot) {
    return evictionThresholds[slot];
  }

  /**
   * Only the highest eviction threshold is paid for, however many eviction passes use it and lower
   * ones.
   */
  void raiseEvictionThreshold(int slot, double part, double enough) {
    double price = network.variancePrice(slot);
    double paid = SumBound.varianceOfEviction(evictionThresholds[slot]);
    double affordable =
        ErrorBudgetAllocator.evictionThresholdFor(unspent(slot, part) + paid * price, price);
    long highest =
        LogScale.value(LogScale.floor((long) ErrorBudgetAllocator.highestEvictionThreshold(price)));
    long evictionThreshold =
        Math.min(highest, (long) Math.min(Math.min(affordable, enough), 0x1p52));
    if (evictionThreshold > Math.max(1, evictionThresholds[slot])) {
      evictionThresholds[slot] = evictionThreshold;
      variance[slot] += SumBound.varianceOfEviction(evictionThreshold) - paid;
      evictionThresholdCodes[slot] =
          (byte)
              Math.max(
                  evictionThresholdCodes[slot] & 0xff, LogScale.floor(evictionThreshold - 1) + 1);
    }
  }

  /**
   * Due before anything else lowers its counts. Any later eviction threshold is paid for in full.
   */
  void endSampling(int slot) {
    evictionThresholds[slot] = 0;
  }

  private double earned(int slot) {
    double errorBudget = network.earnedErrorBudget(slot);
    if (degraded[slot] > 0) {
      // This least error budget lets even an absurdly strict query get down to nothing in a few
      // doublings.
      errorBudget = Math.max(errorBudget, totals.matched(slots[slot]) / (double) Budgets.COUNTERS);
      errorBudget = Math.scalb(errorBudget, degraded[slot]);
    }
    return errorBudget;
  }

  private double unspent(int slot, double part) {
    double spent = slack[slot] / 2.0;
    if (variance[slot] > 0) {
      spent += variance[slot] * network.variancePrice(slot);
    }
    return Math.max(0, Math.min(0x1p56, part * earned(slot) - spent));
  }

  /** The coarser of the two roundings that the error budget buys; negative for the random one. */
  long quantum(int slot, double part) {
    double errorBudget = unspent(slot, part);
    long down = 1 + (long) ErrorBudgetAllocator.slackFor(errorBudget);
    long either =
        (long) ErrorBudgetAllocator.randomQuantum(errorBudget, network.variancePrice(slot));
    // Rounding down reports nothing below the quantum, so it is worth more at the same size.
    return either > 1.5 * down ? -Math.min(either, 1L << 52) : down;
  }

  /** The same, for reports before the close. */
  long earlyQuantum(int slot) {
    return quantum(slot, EARLY_PART);
  }

  void spendOnEviction(int slot, long threshold) {
    slack[slot] = Math.min(MAX_SLACK, slack[slot] + threshold);
  }

  /**
   * @param quantum as {@link #quantum} gave it
   * @param lost the most that rounding down took from one count
   */
  void spendOnRounding(int slot, long quantum, long lost) {
    if (quantum != 0) {
      endSampling(slot);
    }
    slack[slot] += lost;
    variance[slot] += quantum < 0 ? Block.roundedOnce(-quantum) : 0;
  }

  Summary summary(int slot, long mass, int thresholdCode) {
    return new Summary(
        mass, slack[slot], variance[slot], thresholdCode, evictionThresholdCodes[slot] & 0xff, 0);
  }
}
