package org.highwater.state.submit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Fleet.Device;
import org.highwater.core.flow.TrafficStats;
import org.highwater.state.message.RosterChange;
import org.highwater.state.message.RosterEntry.State;
import org.highwater.state.message.SavedRoster;
import org.highwater.state.model.SwitchRoster;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;

class RosterKeeperTest {
  private final RosterKeeper keeper = new RosterKeeper();
  private final List<TrafficStats> earlier = new ArrayList<>();
  private final SwitchRoster roster = new SwitchRoster(SavedRoster.getDefaultInstance());
  private long epoch = 1_000;

  private TrafficStats stats(int id, long bytes) {
    return TrafficStatsCodec.decode(
        StatsMessage.newBuilder().setDevice(id).setEpoch(epoch - 1).setBytes(bytes).build());
  }

  private Device reporting(int id, long bytes) {
    return new Device(id, true, "a", 0, 0, 0, 0, stats(id, bytes), Map.of(), "", 0);
  }

  private static Device unheard(int id, boolean connected) {
    return new Device(id, connected, null, 0, 0, 0, 0, null, Map.of(), "", 0);
  }

  private RosterChange tick(int switches, IntFunction<Device> device) {
    epoch++;
    List<Device> devices = IntStream.range(0, switches).mapToObj(device).toList();
    RosterChange change =
        keeper.review(
            roster, new RosterKeeper.Sight(devices, () -> earlier, DeviceSet.EMPTY, epoch));
    roster.apply(change, epoch);
    return change;
  }

  @Test
  void aCalmTickOfAHundredThousandSwitchesNamesNone() {
    SplittableRandom random = new SplittableRandom(1);
    IntFunction<Device> device = id -> reporting(id, random.nextLong(960_000, 1_040_000));
    for (int tick = 0; tick < 10; tick++) {
      assertThat(tick(100_000, device).getSerializedSize()).isLessThan(300_000);
    }
    assertThat(roster.devices()).hasSize(100_000);
    assertThat(tick(100_000, device).getSerializedSize()).isEqualTo(2);
  }

  @Test
  void whatItSaysOfAnEpochNeverChangesAndSurvivesASnapshot() {
    tick(2, id -> reporting(id, 400));
    long first = epoch;
    tick(2, id -> reporting(id, 900));
    for (SwitchRoster each : List.of(roster, new SwitchRoster(roster.save()))) {
      assertThat(each.at(1, first - 1)).isNull();
      assertThat(each.at(1, first).getBytes()).isEqualTo(400);
      assertThat(each.at(1, first + 1).getBytes()).isEqualTo(900);
      assertThat(each.watchedTicks()).isEqualTo(2);
    }
  }

  @Test
  void aSwitchWhoseTrafficKeepsChangingKeepsSixteenEntries() {
    for (int tick = 0; tick < 100; tick++) {
      long bytes = tick % 2 == 0 ? 100 : 900;
      tick(1, id -> reporting(id, bytes));
    }
    assertThat(roster.save().getEntriesCount()).isEqualTo(16);
    assertThat(roster.at(0, epoch - 90)).isNotNull();
  }

  @Test
  void ticksAtWhichNoSwitchReportsPutNoneOutOfService() {
    tick(2, id -> reporting(id, 400));
    for (int tick = 0; tick < 200; tick++) {
      tick(2, id -> unheard(id, false));
    }
    for (int tick = 0; tick < 58; tick++) {
      tick(2, id -> id == 0 ? reporting(id, 400) : unheard(id, false));
    }
    assertThat(roster.now(1).getState()).isEqualTo(State.GONE);
    tick(2, id -> id == 0 ? reporting(id, 400) : unheard(id, false));
    assertThat(roster.now(1).getState()).isEqualTo(State.OUT_OF_SERVICE);
  }

  @Test
  void aRetiredSwitchIsOutOfServiceAtOnce() {
    tick(2, id -> reporting(id, 400));
    tick(1, id -> reporting(id, 400));
    assertThat(roster.now(1).getState()).isEqualTo(State.OUT_OF_SERVICE);
  }

  @Test
  void aRestartedSwitchsFirstStatisticsDoNotLowerItsTraffic() {
    tick(1, id -> reporting(id, 400));
    tick(1, id -> unheard(id, false));
    tick(1, id -> reporting(id, 10));
    assertThat(roster.now(0).getBytes()).isEqualTo(400);
    tick(1, id -> reporting(id, 10));
    assertThat(roster.now(0).getBytes()).isEqualTo(10);
  }

  @Test
  void aLogThatHasNoRosterYetTakesAbsentSwitchesFromTheSavedStatistics() {
    tick(4, id -> unheard(id, id == 1));
    earlier.addAll(List.of(stats(1, 400), stats(2, 700)));
    tick(4, id -> id == 0 ? reporting(id, 10) : unheard(id, id == 1));

    assertThat(roster.now(1).getBytes()).isEqualTo(400);
    assertThat(roster.now(2).getBytes()).isEqualTo(700);
    assertThat(IntStream.range(0, 4).mapToObj(id -> roster.now(id).getState()))
        .containsExactly(State.PROMPT, State.GONE, State.GONE, State.OUT_OF_SERVICE);
  }
}
