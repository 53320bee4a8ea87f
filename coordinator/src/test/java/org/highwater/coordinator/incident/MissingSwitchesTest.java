package org.highwater.coordinator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.state.message.Incident;
import org.junit.jupiter.api.Test;

class MissingSwitchesTest {
  private final Incident.Builder incident = Incident.newBuilder().setFirstEpoch(100);

  @Test
  void aRevisionThatBringsTheSwitchesTakesTheMarkAway() {
    MissingSwitches.note(incident, 100, 3);
    MissingSwitches.note(incident, 101, 0);
    assertThat(MissingSwitches.mostIn(incident)).isEqualTo(3);
    MissingSwitches.note(incident, 100, 0);
    assertThat(incident.getMissingSwitchesMap()).isEmpty();
  }

  @Test
  void aLongIncidentKeepsItsWorstEpochInABoundedRecord() {
    for (long epoch = 99; epoch < 2_000; epoch++) {
      MissingSwitches.note(incident, epoch, epoch == 99 ? 50 : epoch == 500 ? 7 : 1);
    }
    assertThat(MissingSwitches.mostIn(incident)).isEqualTo(7);
    assertThat(incident.getMissingSwitchesCount()).isEqualTo(1);
  }
}
