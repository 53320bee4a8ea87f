package org.highwater.aggregation.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.highwater.aggregation.publish.UnfinishedEpochs.Service;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UnfinishedEpochsTest {
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final UnfinishedEpochs unfinished = new UnfinishedEpochs(metrics);
  private long nowMs = Epochs.startMs(80);
  private long finishedBelow = 72;
  private long claimed;

  @BeforeEach
  void beginCalmly() {
    runUntil(100, Service.REVISES);
  }

  @Test
  void anEpochIsOpenToRevisionsForFortySeconds() {
    assertThat(finishedBelow).isEqualTo(92);
    assertThat(runUntil(101, Service.REVISES)).isEqualTo(93);
  }

  @Test
  void anOutageOfAnyLengthUsesUpNoEpochsTime() {
    assertThat(runUntil(500, Service.NONE)).isEqualTo(92);
    assertThat(runUntil(501, Service.REVISES)).isEqualTo(92);
    assertThat(runUntil(507, Service.REVISES)).isEqualTo(99);
    assertThat(runUntil(508, Service.REVISES)).isEqualTo(500);
  }

  @Test
  void aPauseOfThisNodeUsesUpNoEpochsTime() {
    nowMs = Epochs.startMs(500);

    assertThat(runUntil(507, Service.REVISES)).isLessThan(100);
  }

  @Test
  void aClaimKeepsAnEpochOpenUntilARevisionHasHadItsTime() {
    claimed = 95;
    assertThat(runUntil(200, Service.REVISES)).isEqualTo(95);
    claimed = 0;

    assertThat(runUntil(202, Service.REVISES)).isEqualTo(95);
    assertThat(runUntil(203, Service.REVISES)).isEqualTo(195);
    assertThat(givenUp()).isZero();
  }

  @Test
  void aClaimOfAFinishedEpochHoldsUpNoOther() {
    claimed = 91;

    assertThat(runUntil(110, Service.REVISES)).isEqualTo(102);
  }

  @Test
  void aClaimEndsAfterTenMinutesInWhichRevisionsWereMade() {
    claimed = 100;
    assertThat(runUntil(500, Service.TAKES_REPORTS)).isEqualTo(100);
    assertThat(runUntil(619, Service.REVISES)).isEqualTo(100);

    assertThat(runUntil(621, Service.REVISES)).isEqualTo(613);
    assertThat(givenUp()).isOne();
  }

  @Test
  void aBacklogThatIsBeingWorkedOffIsAwaitedForUpToAnHour() {
    claimed = 100;
    for (long epoch = 104; epoch <= 1_000; epoch += 4) {
      runUntil(epoch, Service.REVISES);
      claimed++;
    }
    assertThat(givenUp()).isZero();

    for (long epoch = 1_004; epoch <= 1_100; epoch += 4) {
      runUntil(epoch, Service.REVISES);
      claimed++;
    }
    assertThat(finishedBelow).isGreaterThanOrEqualTo(1_100 - 720);
  }

  @Test
  void aReportThatTricklesInIsAwaitedBeyondTenMinutes() {
    claimed = 100;
    for (long epoch = 110; epoch <= 500; epoch += 10) {
      runUntil(epoch, Service.REVISES);
      unfinished.noteArrival(100);
    }

    assertThat(finishedBelow).isEqualTo(100);
  }

  @Test
  void aRevisionThatWaitsForRoomOnTheDisksIsGivenUpAfterAnHour() {
    claimed = 100;

    assertThat(runUntil(819, Service.TAKES_REPORTS)).isEqualTo(100);
    assertThat(runUntil(822, Service.TAKES_REPORTS)).isGreaterThan(100);
  }

  @Test
  void aSwitchThatOnlyDropsTheEpochsThatAreGivenUpGetsNoMoreTime() {
    for (long epoch = 101; epoch <= 500; epoch++) {
      claimed = Math.max(100, finishedBelow);
      runUntil(epoch, Service.REVISES);
    }
    assertThat(finishedBelow).isGreaterThanOrEqualTo(500 - 120);
  }

  private double givenUp() {
    return metrics.counter("highwater.epochs.given.up").count();
  }

  private long runUntil(long epoch, Service service) {
    while (nowMs < Epochs.startMs(epoch)) {
      nowMs += 200;
      unfinished.advance(service, finishedBelow, Epochs.at(nowMs), nowMs);
      unfinished.claim(claimed);
      finishedBelow = Math.max(finishedBelow, unfinished.first(Epochs.revisableEpochs(0)));
    }
    return finishedBelow;
  }
}
