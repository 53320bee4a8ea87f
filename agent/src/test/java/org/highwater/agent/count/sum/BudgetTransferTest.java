package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.core.bound.TransferRates;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BudgetTransferTest {
  @Test
  void aLenderDoesNotLendErrorBudgetThatItHasSpent() {
    TrafficTotals totals = new TrafficTotals();
    BudgetTransfer transfer = new BudgetTransfer(totals);
    transfer.open();
    totals.bytes = 1_000;
    transfer.noteEvictionPass(2_500);
    transfer.hear(Tuning.newBuilder().setLightBytes(1_000).setShortBytes(1_000_000).build());
    assertThat(transfer.factor()).isEqualTo(1);
    totals.bytes = 2_000;
    assertThat(transfer.factor()).isBetween(0.64, 0.66);
  }

  /** It has half of the network's bytes, and lenders have the rest. */
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.5, 0.7, 1})
  void anAbsoluteThresholdIsNotOverspentWhereverItsTrafficEnters(double atBorrower) {
    TrafficTotals totals = new TrafficTotals();
    BudgetTransfer transfer = new BudgetTransfer(totals);
    transfer.open();
    totals.records = 1_000_000;
    transfer.noteEvictionPass(100);
    transfer.noteShortOfCounters();
    transfer.hear(Tuning.newBuilder().setLightBytes(1_000).setShortBytes(1_000).build());
    totals.bytes = 1_000;

    double atLenders = (1 - atBorrower) * TransferRates.between(1_000, 1_000).donorKeeps();
    assertThat(atBorrower * transfer.factorFor(atBorrower) + atLenders).isLessThan(1.000_001);
    assertThat(transfer.factorFor(0.5)).isEqualTo(transfer.factor()).isGreaterThan(1.6);
  }

  /** As after coordinators have restarted, and lost some of what it told them. */
  @Test
  void aBorrowerTakesNoMoreThanIsLentThoughItWasUndercounted() {
    TrafficTotals totals = new TrafficTotals();
    BudgetTransfer transfer = new BudgetTransfer(totals);
    transfer.open();
    transfer.noteShortOfCounters();
    totals.records = 10_000;
    totals.bytes = 10_000;
    transfer.tell(100, Progress.newBuilder());
    transfer.hear(Tuning.newBuilder().setLightBytes(100_000).setShortBytes(20_000).build());
    totals.bytes = 500_000;
    assertThat((transfer.factor() - 1) * totals.bytes).isBetween(50_000.0, 70_000.0);
  }
}
