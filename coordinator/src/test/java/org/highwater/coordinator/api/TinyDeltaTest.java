package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Pairs are sampled by a secret of 64 bits, which limits the delta that can be guaranteed. */
class TinyDeltaTest extends TwoNodes {
  @Test
  void aDeltaThatTheSecretSupportsIsAdmitted() {
    assertThat(submitWith("1e-12")).isEqualTo(201);
  }

  @Test
  void aDeltaThatTheSecretCannotSupportIsRefused() {
    assertThat(submitWith("1e-30")).isEqualTo(422);
  }

  @Test
  void anEditCannotLowerASumsDeltaSoFarEither() {
    String text = "SELECT dst_ip HAVING SUM(bytes) > 10 Gbps WITHIN 25% DELTA 1e-15";
    String id =
        a.send(Node.ADMIN, "POST", "/v1/queries", "{\"text\": \"" + text + "\"}").text("id");

    Node.Response refused = a.send(Node.ADMIN, "PATCH", "/v1/queries/" + id, "{\"delta\": 1e-308}");

    assertThat(refused.status()).isEqualTo(422);
    assertThat(refused.text("detail")).contains("1e-15");
  }

  private int submitWith(String delta) {
    String text = "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25% DELTA " + delta;
    return a.send(Node.ADMIN, "POST", "/v1/queries", "{\"text\": \"" + text + "\"}").status();
  }
}
