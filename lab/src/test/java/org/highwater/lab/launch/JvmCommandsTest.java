package org.highwater.lab.launch;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Test;

class JvmCommandsTest {
  @Test
  void aHundredBusySwitchesOnEightCoresGetAThreadEachAndLightOnesShare() {
    SwitchTraffic busy = new SwitchTraffic.Generated(Workload.parse("kestrel,seed=1"));
    SwitchTraffic light = new SwitchTraffic.Generated(Workload.parse("wide,seed=1"));

    assertThat(JvmCommands.needThreadsOfTheirOwn(busy, 100, 8)).isTrue();
    assertThat(JvmCommands.needThreadsOfTheirOwn(busy, 4_000, 8)).isFalse();
    assertThat(JvmCommands.needThreadsOfTheirOwn(light, 100, 8)).isFalse();
  }
}
