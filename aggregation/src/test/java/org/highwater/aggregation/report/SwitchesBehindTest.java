package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.junit.jupiter.api.Test;

/** Switch 0 seals at the close, and switch 1 says how far it is behind. */
class SwitchesBehindTest {
  private static final int CUTOFF_MS = TimeBudget.DEFAULT.schedule().cutoffMs();
  private static final int NEVER = Integer.MAX_VALUE;

  @Test
  void aSwitchThatFallsBehindJustBeforeTheCloseIsNotWaitedFor() {
    assertThat(waitMs(firstAnswer(ms -> ms < -600 ? 0 : 1_900, NEVER))).isLessThan(300);
  }

  @Test
  void aSwitchThatCatchesUpALittleAfterTheCloseIsNotWaitedForAgain() {
    assertThat(waitMs(firstAnswer(ms -> ms < 0 ? 5_000 : 1_500, NEVER))).isLessThan(300);
  }

  @Test
  void aSwitchThatHasCaughtUpBeforeTheCloseIsWaitedFor() {
    assertThat(firstAnswer(ms -> ms < -300 ? 5_000 : 0, 900).contributors())
        .isEqualTo(DeviceSet.parse("0-1"));
  }

  @Test
  void aSwitchThatIsBehindButCanMakeTheCutoffIsWaitedFor() {
    assertThat(firstAnswer(_ -> CUTOFF_MS - 200, CUTOFF_MS - 170).contributors())
        .isEqualTo(DeviceSet.parse("0-1"));
  }

  @Test
  void aSwitchThatWakesFromAPauseIsWaitedForThoughItsFirstStatusIsFarBehind() {
    assertThat(firstAnswer(ms -> ms == 0 ? 2_500 : 0, 900).contributors())
        .isEqualTo(DeviceSet.parse("0-1"));
  }

  /**
   * @param behindMs by the time from the close
   */
  private static Answer firstAnswer(LongUnaryOperator behindMs, int sealMs) {
    ReportNodeFixture cluster = new ReportNodeFixture();
    for (long ms;
        (ms = cluster.sinceCloseMs(FuzzTargets.EPOCH)) < Epochs.DEADLINE_MS;
        cluster.run(100)) {
      cluster.honest.receive(ms == 100 ? FuzzTargets.HONEST_FRAME : status(cluster, 0));
      cluster.hostile.receive(
          ms >= sealMs ? FuzzTargets.HONEST_FRAME : status(cluster, behindMs.applyAsLong(ms)));
    }
    return cluster.answers.getFirst();
  }

  private static byte[] status(ReportNodeFixture cluster, long behindMs) {
    SwitchStatus.Builder status =
        cluster.statusOf(true, 1).setPlanVersion(FuzzTargets.PLAN.version()).setBehindMs(behindMs);
    return Messages.control(Upstream.newBuilder().setStatus(status).build());
  }

  private static long waitMs(Answer answer) {
    return answer.publishedAtMs() - Epochs.closeMs(answer.epoch());
  }
}
