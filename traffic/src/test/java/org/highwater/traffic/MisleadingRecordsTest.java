package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flow records that give a wrong count if they are taken as they stand. */
class MisleadingRecordsTest extends ScriptedRouter {
  @Test
  void theLossesOfLineCardsAddUp() {
    run(
        30,
        ms -> {
          export(1, FLOWS, flow(VICTIM, 1));
          for (int card = 1; card <= 2; card++) {
            export(1, OPTIONS, about(141, card << 8).with(164, ms < 22_000 ? 0 : 7));
          }
        });
    assertThat(counted(4, VICTIM)).isEqualTo(50);
    assertThat(collector.countedLoss(4).dropped().packets()).isEqualTo(14);
  }

  @Test
  void aRecordOfNoPacketsIsNoPair() {
    run(30, ms -> export(1, FLOWS, flow(OTHER, 1), flow(VICTIM, 0)));
    assertThat(counted(4, OTHER)).isEqualTo(50);
    assertThat(given).noneMatch(row -> row.dst().equals(VICTIM));
  }

  private Fields atOnePort(int direction) {
    return flow(VICTIM, 1).with(10, 5).with(14, 5).with(61, direction);
  }

  @Test
  void aRouterWithOnePortCountsEachPacketOnce() {
    run(30, ms -> export(1, FLOWS, atOnePort(0), atOnePort(1)));
    assertThat(counted(4, VICTIM)).isEqualTo(50);
  }

  private Fields asSoftflowd(int direction) {
    return new Fields()
        .with(8, OTHER)
        .with(12, VICTIM)
        .from(nowMs, nowMs)
        .with(1, 100)
        .with(2, 1)
        .with(10, 0)
        .with(14, 0)
        .with(61, new byte[] {(byte) direction})
        .with(136, new byte[1])
        .with(4, 17);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void softflowdCountsBothSidesOfAConversation(boolean overNetflow) {
    netflow = overNetflow;
    run(30, ms -> export(1, SOFTFLOWDS, asSoftflowd(0), asSoftflowd(1)));
    assertThat(counted(4, VICTIM)).isEqualTo(100);
  }
}
