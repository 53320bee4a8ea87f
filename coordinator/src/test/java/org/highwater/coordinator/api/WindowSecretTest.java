package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sender who reads answers can in time learn a secret that stays. */
class WindowSecretTest extends TwoNodes {
  @Test
  @ExpectedToFail(
      value = "K-207: each day's secret inherits the one for windows",
      withExceptions = AssertionError.class)
  void theLeaderReplacesTheSecretForWindowsWithinAWeek() {
    long before = secretForWindows();
    for (int day = 0; day < 7; day++) {
      fleet.nowMs += 86_400_000;
      a.periodicCommands.run();
      a.periodicCommands.run();
    }

    assertThat(secretForWindows()).isNotEqualTo(before);
  }

  private long secretForWindows() {
    return a.backend
        .state()
        .catalog()
        .plan()
        .secrets()
        .inForce(Epochs.at(fleet.nowMs))
        .valueForWindows();
  }
}
