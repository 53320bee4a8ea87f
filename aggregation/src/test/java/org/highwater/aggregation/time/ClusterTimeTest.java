package org.highwater.aggregation.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.PeerHeartbeat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterTimeTest {
  private static final Catalog ONE_VOTER =
      new Catalog(
          Catalog.EMPTY.plan(),
          DeviceSet.parse("0-19"),
          List.of(new Member("a", "a", "a", "a", "a", true)),
          Set.of());

  private final ClusterTime time = new ClusterTime("a", Clock.of(() -> 1_800_000_000_000L));

  /** O-812. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyANodeInTouchWithTheLogPassesOnItsProof(boolean inTouch) {
    time.setInstalledSwitches(3);
    time.hearCarried(0);
    time.setInTouch(inTouch);
    time.update(ONE_VOTER, TimeBudget.SWITCH_WAIT_MS);
    PeerHeartbeat.Builder question = PeerHeartbeat.newBuilder();
    new ClusterTime("b", Clock.of(() -> 0)).describe(question);
    time.hear("b", question.build());

    PeerHeartbeat.Builder reply = PeerHeartbeat.newBuilder();
    time.describe(reply);
    assertThat(reply.getSwitchClocks().hasProvenUnixMs()).isEqualTo(inTouch);
  }

  /** K-23. */
  @Test
  void theVotersWordIsEnoughOnlyUntilARestoreNamesSwitches() {
    time.update(ONE_VOTER, TimeBudget.SWITCH_WAIT_MS);
    assertThat(time.isKnown()).isTrue();

    time.setInstalledSwitches(3);
    time.update(ONE_VOTER, TimeBudget.SWITCH_WAIT_MS);
    assertThat(time.awaitsSwitches()).isTrue();
  }

  /** K-23, L-607 and PF-817. The other readings are a minute behind the voter's. */
  @ParameterizedTest(name = "{0} of {1} readings agree, from {2} of 5 switches")
  @CsvSource({
    "3, 3, 3, true",
    "2, 3, 3, false",
    "3, 5, 5, true",
    "3, 3, 2, false",
    "4, 4, 3, true"
  })
  void aProofTakesMostOfAllSwitches(int agreeing, int readings, int switches, boolean isProven) {
    long[] offsetsMs =
        LongStream.range(0, readings).map(one -> one < agreeing ? 0 : -60_000).toArray();
    time.setInstalledSwitches(5);
    BitSet ids = new BitSet();
    ids.set(0, switches);
    time.hearSwitches(LongStream.of(offsetsMs), LongStream.of(offsetsMs), ids, 0);
    time.update(ONE_VOTER, TimeBudget.SWITCH_WAIT_MS);
    assertThat(time.provenOffsetMs().equals(OptionalLong.of(0))).isEqualTo(isProven);
  }

  /** L-972. Five of the 20 switches are heard. */
  @ParameterizedTest
  @CsvSource({"0, 0, true", "25000, 0, false", "25000, 20, false"})
  void aFewSwitchesVouchForASoleVotersClockOnlyIfTheyAreNotAheadOfIt(
      long aheadMs, int installed, boolean vouch) {
    AtomicLong nowMs = new AtomicLong(1_800_000_000_000L);
    ClusterTime sole = new ClusterTime("a", Clock.of(nowMs::get));
    sole.setInstalledSwitches(installed);
    sole.hearCarried(aheadMs);
    long[] offsetsMs = LongStream.generate(() -> aheadMs).limit(5).toArray();
    BitSet ids = new BitSet();
    ids.set(0, 5);
    sole.hearSwitches(LongStream.of(offsetsMs), LongStream.of(offsetsMs), ids, 0);
    sole.update(ONE_VOTER, 0);
    nowMs.addAndGet(TimeBudget.SWITCH_WAIT_MS);
    sole.update(ONE_VOTER, TimeBudget.SWITCH_WAIT_MS);

    assertThat(sole.isKnown()).isTrue();
    assertThat(sole.hasHeardSwitches()).isEqualTo(vouch);
    assertThat(sole.fewAheadMs()).isEqualTo(aheadMs);

    ClusterTime restarted = new ClusterTime("a", Clock.of(nowMs::get));
    PeerHeartbeat.Builder question = PeerHeartbeat.newBuilder();
    restarted.describe(question);
    sole.hear("b", question.build());
    PeerHeartbeat.Builder reply = PeerHeartbeat.newBuilder();
    sole.describe(reply);
    restarted.hear("b", reply.build());
    restarted.update(ONE_VOTER, 0);
    assertThat(restarted.hasHeardSwitches()).as("by a peer's word").isEqualTo(vouch);
  }

  /** L-25. */
  @Test
  void afterAPowerCutThereIsNoProofUntilAProcessBringsOne() {
    time.setInstalledSwitches(3);
    time.update(ONE_VOTER, TimeBudget.SWITCH_WAIT_MS);
    assertThat(time.hasHadProof()).isFalse();

    time.hearCarried(0);
    assertThat(time.hasHadProof()).isTrue();
  }
}
