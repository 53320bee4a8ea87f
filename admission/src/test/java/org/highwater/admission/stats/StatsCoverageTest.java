package org.highwater.admission.stats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;

class StatsCoverageTest implements Fleet {
  private static final int SWITCHES = 20;

  private final StatsCoverage coverage = new StatsCoverage();
  private final List<TrafficStats> recentStats = new ArrayList<>();
  private int connected = SWITCHES;
  private boolean cutOff;
  private boolean soleVoter;
  private long nowMs = 1_800_000_000_000L;

  @Test
  void aCoordinatorThatHasJustStartedWaitsForEveryConnectedSwitch() {
    assertThat(after(0)).isEmpty();
    hear(0, SWITCHES - 1, 100);
    assertThat(after(2_000)).isEmpty();
    hear(SWITCHES - 1, SWITCHES, 100);
    assertThat(after(0).orElseThrow()).hasSize(SWITCHES);
  }

  @Test
  void aLongRefreshIsNotTakenForALossOfContact() {
    hear(0, SWITCHES, 100);
    assertThat(after(3_000)).isPresent();

    for (long until = nowMs + StatsCoverage.GAP_MS + 300; nowMs < until; nowMs += 100) {
      coverage.noteContact(this, nowMs);
    }

    assertThat(after(0)).as("before the next statistics have come").isPresent();
  }

  @Test
  void anIdleNetworkIsKnownAtOnce() {
    hear(0, SWITCHES, 0);
    assertThat(after(0)).isPresent();
  }

  @Test
  void deadSwitchesCostOnlyTheTimeToConnect() {
    connected = 5;
    hear(0, 5, 100);
    assertThat(after(0)).isEmpty();
    assertThat(after(StatsCoverage.CONNECTING_MS)).isPresent();
  }

  @Test
  void aViewAfterARestartAllowsForASwitchThatIsAway() {
    connected = SWITCHES - 1;
    hear(connected, SWITCHES, 100 - TrafficStats.MAX_FRESH_EPOCHS - 1);
    hear(0, connected, 100);
    after(0);

    assertThat(after(StatsCoverage.CONNECTING_MS).orElseThrow()).hasSize(SWITCHES);
  }

  @Test
  void aSwitchThatSendsNoStatsIsGivenUpOn() {
    hear(1, SWITCHES, 100);
    assertThat(after(0)).isEmpty();
    assertThat(after(StatsCoverage.STATS_TIMEOUT_MS)).isPresent();
  }

  @Test
  void aSwitchCannotRenewTheWaitByComingBack() {
    connected = 2;
    hear(0, 1, 100);
    assertThat(after(StatsCoverage.STATS_TIMEOUT_MS)).isPresent();
    connected = 1;
    after(200);
    connected = 2;
    assertThat(after(100)).isPresent();
  }

  @Test
  void oneNewcomerHoldsNobodyUpButAFleetOfThemDoes() {
    connected = 10;
    hear(0, 10, 100);
    assertThat(after(2_000)).isPresent();
    connected = 11;
    assertThat(after(100)).isPresent();
    connected = SWITCHES;
    assertThat(after(100)).isEmpty();
    assertThat(coverage.lacksSwitches()).isTrue();
  }

  @Test
  void aSilentSwitchIsFilledInFromItsLastStatsForAWhile() {
    hear(0, SWITCHES, 100);
    connected = 1;
    after(60_000);
    hear(0, 1, 100);
    assertThat(after(0).orElseThrow()).hasSize(SWITCHES);
    after(600_000);
    hear(0, 1, 100);
    assertThat(after(0).orElseThrow()).hasSize(1);
  }

  @Test
  void silentSwitchesDoNotKeepAnIdleNetworkBusy() {
    hear(0, SWITCHES, 100);
    connected = 1;
    after(60_000);
    hear(0, 1, 0);
    assertThat(after(0).orElseThrow()).allMatch(stats -> stats.records() == 0);
  }

  @Test
  void aCutLeavesTheLastPictureStanding() {
    hear(0, SWITCHES, 100);
    after(0);
    cutOff = true;
    assertThat(after(5_000)).isEmpty();
    assertThat(coverage.lacksSwitches()).isFalse();
  }

  /** A storm may have begun meanwhile. The switches' newer statistics have yet to be read. */
  @Test
  void aPictureFromBeforeAPauseIsNotWholeJustAfterIt() {
    hear(0, SWITCHES, 100);
    after(0);
    nowMs += 6_000;
    assertThat(after(0)).isEmpty();
    assertThat(coverage.lacksSwitches()).isTrue();
    hear(0, SWITCHES / 2, 1_000);
    assertThat(after(100)).isEmpty();
    hear(SWITCHES / 2, SWITCHES, 1_000);
    assertThat(after(100)).isPresent();
  }

  @Test
  void aSlowLookHoldsNothingUpIfTheStatisticsAreCurrent() {
    hear(0, SWITCHES, 100);
    after(0);
    nowMs += 6_000;
    hear(0, SWITCHES, 100);
    assertThat(after(0)).isPresent();
  }

  @Test
  void aPictureFromBeforeACutIsNotUsedIfNoNewerOneComes() {
    hear(0, SWITCHES, 100);
    after(0);
    cutOff = true;
    after(6_000);
    cutOff = false;
    assertThat(after(StatsCoverage.CATCH_UP_MS)).isEmpty();
  }

  @Test
  void statisticsThatACutLostAreWaitedForUntilTheNextClose() {
    backFromACut();
    assertThat(after(1_900)).isEmpty();
    assertThat(after(1_900)).isEmpty();
    hear(0, SWITCHES, 1_000);
    assertThat(after(100)).isPresent();
  }

  @Test
  void switchesThatWereLostInACutAreNotWaitedForSoLong() {
    backFromACut();
    connected = 0;
    assertThat(after(100)).isEmpty();
    assertThat(after(StatsCoverage.CATCH_UP_MS)).isPresent();
  }

  private void backFromACut() {
    hear(0, SWITCHES, 100);
    after(0);
    cutOff = true;
    after(6_000);
    cutOff = false;
    assertThat(after(0)).isEmpty();
  }

  /** As after a forced start, or with many non-voters down. */
  @Test
  void aMajorityOfTheVotersIsEnoughThoughMostMembersAreGone() {
    cutOff = true;
    soleVoter = true;
    hear(0, SWITCHES, 100);
    assertThat(after(0)).isPresent();
  }

  @Test
  void afterALongPauseAFewStatsAreNotTheNetwork() {
    hear(0, SWITCHES, 100);
    after(0);
    nowMs += 600_000;
    connected = 0;
    assertThat(after(0)).isEmpty();
    connected = SWITCHES;
    hear(0, 3, 100);
    assertThat(after(2_000)).isEmpty();
    hear(3, SWITCHES, 100);
    assertThat(after(0).orElseThrow()).hasSize(SWITCHES);
  }

  private Optional<List<TrafficStats>> after(long ms) {
    for (long until = nowMs + ms; nowMs < until; nowMs += 100) {
      coverage.look(this, nowMs);
    }
    return coverage.look(this, nowMs);
  }

  private void hear(int from, int to, long records) {
    for (int id = from; id < to; id++) {
      StatsMessage.Builder stats = StatsMessage.newBuilder().setDevice(id).setRecords(records);
      recentStats.add(TrafficStatsCodec.decode(stats.setEpoch(Epochs.at(nowMs) - 1).build()));
    }
  }

  @Override
  public List<Device> devices() {
    return IntStream.range(0, SWITCHES)
        .mapToObj(id -> new Device(id, id < connected, null, 0, 0, 0, 0, null, Map.of(), "", 0))
        .toList();
  }

  @Override
  public Delivery delivered() {
    return Delivery.NONE;
  }

  @Override
  public List<Peer> peers() {
    return List.of(
        new Peer("a", true, true, DiskRoom.AMPLE, 0, 0),
        new Peer("b", !cutOff, true, DiskRoom.AMPLE, 0, 0),
        new Peer("c", false, true, DiskRoom.AMPLE, 0, 0));
  }

  @Override
  public List<TrafficStats> recentStats() {
    return recentStats;
  }

  @Override
  public long clusterTimeMs() {
    return nowMs;
  }

  @Override
  public boolean knowsClusterTime() {
    return true;
  }

  @Override
  public boolean hasMajority() {
    return soleVoter || !cutOff;
  }
}
