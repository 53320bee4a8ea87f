package org.highwater.coordinator.admit;

import org.highwater.core.bound.Lending;
import org.highwater.core.bound.SumAllowance;

/**
 * What a query on bytes or packets would take on each switch. {@link SumAllowance} says what depth,
 * floor and quantum its credit buys there, and the survey how many keys those leave.
 */
final class SumCost {
  static double[] dbg = new double[8]; static int dbgAt=-1;
  /** The summary that closes a measurement's reports. */
  static final int SUMMARY_BYTES = 10;

  private static final double COUNT_BYTES = 1.3;

  private SumCost() {}

  static void add(
      Load load,
      SumAllowance allowance,
      Matching matching,
      double growth,
      double wholeGrowth,
      int enrolled) {
    double total = matching.total * growth;
    // A larger share of the total is cheaper, so the rest of the traffic is not taken to follow.
    double wholeTotal = Math.max(total, matching.wholeTotal * wholeGrowth);
    double price = allowance.variancePrice(allowance.thresholdAtLeast(total, wholeTotal));
    Survey survey = matching.survey;
    Lending lending = allowance.takesLoans() ? survey.lending(wholeGrowth) : Lending.NONE;
    for (int at : load.costed) {
      double mass = matching.mass[at] * growth;
      if (mass <= 0) {
        continue;
      }
      double records = matching.draws[at] * growth;
      double whole = Math.max(mass, matching.whole[at] * wholeGrowth);
      boolean lends = survey.records[at] * wholeGrowth < Lending.LIGHT_RECORDS;
      double credit = allowance.credit(mass, whole, total, enrolled) * (lends ? lending.lenderKeeps() : lending.borrowerGets());
      double present = Math.min(matching.keys.keysIn(records), records * matching.keysARecord(at));
      double depth = SumAllowance.slackFor(.95 * credit);
      double floor = SumAllowance.floorFor(.95 * credit, price);
      double quantum = SumAllowance.randomQuantum(credit, price);
      if (at == dbgAt) { dbg = new double[] {present, Math.min(present, matching.keys.keysIn(mass / depth)), Math.min(present, matching.keys.keysAbove(depth/mass)), Math.min(present, matching.keys.keysIn(mass / floor)), Math.min(present, matching.keys.keysIn(mass / quantum)), matching.rows, records, mass/depth, floor/depth, matching.keyBytes, mass}; }
    }
  }
}
