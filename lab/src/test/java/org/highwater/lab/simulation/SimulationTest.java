package org.highwater.lab.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SimulationTest {
  private static final int THREADS = Math.min(12, Runtime.getRuntime().availableProcessors());
  private static final int SEEDS = 1_000;
  private static final int SEEDS_PER_CORE = 125;
  private static final List<FaultKind> KINDS = FaultKind.of(Scenario.STANDARD);

  @Test
  @Tag("slow")
  @Tag("sweep")
  void everyPromiseHoldsThroughSeededFaults() {
    int cores = Runtime.getRuntime().availableProcessors();
    boolean ci = Boolean.parseBoolean(System.getenv("CI"));
    int seeds = ci ? SEEDS : Math.min(SEEDS, SEEDS_PER_CORE * cores);

    Sweep sweep = Sweep.run(1, seeds, Scenario.STANDARD, KINDS, THREADS, failure -> {});

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.faults()).containsOnlyKeys(KINDS);
    assertThat(
            List.of(
                Promise.EVERY_EPOCH,
                Promise.LIFETIME,
                Promise.VERSION,
                Promise.DEADLINE,
                Promise.FINAL,
                Promise.REVISIONS,
                Promise.CONTRIBUTORS,
                Promise.NOT_LOST,
                Promise.LATE_REPORTS,
                Promise.NEW_QUERY,
                Promise.BOUND,
                Promise.FORM,
                Promise.EXACT_TOTAL,
                Promise.ENVELOPE,
                Promise.BUDGETS,
                Promise.UNDAMAGED))
        .allSatisfy(
            promise ->
                assertThat(sweep.checks().get(promise)).as("%s", promise).isGreaterThan(seeds));
  }

  @Test
  @Tag("slow")
  void totalsAndRanksKeepEveryPromiseThroughSeededFaults() {
    assertThat(
            Sweep.run(1, 10, Scenario.TOTALS_AND_RANKS, KINDS, THREADS, failure -> {}).failures())
        .isEmpty();
  }

  @Test
  @Tag("slow")
  void windowsKeepEveryPromiseThroughSeededFaults() {
    assertThat(Sweep.run(1, 30, Scenario.WINDOWS, KINDS, THREADS, failure -> {}).failures())
        .isEmpty();
  }

  @Test
  @Tag("slow")
  void editsListsAndRevocationsLoseNoReportThroughSeededFaults() {
    assertThat(Sweep.run(1, 60, Scenario.CHANGES, KINDS, THREADS, failure -> {}).failures())
        .isEmpty();
  }

  /** Each of the further seeds once left a healthy switch out, or degraded a revision. */
  @Test
  @Tag("slow")
  void everyPromiseHoldsAcrossSitesThroughSeededFaults() {
    List<Simulation.Result> runs =
        LongStream.concat(
                LongStream.rangeClosed(1, 40), LongStream.of(129, 205, 214, 371, 540, 679))
            .parallel()
            .mapToObj(
                seed -> Simulation.run(seed, Scenario.SITES, FaultKind.of(Scenario.SITES), null))
            .toList();

    assertThat(runs)
        .flatMap(Simulation.Result::faults)
        .map(Fault::kind)
        .contains(FaultKind.CUT_SITE, FaultKind.CUT_SITES_ONE_WAY);
    assertThat(runs).flatMap(Simulation.Result::violations).isEmpty();
  }

  @Test
  @Tag("slow")
  void thePromisesHoldAcrossSitesThatAreUpTo300MsApart() {
    assertThat(LongStream.rangeClosed(1, 40).parallel().boxed())
        .flatMap(seed -> acrossFarSites(seed).violations())
        .isEmpty();
  }

  @Test
  @Tag("slow")
  @ExpectedToFail(
      value = "K-16: over long round trips no second merge fits after the cutoff",
      withExceptions = AssertionError.class)
  void aLeaderThatIsLostJustAfterTheCutoffCostsNoContributorAcrossFarSites() {
    for (long seed = 21; seed <= 30; seed++) {
      for (int lostMs = 1_300; lostMs <= 2_100; lostMs += 200) {
        assertThat(lackedWithTheLeaderLostAt(lostMs, seed)).isEqualTo(DeviceSet.EMPTY);
      }
    }
  }

  /** The healthy switches that a first answer lacks. One that has just died forces the cutoff. */
  private static DeviceSet lackedWithTheLeaderLostAt(int sinceCloseMs, long seed) {
    long epoch = Epochs.at(Timeline.START_MS) + 2;
    SplittableRandom random = new SplittableRandom(seed);
    Timeline timeline = new Timeline(null);
    var cluster = new SimulatedCluster(Scenario.FAR_SITES, timeline, random.split());
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(epoch) - 50);
    cluster.network.crash(cluster.switches.getFirst(), true);
    timeline.runUntil(Epochs.closeMs(epoch) + sinceCloseMs);
    Host leader = requireNonNull(cluster.consensus.leader());
    for (Host peer : cluster.coordinatorHosts().stream().filter(each -> each != leader).toList()) {
      cluster.network.way(leader, peer).cuts++;
      cluster.network.way(peer, leader).cuts++;
    }
    timeline.runUntil(Epochs.closeMs(epoch + 2));
    DeviceSet healthy = cluster.enrolled().minus(DeviceSet.parse("0"));
    return cluster.seen.queries.keySet().stream()
        .map(query -> healthy.minus(cluster.seen.revisions(query, epoch).getFirst().contributors()))
        .reduce(DeviceSet.EMPTY, DeviceSet::plus);
  }

  @Test
  void aBusySwitchWhoseHomeAndStandbysAreCutApartAtACloseIsInRevisionZero() {
    List<FaultKind> kinds = FaultKind.of(Scenario.SITES);

    assertThat(Simulation.run(5059, Scenario.SITES, kinds, null).violations()).isEmpty();
  }

  private static Simulation.Result acrossFarSites(long seed) {
    return Simulation.run(seed, Scenario.FAR_SITES, FaultKind.of(Scenario.FAR_SITES), null);
  }

  @Test
  void aSwitchThatGetsItsFirstPlanLateWaitsForItsLists() {
    assertThat(Simulation.run(81, Scenario.WINDOWS, KINDS, null).violations()).isEmpty();
  }

  /** A plan is lost only when an outage's edges fall just so, which a general sweep seldom hits. */
  @Test
  @Tag("slow")
  void newQueriesReachTheSwitchesAroundOutages() {

    List<FaultKind> outages = List.of(FaultKind.KILL_ALL_COORDINATORS, FaultKind.NO_MAJORITY);

    assertThat(Sweep.run(1, 50, Scenario.STANDARD, outages, THREADS, failure -> {}).failures())
        .isEmpty();
  }

  /** The fault campaign's failures of contributors: a storm, a full uplink and a failover. */
  @Test
  @Tag("slow")
  void switchesWithFullUplinksStayInRevisionZeroThroughAFailover() {
    List<FaultKind> failovers =
        List.of(
            FaultKind.CUT_FROM_PEERS,
            FaultKind.FLAP,
            FaultKind.LOSSY_COORDINATOR,
            FaultKind.KILL_COORDINATOR);
    assertThat(
            Sweep.run(1, 24, Scenario.FULL_UPLINKS, failovers, THREADS, failure -> {}).failures())
        .isEmpty();
  }

  @Test
  @Tag("slow")
  void aTenfoldStormCostsOnlyAccuracy() {
    Scenario storm = Scenario.TENFOLD_STORM;
    assertThat(Sweep.run(1, 8, storm, FaultKind.of(storm), THREADS, failure -> {}).failures())
        .isEmpty();
  }

  @Test
  @Tag("slow")
  void failuresOnFullLinksCostOnlyContributors() {
    List<String> violations = new ArrayList<>(violationsOnFullLinks(1, 15));
    violations.addAll(violationsOnFullLinks(49, 64));

    assertThat(violations).allMatch(SimulationTest::isOfContributors);
  }

  @Test
  @Tag("slow")
  @ExpectedToFail(
      value = "K-17: on full links, a revision waits for the reports that a cut has hidden",
      withExceptions = AssertionError.class)
  void aCutAfterAnOutageOnFullLinksCostsOnlyContributors() {
    assertThat(violationsOnFullLinks(16, 16)).allMatch(SimulationTest::isOfContributors);
  }

  @Test
  @Tag("slow")
  void aCutAfterAnOutageOnFullLinksBreaksNoOtherPromise() {
    assertThat(violationsOnFullLinks(16, 16))
        .allMatch(each -> isOfContributors(each) || each.startsWith(Promise.LATE_REPORTS.name()));
  }

  @Test
  @Tag("slow")
  void aSeedReplaysExactly() {
    for (long seed = 1; seed <= 5; seed++) {
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      long hash = Simulation.run(seed, Scenario.STANDARD, KINDS, first::add).traceHash();

      assertThat(Simulation.run(seed, Scenario.STANDARD, KINDS, second::add).traceHash())
          .isEqualTo(hash);
      assertThat(second).isNotEmpty().isEqualTo(first);
      assertThat(Simulation.run(seed, Scenario.STANDARD, KINDS, null).traceHash())
          .as("untold")
          .isEqualTo(hash);
      assertThat(Simulation.run(-seed, Scenario.STANDARD, KINDS, null).traceHash())
          .as("another seed")
          .isNotEqualTo(hash);
    }
  }

  private static List<String> violationsOnFullLinks(long firstSeed, long lastSeed) {
    Scenario full = Scenario.FULL_LINKS;
    return LongStream.rangeClosed(firstSeed, lastSeed)
        .parallel()
        .mapToObj(seed -> Simulation.run(seed, full, FaultKind.of(full), null))
        .flatMap(result -> result.violations().stream())
        .toList();
  }

  /** That is promised, and {@link KnownGapsTest} has a marked test that asks for it. */
  private static boolean isOfContributors(String violation) {
    return violation.startsWith(Promise.CONTRIBUTORS.name());
  }
}
