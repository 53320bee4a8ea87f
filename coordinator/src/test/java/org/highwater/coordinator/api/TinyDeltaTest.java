package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Pairs are sampled by a secret of 64 bits, which limits the delta that can be guaranteed. */
class TinyDeltaTest extends TwoNodes {
  @Test
  void aDeltaThatTheSecretSupportsIsAdmitted() {
    assertThat(submitWith("1e-12")).isEqualTo(201);
  }

  @Test
  @ExpectedToFail(value = "K-302: any delta is admitted", withExceptions = AssertionError.class)
  void aDeltaThatTheSecretCannotSupportIsRefused() {
    assertThat(submitWith("1e-30")).isEqualTo(422);
  }

  private int submitWith(String delta) {
    String text = "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25% DELTA " + delta;
    return a.send(Node.ADMIN, "POST", "/v1/queries", "{\"text\": \"" + text + "\"}").status();
  }
}
