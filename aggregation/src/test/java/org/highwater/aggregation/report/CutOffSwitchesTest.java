package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.highwater.core.answer.DeviceSet;
import org.junit.jupiter.api.Test;

class CutOffSwitchesTest {
  private final CutOffSwitches cutOff = new CutOffSwitches();

  @Test
  void aSwitchThatLeftWhileThisNodeStoodStillIsAwaitedFromWhenItWasLastSeen() {
    cutOff.observe(ids("0-2"), 100, true);
    cutOff.observe(ids("0-2"), 110, false);

    cutOff.observe(ids("0-1"), 110, true);
    assertThat(cutOff.firstEpoch(false, 92)).isEqualTo(98);
  }

  @Test
  void aSwitchThatLeftBeforeThisNodeStartedIsAwaitedInEveryUnfinishedEpoch() {
    cutOff.presumeConnected(ids("0-2"));

    cutOff.observe(ids("0-1"), 110, true);
    assertThat(cutOff.firstEpoch(false, 92)).isEqualTo(92);
    assertThat(cutOff.firstEpoch(false, 93)).isEqualTo(93);
    assertThat(cutOff.firstEpoch(false, 111)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aSwitchThatWasGoneWhileAllAggregatorsWereInReachIsNotAwaited() {
    cutOff.presumeConnected(ids("0-2"));
    for (long epoch = 100; epoch < 104; epoch++) {
      cutOff.observe(ids("0-1"), epoch, true);
      assertThat(cutOff.firstEpoch(true, 92)).isEqualTo(Long.MAX_VALUE);
    }

    cutOff.observe(ids("0-1"), 104, true);
    assertThat(cutOff.firstEpoch(false, 92)).isEqualTo(Long.MAX_VALUE);
  }

  private static BitSet ids(String text) {
    return DeviceSet.parse(text).toBitSet();
  }
}
