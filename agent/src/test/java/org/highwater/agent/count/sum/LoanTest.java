package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.agent.count.account.Totals;
import org.highwater.wire.message.Tuning;
import org.junit.jupiter.api.Test;

class LoanTest {
  @Test
  void aLenderDoesNotLendCreditThatItHasSpent() {
    Totals totals = new Totals();
    Loan loan = new Loan(totals);
    loan.open();
    totals.bytes = 1_000;
    loan.noteSweep(2_500);
    loan.hear(Tuning.newBuilder().setLightBytes(1_000).setShortBytes(1_000_000).build());
    assertThat(loan.factor()).isEqualTo(1);
    totals.bytes = 2_000;
    assertThat(loan.factor()).isBetween(0.64, 0.66);
  }
}
