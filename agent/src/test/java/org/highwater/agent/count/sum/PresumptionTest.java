package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PlanCompiler;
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
import org.highwater.wire.message.Tuning;
import org.junit.jupiter.api.Test;

/** A switch presumes no more of an epoch's traffic than promise 5 allows. */
class PresumptionTest {
  private static final int SWITCHES = 1_000;

  private final TrafficTotals totals = new TrafficTotals();
  private final NetworkVolumeEstimate network = new NetworkVolumeEstimate(totals);
  private final CompiledPlan plan = oneShare();

  @Test
  void aFullLinkBeginsAtATwentiethOfItsLastSamplingThreshold() {
    double last = run(1, 60_000_000);

    open(2);

    assertThat(network.samplingThreshold(0))
        .isPositive()
        .isCloseTo(last / 20, withinPercentage(0.1));
  }

  @Test
  void aSwitchWithAMillionPacketsASecondPresumesNothing() {
    run(1, 5_000_000);

    open(2);

    assertThat(network.samplingThreshold(0)).isZero();
  }

  @Test
  void onlyTheEpochJustBeforeCounts() {
    run(1, 600_000_000);
    double last = run(2, 60_000_000);

    open(3);
    assertThat(network.samplingThreshold(0)).isCloseTo(last / 20, withinPercentage(0.1));

    totals.addAll(60_000_000, 1, 60_000_000);
    open(5);
    assertThat(network.samplingThreshold(0)).isZero();
  }

  @Test
  void aSwitchThatHasJustStartedPresumesFromWhatItWasToldOnceItsPaceShows() {
    open(1);
    network.recall(Tuning.newBuilder().setPacketsAtLeast(3_000_000_000L).build());
    totals.addAll(40_000, 4_000_000, 40_000);
    double unaided = network.samplingThreshold(0);

    network.notePace(40);
    assertThat(network.samplingThreshold(0)).as("at a million a second").isEqualTo(unaided);

    network.notePace(3);
    double presumed = network.samplingThreshold(0);
    network.hear(Tuning.newBuilder().setPacketsAtLeast(3_000_000_000L).build());
    assertThat(presumed).isCloseTo(network.samplingThreshold(0) / 20, withinPercentage(0.1));
  }

  @Test
  void itsPaceDoesNotLetItPresumeFromAnOlderEpoch() {
    run(1, 60_000_000);
    open(3);
    totals.addAll(40_000, 4_000_000, 40_000);
    double unaided = network.samplingThreshold(0);

    network.notePace(3);

    assertThat(network.samplingThreshold(0)).isEqualTo(unaided);
  }

  @Test
  void aFastLinkThatRisesFromIdlePresumesOnceItsPaceShows() {
    double full = run(1, 60_000_000);
    open(2);
    network.hear(Tuning.newBuilder().setPacketsAtLeast(3_000_000_000L).build());
    open(3);
    totals.addAll(40_000, 40_000_000, 40_000);

    network.notePace(3);

    assertThat(network.samplingThreshold(0)).isCloseTo(full / 20, withinPercentage(0.1));
  }

  @Test
  void aSlowSwitchPresumesOnlyAfterAMillionPacketsOrWhenItsQueueFills() {
    run(1, 1_000_000);
    open(2);
    totals.addAll(900_000, 900_000_000, 900_000);

    assertThat(network.noteArrivals(totals, 100)).as("after a burst").isFalse();
    assertThat(network.noteArrivals(arrived(1_100_000), 1_200)).as("too slowly").isFalse();
    assertThat(network.noteArrivals(arrived(1_100_000), 120)).isTrue();

    run(3, 1_000_000);
    open(4);
    assertThat(network.noteArrivals(arrived(90_000), 9)).isFalse();
    assertThat(network.noteArrivals(arrived(110_000), 11)).isTrue();
  }

  @Test
  void aFloodedFastLinkPresumesHalfOfTheLastTotalBeforeTheFlood() {
    double calm = run(1, 60_000_000);
    for (long epoch = 2; epoch < 4; epoch++) {
      open(epoch);
      totals.addAll(100_000, 4_600_000, 100_000);

      assertThat(network.noteArrivals(totals, 0)).isTrue();

      assertThat(network.samplingThreshold(0)).isCloseTo(calm / 2, withinPercentage(0.1));
      totals.addAll(700_000_000, 1, 700_000_000);
      network.hear(Tuning.newBuilder().setPacketsAtLeast(3_700_000_000L).build());
    }
  }

  @Test
  void largePacketsAreNoFloodHoweverFastTheyCome() {
    run(1, 6_000_000);
    open(2);
    totals.addAll(2_000_000, 2_000_000_000, 2_000_000);

    network.noteArrivals(totals, 160);

    assertThat(network.flood.isSuspected()).isFalse();
  }

  private TrafficTotals arrived(int packets) {
    TrafficTotals arrived = new TrafficTotals();
    arrived.open(plan);
    arrived.addAll(packets, 1_000L * packets, packets);
    return arrived;
  }

  private void open(long epoch) {
    network.open(epoch, plan, new int[] {epoch == 1 ? -1 : 0}, SWITCHES);
    totals.open(plan);
    network.presumeLastEpoch();
  }

  /** Returns the last sampling threshold. */
  private double run(long epoch, int packets) {
    open(epoch);
    totals.addAll(packets, 100L * packets, packets);
    network.hear(Tuning.newBuilder().setPacketsAtLeast(50L * packets).build());
    return network.samplingThreshold(0);
  }

  private static CompiledPlan oneShare() {
    List<KeyPart> key = List.of(KeyPart.whole(Field.SRC_IP));
    Threshold share = Threshold.shareOfTotal(0.01);
    Query query = new Query("", key, Measure.PACKETS, Filter.ALL, share, 0.1, 1e-6);
    Measurement measurement = new Measurement(0, Filter.ALL, key, Measure.PACKETS, false);
    PlannedQuery planned =
        new PlannedQuery(
            1, query, measurement, new Envelope(50, 1), 0, PlannedQuery.STANDING, 1, 1);
    return new PlanCompiler().compile(new Plan(1, 1, 0, 1, SWITCHES, List.of(planned)), 1);
  }
}
