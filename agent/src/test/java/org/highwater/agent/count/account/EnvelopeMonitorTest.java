package org.highwater.agent.count.account;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The envelope is 1,000. */
class EnvelopeMonitorTest {
  private long traffic;
  private final EnvelopeMonitor envelopes =
      new EnvelopeMonitor(slot -> traffic / 1000.0, slot -> traffic, 1.15);

  @Test
  void aFastStartIsNoEvidence() {
    afterAnEpochOf(990);
    traffic = 1_000;
    assertThat(envelopes.part(0, 100)).isLessThanOrEqualTo(1);
    traffic = 1_001;
    assertThat(envelopes.part(0, 100)).isGreaterThan(1);
  }

  @Test
  void aStormThatGoesOnIsKnownEarly() {
    afterAnEpochOf(1_500);
    traffic = 150;
    assertThat(envelopes.part(0, 500)).isGreaterThan(1);
  }

  @Test
  void aStormThatHasEndedIsForgiven() {
    afterAnEpochOf(15_000);
    traffic = 100;
    assertThat(envelopes.part(0, 500)).isLessThan(1);
  }

  private void afterAnEpochOf(long amount) {
    envelopes.open(new int[] {-1});
    traffic = amount;
    envelopes.close();
    envelopes.open(new int[] {0});
  }
}
