package org.highwater.aggregation.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CopyQueueTest {
  private static final int FRAME_BYTES = 10_000;

  private final CopyQueue queue = new CopyQueue();
  private final Contribution from = new Contribution(0, 5, 1, 0);

  /** Returns how many frames are queued after each one. */
  private List<Integer> send(CopyQueue to, int frames) {
    List<Integer> queued = new ArrayList<>();
    for (int frame = 1; frame <= frames; frame++) {
      to.add(new StoredFrame(from, 0, 0, FRAME_BYTES), frame * FRAME_BYTES);
      queued.add(to.frames().size());
    }
    return queued;
  }

  private void afterAnEpochOf(int frames) {
    CopyQueue earlier = new CopyQueue();
    send(earlier, frames);
    queue.expectAsMuchAs(earlier);
  }

  @Test
  void aSwitchThatIsNewHereIsCopiedAtOnce() {
    assertThat(send(queue, 3)).containsExactly(1, 2, 3);
  }

  @Test
  void aLightSwitchIsCopiedOnlyWhenAllAre() {
    afterAnEpochOf(15);
    assertThat(send(queue, 15)).containsOnly(0);

    queue.copyAll();
    queue.copyAll();
    assertThat(queue.frames()).hasSize(15).doesNotHaveDuplicates();
    assertThat(send(queue, 1)).containsExactly(16);
  }

  @Test
  void aBusierSwitchHasItsFirstFramesCopiedAsTheyComeAndItsLastHeldBack() {
    afterAnEpochOf(30);
    assertThat(send(queue, 30)).startsWith(1, 2, 3).endsWith(22, 23, 23, 23, 23, 23, 23, 23, 23);
  }

  @Test
  void aSwitchThatFillsItsUplinkHasNothingHeldBackEvenIfItWasLight() {
    afterAnEpochOf(1);
    assertThat(send(queue, 50)).startsWith(0, 0).endsWith(45, 46, 47, 48, 49, 50);
  }

  @Test
  void aLargeNewFleetIsCopiedOnlyAsFarAsTheLinksCarryInTime() {
    int fitting = (int) (CopyQueue.MAX_PRECAUTION_BYTES / FRAME_BYTES);
    for (int id = 0; id <= 2 * fitting; id++) {
      assertThat(queue.isQuickToCopy()).isTrue();
      queue.add(new StoredFrame(new Contribution(id, id, 1, 0), 0, 0, FRAME_BYTES), FRAME_BYTES);
    }
    assertThat(queue.frames()).hasSize(fitting);
    assertThat(queue.isQuickToCopy()).isFalse();

    queue.copyAll();
    assertThat(queue.frames()).hasSize(2 * fitting + 1);
  }
}
