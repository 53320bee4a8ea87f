package org.highwater.lab.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Observations.Revision;
import org.highwater.lab.simulation.cluster.Operator;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.cluster.SimulatedCluster;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.NetworkPath;
import org.highwater.lab.simulation.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three sites are 90 ms apart. The leader's is lost 50 ms before a close, and returns 50 ms before
 * a later one.
 */
@Tag("slow")
class SiteOutagesTest {
  private static final long LOST = Epochs.at(Timeline.START_MS) + 6;
  private static final int BEFORE_CLOSE_MS = 50;
  private static final int ONE_WAY_MS = 45;
  private static final int LONGEST_WAIT_MS = 1_500;
  private static final int EPOCHS_AFTER = 8;
  private static final long FIVE_COORDINATORS = 7;

  private final Timeline timeline = new Timeline(null);
  private SimulatedCluster cluster;
  private List<Host> site;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 7})
  void aSiteThatIsCutOffFor25SecondsDelaysLittleAndIsWhollyInRevisions(long seed) {
    start(seed);
    cutOffUntil(LOST + 5);
    timeline.runUntil(Epochs.closeMs(LOST + 5 + EPOCHS_AFTER) + Epochs.DEADLINE_MS);

    assertPromptAnswersOf(switchesElsewhere(), LOST + 5);
    assertWholeInTheEnd(LOST + 5);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 7})
  void aSiteThatIsCutOffForFiveMinutesIsWhollyInRevisions(long seed) {
    start(seed);
    cutOffUntil(LOST + 60);
    timeline.runUntil(Epochs.closeMs(LOST + 60 + EPOCHS_AFTER) + Epochs.DEADLINE_MS);

    assertPromptAnswersOf(switchesElsewhere(), LOST + 60);
    assertWholeInTheEnd(LOST + 60);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 7})
  void switchesWhoseSitesCoordinatorsLosePowerReportElsewhereAndReturnWithoutMissingAnEpoch(
      long seed) {
    start(seed);
    List<Host> down = site.stream().filter(cluster.coordinatorHosts()::contains).toList();
    down.forEach(host -> cluster.network.crash(host, true));
    timeline.runUntil(Epochs.closeMs(LOST + 5) - BEFORE_CLOSE_MS);
    down.forEach(Host::start);
    timeline.runUntil(Epochs.closeMs(LOST + 5 + EPOCHS_AFTER) + Epochs.DEADLINE_MS);

    assertPromptAnswersOf(cluster.enrolled(), LOST + 5);
    for (Host device : cluster.switches) {
      assertThat(cluster.coordinators)
          .filteredOn(each -> each.isHomeOf(device.identity().switchId()))
          .singleElement()
          .matches(home -> cluster.siteOf(home.host).contains(device), "is in the switch's site");
    }
  }

  /** Only its own coordinators hold what its switches have sent of the open epoch. */
  @ParameterizedTest
  @ValueSource(longs = {1, 7})
  void aSiteThatReturnsIsInTheViewByTheNextClose(long seed) {
    start(seed);
    cutOffUntil(LOST + 2);
    timeline.runUntil(Epochs.closeMs(LOST + 3));

    assertThat(cluster.seen.metrics)
        .extracting(each -> (int) each.get("highwater.view.members").gauge().value())
        .containsOnly(cluster.coordinators.size());
  }

  @Test
  void aSiteWithMoreCoordinatorsThanMayFailIsLostAsQuicklyAsAnyOther() {
    start(Scenario.MANY_SITES, 1);
    long sentBytes = cluster.seen.uplinks.coordinatorsSentBytes();
    cutOffUntil(LOST + 2);
    long bytesAnEpoch = (cluster.seen.uplinks.coordinatorsSentBytes() - sentBytes) / 2;
    timeline.runUntil(Epochs.closeMs(LOST + 2 + EPOCHS_AFTER) + Epochs.DEADLINE_MS);

    assertPromptAnswersOf(switchesElsewhere(), LOST + 2);
    assertWholeInTheEnd(LOST + 2);
    // Relaying every statement took 43 MB.
    assertThat(bytesAnEpoch).isLessThan(12_000_000);
  }

  /** The first cut leaves some switches without their only standby outside their own site. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reportsThatAwaitOneSitesReturnOutliveTheNextSitesLoss(int turn) {
    start(FIVE_COORDINATORS);
    assertThat(cluster.coordinators).hasSize(5);
    cutOffUntil(LOST + 2);
    int first = cluster.coordinatorHosts().indexOf(site.getFirst());
    site = cluster.siteOf(cluster.coordinatorHosts().get(first + turn));
    forWaysOutOf(site, way -> way.cuts++);
    timeline.runUntil(Epochs.closeMs(LOST + 12));

    assertWholeInTheEnd(LOST + 1);
  }

  private void start(long seed) {
    start(Scenario.SITES, seed);
  }

  private void start(Scenario scenario, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster = new SimulatedCluster(scenario, timeline, random.split());
    for (Host coordinator : cluster.coordinatorHosts()) {
      forWaysOutOf(
          cluster.siteOf(coordinator),
          way -> {
            way.distanceMs = ONE_WAY_MS;
            way.delayMs = ONE_WAY_MS;
          });
    }
    new Operator(cluster, random.split()).workUntil(Timeline.START_MS);
    timeline.runUntil(Epochs.closeMs(LOST) - BEFORE_CLOSE_MS);
    site = cluster.siteOf(requireNonNull(cluster.consensus.leader()));
  }

  private void cutOffUntil(long backEpoch) {
    forWaysOutOf(site, way -> way.cuts++);
    timeline.runUntil(Epochs.closeMs(backEpoch) - BEFORE_CLOSE_MS);
    forWaysOutOf(site, way -> way.cuts--);
  }

  /** And for the ways back in. */
  private void forWaysOutOf(List<Host> inside, Consumer<NetworkPath> action) {
    Stream.concat(cluster.coordinatorHosts().stream(), cluster.switches.stream())
        .filter(host -> !inside.contains(host))
        .forEach(
            other -> {
              inside.forEach(host -> action.accept(cluster.network.way(host, other)));
              inside.forEach(host -> action.accept(cluster.network.way(other, host)));
            });
  }

  private DeviceSet switchesElsewhere() {
    BitSet ids = new BitSet();
    cluster.switches.forEach(host -> ids.set(host.identity().switchId(), !site.contains(host)));
    return DeviceSet.copyOf(ids);
  }

  /** From the epoch after its return, the site's own switches and coordinators count too. */
  private void assertPromptAnswersOf(DeviceSet reachable, long backEpoch) {
    SoftAssertions softly = new SoftAssertions();
    for (long epoch = LOST; epoch <= backEpoch + EPOCHS_AFTER; epoch++) {
      boolean isBack = epoch > backEpoch;
      for (long query : cluster.seen.queries.keySet()) {
        Revision first = cluster.seen.revisions(query, epoch).getFirst();
        softly
            .assertThat((isBack ? cluster.enrolled() : reachable).minus(first.contributors()))
            .as("switches missing %d epochs after the loss", epoch - LOST)
            .isEqualTo(DeviceSet.EMPTY);
        for (Host host : cluster.coordinatorHosts()) {
          if (isBack || !site.contains(host)) {
            softly
                .assertThat(
                    first.readMs().getOrDefault(host, Long.MAX_VALUE) - Epochs.closeMs(epoch))
                .as("the wait %d epochs after the loss", epoch - LOST)
                .isLessThanOrEqualTo(LONGEST_WAIT_MS);
          }
        }
      }
    }
    softly.assertAll();
  }

  private void assertWholeInTheEnd(long backEpoch) {
    assertThat(cluster.seen.queries).isNotEmpty();
    for (long epoch = LOST; epoch <= backEpoch; epoch++) {
      for (long query : cluster.seen.queries.keySet()) {
        Answer last = cluster.seen.revisions(query, epoch).getLast().answer();
        assertThat(last.contributors())
            .as("%d epochs after the loss", epoch - LOST)
            .isEqualTo(cluster.enrolled());
        assertThat(String.valueOf(last.reason())).doesNotContain("no longer held");
      }
    }
  }
}
