package org.highwater.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.alert.ModelRoutes.MORTAL;
import static org.highwater.coordinator.alert.ModelRoutes.ROUTER;
import static org.highwater.coordinator.alert.ModelRoutes.prefix;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.highwater.coordinator.alert.ModelRoutes.Announcement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Prefix;
import org.highwater.state.message.AlertRule;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each way in which a host's flood could drop its /24, beside a real carpet on the next /24. */
class WideRoutesTest {
  private static final String VICTIM = "203.0.113.9";
  private static final String BLOCK = "203.0.113.0/24";
  private static final String CARPET = "203.0.112.0/24";
  private static final int LONG = 180;
  private static final int EVER = 1_000;

  private ModelRoutes model;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    model = new ModelRoutes(directory, 1);
  }

  @AfterEach
  void stop() throws IOException {
    model.close();
  }

  /** Hosts at 10 Gbit/s, and /24s at 20. Returns the rule for /24s. */
  private AlertRule addPlainRules(int windowEpochs, int hostsFor) {
    model.rule(model.query("dst_ip", 10, windowEpochs), hostsFor, LONG);
    return model.rule(model.query("dst_ip/24", 20, windowEpochs), 1, LONG);
  }

  private List<Announcement> wideRoutes() {
    return model.announcements.stream().filter(one -> one.prefix().length() < 32).toList();
  }

  private void assertOnlyTheCarpetIsDropped(int byEpoch, int throughEpoch) {
    model.runThrough(throughEpoch);
    assertThat(wideRoutes()).extracting(Announcement::prefix).containsOnly(prefix(CARPET));
    assertThat(wideRoutes().getFirst().epoch()).isLessThanOrEqualTo(byEpoch);
  }

  @Test
  void aCarpetIsDroppedWithItsFirstAnswerAndAHostsPrefixSaysWhyItIsNot() {
    AlertRule blocks = addPlainRules(1, 1);
    model.flood(VICTIM, 80, 0, 2, EVER);
    model.flood(CARPET, 80, 0, 2, EVER);
    assertOnlyTheCarpetIsDropped(2, 5);
    assertThat(model.routes()).contains(prefix(VICTIM));
    assertThat(model.reasonFor(blocks, BLOCK)).contains("without its hosts");
  }

  @Test
  void aHostsFloodThatBeginsInAnOutageDropsNoPrefix() {
    addPlainRules(1, 1);
    model.isOutage = epoch -> epoch >= 1 && epoch < 6;
    model.flood(VICTIM, 80, 0, 1, EVER);
    model.flood(CARPET, 80, 0, 1, EVER);
    assertOnlyTheCarpetIsDropped(6, 10);
  }

  @Test
  void aFloodTooShortForTheHostsRuleDropsNoPrefixWhileItsWindowHoldsIt() {
    model.rule(model.query("dst_ip", 10, 1), 3, LONG);
    addPlainRules(12, 30);
    model.flood(VICTIM, 160, 0, 0, 2);
    model.flood(CARPET, 80, 0, 0, EVER);
    assertOnlyTheCarpetIsDropped(11, 16);
  }

  @ParameterizedTest
  @CsvSource({"'dst_ip, src_port', 1", "dst_ip WHERE proto = udp, 1", "dst_ip, 3", "dst_ip/28, 1"})
  void aQueryThatDoesNotBoundTheSameTrafficOfHostsIsNoEvidence(String selection, int window) {
    model.query(selection, 10, window);
    AlertRule blocks = model.rule(model.query("dst_ip/24", 20, 1), 1, LONG);
    model.flood(CARPET, 80, 0, 0, EVER);
    model.runThrough(5);
    assertThat(wideRoutes()).isEmpty();
    assertThat(model.reasonFor(blocks, CARPET)).contains("no query for single addresses");
  }

  /** So it does not matter whether the host's own route is refused, or has no rule. */
  @Test
  void aQueryForHostsIsEvidenceWithoutARule() {
    model.query("dst_ip", 10, 1);
    model.rule(model.query("dst_ip/24, src_port", 20, 1), 1, LONG);
    model.flood(VICTIM, 80, 0, 0, EVER);
    model.flood(CARPET, 80, 0, 0, EVER);
    assertOnlyTheCarpetIsDropped(0, 3);
  }

  @Test
  void aHostThatItsRuleHasNoRoomForDropsNoPrefix() {
    addPlainRules(1, 1);
    model.flood("192.0.2.0/26", 64 * 12, 0, 0, 1);
    model.flood("192.0.2.64/26", 64 * 12, 0, 1, 2);
    model.flood(VICTIM, 80, 0, 3, EVER);
    model.flood(CARPET, 80, 0, 3, EVER);
    assertOnlyTheCarpetIsDropped(3, 6);
    assertThat(model.routes()).doesNotContain(prefix(VICTIM));
  }

  /** Without the router, its four hosts are unlisted, and would pass as a carpet. */
  @Test
  void aPrefixIsJudgedOnlyOnceItsAnswerHasTheLateRouter() {
    addPlainRules(1, 1);
    model.routerDelayEpochs = 4;
    model.flood("203.0.113.8/30", 4 * 9, 0, 5, EVER);
    model.flood("203.0.113.8/30", 4 * 60, ROUTER, 5, EVER);
    model.flood(CARPET, 80, ROUTER, 5, EVER);
    assertOnlyTheCarpetIsDropped(9, 12);
  }

  @Test
  void aFloodThatEndedInAnOutageDropsNoPrefixThoughItsWindowStillHoldsIt() {
    addPlainRules(12, 1);
    model.isOutage = epoch -> epoch >= 1 && epoch < 14;
    model.flood(VICTIM, 90, 0, 1, 5);
    model.flood(CARPET, 80, 0, 1, EVER);
    assertOnlyTheCarpetIsDropped(14, 20);
  }

  @Test
  void restartsBetweenTwoFloodsOnAHostInsideARangesPrefixDropNoPrefix() {
    model.rule(model.query("dst_ip", 10, 1), 2, 1);
    model.rule(model.query("dst_ip/16..24", 20, 1), 1, LONG);
    model.isMitigateDown = epoch -> epoch == 5;
    model.changesLeader = epoch -> epoch == 6;
    model.flood("203.0.0.0/16", 27, 0, 0, EVER);
    model.flood(VICTIM, 60, 0, 2, 4);
    model.flood(VICTIM, 60, 0, 8, 9);
    model.flood(CARPET, 80, 0, 8, EVER);
    assertOnlyTheCarpetIsDropped(8, 13);
  }

  @ParameterizedTest
  @ValueSource(doubles = {9.6, 9.9, 10.1})
  void aHostWithinEpsilonOfItsThresholdDropsNoPrefix(double gbps) {
    model.rule(model.query("dst_ip", 10, 1), 1, LONG);
    model.rule(model.query("dst_ip/24", 10, 1), 1, LONG);
    model.flood(VICTIM, gbps, 0, 0, EVER);
    model.flood("203.0.113.20", 0.5, 0, 0, EVER);
    model.flood(CARPET, 40, 0, 0, EVER);
    assertOnlyTheCarpetIsDropped(0, 12);
  }

  @Test
  void aHostsFloodDoesNotCompleteTheWaitThatASpreadBurstBegan() {
    model.query("dst_ip", 10, 1);
    model.rule(model.query("dst_ip/24", 20, 1), 4, LONG);
    model.flood(BLOCK, 80, 0, 0, 3);
    model.flood(VICTIM, 80, 0, 3, EVER);
    model.flood(CARPET, 80, 0, 0, EVER);
    assertOnlyTheCarpetIsDropped(3, 10);
  }

  /** At 80 each quarter is at the threshold, and two that are listed alone may not be enough. */
  @ParameterizedTest
  @CsvSource({"50, 1, 0", "60, 1, 0", "80, 1, 2", "110, 3, 2", "160, 1, 0", "320, 3, 2"})
  void aRangeDropsACarpetButNotTheNeighboursOfAHostJustUnderItsThreshold(
      int gbps, int forEpochs, int firstRouteBy) {
    model.rule(model.query("dst_ip/16..32", 20, 1), forEpochs, LONG);
    model.flood(VICTIM, 18.5, 0, 0, EVER);
    model.flood("203.0.113.20", 3, 0, 0, EVER);
    model.flood(CARPET, gbps, 0, 0, EVER);
    model.runThrough(firstRouteBy);
    assertThat(model.routes()).isNotEmpty();
    model.runThrough(12);
    assertThat(wideRoutes()).allMatch(one -> prefix(CARPET).covers(one.prefix()));
    for (int host = 0; host < 256; host += 4) {
      Prefix address = prefix("203.0.112." + host);
      assertThat(model.routes()).anyMatch(route -> route.covers(address));
    }
  }

  @Test
  void aRangesHostIsNotDroppedOnTheRunOfAPrefixAroundIt() {
    model.rule(model.query("dst_ip/16..32", 20, 1), 3, LONG);
    model.routerDelayEpochs = 6;
    model.flood("203.0.0.0/16", 27, 0, 0, EVER);
    model.flood(VICTIM, 80, 0, 5, 6);
    model.flood("203.0.113.77", 80, 0, 8, EVER);
    model.runThrough(10);
    assertThat(model.routes()).containsExactly(prefix("203.0.113.77"));
  }

  @Test
  void aCarpetThatItsOwnRouteDropsDoesNotDropThePrefixAroundIt() {
    addPlainRules(1, 1);
    model.rule(model.query("dst_ip/16", 40, 1), 1, LONG);
    model.flood(VICTIM, 80, 0, 0, EVER);
    model.flood(CARPET, 80, 0, 0, EVER);
    model.flood("203.0.0.0/16", 80, 0, 4, EVER);
    assertOnlyTheCarpetIsDropped(0, 3);
    model.runThrough(4);
    assertThat(model.routes()).contains(prefix("203.0.0.0/16"));
  }

  /** The last /24s have no query for hosts, as while {@code query apply} replaces all three. */
  @ParameterizedTest
  @CsvSource({
    "dst_ip/24, 1, 3, true",
    "dst_ip/24, 1, 12, true",
    "dst_ip/24, 3, 12, true",
    "dst_ip/24, 12, 1, true",
    "'dst_ip/24, src_port', 1, 1, true",
    "dst_ip/24 WHERE proto = udp, 1, 1, false",
    "dst_ip/24, 1, 3, false"
  })
  void aCarpetOnOneBlockSparesItsNetworkThoughTheirRulesCountDifferently(
      String blocks, int blockWindow, int networkWindow, boolean blocksHaveHosts) {
    if (blocksHaveHosts) {
      model.query("dst_ip", 10, blockWindow);
    }
    model.query("dst_ip", 10, networkWindow);
    model.rule(model.query(blocks, 20, blockWindow), 1, LONG);
    model.rule(model.query("dst_ip/16", 40, networkWindow), 1, LONG);
    model.routerDelayEpochs = 2;
    model.flood(CARPET, 160, ROUTER, 13, 20);
    model.flood("198.18.0.0/16", 160, 0, 13, EVER);
    model.runThrough(13 + model.routerDelayEpochs + Math.max(blockWindow, networkWindow) - 1);
    assertThat(model.routes()).contains(prefix("198.18.0.0/16"));
    model.runThrough(36);
    assertThat(model.routes()).doesNotContain(prefix("203.0.0.0/16"));
    assertThat(model.routes().contains(prefix(CARPET))).isEqualTo(blocksHaveHosts);
  }

  @Test
  void aBriefCarpetOnAHostsBlockDoesNotHideTheHostFromALongerWindow() {
    addPlainRules(1, 1);
    model.query("dst_ip", 10, 12);
    model.rule(model.query("dst_ip/16", 40, 12), 1, LONG);
    model.flood(VICTIM, 200, 0, 0, EVER);
    model.flood(BLOCK, 60, 0, 5, 6);
    model.runThrough(20);
    assertThat(model.routes()).containsExactlyInAnyOrder(prefix(VICTIM), prefix(BLOCK));
  }

  /** {@code query apply} cancels the queries that it replaces one by one. */
  @Test
  void cancellingTheBlocksQueryDoesNotTurnItsPastCarpetIntoEvidenceForTheNetwork() {
    PlannedQuery hosts = model.query("dst_ip", 10, 1);
    PlannedQuery blocks = model.query("dst_ip/24", 20, 1);
    model.rule(blocks, 1, LONG);
    model.rule(model.query("dst_ip/16", 40, 1), 1, LONG);
    model.flood(CARPET, 160, 0, 0, EVER);
    model.runThrough(2);
    model.cancel(hosts);
    model.runThrough(5);
    model.cancel(blocks);
    assertOnlyTheCarpetIsDropped(0, 20);
  }

  /** The second block's carpet is the one that no bound on a single block would explain. */
  @ParameterizedTest
  @CsvSource({"1, 4, false", "1, 1000, false", "12, 4, false", "1, 1000, true", "12, 4, true"})
  void aNetworkIsNotDroppedBecauseTheRuleForItsBlocksWentAway(
      int window, int endOfCarpets, boolean cancels) {
    model.query("dst_ip", 10, window);
    PlannedQuery blocks = model.query("dst_ip/24", 20, window);
    AlertRule rule = model.rule(blocks, 1, LONG);
    model.rule(model.query("dst_ip/16", 40, window), 1, LONG);
    model.flood(CARPET, 200, 0, 0, endOfCarpets);
    model.flood(BLOCK, 200, 0, 0, endOfCarpets);
    model.flood("198.18.0.0/16", 160, 0, 10, EVER);
    model.runThrough(6);
    assertThat(model.routes()).containsExactlyInAnyOrder(prefix(CARPET), prefix(BLOCK));
    if (cancels) {
      model.cancel(blocks);
    } else {
      model.remove(rule);
    }
    model.runThrough(10 + window - 1);
    assertThat(model.routes()).contains(prefix("198.18.0.0/16"));
    model.runThrough(30);
    assertThat(wideRoutes()).noneMatch(one -> one.prefix().equals(prefix("203.0.0.0/16")));
  }

  @Test
  void aCarpetOnANetworkIsDroppedThoughItsBlocksQueryWasCancelledInAnEarlierOne() {
    model.query("dst_ip", 10, 1);
    PlannedQuery blocks = model.query("dst_ip/24", 20, 1);
    model.rule(blocks, 1, LONG);
    model.rule(model.query("dst_ip/16", 40, 1), 1, LONG);
    model.flood(CARPET, 200, 0, 0, 8);
    model.flood("203.0.0.0/16", 80, 0, 10, EVER);
    model.runThrough(2);
    model.cancel(blocks);
    assertOnlyTheCarpetIsDropped(0, 9);
    model.runThrough(10);
    assertThat(model.routes()).contains(prefix("203.0.0.0/16"));
  }

  @Test
  void aRemovedRuleCountsForANetworkThatWasListedButNotYetFiring() {
    model.query("dst_ip", 10, 1);
    AlertRule blocks = model.rule(model.query("dst_ip/24", 20, 1), 1, LONG);
    model.rule(model.query("dst_ip/16", 40, 1), 6, LONG);
    model.changesLeader = epoch -> epoch == 4;
    model.flood(CARPET, 200, 0, 0, EVER);
    model.runThrough(3);
    model.remove(blocks);
    assertOnlyTheCarpetIsDropped(0, 12);
  }

  @Test
  void aRemovedRuleDoesNotCountForANetworkThatIsListedLater() {
    model.query("dst_ip", 10, 1);
    AlertRule blocks = model.rule(model.query("dst_ip/24", 20, 1), 1, LONG);
    model.rule(model.query("dst_ip/16", 40, 1), 1, LONG);
    model.flood(CARPET, 200, 0, 0, EVER);
    model.flood("198.18.0.0/21", 480, 0, 6, EVER);
    model.runThrough(3);
    model.remove(blocks);
    model.runThrough(6);
    assertThat(model.routes()).containsExactly(prefix("198.18.0.0/16"));
    model.runThrough(12);
    assertThat(model.routes()).containsExactly(prefix("198.18.0.0/16"));
  }

  @ParameterizedTest
  @CsvSource({
    "proto = udp, proto = tcp, 8",
    "src_port = 53, src_port = 123, 8",
    "src_ip IN 192.0.2.0/25, src_ip IN 192.0.2.128/25, 8",
    "src_ip IN 192.0.2.0/25, src_ip IN 192.0.2.0/24, 13",
    "proto = udp, src_port = 53, 13"
  })
  void aNetworkWaitsOnlyForTheWindowOfARuleThatCanCountItsTraffic(
      String networks, String blocks, int droppedIn) {
    model.query("dst_ip WHERE " + networks, 10, 1);
    model.rule(model.query("dst_ip/16 WHERE " + networks, 40, 1), 1, LONG);
    model.rule(model.query("dst_ip/24 WHERE " + blocks, 20, 6), 1, LONG);
    model.flood("198.18.0.0/16", 160, 0, 8, EVER);
    model.runThrough(14);
    assertThat(wideRoutes()).extracting(Announcement::epoch).containsExactly(droppedIn);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aCancelledQuerysLastAnswerGivesWayToTheAnswersOfItsSuccessor(int networkWindow) {
    model.query("dst_ip", 10, 1);
    model.query("dst_ip", 11, networkWindow);
    PlannedQuery blocks = model.query("dst_ip/24", 20, 1);
    model.rule(blocks, 1, LONG);
    model.rule(model.query("dst_ip/24", 25, 1), 1, LONG);
    model.rule(model.query("dst_ip/16", 40, networkWindow), 1, LONG);
    model.flood(CARPET, 200, 0, 0, 12);
    model.flood("203.0.0.0/16", 200, 0, 12, EVER);
    model.runThrough(4);
    model.cancel(blocks);
    assertOnlyTheCarpetIsDropped(0, 11);
    model.runThrough(12 + networkWindow - 1);
    assertThat(model.routes()).contains(prefix("203.0.0.0/16"));
  }

  @Test
  void aNetworksNewRuleWaitsForTheFirstAnswerOfANewQueryForItsBlocks() {
    model.query("dst_ip", 10, 1);
    PlannedQuery networks = model.query("dst_ip/16", 40, 1);
    model.flood(CARPET, 120, 0, 0, EVER);
    model.flood("198.18.0.0/16", 160, 0, 0, EVER);
    model.runThrough(3);
    PlannedQuery blocks = model.query("dst_ip/24", 20, 1);
    model.rule(blocks, 1, LONG);
    model.rule(networks, 1, LONG);
    int first = (int) (blocks.firstEpoch() - networks.firstEpoch());
    assertThat(first).isGreaterThan(4);
    model.runThrough(first);
    assertThat(wideRoutes())
        .extracting(Announcement::prefix)
        .containsExactlyInAnyOrder(prefix(CARPET), prefix("198.18.0.0/16"));
  }

  @Test
  @ExpectedToFail(
      value = "Q-5804: only the present version of the query for blocks explains a flood",
      withExceptions = AssertionError.class)
  void aNetworkIsNotDroppedBecauseItsFloodedBlockLeftTheFilterOfTheQueryForBlocks() {
    model.query("dst_ip", 10, 1);
    PlannedQuery blocks = model.query("dst_ip/24", 20, 1);
    PlannedQuery others = model.query("dst_ip/24 WHERE dst_ip NOT IN " + CARPET, 20, 1);
    model.rule(blocks, 1, LONG);
    model.rule(model.query("dst_ip/16", 40, 1), 1, LONG);
    model.flood(CARPET, 200, 0, 0, EVER);
    model.runThrough(3);
    model.moveFilter(others, blocks);
    assertOnlyTheCarpetIsDropped(0, 12);
  }

  @Test
  @ExpectedToFail(
      value = "Q-5808: a last answer that is no longer kept counts as no flood",
      withExceptions = AssertionError.class)
  void aNetworkIsNotDroppedWhenTheCancelledQueryForItsBlocksPassesItsRetention() {
    model.retentionMs = 60_000;
    model.revisableEpochs = 2;
    model.query("dst_ip", 10, 1);
    PlannedQuery blocks = model.query("dst_ip/24", 20, 1);
    model.rule(blocks, 1, LONG);
    model.rule(model.query("dst_ip/16", 40, 1), 1, LONG);
    model.flood(CARPET, 200, 0, 0, EVER);
    model.runThrough(3);
    model.cancel(blocks);
    assertOnlyTheCarpetIsDropped(0, 40);
  }

  /** The block's flood is below its threshold, or listed and too small for a route of its own. */
  @ParameterizedTest
  @CsvSource({"200, 120, 0", "20, 28, 30"})
  void aCarpetOnOneBlockSparesItsNetworkThoughTheBlockGetsNoRoute(
      int threshold, int gbps, int restGbps) {
    model.query("dst_ip", 10, 1);
    model.rule(model.query("dst_ip/24", threshold, 1), 1, LONG);
    model.rule(model.query("dst_ip/16", 40, 1), 1, LONG);
    model.flood(BLOCK, gbps, 0, 0, EVER);
    model.flood("203.0.0.0/16", restGbps, 0, 0, EVER);
    model.flood("198.18.0.0/16", 60 + 1.1 * threshold, 0, 0, EVER);
    model.runThrough(0);
    assertThat(model.routes()).containsExactly(prefix("198.18.0.0/16"));
    model.runThrough(5);
    assertThat(wideRoutes()).hasSize(1);
  }

  @Test
  void aNetworkWaitsForTheLongerWindowOfItsBlocksIfTheirFilterLetsItThrough() {
    model.query("dst_ip", 10, 1);
    model.query("dst_ip WHERE dst_ip IN 203.0.0.0/8", 10, 6);
    model.rule(model.query("dst_ip/24 WHERE dst_ip IN 203.0.0.0/8", 20, 6), 1, LONG);
    model.rule(model.query("dst_ip/16", 40, 1), 1, LONG);
    model.flood(CARPET, 80, 0, 8, EVER);
    model.flood("203.1.0.0/16", 80, 0, 8, EVER);
    model.flood("198.18.0.0/16", 80, 0, 8, EVER);
    model.runThrough(8);
    assertThat(model.routes()).containsExactly(prefix("198.18.0.0/16"));
    model.runThrough(13);
    assertThat(model.routes())
        .containsExactlyInAnyOrder(prefix("198.18.0.0/16"), prefix("203.1.0.0/16"), prefix(CARPET));
  }

  @Test
  void aRouteGoesAHoldDownAfterItsLastProofThoughNoQueryForHostsIsLeftToRefuteIt() {
    PlannedQuery hosts = model.query("dst_ip", 10, 1);
    AlertRule blocks = model.rule(model.query("dst_ip/24", 20, 1), 1, 4);
    model.flood(BLOCK, 80, 0, 0, 8);
    model.flood(VICTIM, 40, 0, 0, EVER);
    model.runThrough(2);
    model.cancel(hosts);
    model.runThrough(6);
    assertThat(model.routes()).containsExactly(prefix(BLOCK));
    model.runThrough(12);
    assertThat(model.routes()).isEmpty();
    assertThat(model.reasonFor(blocks, BLOCK)).contains("no query for single addresses");
  }

  @Test
  void aDryRunKeepsNoProofForACarpetThatHasEnded() {
    addPlainRules(1, 1);
    model.isDryRun = epoch -> epoch < 20;
    model.flood(BLOCK, 80, 0, 0, 3);
    model.flood(VICTIM, 40, 0, 0, EVER);
    model.flood(CARPET, 80, 0, 0, EVER);
    assertOnlyTheCarpetIsDropped(32, 40);
  }

  @Test
  void aCarpetThatEndedInAnOutageGetsNoRouteThoughAHostKeepsItsBlockListed() {
    addPlainRules(1, 1);
    model.isOutage = epoch -> epoch >= 2 && epoch < 8;
    model.flood(BLOCK, 80, 0, 2, 5);
    model.flood(VICTIM, 40, 0, 0, EVER);
    model.flood(CARPET, 80, 0, 2, EVER);
    assertOnlyTheCarpetIsDropped(8, 12);
  }

  @Test
  void aPausedRuleKeepsItsRoutesAndProvesNoKeyThatAlreadyFires() {
    model.query("dst_ip", 10, 1);
    AlertRule blocks = model.rule(model.query("dst_ip/24", 20, 1), 1, 2);
    model.flood(CARPET, 80, 0, 0, EVER);
    model.flood(VICTIM, 60, 0, 0, EVER);
    model.flood(BLOCK, 80, 0, 3, EVER);
    model.runThrough(1);
    model.setPaused(blocks, true);
    assertOnlyTheCarpetIsDropped(0, 20);
    assertThat(model.routes()).containsExactly(prefix(CARPET));
    assertThat(model.reasonFor(blocks, BLOCK)).contains("paused");
    model.setPaused(blocks, false);
    model.runThrough(21);
    assertThat(model.routes()).containsExactlyInAnyOrder(prefix(CARPET), prefix(BLOCK));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void aHostsFloodThatLeavesTheWindowOfARangeToBlocksDoesNotPassWithTheCarpetBesideIt(int epochs) {
    model.epsilon = 0.005;
    model.query("dst_ip", 20, 3);
    model.rule(model.query("dst_ip/16..24", 20, 3), 1, LONG);
    model.flood("10.2.0.0/22", 50, 0, 0, EVER);
    model.flood("10.2.4.0/23", 25, 0, 0, EVER);
    model.flood("10.2.7.0/24", 7.5, 0, 0, EVER);
    model.flood("10.2.6.9", 45, 0, 8, 8 + epochs);
    model.runThrough(2);
    assertThat(model.routes()).contains(prefix("10.2.0.0/23"), prefix("10.2.2.0/23"));
    int before = wideRoutes().size();
    model.runThrough(20);
    assertThat(wideRoutes().stream().skip(before))
        .noneMatch(one -> one.prefix().covers(prefix("10.2.6.9")));
  }

  @Test
  void aFewListedHostsDoNotPassTogetherAsARangesNeighbours() {
    model.query("dst_ip", 5, 1);
    model.rule(model.query("dst_ip/16..24", 20, 1), 1, LONG);
    for (int block : List.of(1, 40, 100, 129, 170, 230)) {
      model.flood("203.0." + block + ".9", 8, 0, 0, EVER);
    }
    model.flood("198.18.0.0/20", 200, 0, 0, EVER);
    model.runThrough(0);
    assertThat(model.routes()).hasSize(8).allMatch(prefix("198.18.0.0/20")::covers);
  }

  @ParameterizedTest
  @CsvSource({"3, 50", "12, 50", "12, 110"})
  void aHostsFloodThatEntersAndLeavesARangesWindowDoesNotPassWithTheCarpetBesideIt(
      int window, int gbps) {
    model.rule(model.query("dst_ip/16..32", 20, window), 1, LONG);
    model.flood(CARPET, 60, 0, 0, EVER);
    model.flood(BLOCK, 8, 0, 0, EVER);
    model.flood(VICTIM, gbps, 0, 2 * window, 4 * window);
    model.runThrough(window - 1);
    assertThat(model.routes()).contains(prefix("203.0.112.0/25"), prefix("203.0.112.128/25"));
    model.runThrough(5 * window);
    assertThat(model.routes()).contains(prefix(VICTIM));
    assertThat(wideRoutes()).allMatch(one -> prefix(CARPET).covers(one.prefix()));
  }

  private void assertARangeSparesAHostsBlockBesideACarpet() {
    model.rule(model.query("dst_ip/16..32", 20, 1), 1, LONG);
    model.flood(VICTIM, 17, 0, 0, EVER);
    model.flood(BLOCK, 4.5, 0, 0, EVER);
    model.flood(CARPET, 60, 0, 0, EVER);
    model.runThrough(0);
    assertThat(model.routes()).contains(prefix("203.0.112.0/25"), prefix("203.0.112.128/25"));
    model.runThrough(12);
    assertThat(wideRoutes()).allMatch(one -> prefix(CARPET).covers(one.prefix()));
  }

  @Test
  void aRangesPrefixThatIsMostlyOneListedHostDoesNotPassWithTheCarpetBesideIt() {
    model.query("dst_ip", 10, 1);
    assertARangeSparesAHostsBlockBesideACarpet();
  }

  @Test
  void aRangesPrefixThatIsMostlyOneUnlistedHostDoesNotPassWithTheCarpetBesideIt() {
    assertARangeSparesAHostsBlockBesideACarpet();
  }

  @Test
  void aRangeDropsACarpetWhoseKeysHaveOnlyTwoHostsEach() {
    model.rule(model.query("dst_ip/16..32", 20, 1), 1, LONG);
    model.flood("203.0.112.0/26", 64 * 14, 0, 0, EVER);
    model.runThrough(0);
    assertThat(model.routes()).hasSize(32).allMatch(route -> route.length() == 31);
  }

  @Test
  void aRangeDropsADenseCarpetThoughItsBoundsAreAsWideAsOnSamples() {
    model.epsilon = 0.125;
    model.rule(model.query("dst_ip/16..32", 20, 1), 1, LONG);
    model.flood("203.0.112.0/28", 9 * 20, 0, 0, EVER);
    model.runThrough(0);
    assertThat(model.routes()).hasSize(8).allMatch(route -> route.length() == 31);
  }

  @Test
  void wideBoundsDoNotLetAHostsBlockPassWithTheCarpetBesideIt() {
    model.epsilon = 0.125;
    assertARangeSparesAHostsBlockBesideACarpet();
  }

  @Test
  void aRangeThatStopsAtBlocksDropsAnEvenCarpet() {
    model.rule(model.query("dst_ip/16..24", 20, 1), 1, LONG);
    model.flood("203.0.112.0/20", 200, 0, 0, EVER);
    model.runThrough(0);
    assertThat(model.routes()).hasSize(8).allMatch(route -> route.length() == 23);
  }

  /** In the last, the two blocks are nearly even, and only the query for hosts can tell. */
  @ParameterizedTest
  @CsvSource({"0.05, 17, 4.5, false", "0.125, 17, 5.5, false", "0.05, 13.5, 10, true"})
  void aRangeThatStopsAtBlocksSparesAHostsPairOfThemBesideACarpet(
      double epsilon, double hostGbps, double restGbps, boolean hasHosts) {
    model.epsilon = epsilon;
    if (hasHosts) {
      model.query("dst_ip", 10, 1);
    }
    model.rule(model.query("dst_ip/16..24", 20, 1), 1, LONG);
    model.flood(VICTIM, hostGbps, 0, 0, EVER);
    model.flood("203.0.112.0/24", restGbps, 0, 0, EVER);
    model.flood("203.0.114.0/23", 25, 0, 0, EVER);
    model.flood("203.0.116.0/22", 50, 0, 0, EVER);
    model.runThrough(12);
    assertThat(model.routes()).hasSize(3).noneMatch(route -> route.covers(prefix(VICTIM)));
  }

  @ParameterizedTest
  @CsvSource({"0, 3, false", "2, 3, true", "0, 1000, true"})
  void aHostsFloodDoesNotKeepTheUnsentRouteOfAnEndedCarpet(
      int sessionDownFrom, int endOfCarpet, boolean stays) {
    addPlainRules(1, 1);
    model.isSessionDown = epoch -> epoch >= sessionDownFrom && epoch < 20;
    model.flood(BLOCK, 80, 0, 0, endOfCarpet);
    model.flood(VICTIM, 40, 0, 0, EVER);
    for (int epoch : List.of(14, 40)) {
      model.runThrough(epoch);
      assertThat(model.routes()).contains(prefix(VICTIM));
      assertThat(model.routes().contains(prefix(BLOCK))).isEqualTo(stays);
    }
  }

  @Test
  void aFloodThatEndedWhileTheSessionWasDownLeavesNoRouteToSend() {
    addPlainRules(1, 1);
    model.isSessionDown = epoch -> true;
    model.flood(VICTIM, 80, 0, 0, 2);
    model.flood(VICTIM, 80, 0, 31, 32);
    model.runThrough(14);
    assertThat(model.routes()).isEmpty();
    model.runThrough(30);
    assertThat(model.routes()).isEmpty();
    assertThat(model.announcements).hasSize(1);
    model.runThrough(31);
    assertThat(model.routes()).containsExactly(prefix(VICTIM));
  }

  @Test
  void aNewLeaderKnowsThatNoPeerWasSentAnEndedFloodsRoute() {
    addPlainRules(1, 1);
    model.isSessionDown = epoch -> epoch < 20;
    model.changesLeader = epoch -> epoch % 4 == 0;
    model.flood(VICTIM, 80, 0, 0, 2);
    model.runThrough(19);
    assertThat(model.routes()).isEmpty();
    model.runThrough(40);
    assertThat(model.routes()).isEmpty();
  }

  @Test
  void anOutageOfTheSessionSparesARouteThatWasSentAndOneWhoseFloodGoesOn() {
    addPlainRules(1, 1);
    model.isSessionDown = epoch -> epoch >= 3;
    model.flood(VICTIM, 80, 0, 0, 2);
    model.flood("192.0.2.7", 15, 0, 5, EVER);
    model.runThrough(60);
    assertThat(model.routes()).contains(prefix(VICTIM), prefix("192.0.2.7"));
    assertThat(model.announcements).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"1000, 22", "8, 23"})
  void aCarpetsRouteLastsItsHoldDownThroughNewLeadersAndAHostsFloodDoesNotProlongIt(
      int endOfHostsFlood, int goneBy) {
    model.query("dst_ip", 10, 1);
    model.rule(model.query("dst_ip/24", 20, 1), 1, 20);
    model.changesLeader = epoch -> epoch % 5 == 0;
    model.flood(BLOCK, 80, 0, 0, 3);
    model.flood(VICTIM, 80, 0, 1, endOfHostsFlood);
    model.runThrough(21);
    assertThat(model.routes()).containsExactly(prefix(BLOCK));
    assertThat(model.announcements).hasSize(1);
    model.runThrough(goneBy);
    assertThat(model.routes()).isEmpty();
  }

  @Test
  void aCarpetThatEndedWhileMitigateWasDownGetsNoRouteFromALaterFloodOnAHost() {
    addPlainRules(1, 1);
    model.isMitigateDown = epoch -> epoch < 20;
    model.flood(BLOCK, 80, 0, 0, 3);
    model.flood(VICTIM, 80, 0, 19, EVER);
    model.flood(CARPET, 80, 0, 19, EVER);
    assertOnlyTheCarpetIsDropped(20, 22);
  }

  @ParameterizedTest
  @CsvSource({"2, 10", "12, 12"})
  void aDeadSwitchDelaysACarpetOnlyWhileItsReportIsAwaited(int start, int droppedBy) {
    addPlainRules(1, 1);
    model.deathEpoch = 2;
    model.flood(VICTIM, 80, MORTAL, 0, EVER);
    model.flood(CARPET, 80, 0, start, EVER);
    assertOnlyTheCarpetIsDropped(droppedBy, 14);
  }
}
