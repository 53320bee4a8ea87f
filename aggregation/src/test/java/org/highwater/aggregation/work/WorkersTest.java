package org.highwater.aggregation.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** The test plays the pool, and runs its tasks by hand. */
class WorkersTest {
  private final Queue<Runnable> pool = new ArrayDeque<>();
  private final Queue<Runnable> results = new ArrayDeque<>();
  private final Workers workers = new Workers(pool::add, 2, results::add);

  /** A switch can send frames that make one task long, and must not put a node out of the view. */
  @Test
  void oneLongTaskBesideAnIdleThreadIsNoStarvation() {
    workers.submit(Workers.Priority.OPEN_EPOCH, () -> true, done -> {});
    pool.remove().run();
    // Its result is held back, as if it were still running.
    results.clear();

    for (long nowMs = 0; nowMs < 1_000; nowMs += 10) {
      assertThat(workers.isStarved(nowMs)).isFalse();
      if (!pool.isEmpty()) {
        pool.remove().run();
        results.remove().run();
      }
    }
  }

  @Test
  void probesOfIdleWorkersDoNotTakeTheTurnOfARevision() {
    List<Boolean> done = new ArrayList<>();
    workers.submit(Workers.Priority.OLDER_EPOCHS, 1, () -> true, done::add);
    workers.isStarved(0);
    workers.isStarved(50);
    assertThat(pool).hasSize(2);

    pool.remove().run();
    results.remove().run();
    assertThat(done).hasSize(1);
  }

  @Test
  void olderEpochsThatAreHeldBackGetOneWorkerAndTheCurrentOneAll() {
    workers.limitOlderEpochs(1);
    for (int i = 0; i < 4; i++) {
      workers.submit(Workers.Priority.OLDER_EPOCHS, () -> true, done -> {});
    }
    assertThat(pool).hasSize(1);
    pool.remove().run();
    results.remove().run();
    assertThat(pool).hasSize(1);

    workers.submit(Workers.Priority.LAST_CLOSED_EPOCH, () -> true, done -> {});
    workers.submit(Workers.Priority.LAST_CLOSED_EPOCH, () -> true, done -> {});
    assertThat(pool).hasSize(3);
    workers.limitOlderEpochs(Integer.MAX_VALUE);
    assertThat(pool).hasSize(5);
  }

  @Test
  void olderEpochsThatHaveNoWorkerWaitUntilTheyGetOne() {
    workers.limitOlderEpochs(0);
    workers.submit(Workers.Priority.OLDER_EPOCHS, () -> true, done -> {});
    assertThat(pool).isEmpty();

    workers.limitOlderEpochs(1);
    assertThat(pool).hasSize(1);
  }

  @Test
  void threadsThatAreAllAtWorkAreStarvedOnlyAfterASilence() {
    Workers one = new Workers(pool::add, 1, results::add);
    one.submit(
        Workers.Priority.OPEN_EPOCH,
        () -> {
          long nowMs = 0;
          while (!one.isStarved(nowMs)) {
            nowMs += 10;
          }
          return nowMs;
        },
        starvedMs -> assertThat(starvedMs).isEqualTo(760));
    pool.remove().run();
    results.remove().run();
  }

  @Test
  void threadsThatRunNothingAreStarved() {
    boolean starved = false;
    for (long nowMs = 0; nowMs <= 250; nowMs += 10) {
      starved = workers.isStarved(nowMs);
    }

    assertThat(starved).isTrue();
    assertThat(pool).hasSize(2);
  }
}
