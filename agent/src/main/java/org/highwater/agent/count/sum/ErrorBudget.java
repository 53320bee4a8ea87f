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
 * and what the rest of its credit would buy. What is spent here is what its summary declares.
 */
final class ErrorBudget {
  /** More than any count can be. A slack that wrapped around would be reported as none. */
  private static final long MAX_SLACK = 1L << 60;

  /** Enough to make any credit the largest there is. */
  private static final int MAX_DOUBLINGS = 100;

  /** Early reports leave the rest of the credit for rounding at the close. */
  private static final double EARLY_PART = 0.96;

  private final TrafficTotals totals;
  private final NetworkVolumeEstimate outlook;

  private SumSlot[] slots = {};
  private long[] slack;
  private double[] variance;

  /** While its light keys are being sampled, the count that they are lifted to; or else 0. */
  private long[] floors;

  /** A {@link LogScale} code that no floor of this epoch was above. */
  private byte[] floorCodes;

  /** How often the measurement's credit was doubled to keep a budget. */
  private byte[] coarsened = {};

  ErrorBudget(TrafficTotals totals, NetworkVolumeEstimate outlook) {
    this.totals = totals;
    this.outlook = outlook;
  }

  void open(SumSlot[] next) {
    slots = next;
    slack = new long[slots.length];
    variance = new double[slots.length];
    floors = new long[slots.length];
    floorCodes = new byte[slots.length];
    coarsened = new byte[slots.length];
  }

  void coarsen(int slot) {
    coarsened[slot] = (byte) Math.min(MAX_DOUBLINGS, coarsened[slot] + 1);
  }

  boolean isCoarsened(int slot) {
    return coarsened[slot] > 0;
  }

  /**
   * Sets the amounts of those inside their envelope to 0, and returns how much the others can give
   * up of theirs.
   */
  long spareThoseInside(int[] amounts, long budget) {
    long beyond = 0;
    for (int slot = 0; slot < amounts.length; slot++) {
      amounts[slot] = outlook.envelopePart(slot) > 1 ? amounts[slot] : 0;
      beyond += amounts[slot];
    }
    return beyond - (long) (LoadShedding.MIN_PART * budget);
  }

  /**
   * The slot to coarsen next: the one furthest over its reservation, or else the largest.
   *
   * @param amounts by slot, of which one must be above 0
   */
  int nextToCoarsen(int[] amounts, ToLongFunction<Reservation> reserved) {
    IntToDoubleFunction overrun =
        slot ->
            amounts[slot] == 0 ? 0 : amounts[slot] - reserved.applyAsLong(slots[slot].reserved());
    int slot = LoadShedding.next(amounts.length, overrun, this::isCoarsened);
    return slot >= 0
        ? slot
        : LoadShedding.next(amounts.length, some -> amounts[some], this::isCoarsened);
  }

  /** The local threshold that this part of the credit buys. */
  long threshold(int slot, double part) {
    return (long) ErrorBudgetAllocator.slackFor(unspent(slot, part));
  }

  /** The local threshold that all of the credit would buy, had none been spent. */
  double wholeDepth(int slot) {
    return ErrorBudgetAllocator.slackFor(earned(slot));
  }

  /** The same for a floor. */
  double wholeFloor(int slot) {
    return ErrorBudgetAllocator.floorFor(earned(slot), outlook.variancePrice(slot));
  }

  long matched(int slot) {
    return totals.matched(slots[slot]);
  }

  long floor(int slot) {
    return floors[slot];
  }

  /** Only the highest floor is paid for, however many sweeps use it and lower ones. */
  void raiseFloor(int slot, double part, double enough) {
    double price = outlook.variancePrice(slot);
    double paid = SumBound.varianceOfFloor(floors[slot]);
    double affordable = ErrorBudgetAllocator.floorFor(unspent(slot, part) + paid * price, price);
    long highest = LogScale.value(LogScale.floor((long) ErrorBudgetAllocator.highestFloor(price)));
    long floor = Math.min(highest, (long) Math.min(Math.min(affordable, enough), 0x1p52));
    if (floor > Math.max(1, floors[slot])) {
      floors[slot] = floor;
      variance[slot] += SumBound.varianceOfFloor(floor) - paid;
      floorCodes[slot] = (byte) Math.max(floorCodes[slot] & 0xff, LogScale.floor(floor - 1) + 1);
    }
  }

  /** Due before anything else lowers its counts. Any later floor is paid for in full. */
  void endSampling(int slot) {
    floors[slot] = 0;
  }

  private double earned(int slot) {
    double credit = outlook.credit(slot);
    if (coarsened[slot] > 0) {
      // This least credit lets even an absurdly strict query get down to nothing in a few
      // doublings.
      credit = Math.max(credit, totals.matched(slots[slot]) / (double) Budgets.COUNTERS);
      credit = Math.scalb(credit, coarsened[slot]);
    }
    return credit;
  }

  private double unspent(int slot, double part) {
    double spent = slack[slot] / 2.0;
    if (variance[slot] > 0) {
      spent += variance[slot] * outlook.variancePrice(slot);
    }
    return Math.max(0, Math.min(0x1p56, part * earned(slot) - spent));
  }

  /** The coarser of the two roundings that the credit buys; negative for the random one. */
  long quantum(int slot, double part) {
    double credit = unspent(slot, part);
    long down = 1 + (long) ErrorBudgetAllocator.slackFor(credit);
    long either = (long) ErrorBudgetAllocator.randomQuantum(credit, outlook.variancePrice(slot));
    // Rounding down reports nothing below the quantum, so it is worth more at the same size.
    return either > 1.5 * down ? -Math.min(either, 1L << 52) : down;
  }

  /** The same, for reports before the close. */
  long earlyQuantum(int slot) {
    return quantum(slot, EARLY_PART);
  }

  void spendOnSweep(int slot, long threshold) {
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

  Summary summary(int slot, long mass, int gateCode) {
    return new Summary(
        mass,
        slack[slot],
        variance[slot],
        gateCode,
        floorCodes[slot] & 0xff,
        0,
        outlook.inputRate());
  }
}
