package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.budget.Verdict;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void goesThroughBothKindsOfVerdict() {
    assertThat(WarmUp.run())
        .hasExactlyElementsOfTypes(
            Verdict.Refused.class, Verdict.Admitted.class, Verdict.Admitted.class);
  }
}
