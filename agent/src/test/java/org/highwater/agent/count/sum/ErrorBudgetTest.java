package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.plan.SumSlot;
import org.junit.jupiter.api.Test;

class ErrorBudgetTest {
  /** A slack that wrapped around was reported as none, which made answers wrong. */
  @Test
  void aMeasurementDegradedAtEveryEvictionPassNeverStatesLessSlack() {
    TrafficTotals totals = new TrafficTotals();
    ErrorBudget errorBudget = new ErrorBudget(totals, new NetworkVolumeEstimate(totals), () -> 0);
    errorBudget.open(new SumSlot[1]);
    long stated = 1;
    for (int runEvictionPass = 0; runEvictionPass < 1_000; runEvictionPass++) {
      errorBudget.degrade(0);
      errorBudget.spendOnEviction(0, 1L << Math.min(57, runEvictionPass));
      long slack = errorBudget.summary(0, 1, 0).slack();
      assertThat(slack).isGreaterThanOrEqualTo(stated);
      assertThat(errorBudget.isDegraded(0)).isTrue();
      stated = slack;
    }
  }
}
