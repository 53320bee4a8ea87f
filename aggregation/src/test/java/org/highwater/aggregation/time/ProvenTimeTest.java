package org.highwater.aggregation.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProvenTimeTest {
  /** L-604. */
  @Test
  void whatMostSwitchesHavePassedIsProvenThoughTheVotersAreSlow() {
    ProvenTime proven = new ProvenTime();
    proven.follow(SwitchClocks.of(LongStream.of(10_000, 90_000), new BitSet(), 0), 2, 8_000);
    assertThat(proven.offsetMs()).hasValue(10_000);
  }
}
