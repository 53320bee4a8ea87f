package org.highwater.aggregation.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.stream.Stream;
import org.highwater.aggregation.work.Workers;
import org.junit.jupiter.api.Test;

class ChunkPoolTest {
  private final ChunkPool pool = ChunkPool.offHeap(256L * ChunkPool.CHUNK_BYTES);

  @Test
  void itsReserveIsAsLargeAsItsPeakAndStopsWhereEpochsAreEvicted() {
    use(32);
    assertThat(growths()).isEqualTo(1);
    use(64);
    assertThat(growths()).isEqualTo(2);
    use(128);
    assertThat(growths()).isEqualTo(2);
    use(192);
    assertThat(growths()).isZero();
  }

  @Test
  void anUnusedPoolGrowsToWhatIsExpectedButNotBeyondAQuarterOfItsLimit() {
    assertThat(growths()).isZero();
    pool.expect(32L * ChunkPool.CHUNK_BYTES);
    assertThat(growths()).isEqualTo(1);
    pool.expect(pool.limitBytes());
    assertThat(growths()).isEqualTo(1);
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void theReserveTakesNothingFromTheLimit() {
    use(64);
    growths();
    assertThat(pool.usedBytes()).isZero();
    Arena arena = new Arena(pool);
    assertThat(Stream.generate(arena::take).takeWhile(Objects::nonNull).count()).isEqualTo(256);
  }

  @Test
  void aReserveThatIsRunningOutIsRefilledInACloseAndCompletedAfterIt() {
    Deque<Runnable> tasks = new ArrayDeque<>();
    Workers workers = new Workers(tasks::add, 2, Runnable::run);
    ReserveGrower grower = new ReserveGrower(pool, workers);
    Stream.generate(new Arena(pool)::take).limit(96).forEach(Objects::requireNonNull);
    workers.submit(
        Workers.Priority.OLDER_EPOCHS,
        pool::isReserveShort,
        isShort -> assertThat(isShort).as("by a revision's turn").isFalse());

    assertThat(pool.isReserveShort()).isTrue();
    grower.growIfNeeded(/* closing= */ true);
    Stream.generate(tasks::poll).takeWhile(Objects::nonNull).forEach(Runnable::run);
    assertThat(pool.isReserveShort()).isFalse();

    grower.growIfNeeded(/* closing= */ true);
    assertThat(tasks).as("tasks of idle workers in a close").isEmpty();

    workers.submit(Workers.Priority.OPEN_EPOCH, () -> true, _ -> {});
    grower.growIfNeeded(/* closing= */ false);
    Stream.generate(tasks::poll).takeWhile(Objects::nonNull).forEach(Runnable::run);
    assertThat(growths()).isZero();
  }

  private void use(int chunks) {
    Arena arena = new Arena(pool);
    for (int i = 0; i < chunks; i++) {
      assertThat(arena.take()).isNotNull();
    }
    arena.release();
  }

  private int growths() {
    int count = 0;
    for (; pool.lacksReserve(); count++) {
      pool.growReserve();
    }
    return count;
  }
}
