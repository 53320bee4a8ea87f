package org.highwater.lab.simulation.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.lab.simulation.cluster.Observations.Revision;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.invariant.Evidence;
import org.highwater.lab.simulation.invariant.Invariant;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Epochs that no coordinator could merge alone, in three sites 90 ms apart. Seed 4 has three
 * coordinators, and seed 7 has five.
 */
@Tag("slow")
class LargeEpochsTest {
  private static final long EPOCH = Epochs.at(Timeline.START_MS) + 4;
  private static final int ONE_WAY_MS = 45;
  private static final int CUTOFF_MS =
      TimeBudget.DEFAULT.following(() -> 2 * ONE_WAY_MS).schedule().cutoffMs();

  /** What keeps the epoch waiting. */
  enum Straggler {
    NONE,
    /** Switch 0 dies just before the close, and so is awaited until the cutoff. */
    DIES,
    /** It seals when a full uplink would have delivered. */
    SEALS_LATE
  }

  @ParameterizedTest
  @CsvSource({"7, NONE", "4, DIES", "7, DIES", "4, SEALS_LATE"})
  void aStallOfASecondAtAnyMomentCostsNeitherTheDeadlineNorASwitch(long seed, Straggler straggler) {
    int coordinators = start(new SplittableRandom(seed)).coordinators.size();
    assertThat(
            IntStream.range(0, 8)
                .mapToObj(step -> step * 250 + 50 * straggler.ordinal())
                .parallel()
                .flatMap(
                    atMs ->
                        IntStream.range(0, coordinators)
                            .boxed()
                            .flatMap(each -> faultsOfAStall(seed, straggler, each, atMs))))
        .isEmpty();
  }

  private static Stream<String> faultsOfAStall(
      long seed, Straggler straggler, int coordinator, int atMs) {
    SimulatedCluster cluster = started(seed);
    DeviceSet healthy = holdUp(cluster, straggler, EPOCH);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH) + atMs);
    Host stalled = cluster.coordinatorHosts().get(coordinator);
    if (atMs > CUTOFF_MS && stalled == cluster.consensus.leader()) {
      // That is the next test's case.
      return Stream.empty();
    }
    return faultsWithAStallOf(stalled, cluster, healthy).stream()
        .map(fault -> "%s stalled at %d ms: %s".formatted(stalled, atMs, fault));
  }

  @Test
  @ExpectedToFail(
      value = "K-16: a slow election does not fit between the cutoff's proposals and the deadline",
      withExceptions = AssertionError.class)
  void aLeaderThatStallsWhileItCommitsAtTheCutoffCostsNoDeadline() {
    for (int atMs = CUTOFF_MS; atMs < CUTOFF_MS + 300; atMs += 25) {
      SimulatedCluster cluster = started(4);
      cluster.consensus.electsSlowly = true;
      DeviceSet healthy = holdUp(cluster, Straggler.DIES, EPOCH);
      cluster.timeline.runUntil(Epochs.closeMs(EPOCH) + atMs);
      Host leader = requireNonNull(cluster.consensus.leader());

      assertThat(faultsWithAStallOf(leader, cluster, healthy)).isEmpty();
    }
  }

  /** What the stalled coordinator's own clients read does not count: they would change over. */
  private static List<String> faultsWithAStallOf(
      Host stalled, SimulatedCluster cluster, DeviceSet healthy) {
    stalled.pause(1_000);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH + 1));
    cluster.seen.answers.values().forEach(all -> all.getFirst().readMs().remove(stalled));
    return faultsOf(cluster, EPOCH, healthy);
  }

  /** A merge takes about 1.3 s, so one that began at the cutoff would be late. */
  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void slowMergesKeepTheDeadlineFromTheFirstOn(long seed) {
    SimulatedCluster cluster = started(seed);
    cluster.coordinators.forEach(each -> each.taskMs = 300);
    DeviceSet healthy = holdUp(cluster, Straggler.DIES, EPOCH);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH + 1));

    assertThat(faultsOf(cluster, EPOCH, healthy)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 7})
  void aSlowMergeCostsTheNextEpochNoSwitchThatMakesTheCutoff(long seed) {
    SimulatedCluster cluster = started(seed);
    cluster.coordinators.forEach(each -> each.taskMs = 300);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH) - 50);
    cluster.switches.getFirst().pause(2_000);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH + 1) - 1_000);
    cluster.coordinators.forEach(each -> each.taskMs = 0);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH + 1) - 50);
    cluster.switches.getFirst().pause(1_400);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH + 2));

    assertThat(faultsOf(cluster, EPOCH + 1, cluster.enrolled())).isEmpty();
  }

  /** Each merge takes about 6.5 s, and two coordinators die just after the next close. */
  @Test
  void anEpochWhoseMergeFailedIsAnsweredThoughEachLaterMergeLastsUntilTheNextClose() {
    SimulatedCluster cluster = started(7);
    cluster.coordinators.forEach(each -> each.taskMs = 1_600);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH + 1) + 500);
    cluster.network.crash(cluster.coordinatorHosts().get(2), false);
    cluster.network.crash(cluster.coordinatorHosts().get(4), false);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH + 5));

    assertThat(cluster.seen.queries.keySet())
        .isNotEmpty()
        .noneMatch(query -> cluster.seen.revisions(query, EPOCH).isEmpty());
  }

  /** A merge takes about 1.3 s, as in a storm. */
  @Test
  @ExpectedToFail(
      value = "K-3030: a storm's merge that loses two participants near its end is begun anew",
      withExceptions = AssertionError.class)
  void twoCoordinatorsThatDieInAStormCostNeitherTheDeadlineNorASwitch() {
    for (int atMs : new int[] {-50, 1_000, 1_800, 2_200}) {
      SimulatedCluster cluster = started(7);
      cluster.coordinators.forEach(each -> each.taskMs = 300);
      DeviceSet healthy = holdUp(cluster, Straggler.SEALS_LATE, EPOCH);
      cluster.timeline.runUntil(Epochs.closeMs(EPOCH) + atMs);
      cluster.network.crash(cluster.coordinatorHosts().get(2), false);
      cluster.network.crash(cluster.coordinatorHosts().get(4), false);
      cluster.timeline.runUntil(Epochs.closeMs(EPOCH + 1));
      assertThat(faultsOf(cluster, EPOCH, healthy)).isEmpty();
    }
  }

  /**
   * The seals come one by one until just after the fallback, as those of moved switches do. One
   * never comes, so the wait does not end early.
   */
  @Test
  void switchesThatALossAtTheCloseDelaysAreInTheProvisionalMerge() {
    SimulatedCluster cluster = started(7);
    cluster.coordinators.forEach(each -> each.taskMs = 250);
    DeviceSet healthy = holdUp(cluster, Straggler.DIES, EPOCH);
    cluster.network.crash(cluster.coordinatorHosts().get(2), false);
    cluster.network.crash(cluster.coordinatorHosts().get(4), false);
    for (int each = 1; each < cluster.switches.size(); each++) {
      cluster.switches.get(each).pause(700 + 80 * each);
    }
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH + 1));

    assertThat(faultsOf(cluster, EPOCH, healthy)).isEmpty();
  }

  /** Each merge takes about 5 s for a minute. */
  @Test
  void answersAreOnTimeAndWholeFromTheFirstEpochAfterAShortageOfProcessors() {
    SimulatedCluster cluster = started(7);
    cluster.coordinators.forEach(each -> each.taskMs = 1_200);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH) + 1_500);
    cluster.network.crash(cluster.coordinatorHosts().get(2), false);
    cluster.network.crash(cluster.coordinatorHosts().get(4), false);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH + 12));
    cluster.coordinators.forEach(each -> each.taskMs = 0);
    cluster.timeline.runUntil(Epochs.closeMs(EPOCH + 15));

    assertThat(faultsOf(cluster, EPOCH + 13, cluster.enrolled())).isEmpty();
    assertThat(faultsOf(cluster, EPOCH + 14, cluster.enrolled())).isEmpty();
  }

  /** One switch is always late, so that provisional merges and those that build on them race. */
  @Test
  void answersAreTrueAndFinalThroughFaults() {
    assertThat(LongStream.rangeClosed(1, 24).boxed().parallel())
        .flatMap(
            seed -> {
              SplittableRandom random = new SplittableRandom(seed);
              SimulatedCluster cluster = start(random);
              Faults faults = new Faults(cluster, FaultKind.of(Scenario.SITES), random.split());
              Operator operator = new Operator(cluster, random.split());
              operator.workUntil(faults.endMs());
              operator.aimAt(faults.turnsMs());
              cluster.switches.get(2).stepClock(-random.nextInt(700, 1_600));
              cluster.timeline.runUntil(faults.endMs() + 25_000);
              return new Evidence(cluster, faults)
                  .check(Invariant.ofSavedAndTrueAnswers())
                  .violations();
            })
        .isEmpty();
  }

  /** A lagging switch needs one revision in each epoch, so only the others shorten a backlog. */
  @Test
  void aBacklogOfSlowRevisionsIsWorkedOffAtFourAnEpoch() {
    SimulatedCluster cluster = started(7);
    cluster.coordinators.forEach(each -> each.taskMs = 120);
    cluster.switches.getFirst().pause(80_000);
    cluster.timeline.runUntil(Epochs.startMs(EPOCH + 20));

    long query = cluster.seen.queries.keySet().iterator().next();
    assertThat(LongStream.range(EPOCH, EPOCH + 16))
        .allMatch(epoch -> cluster.seen.revisions(query, epoch).size() == 2);
    for (long epoch = EPOCH + 16; epoch < EPOCH + 19; epoch++) {
      assertThat(faultsOf(cluster, epoch, cluster.enrolled())).isEmpty();
    }
  }

  /** Runs until just before the close, and returns the switches that the answers must have. */
  private static DeviceSet holdUp(SimulatedCluster cluster, Straggler straggler, long epoch) {
    if (straggler == Straggler.SEALS_LATE) {
      cluster.switches.getFirst().stepClock(-1_050);
    }
    cluster.timeline.runUntil(Epochs.closeMs(epoch) - 50);
    if (straggler == Straggler.DIES) {
      cluster.network.crash(cluster.switches.getFirst(), true);
    }
    return straggler == Straggler.DIES
        ? cluster.enrolled().minus(DeviceSet.parse("0"))
        : cluster.enrolled();
  }

  private static List<String> faultsOf(SimulatedCluster cluster, long epoch, DeviceSet healthy) {
    List<String> faults = new ArrayList<>();
    assertThat(cluster.seen.queries).isNotEmpty();
    for (long query : cluster.seen.queries.keySet()) {
      Revision first = cluster.seen.revisions(query, epoch).getFirst();
      long waitMs = first.readMs().values().stream().reduce(0L, Math::max) - Epochs.closeMs(epoch);
      DeviceSet lacked = healthy.minus(first.contributors());
      if (waitMs > Epochs.DEADLINE_MS || !lacked.isEmpty()) {
        faults.add("read after %d ms, without [%s]".formatted(waitMs, lacked));
      }
    }
    return faults.stream().limit(1).toList();
  }

  private static SimulatedCluster started(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedCluster cluster = start(random);
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    cluster.timeline.runUntil(Epochs.startMs(EPOCH));
    return cluster;
  }

  private static SimulatedCluster start(SplittableRandom random) {
    SimulatedCluster cluster =
        new SimulatedCluster(Scenario.SITES, new Timeline(null), random.split());
    cluster.coordinators.forEach(each -> each.largeEpochBytes = 1);
    for (Host from : cluster.coordinatorHosts()) {
      for (Host to : cluster.coordinatorHosts()) {
        cluster.network.way(from, to).delayMs = cluster.siteOf(from).contains(to) ? 0 : ONE_WAY_MS;
      }
    }
    return cluster;
  }
}
