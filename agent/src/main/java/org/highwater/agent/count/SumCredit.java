package org.highwater.agent.count;

import org.highwater.agent.plan.SumSlot;
import org.highwater.core.bound.SumAllowance;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.Summary;

/**
 * Each sum measurement's account of error in this epoch: the slack and variance that it has spent,
 * and what the rest of its credit would buy. What is spent here is what its summary declares.
 */
final class SumCredit {
  /** More than any count can be. A slack that wrapped around would be reported as none. */
  private static final long MOST_SLACK = 1L << 60;

  /** Enough to make any credit the largest there is. */
  private static final int MOST_DOUBLINGS = 100;

  private final Totals totals;
  private final Outlook outlook;

  private SumSlot[] slots = {};
  private long[] slack;
  private double[] variance;

  /** How often the measurement's credit was doubled to keep a budget. */
  private byte[] coarsened = {};

  SumCredit(Totals totals, Outlook outlook) {
    this.totals = totals;
    this.outlook = outlook;
  }

  void open(SumSlot[] next) {
    slots = next;
    slack = new long[slots.length];
    variance = new double[slots.length];
    coarsened = new byte[slots.length];
  }

  void coarsen(int slot) {
    coarsened[slot] = (byte) Math.min(MOST_DOUBLINGS, coarsened[slot] + 1);
  }

  boolean isCoarsened(int slot) {
    return coarsened[slot] > 0;
  }

  /** The highest gate that the slot can afford. */
  double gate(int slot) {
    return Math.scalb(outlook.gate(slot), coarsened[slot]);
  }

  /** The local threshold that this part of the credit buys. */
  long threshold(int slot, double part) {
    return (long) SumAllowance.slackFor(unspent(slot, part));
  }

  private double unspent(int slot, double part) {
    double credit = outlook.credit(slot);
    if (coarsened[slot] > 0) {
      // The floor lets even an absurdly strict query get down to nothing in a few doublings.
      credit = Math.max(credit, totals.matched(slots[slot]) / (double) Budgets.COUNTERS);
      credit = Math.scalb(credit, coarsened[slot]);
    }
    double spent = slack[slot] / 2.0;
    if (variance[slot] > 0) {
      spent += variance[slot] * outlook.variancePrice(slot);
    }
    return Math.max(0, Math.min(0x1p56, part * credit - spent));
  }

  /** The coarser of the two roundings that the credit buys; negative for the random one. */
  long quantum(int slot, double part) {
    double credit = unspent(slot, part);
    long down = 1 + (long) SumAllowance.slackFor(credit);
    long either = (long) SumAllowance.randomQuantum(credit, outlook.variancePrice(slot));
    // Rounding down reports nothing below the quantum, so it is worth more at the same size.
    return either > 1.5 * down ? -Math.min(either, 1L << 52) : down;
  }

  void spendOnSweep(int slot, long threshold) {
    slack[slot] = Math.min(MOST_SLACK, slack[slot] + threshold);
  }

  /**
   * @param quantum as {@link #quantum} gave it
   * @param lost the most that rounding down took from one count
   */
  void spendOnRounding(int slot, long quantum, long lost) {
    slack[slot] += lost;
    variance[slot] += quantum < 0 ? Block.roundedOnce(-quantum) : 0;
  }

  Summary summary(int slot, long mass, int gateCode) {
    return new Summary(mass, slack[slot], variance[slot], gateCode, 0);
  }
}
