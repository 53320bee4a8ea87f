package org.highwater.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollScheduleTest {
  /** A pipe takes a frame that waited for 250 ms as a sign that its capture may have overflowed. */
  @Test
  void aCalmLiveSourceIsNotLeftAloneForSoLongThatABurstSpoilsItsEpoch() {
    PollSchedule live = new PollSchedule(199, true);
    live.sealed(1_000);
    assertThat(live.opensAfterMs()).isLessThan(100);
    assertThat(live.restMs(500, 2_500)).isZero();

    PollSchedule replay = new PollSchedule(199, false);
    replay.sealed(1_000);
    assertThat(replay.restMs(500, 2_500)).isPositive();
  }

  @Test
  void aFullLiveLinkIsReadEveryMillisecondAndAcrossTheClose() {
    PollSchedule live = new PollSchedule(199, true);
    live.sealed(60_000_000);

    assertThat(live.opensAfterMs()).isZero();
    assertThat(live.pauseMs(0, 4_000)).isEqualTo(1);
    assertThat(live.soonestMs(0)).isEqualTo(1);
    assertThat(live.cannotWaitForCompiler()).isTrue();
  }
}
