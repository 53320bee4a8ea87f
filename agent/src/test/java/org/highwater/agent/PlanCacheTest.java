package org.highwater.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.Downstream;
import org.junit.jupiter.api.Test;

class PlanCacheTest {
  private static final long EPOCH = 1_000;

  private long nowMs = Epochs.startMs(EPOCH - 2);
  private final Clock clock = Clock.of(() -> nowMs);
  private final PlanCache replayed = new PlanCache(new PlanCompiler(), clock, false);
  private final PlanCache live = new PlanCache(new PlanCompiler(), clock, true);

  @Test
  void waitsForThePlanWatermark() {
    pollUntil(Epochs.startMs(EPOCH));
    sendWatermark(EPOCH - 1);
    assertThat(replayed.isWorthWaitingFor(EPOCH)).isTrue();

    sendWatermark(EPOCH);
    sendWatermark(EPOCH - 1);
    assertThat(replayed.isWorthWaitingFor(EPOCH)).isFalse();
  }

  @Test
  void goesOnMeasuringThroughAnOutage() {
    pollUntil(Epochs.startMs(EPOCH) + PlanCache.PATIENCE_MS);

    assertThat(replayed.isWorthWaitingFor(EPOCH)).isFalse();
  }

  @Test
  void liveTrafficIsNotKeptWaiting() {
    pollUntil(Epochs.startMs(EPOCH));

    assertThat(live.isWorthWaitingFor(EPOCH)).isFalse();
  }

  @Test
  void afterAPauseItWaitsOnceForAllTheEpochsThatItSleptThrough() {
    nowMs = Epochs.startMs(EPOCH + 3);
    pollUntil(nowMs + 100);
    assertThat(replayed.isWorthWaitingFor(EPOCH)).isTrue();

    pollUntil(nowMs + Epochs.LATE_REPORT_MS);
    assertThat(replayed.isWorthWaitingFor(EPOCH + 1)).isFalse();
    assertThat(replayed.isWorthWaitingFor(EPOCH + 4)).isFalse();
  }

  @Test
  void theWaitForAPlanOutlastsAShortOutageAndEndsWithIt() {
    nowMs = Epochs.startMs(EPOCH + 3);
    pollUntil(nowMs + 20_000);
    assertThat(replayed.isWorthWaitingFor(EPOCH)).isTrue();
    assertThat(live.isWorthWaitingFor(EPOCH)).isFalse();

    sendWatermark(EPOCH + 7);
    assertThat(replayed.isWorthWaitingFor(EPOCH)).isFalse();
  }

  @Test
  void aPlanWatermarkCannotLieInTheFarFuture() {
    sendWatermark(EPOCH + 1_000);

    assertThat(replayed.isWholeFor(EPOCH + 1)).isFalse();
  }

  private void sendWatermark(long epoch) {
    replayed.hear(Downstream.newBuilder().setPlanWatermarkEpoch(epoch).build());
  }

  private void pollUntil(long untilMs) {
    while (nowMs < untilMs) {
      nowMs += 100;
      replayed.notePoll();
      live.notePoll();
    }
  }

  @Test
  void aPlanIsCompiledAheadOnceAndOnlyWhenItIsWhole() {
    List<Runnable> tasks = new ArrayList<>();
    live.compileAhead(EPOCH, 0, tasks::add);
    assertThat(tasks).isEmpty();

    live.hear(Downstream.newBuilder().setPlanWatermarkEpoch(EPOCH).build());
    live.compileAhead(EPOCH, 0, tasks::add);
    assertThat(live.compile(EPOCH, 0).sums).as("with no need for that thread to run").isEmpty();
    tasks.forEach(Runnable::run);
    live.compileAhead(EPOCH, 0, tasks::add);

    assertThat(tasks).hasSize(1);
  }
}
