package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.plan.SumSlot;
import org.junit.jupiter.api.Test;

class ErrorBudgetTest {
  /** A slack that wrapped around was reported as none, which made answers wrong. */
  @Test
  void aMeasurementCoarsenedAtEverySweepNeverStatesLessSlack() {
    TrafficTotals totals = new TrafficTotals();
    ErrorBudget credit = new ErrorBudget(totals, new NetworkVolumeEstimate(totals));
    credit.open(new SumSlot[1]);
    long stated = 1;
    for (int sweep = 0; sweep < 1_000; sweep++) {
      credit.coarsen(0);
      credit.spendOnSweep(0, 1L << Math.min(57, sweep));
      long slack = credit.summary(0, 1, 0).slack();
      assertThat(slack).isGreaterThanOrEqualTo(stated);
      assertThat(credit.isCoarsened(0)).isTrue();
      stated = slack;
    }
  }
}
