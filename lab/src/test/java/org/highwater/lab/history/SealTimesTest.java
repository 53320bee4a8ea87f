package org.highwater.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.answer.DeviceSet;
import org.junit.jupiter.api.Test;

class SealTimesTest {
  private static final DeviceSet FLEET = DeviceSet.parse("0-1999");

  @Test
  void twoSmallSwitchesOfTwoThousandAreExcusedAfterTwoLateEpochs() {
    SealTimes seals = (id, epoch) -> id < 2 && epoch >= 10 ? 501 : 500;
    assertThat(seals.mayBeLeftOut(11, FLEET, FLEET, _ -> 1)).isEqualTo(DeviceSet.EMPTY);
    assertThat(seals.mayBeLeftOut(12, FLEET, FLEET, _ -> 1)).isEqualTo(DeviceSet.parse("0-1"));
  }

  @Test
  void noSwitchIsExcusedIfTooManyAreSlow() {
    SealTimes seals = (id, _) -> id < 3 ? 501 : 0;
    assertThat(seals.mayBeLeftOut(12, FLEET, FLEET, id -> id < 3 ? 0 : 1))
        .isEqualTo(DeviceSet.EMPTY);
  }

  @Test
  void noSwitchIsExcusedIfTheSlowCarryTooMuchByAnyMeasure() {
    SealTimes seals = (id, _) -> id == 0 ? 501 : 0;
    assertThat(seals.mayBeLeftOut(12, FLEET, FLEET, _ -> 1, id -> id == 0 ? 3 : 1))
        .isEqualTo(DeviceSet.EMPTY);
  }
}
