package org.highwater.agent.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.highwater.core.plan.Budgets;
import org.junit.jupiter.api.Test;

class PacerTest {
  @Test
  void noSlidingSecondPassesTheBudgetAndLittleOfItIsWasted() {
    Pacer pacer = new Pacer();
    SplittableRandom random = new SplittableRandom(3);
    long[] sentByMs = new long[60_001];
    for (int ms = 1; ms < sentByMs.length; ms++) {
      sentByMs[ms] = sentByMs[ms - 1];
      int bytes = 5_000 + random.nextInt(10_000);
      while (pacer.takeForReports(bytes, ms - 30_000)) {
        sentByMs[ms] += bytes;
        bytes = 5_000 + random.nextInt(10_000);
      }
      sentByMs[ms] += ms % 400 == 0 && pacer.takeForControl(150, ms - 30_000) ? 150 : 0;
      assertThat(sentByMs[ms] - sentByMs[Math.max(0, ms - 1_040)])
          .isLessThan(Budgets.UPLINK_BYTES_PER_SECOND);
    }
    assertThat(sentByMs[60_000] / 12).isGreaterThan(Budgets.REPORT_BYTES_PER_EPOCH);
  }
}
