package org.highwater.aggregation.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.LateSeals;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.Progress;
import org.junit.jupiter.api.Test;

/** One home has all 2,000 switches, and a peer goes by its heartbeats. */
class SlowSwitchesRuleTest {
  private static final DeviceSet FLEET = DeviceSet.parse("0-1999");
  private static final Progress USUAL = Progress.newBuilder().setBytes(100).setPackets(9).build();
  private static final Query QUERY =
      QueryJson.parse(
          "{'key': ['dst_port'], 'measure': 'bytes', 'threshold': {'share': 0.1}, 'epsilon': 0.1}"
              .replace('\'', '"')
              .getBytes(UTF_8));
  private static final PlannedQuery PLANNED =
      new PlannedQuery(
          1, QUERY, Planner.measurementFor(QUERY, 1, Plan.NONE), new Envelope(1, 1), 1, 999, 1, 1);
  private static final Catalog CATALOG =
      new Catalog(new Plan(1, 1, 0, 7, 2, List.of(PLANNED)), FLEET, List.of(), Set.of());

  private final Tuner tuner = new Tuner();
  private final SlowSwitches home = new SlowSwitches(tuner);
  private final SlowSwitches peer = new SlowSwitches(tuner);
  private long epoch = 100;
  private long attentiveMs = 60_000;
  private Map<Integer, Progress> unusual = Map.of();

  @Test
  void aSwitchIsAwaitedUntilItHasBeenLateTwiceAndAgainAfterOneTimelySeal() {
    assertThat(play("5", 501)).isEmpty();
    assertThat(play("5", 501)).isEmpty();
    assertThat(peer.slowAt(Epochs.startMs(epoch) + 600).stream()).containsExactly(5);
    assertThat(play("5", 500)).isEqualTo("5");
    assertThat(play("5", 501)).isEmpty();
  }

  @Test
  void twoOfTwoThousandMayBeLeftOut() {
    assertThat(playThrice("5-6")).isEqualTo("5-6");
  }

  @Test
  void threeOfTwoThousandAreAllAwaited() {
    Progress tiny = Progress.newBuilder().setBytes(1).setPackets(1).build();
    unusual = Map.of(5, tiny, 6, tiny, 7, tiny);
    assertThat(playThrice("5-7")).isEmpty();
  }

  @Test
  void aSlowSwitchIsAwaitedInTheFirstEpochOfAFloodOfSmallPackets() {
    assertThat(playThrice("5")).isEqualTo("5");
    unusual = Map.of(5, USUAL.toBuilder().setPackets(19).build());
    assertThat(play("5", 900)).isEmpty();
  }

  @Test
  void aSlowSwitchIsJudgedByItsPaceThoughItsEarlierProgressWasLost() {
    unusual = Map.of(5, USUAL.toBuilder().setPaceBytes(300).build());
    assertThat(playThrice("5")).isEmpty();
  }

  @Test
  void aSlowSwitchThatHasToldNothingOfTheEpochIsAwaited() {
    assertThat(playThrice("5")).isEqualTo("5");
    unusual = Map.of(5, Progress.getDefaultInstance());
    assertThat(play("5", 900)).isEmpty();
  }

  @Test
  void aLargeSlowSwitchIsAwaitedThoughItsNewHomeHasHeardNoneOfItsProgress() {
    unusual = Map.of(5, USUAL.toBuilder().setBytes(50_000).build());
    assertThat(playThrice("5")).isEmpty();
    long closed = epoch - 1;
    long nowMs = Epochs.closeMs(closed) + 1_040;
    BitSet moved = DeviceSet.parse("5").toBitSet();
    BitSet others = FLEET.minus(DeviceSet.parse("5")).toBitSet();

    SlowSwitches newHome = new SlowSwitches(new Tuner());
    newHome.describe(new BitSet(), CATALOG, nowMs, PeerHeartbeat.newBuilder());
    PeerHeartbeat.Builder late = PeerHeartbeat.newBuilder();
    for (long earlier = closed - 2; earlier < closed; earlier++) {
      late.addLateSeals(
          LateSeals.newBuilder().setEpoch(earlier).setSwitches(SwitchSets.write(moved)));
    }
    newHome.hear("home", late.build());
    PeerHeartbeat.Builder ofNew = PeerHeartbeat.newBuilder();
    newHome.describe(moved, CATALOG, nowMs, ofNew);
    peer.hear("new home", ofNew.build());
    PeerHeartbeat.Builder ofFormer = PeerHeartbeat.newBuilder();
    home.describe(others, CATALOG, nowMs, ofFormer);
    peer.hear("home", ofFormer.build());

    assertThat(peer.notWorthWaitingFor(closed, FLEET.toBitSet(), CATALOG).stream()).isEmpty();
  }

  @Test
  void anIdleSlowSwitchIsNotAwaited() {
    unusual = Map.of(5, Progress.getDefaultInstance());
    assertThat(playThrice("5")).isEqualTo("5");
  }

  @Test
  void aHomesOwnPausesMakeNoSwitchSlow() {
    attentiveMs = 10;
    assertThat(playThrice("5")).isEmpty();
  }

  private String playThrice(String late) {
    play(late, 900);
    play(late, 900);
    return play(late, 900);
  }

  /** Plays one epoch, and returns the switches that the peer would not wait for at its close. */
  private String play(String lateIds, int lateMs) {
    long closeMs = Epochs.closeMs(epoch);
    tuner.tuning(Epochs.startMs(epoch));
    for (int id = 0; id < FLEET.size(); id++) {
      Progress told = unusual.getOrDefault(id, USUAL);
      if (told.getPackets() > 0) {
        tuner.hearSwitch(id, told.toBuilder().setEpoch(epoch).build());
      }
    }
    gossip(closeMs - 80);
    gossip(closeMs);
    BitSet leftOut = peer.notWorthWaitingFor(epoch, FLEET.toBitSet(), CATALOG);
    DeviceSet late = DeviceSet.parse(lateIds);
    FLEET.stream()
        .forEach(
            id -> home.onSeal(id, epoch, closeMs + (late.contains(id) ? lateMs : 0), attentiveMs));
    gossip(closeMs + 1_000);
    epoch++;
    return DeviceSet.copyOf(leftOut).toString();
  }

  private void gossip(long nowMs) {
    tuner.tuning(nowMs);
    peer.describe(new BitSet(), CATALOG, nowMs, PeerHeartbeat.newBuilder());
    PeerHeartbeat.Builder heartbeat = PeerHeartbeat.newBuilder();
    home.describe(FLEET.toBitSet(), CATALOG, nowMs, heartbeat);
    home.hear("home", heartbeat.build());
    peer.hear("home", heartbeat.build());
  }
}
