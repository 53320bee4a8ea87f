package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.coordinator.admit.Verdict;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void goesThroughBothKindsOfVerdict() {
    assertThat(Rehearsal.run())
        .hasExactlyElementsOfTypes(
            Verdict.Refused.class, Verdict.Admitted.class, Verdict.Admitted.class);
  }
}
