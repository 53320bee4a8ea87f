package org.highwater.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.time.Clock;
import org.junit.jupiter.api.Test;

class PollQueueTest {
  private long nowMs;
  private final PollQueue queue = new PollQueue(Clock.of(() -> nowMs));

  private final class Node implements PollQueue.Polled {
    private final boolean heavy;
    private final int workMs;
    private final int pauseMs;
    private long dueMs;
    long spentMs;
    long longestWaitMs;

    Node(boolean heavy, int workMs, int pauseMs) {
      this.heavy = heavy;
      this.workMs = workMs;
      this.pauseMs = pauseMs;
      queue.add(this, 0);
    }

    @Override
    public long poll() {
      assertThat(nowMs).isGreaterThanOrEqualTo(dueMs);
      longestWaitMs = Math.max(longestWaitMs, nowMs - dueMs);
      nowMs += workMs;
      spentMs += workMs;
      dueMs = nowMs + pauseMs;
      return pauseMs;
    }

    @Override
    public boolean isHeavy() {
      return heavy;
    }
  }

  @Test
  void aHeavySwitchThatIsBehindHasMostOfABusyThread() {
    Node heavy = new Node(true, 10, 0);
    List<Node> others = light(60, 5, 200);

    runUntil(5_000);

    assertThat(heavy.spentMs).isBetween(3_000L, 3_500L);
    assertThat(others).allMatch(each -> each.longestWaitMs < 1_000);
  }

  @Test
  void aFloodedSwitchDoesNotStarveSwitchesThatNeedMostOfTheThread() {
    Node flooded = new Node(true, 10, 0);
    List<Node> others = light(800, 1, 200);

    runUntil(20_000);

    assertThat(others).allMatch(each -> each.longestWaitMs < 1_300);
    assertThat(flooded.spentMs).isPositive();
  }

  @Test
  void theSocketsWaitForOneSliceHoweverManySwitchesAreDue() {
    light(1_000, 1, 200);

    queue.runSlice();

    assertThat(nowMs).isEqualTo(5);
  }

  @Test
  void aSwitchThatHasStoppedHasNoFurtherTurn() {
    light(1, 1, -1);

    queue.runSlice();

    assertThat(queue.dueNanos()).isEqualTo(Long.MAX_VALUE);
  }

  private List<Node> light(int count, int workMs, int pauseMs) {
    return IntStream.range(0, count).mapToObj(_ -> new Node(false, workMs, pauseMs)).toList();
  }

  private void runUntil(long endMs) {
    while (nowMs < endMs) {
      nowMs = Math.max(nowMs, queue.dueNanos() / 1_000_000);
      queue.runSlice();
    }
  }
}
