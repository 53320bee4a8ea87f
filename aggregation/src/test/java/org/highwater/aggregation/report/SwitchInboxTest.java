package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SwitchInboxTest {
  private final Queue<Runnable> owner = new ArrayDeque<>();
  private final SwitchInbox inbox = new SwitchInbox(owner::add);
  private final List<Integer> taken = new ArrayList<>();

  @Test
  void otherWorkDoesNotWaitForAFloodWhichStaysInOrder() {
    flood();
    owner.add(() -> taken.add(-1));
    runOwner();

    assertThat(taken.indexOf(-1)).isLessThan(200);
    assertThat(taken).filteredOn(number -> number >= 0).hasSize(5_000).isSorted();
  }

  @Test
  void itsWaitGrowsBehindAFloodButNotInAPauseAndEndsWithTheFlood() {
    flood();
    long nowMs = 0;
    for (; nowMs <= 300; nowMs += 10) {
      assertThat(inbox.waitMs(nowMs)).isEqualTo(nowMs);
      owner.remove().run();
    }
    assertThat(inbox.waitMs(nowMs + 5_000)).isLessThan(400);

    for (int i = 0; i < 2; i++) {
      runOwner();
      inbox.waitMs(nowMs + 5_000);
    }
    assertThat(inbox.waitMs(nowMs + 5_004)).isEqualTo(4);
  }

  @Test
  void aMessageThatThrowsReachesNeitherTheOwningThreadNorTheMessagesBehindIt() {
    flood();
    inbox.execute(
        () -> {
          throw new IllegalStateException("on purpose");
        });
    inbox.execute(() -> taken.add(-1));
    runOwner();

    assertThat(taken).hasSize(5_001).endsWith(-1);
  }

  private void flood() {
    for (int i = 0; i < 5_000; i++) {
      int number = i;
      inbox.execute(() -> taken.add(number));
    }
    owner.add(inbox::drain);
  }

  private void runOwner() {
    inbox.drain();
    while (!owner.isEmpty()) {
      owner.poll().run();
    }
  }
}
