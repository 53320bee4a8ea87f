package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.highwater.core.answer.DeviceSet;
import org.junit.jupiter.api.Test;

class CutOffSwitchesTest {
  private final CutOffSwitches cutOff = new CutOffSwitches();

  @Test
  void aSwitchThatLeftWhileThisNodeStoodStillIsAwaitedFromWhenItWasLastSeen() {
    cutOff.firstEpoch(ids("0-2"), true, 92, 100);

    assertThat(cutOff.firstEpoch(ids("0-1"), false, 92, 110)).isEqualTo(98);
  }

  @Test
  void oneThatLeftBeforeThisNodeStartedIsAwaitedInEveryUnfinishedEpoch() {
    cutOff.presumeConnected(ids("0-2"));

    assertThat(cutOff.firstEpoch(ids("0-1"), false, 92, 110)).isEqualTo(92);
  }

  @Test
  void oneThatWasGoneWhileAllAggregatorsWereInReachIsNotAwaited() {
    cutOff.presumeConnected(ids("0-2"));
    for (long epoch = 100; epoch < 104; epoch++) {
      cutOff.firstEpoch(ids("0-1"), true, 92, epoch);
    }

    assertThat(cutOff.firstEpoch(ids("0-1"), false, 92, 104)).isEqualTo(Long.MAX_VALUE);
  }

  private static BitSet ids(String text) {
    return DeviceSet.parse(text).toBitSet();
  }
}
