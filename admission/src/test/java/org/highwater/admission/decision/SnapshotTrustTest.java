package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.admission.stats.StatsCoverage;
import org.junit.jupiter.api.Test;

class SnapshotTrustTest {
  private long nowMs;
  private final SnapshotTrust trust = new SnapshotTrust(() -> nowMs);

  @Test
  void theFirstRequestAfterAPauseFindsNoSnapshot() {
    trust.renew();
    assertThat(trust.holds()).isTrue();
    nowMs += 4_000;
    assertThat(trust.holds()).isFalse();
  }

  @Test
  void aLookThatThePauseInterruptedRenewsNothing() {
    trust.beginLook();
    nowMs += 4_000;
    trust.renew();
    assertThat(trust.holds()).isFalse();

    assertThat(trust.beginLook()).as("a refresh is due").isTrue();
    trust.renew();
    assertThat(trust.holds()).isTrue();
  }

  @Test
  void aSlowRefreshIsNoPause() {
    trust.renew();
    for (; nowMs < StatsCoverage.TRUSTED_MS; nowMs += 100) {
      trust.tick();
    }
    assertThat(trust.holds()).isTrue();
    nowMs += 100;
    assertThat(trust.holds()).isFalse();
  }
}
