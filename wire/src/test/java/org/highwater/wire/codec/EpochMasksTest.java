package org.highwater.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.highwater.wire.message.Downstream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochMasksTest {
  private static final long START = 1_000;

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 15, 16, 64, 700})
  void eachBitIsReadAsTheOneEpochThatItWasWrittenFor(long undescribed) {
    for (int bit = 0; bit < EpochMasks.BITS; bit++) {
      assertThat(epochsIn(1L << bit, undescribed))
          .containsExactly(EpochMasks.epochOf(bit, START, undescribed));
    }
  }

  @Test
  void aLongWindowIsDescribedAtBothEnds() {
    assertThat(epochsIn(-1, 100))
        .hasSize(64)
        .contains(1_000L, 1_047L, 1_148L, 1_163L)
        .doesNotContain(999L, 1_048L, 1_147L, 1_164L);
  }

  private static LongStream epochsIn(long mask, long undescribed) {
    Downstream message =
        Downstream.newBuilder().setWindowStart(START).setUndescribedEpochs(undescribed).build();
    return LongStream.range(0, 2 * START)
        .filter(epoch -> EpochMasks.contains(mask, epoch, message));
  }
}
