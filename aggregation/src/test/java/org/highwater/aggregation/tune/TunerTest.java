package org.highwater.aggregation.tune;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.codec.VolumeList;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.SamplingLevel;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Tuning;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two coordinators, a sum and two distinct counts. Honest switches each have 1,024 of all. */
class TunerTest {
  private static final long SUM = 1;
  private static final long LARGE = 2;
  private static final long SMALL = 3;
  private static final int HONEST = 100;
  private static final int LIAR = 999;
  private static final long EACH = 1_024;
  private static final long ENVELOPE = 4 * HONEST * EACH;
  private static final long ABSURD = 1L << 60;

  private final Tuner home = new Tuner();
  private final Tuner peer = new Tuner();
  private long epoch = 1_000;

  @BeforeEach
  void start() {
    Measure distinct = Measure.distinct(List.of(KeyPart.whole(Field.DST_IP)));
    List<PlannedQuery> queries =
        List.of(planned(SUM, Measure.BYTES), planned(LARGE, distinct), planned(SMALL, distinct));
    for (Tuner tuner : List.of(home, peer)) {
      tuner.setPlan(new Plan(1, 1, 0, 7, HONEST, queries));
      tuner.tuning(Epochs.startMs(epoch));
    }
  }

  @Test
  void theFleetFollowsTheSecondHighestLevel() {
    home.hearSwitch(1, beyond(LARGE, 64));
    peer.hearSwitch(2, beyond(LARGE, 32));
    peer.hearSwitch(3, beyond(LARGE, 8));

    assertThat(levels(halfway())).isEqualTo(Map.of(LARGE, 32));
  }

  @Test
  void oneSwitchCannotRaiseALevelThoughItTellsEveryCoordinator() {
    for (int level = 100; level < 103; level++) {
      home.hearSwitch(LIAR, beyond(LARGE, level));
      peer.hearSwitch(LIAR, beyond(LARGE, level));
    }

    assertThat(levels(halfway())).isEmpty();
  }

  @Test
  void noLevelOutlastsItsEpoch() {
    home.hearSwitch(1, beyond(LARGE, 64));
    home.hearSwitch(2, beyond(LARGE, 64));
    assertThat(levels(halfway())).isNotEmpty();
    nextEpoch();

    assertThat(levels(halfway())).isEmpty();
    assertThat(levels(home.lateTuning(Epochs.startMs(epoch) - 1_000))).containsKey(LARGE);
  }

  /** Half of the epoch has made 9 parts of reports, and a whole one has room for 13. */
  @Test
  void theLargestCountBeyondItsEnvelopeMakesRoomAtTheCoordinators() {
    home.setMergeCapacity(13 * HONEST * EACH);
    tellAll(device -> pairs(8 * EACH, EACH));
    home.hearSwitch(1, beyond(SMALL, 0));
    home.hearSwitch(2, beyond(SMALL, 0));

    Map<Long, Integer> levels = levels(halfway());
    assertThat(levels).containsOnlyKeys(LARGE);
    assertThat(8 * PairSampling.keptPart(levels.get(LARGE)) + 1).isBetween(6.0, 6.7);
    assertThat(levels(halfway())).isEqualTo(levels);
  }

  /** The first half made 9 parts of 13, which leaves 4. */
  @Test
  @ExpectedToFail(
      value = "K-65: the cut takes no account of the reports that an epoch has already made",
      withExceptions = AssertionError.class)
  void theRestOfAnEpochGetsOnlyTheRoomThatIsLeft() {
    home.setMergeCapacity(13 * HONEST * EACH);
    tellAll(device -> pairs(8 * EACH, EACH));
    home.hearSwitch(1, beyond(SMALL, 0));
    home.hearSwitch(2, beyond(SMALL, 0));

    assertThat(8 * PairSampling.keptPart(levels(halfway()).get(LARGE)) + 1).isBetween(3.7, 4.2);
  }

  @Test
  void countsInsideTheirEnvelopeAreLeftAloneWhateverThePace() {
    home.setMergeCapacity(HONEST * EACH);
    tellAll(device -> pairs(2 * EACH, EACH));
    home.hearSwitch(LIAR, pairs(ABSURD, ABSURD));
    home.hearSwitch(LIAR, beyond(LARGE, 0));

    assertThat(levels(halfway())).isEmpty();
  }

  @Test
  void falseProgressRaisesNoLowerBoundAndAForecastByOneEnvelopeAtMost() {
    tellAll(device -> traffic(EACH));
    for (int i = 0; i < 10; i++) {
      home.hearSwitch(LIAR, traffic(ABSURD));
      peer.hearSwitch(LIAR, traffic(ABSURD));
    }

    Tuning tuning = halfway();
    assertThat(tuning.getBytesAtLeast()).isEqualTo(HONEST * EACH);
    assertThat(tuning.getPacketsAtLeast()).isEqualTo(HONEST * EACH);
    assertThat(tuning.getLightBytes()).isEqualTo(HONEST * EACH);
    assertThat(sum(tuning)[0]).isBetween(HONEST * EACH * 8 / 10, HONEST * EACH);
    assertThat(sum(tuning)[1]).isLessThan((2 * HONEST * EACH + ENVELOPE) * 12 / 10);
  }

  @Test
  void manySmallFalseClaimsRaiseNoLowerBound() {
    tellAll(device -> traffic(EACH));
    for (int i = 0; i < 10_000; i++) {
      home.hearSwitch(LIAR, traffic(EACH / 2));
    }

    assertThat(halfway().getBytesAtLeast()).isEqualTo(HONEST * EACH);
  }

  @Test
  void aSwitchWhoseStatsContradictsItsProgressIsNamedAndIgnoredUntilItIsForgotten() {
    runEpochs(5, 8 * EACH, EACH);

    assertThat(home.implausible()).containsOnlyKeys(LIAR);
    assertThat(home.implausible().get(LIAR)).contains("8192 bytes", "1024 bytes");
    tellAll(device -> traffic(EACH));
    peer.hearSwitch(LIAR, traffic(ABSURD));
    assertThat(sum(halfway())[1]).isLessThan(2 * HONEST * EACH * 12 / 10);
    peer.forget(LIAR);
    halfway();
    assertThat(home.implausible()).isEmpty();
  }

  @Test
  void aSwitchThatClaimsMoreThanTheFleetAndSendsNoStatsIsNamedAsImplausible() {
    runEpochs(6, ABSURD, -1);

    assertThat(home.implausible()).containsOnlyKeys(LIAR);
  }

  @Test
  void aFloodAtOneSwitchOrLostStatsAreNoReasonToNameIt() {
    runEpochs(6, 1_000_000 * EACH, 1_000_000 * EACH);
    runEpochs(6, EACH, -1);
    runEpochs(2, 1_000_000 * EACH, -1);
    runEpochs(3, EACH, EACH);
  }

  @Test
  void aRevokedSwitchIsTakenOutOfTheEpoch() {
    tellAll(device -> traffic(EACH));
    home.hearSwitch(LIAR, traffic(ABSURD));
    home.forget(LIAR);

    assertThat(sum(halfway())[1]).isLessThan(2 * HONEST * EACH * 12 / 10);
  }

  /**
   * Fails if a switch is named whose progress has been confirmed or plausible.
   *
   * @param stats what the one switch's statistics message says; negative if it sends none
   */
  private void runEpochs(int count, long claimed, long stats) {
    for (int i = 0; i < count; i++) {
      tellAll(device -> traffic(EACH));
      peer.hearSwitch(LIAR, traffic(claimed));
      halfway();
      nextEpoch();
      for (int device = 0; device < HONEST; device++) {
        (device % 2 == 0 ? home : peer).onStats(device, stats(EACH));
      }
      if (stats >= 0) {
        peer.onStats(LIAR, stats(stats));
      }
      if (claimed <= Math.max(EACH, stats) || count < 3) {
        assertThat(home.implausible()).isEmpty();
      }
    }
  }

  private StatsMessage stats(long amount) {
    return StatsMessage.newBuilder()
        .setEpoch(epoch - 1)
        .setBytes(amount)
        .setPackets(amount)
        .build();
  }

  private void nextEpoch() {
    epoch++;
    home.tuning(Epochs.startMs(epoch));
    peer.tuning(Epochs.startMs(epoch));
  }

  @Test
  void aSumThatIsPlannedInMidEpochIsAddedUpFromThen() {
    Plan withSum = new Plan(2, 1, 0, 7, HONEST, List.of(planned(SUM, Measure.BYTES)));
    home.setPlan(Plan.NONE);
    peer.setPlan(Plan.NONE);
    tellAll(_ -> traffic(EACH));
    home.setPlan(withSum);
    peer.setPlan(withSum);
    tellAll(_ -> traffic(EACH));

    assertThat(sum(halfway())[0]).isEqualTo(LogScale.value(LogScale.floor((HONEST - 1) * EACH)));
  }

  @Test
  void anIdWhoseKeyWouldWrapAroundIsNotTakenForAPlannedOne() {
    VolumeList list = new VolumeList();
    // Nine times this is 2^64 plus the key of LARGE's pairs.
    list.add(2_049_638_230_412_172_404L, LogScale.floor(ABSURD), 0);
    for (int device = 0; device < HONEST; device++) {
      home.hearSwitch(
          device, Progress.newBuilder().setEpoch(epoch).setMeasurements(list.build()).build());
    }

    assertThat(home.ownSums(epoch).getVolumesList()).isEmpty();
  }

  private Tuning halfway() {
    home.hearPeer("peer", peer.ownSums(epoch));
    peer.hearPeer("home", home.ownSums(epoch));
    peer.tuning(Epochs.startMs(epoch) + Epochs.LENGTH_MS / 2);
    return home.tuning(Epochs.startMs(epoch) + Epochs.LENGTH_MS / 2);
  }

  private void tellAll(IntFunction<Progress> progress) {
    for (int device = 0; device < HONEST; device++) {
      (device % 2 == 0 ? home : peer).hearSwitch(device, progress.apply(device));
    }
  }

  private Progress traffic(long amount) {
    VolumeList list = new VolumeList();
    list.add(SUM, LogScale.floor(amount), 0);
    return Progress.newBuilder()
        .setEpoch(epoch)
        .setBytes(amount)
        .setPackets(amount)
        .setForecastBytes(amount)
        .setMeasurements(list.build())
        .build();
  }

  /** Every pair is reported. */
  private Progress pairs(long ofLarge, long ofSmall) {
    VolumeList list = new VolumeList();
    list.add(LARGE, LogScale.floor(ofLarge), LogScale.floor(ofLarge));
    list.add(SMALL, LogScale.floor(ofSmall), LogScale.floor(ofSmall));
    return Progress.newBuilder().setEpoch(epoch).setDistinctCounts(list.build()).build();
  }

  private Progress beyond(long measurement, int level) {
    return Progress.newBuilder()
        .setEpoch(epoch)
        .addLevels(SamplingLevel.newBuilder().setMeasurement(measurement).setAbovePlan(level))
        .build();
  }

  private static Map<Long, Integer> levels(Tuning tuning) {
    return tuning.getLevelsList().stream()
        .collect(Collectors.toMap(SamplingLevel::getMeasurement, SamplingLevel::getAbovePlan));
  }

  /** Its lower bound and its forecast. */
  private static long[] sum(Tuning tuning) {
    Map<Long, long[]> sums = new HashMap<>();
    VolumeList.read(
        tuning.getMeasurements(),
        (id, atLeast, guess) ->
            sums.put(id, new long[] {LogScale.value(atLeast), LogScale.value(guess)}));
    return sums.get(SUM);
  }

  private static PlannedQuery planned(long id, Measure measure) {
    List<KeyPart> key = List.of(KeyPart.whole(Field.SRC_IP));
    Query query = new Query("q" + id, key, measure, Filter.ALL, Threshold.absolute(900), 0.1, 1e-6);
    Measurement measurement = new Measurement(id, Filter.ALL, key, measure, false);
    return new PlannedQuery(
        id, query, measurement, new Envelope(ENVELOPE, EACH), 0, PlannedQuery.STANDING, 1, 1);
  }
}
