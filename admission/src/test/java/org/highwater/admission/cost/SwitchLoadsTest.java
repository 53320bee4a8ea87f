package org.highwater.admission.cost;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.budget.Cost;
import org.junit.jupiter.api.Test;

class SwitchLoadsTest {
  @Test
  void aCostThatIsNotFiniteIsMarkedAndReachesNoAccount() {
    SwitchLoads load = new SwitchLoads(1, new int[] {0});
    load.counters[0] = 7;
    load.dropNonFinite();
    assertThat(load.isPriced()).isTrue();

    load.uplinkBytes[0] = Double.NaN;
    load.mergeReports = Double.POSITIVE_INFINITY;
    load.dropNonFinite();

    assertThat(load.isPriced()).isFalse();
    assertThat(load.uplinkBytes).containsExactly(0);
    assertThat(load.highest()).isEqualTo(new Cost(7, 0, 0, 0, 0, 0, 0, 0, 0));
  }
}
