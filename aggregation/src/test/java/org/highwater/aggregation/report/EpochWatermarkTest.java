package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.highwater.aggregation.publish.EpochWatermark;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.junit.jupiter.api.Test;

class EpochWatermarkTest implements AnswerLog {
  private final ReportStore store =
      new ReportStore(new ChunkPool(1 << 20), () -> 1_000, new SimpleMeterRegistry());
  private final EpochWatermark watermark = new EpochWatermark(this, store);
  private long firstUnpublished;
  private long owedEpoch;

  @Test
  void anEpochIsOpenToRevisionsForFortySeconds() {
    assertThat(windowStartAfterCalm(90, 100)).isEqualTo(92);
    assertThat(windowStart(101, 101)).isEqualTo(93);
  }

  @Test
  void theEpochsOfAnOutageStayOpenAfterTheyArePublishedAndSoDoThoseThatWereOpenBeforeIt() {
    assertThat(windowStart(113, 100)).isEqualTo(92);
    assertThat(windowStart(114, 106)).isEqualTo(92);
    assertThat(windowStartAfterCalm(115, 122)).isEqualTo(92);
    assertThat(windowStart(123, 123)).isEqualTo(115);
  }

  @Test
  void andLongerWhileTheirReportsKeepComing() {
    windowStart(113, 100);
    windowStartAfterCalm(114, 120);
    FrameBuilder late = new FrameBuilder((epoch, frame, last) -> store.add(1, 1, frame, true));
    late.open(101);
    late.seal(EpochTrailer.PARTIAL);

    assertThat(windowStartAfterCalm(120, 124)).isEqualTo(92);
    assertThat(windowStart(125, 125)).isEqualTo(117);
  }

  @Test
  void afterALongOutageSwitchesStillHearOfTheNewestEpochs() {
    assertThat(windowStart(500, 100)).isEqualTo(92);
    assertThat(windowStartAfterCalm(501, 508)).isEqualTo(92);
    assertThat(windowStart(509, 509)).isBetween(509L - Long.SIZE, 501L);
  }

  @Test
  void aPeerKeepsAnEpochOpenOnlyForAsLongAsItSaysSo() {
    windowStartAfterCalm(90, 100);
    watermark.hear("b", 85, 100);

    assertThat(windowStart(100, 100)).isEqualTo(85);
    assertThat(watermark.firstNeededEpoch()).isEqualTo(92);
    assertThat(windowStartAfterCalm(101, 102)).isEqualTo(94);
  }

  @Test
  void anEpochWhoseRevisionIsOwedStaysOpenForUpToFourMinutes() {
    owedEpoch = 95;

    assertThat(windowStartAfterCalm(90, 143)).isEqualTo(95);
    assertThat(watermark.firstNeededEpoch()).isEqualTo(95);
    assertThat(windowStartAfterCalm(144, 145)).isEqualTo(137);
  }

  /** Every one of these epochs is answered in time. */
  private long windowStartAfterCalm(long firstEpoch, long lastEpoch) {
    for (long epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
      windowStart(epoch, epoch);
    }
    return watermark.windowStart();
  }

  private long windowStart(long currentEpoch, long firstUnpublishedEpoch) {
    firstUnpublished = firstUnpublishedEpoch;
    watermark.refresh(catalog(), currentEpoch, epoch -> new BitSet(), epoch -> epoch == owedEpoch);
    return watermark.windowStart();
  }

  @Override
  public Catalog catalog() {
    PlannedQuery like = FuzzTargets.PLAN.queries().get(0);
    PlannedQuery standing =
        new PlannedQuery(
            1, like.query(), like.measurement(), like.envelope(), 0, PlannedQuery.STANDING, 2, 2);
    return new Catalog(
        new Plan(2, 1, 0, 7, 2, List.of(standing)), DeviceSet.parse("0-1"), List.of(), Set.of());
  }

  @Override
  public boolean inTouch() {
    return true;
  }

  @Override
  public void yieldLead() {}

  @Override
  public boolean caughtUp() {
    return true;
  }

  @Override
  public long firstUnpublishedEpoch(long query) {
    return firstUnpublished;
  }

  @Override
  public Published latest(long query, long epoch) {
    return epoch < firstUnpublished ? new Published(0, DeviceSet.parse("0")) : null;
  }

  @Override
  public CompletableFuture<Void> propose(List<Answer> answers, Catalog madeBy) {
    throw new UnsupportedOperationException();
  }
}
