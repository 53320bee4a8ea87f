package org.highwater.lab.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.highwater.lab.history.Entry.Backlog;
import org.junit.jupiter.api.Test;

class BacklogWatchTest {
  @Test
  void memoryIsFlatIfItWaversOrFalls() {
    assertThat(isFlat(epoch -> (400 + 40 * (epoch % 3)) << 20)).isTrue();
    assertThat(isFlat(epoch -> (2_000 - 50 * epoch) << 20)).isTrue();
  }

  @Test
  void memoryIsNotFlatIfEveryEpochStays() {
    assertThat(isFlat(epoch -> (100 * epoch) << 20)).isFalse();
  }

  @Test
  void memoryThatNobodyShowedIsNotFlat() {
    assertThat(isFlat(epoch -> -1)).isFalse();
  }

  private static boolean isFlat(LongUnaryOperator heldBytes) {
    return BacklogWatch.Memory.atEndOf(
            LongStream.range(0, 24)
                .mapToObj(epoch -> new Backlog(5_000 * epoch, 0, heldBytes.applyAsLong(epoch)))
                .toList())
        .isFlat();
  }
}
