package org.highwater.traffic.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ReceiveFenceTest {
  private final Semaphore gracePeriods = new Semaphore(0);
  private ReceiveFence fence = new ReceiveFence(this::awaitGracePeriod);

  private boolean awaitGracePeriod() {
    gracePeriods.acquireUninterruptibly();
    return true;
  }

  private void endGracePeriod(long nowMs, long closeMs) throws InterruptedException {
    gracePeriods.release();
    while (fence.passedMs(nowMs) != closeMs) {
      Thread.sleep(1);
    }
  }

  @Test
  void aKernelThatRefusesOneWayToWaitIsAwaitedByTheNext() throws InterruptedException {
    fence = new ReceiveFence(() -> false, this::awaitGracePeriod);
    while (!gracePeriods.hasQueuedThreads()) {
      assertThat(fence.passedMs(5_001)).isZero();
      Thread.sleep(1);
    }

    endGracePeriod(5_100, 5_000);
  }

  @Test
  void aWaitThatFailsPassesNothingAndIsTriedAgain() throws InterruptedException {
    AtomicInteger tries = new AtomicInteger();
    fence = new ReceiveFence(() -> tries.incrementAndGet() > 2 && awaitGracePeriod());
    while (!gracePeriods.hasQueuedThreads()) {
      assertThat(fence.passedMs(5_001)).isZero();
      Thread.sleep(1);
    }

    endGracePeriod(5_100, 5_000);
  }

  @Test
  void aCloseIsPassedOnlyByAGracePeriodThatBeganAfterIt() throws InterruptedException {
    assertThat(fence.passedMs(5_001)).isZero();
    // A processor stands still until after the next close.
    assertThat(fence.passedMs(10_400)).isZero();

    endGracePeriod(10_500, 5_000);
    assertThat(fence.passedMs(14_000)).isEqualTo(5_000);

    endGracePeriod(14_100, 10_000);
    assertThat(gracePeriods.hasQueuedThreads()).isFalse();
  }
}
