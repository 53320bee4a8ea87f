package org.highwater.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.alert.ModelNetwork.BACKGROUND;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.highwater.core.answer.DeviceSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Port 53 enters at switch 0. Of the other 430 bytes an epoch, switch 1 has 400. */
class WholeNetworkTest {
  private static final String WITHOUT_BUSIEST = "0,2-3";

  private static ModelNetwork network(String having, LongUnaryOperator bytesOfKey) {
    return new ModelNetwork(
        having,
        (device, epoch) ->
            Map.of(
                BACKGROUND,
                device == 1 ? 400L : 10L,
                53,
                device == 0 ? bytesOfKey.applyAsLong(epoch) : 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"30%", "30% OVER 20s", "30% OVER 5m"})
  void aRestartOfTheBusiestSwitchRaisesNoBystander(String having) {
    ModelNetwork network = network(having, epoch -> 20);
    network.report(0, 79, "0-3");
    network.report(80, 139, WITHOUT_BUSIEST);
    network.report(140, 220, "0-3");
    assertThat(network.news()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"10, 170, false", "10, 200, true", "15, 170, false", "15, 200, true"})
  void meanwhileAKeyFiresAtOnceIfItHasItsShareOfAllSwitches(long from, long bytes, boolean fires) {
    ModelNetwork network = network("30%", epoch -> epoch < from ? 0 : bytes);
    network.report(0, 9, "0-3");
    network.report(10, from, WITHOUT_BUSIEST);
    assertThat(network.news()).hasSize(fires ? 1 : 0);
  }

  @Test
  void aNewQueryRaisesNoBystanderWhileARoutersFirstExportsAreDue() {
    ModelNetwork network = network("30%", epoch -> 20);
    for (long first = 0; first < 60; first += 12) {
      network.report(first, first + 11, WITHOUT_BUSIEST);
      network.report(first, first + 11, "1");
    }
    assertThat(network.news()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"30%", "30% OF matched"})
  void aFloodThatEndsElsewhereIsNotChargedToASmallSwitchThatDiedInIt(String having) {
    ModelNetwork network = network(having, epoch -> epoch < 12 ? 9_000 : epoch < 40 ? 0 : 900);
    network.hasStats = true;
    network.rule.setHoldDownEpochs(1);
    network.report(0, 9, "0-3");
    network.report(10, 40, "0-2");
    assertThat(network.news()).endsWith("40 53 firing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"30%", "30% OF matched", "30% OVER 20s"})
  void trafficThatMovesToALateRouterRaisesNoBystander(String having) {
    ModelNetwork network = reroutedAt30(having, epoch -> 20);
    reportWithALateRouter(network, 50);
    assertThat(network.news()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 31})
  void aFloodBeforeOrDuringThatMoveDoesNotWaitForTheRouter(int start) {
    ModelNetwork network = reroutedAt30("30%", epoch -> epoch < start ? 20 : 200);
    reportWithALateRouter(network, start);
    assertThat(network.news()).containsExactly(start + " 53 firing");
  }

  @ParameterizedTest
  @CsvSource({"30%, false", "30%, true", "30% OF matched, true", "30% OVER 20s, true"})
  void aRouterThatDiesJustAfterTrafficMovedToItRaisesNoBystander(String having, boolean killed) {
    ModelNetwork network = reroutedAt30(having, epoch -> 20);
    reportWithALateRouter(network, 31);
    if (killed) {
      network.kill(1);
    }
    network.report(32, 89, WITHOUT_BUSIEST);
    assertThat(network.news()).isEmpty();
  }

  @Test
  void aKeyThatBeginsJustAfterUnlistedTrafficMovedToALateRouterWaitsForThatRouter() {
    ModelNetwork network = reroutedAt30("30%", epoch -> epoch < 31 ? 0 : 100);
    reportWithALateRouter(network, 50);
    assertThat(network.news()).isEmpty();
  }

  @Test
  void aFloodThatMovesToALateRouterRaisesNoBystander() {
    ModelNetwork network =
        new ModelNetwork(
            "30%",
            (device, epoch) ->
                device == (epoch < 30 ? 2 : 1)
                    ? Map.of(80, 4_000L)
                    : Map.of(BACKGROUND, 10L, 53, device == 0 ? 200L : 0));
    reportWithALateRouter(network, 50);
    assertThat(network.news()).containsExactly("0 80 firing");
  }

  /** A flood of 10,000 ends with epoch 29, and one of 1,500 on port 53 begins two epochs later. */
  private static ModelNetwork withASecondFlood(int portOfTheFirst) {
    return new ModelNetwork(
        "30%",
        (device, epoch) ->
            switch (device) {
              case 0 -> Map.of(53, epoch > 30 && epoch < 39 ? 1_500L : 0);
              case 1 -> Map.of(BACKGROUND, 50L);
              case 2 -> Map.of(portOfTheFirst, epoch < 30 ? 10_000L : 0);
              default -> Map.of(BACKGROUND, 1_000L);
            });
  }

  /** Until the router reports, this looks just like the next test. */
  @ParameterizedTest
  @CsvSource({"healthy, 35, 35", "silent, 50, 31", "killed, 32, 32"})
  void aFloodThatFollowsALargerOneFiresOnceTheRouterHasReportedOrIsNoLongerAwaited(
      String router, int byEpoch, int firingEpoch) {
    ModelNetwork network = withASecondFlood(80);
    boolean isHealthy = router.equals("healthy");
    reportWithALateRouter(network, isHealthy ? byEpoch : 29);
    if (router.equals("killed")) {
      network.kill(1);
    }
    network.report(isHealthy ? byEpoch + 1 : 30, byEpoch, WITHOUT_BUSIEST);
    assertThat(network.news()).contains(firingEpoch + " 53 firing");
  }

  /** A flood of 10,000 moves to the router in epoch 30. Port 53 never has 30% of the network. */
  private static ModelNetwork withACustomerBesideAMovingFlood(int startOfCustomer) {
    return new ModelNetwork(
        "30%",
        (device, epoch) ->
            switch (device) {
              case 0 -> Map.of(53, epoch >= startOfCustomer ? 1_500L : 0);
              case 1 -> Map.of(BACKGROUND, 50L, 80, epoch >= 30 ? 10_000L : 0);
              case 2 -> Map.of(80, epoch >= 20 && epoch < 30 ? 10_000L : 0);
              default -> Map.of(BACKGROUND, 1_000L);
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 31, 33})
  void aKeyThatDoublesAsAFloodMovesToALateRouterIsNotRaised(int start) {
    ModelNetwork network = withACustomerBesideAMovingFlood(start);
    reportWithALateRouter(network, 60);
    assertThat(network.news()).containsExactly("20 80 firing");
  }

  /**
   * The cluster sees what it sees in {@link
   * #aFloodThatWasHiddenByALargerOneFiresOnceTheRouterIsGone}.
   */
  @Test
  @ExpectedToFail(
      value = "K-3002: the router never reports the flood that moved to it",
      withExceptions = AssertionError.class)
  void aCustomerThatStartedUnderAFloodIsNotRaisedWhenThatMovesToARouterWhichFails() {
    ModelNetwork network = withACustomerBesideAMovingFlood(25);
    reportWithALateRouter(network, 29);
    network.kill(1);
    network.report(30, 38, WITHOUT_BUSIEST);
    assertThat(network.news()).noneMatch(alert -> alert.contains(" 53 "));
  }

  @Test
  void aFloodThatFollowsAnUnlistedOneFiresOnceTheRouterIsGone() {
    ModelNetwork network = withASecondFlood(BACKGROUND);
    reportWithALateRouter(network, 29);
    network.kill(1);
    network.report(30, 38, WITHOUT_BUSIEST);
    assertThat(network.news()).containsExactly("32 53 firing");
  }

  @Test
  void aShareOfANarrowFilterIsNotHeldToAllOfADeadSwitchsTraffic() {
    ModelNetwork network =
        new ModelNetwork(
            "30% OF matched",
            (device, epoch) -> Map.of(BACKGROUND, 10L, 53, device == 0 && epoch > 14 ? 40L : 0));
    network.report(0, 9, "0-3");
    network.noteStats(1, 10, 1_000_000);
    network.report(10, 20, WITHOUT_BUSIEST);
    assertThat(network.news()).containsExactly("15 53 firing");
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 30})
  void aFloodThatWasHiddenByALargerOneFiresOnceTheRouterIsGone(int start) {
    ModelNetwork network = withAHiddenFlood(20, start);
    reportWithALateRouter(network, 29);
    network.kill(1);
    network.report(30, 38, WITHOUT_BUSIEST);
    assertThat(network.news()).contains("32 53 firing");
  }

  @Test
  void aKeyThatWasNeverSeenToRiseIsNotRaisedWhenALargerOneGoesWithARouter() {
    ModelNetwork network = withAHiddenFlood(0, 0);
    reportWithALateRouter(network, 29);
    network.kill(1);
    network.report(30, 80, WITHOUT_BUSIEST);
    assertThat(network.news()).noneMatch(alert -> alert.contains(" 53 "));
  }

  @Test
  void aKeyThatBeganMinutesBeforeUnlistedTrafficMovedToADyingRouterIsNotRaised() {
    ModelNetwork network = reroutedAt30("30%", epoch -> epoch < 10 ? 0 : 100, 10);
    reportWithALateRouter(network, 31);
    network.kill(1);
    network.report(32, 80, WITHOUT_BUSIEST);
    assertThat(network.news()).isEmpty();
  }

  /** A flood of 10,000 ends with epoch 29. Beside it, 1,500 on port 53 is too little to list. */
  private static ModelNetwork withAHiddenFlood(int startOfLarger, int startOfHidden) {
    return new ModelNetwork(
        "30%",
        (device, epoch) ->
            switch (device) {
              case 0 -> Map.of(53, epoch >= startOfHidden ? 1_500L : 0);
              case 1 -> Map.of(BACKGROUND, 50L);
              case 2 -> Map.of(80, epoch >= startOfLarger && epoch < 30 ? 10_000L : 0);
              default -> Map.of(BACKGROUND, 1_000L);
            });
  }

  @ParameterizedTest
  @CsvSource({
    "30% OF matched, 10, 0, 1",
    "30% OF matched, 15, 0, 1",
    "30% OF matched OVER 20s, 15, 0, 1",
    "30% OF matched, 10, 400, 0",
    "30% OF matched, 15, 400, 0",
    "30% OF matched OVER 20s, 10, 400, 0"
  })
  void aShareOfANarrowFilterIsHeldToWhatWentWithADeadSwitch(
      String having, int start, long matchedThere, int alerts) {
    ModelNetwork network =
        new ModelNetwork(
            having,
            (device, epoch) ->
                switch (device) {
                  case 0 -> Map.of(53, epoch >= start ? 500L : 0);
                  case 1 -> Map.of(BACKGROUND, matchedThere);
                  default -> Map.of(BACKGROUND, 500L);
                });
    network.report(0, 9, "0-3");
    network.noteStats(1, 10, 1_000_000);
    network.report(10, 40, WITHOUT_BUSIEST);
    assertThat(network.news()).hasSize(alerts);
  }

  @Test
  void aShareOfANarrowFilterFiresThoughASwitchStaysAwayAfterAnOutage() {
    ModelNetwork network =
        new ModelNetwork(
            "30% OF matched",
            (device, epoch) ->
                device == 0 ? Map.of(BACKGROUND, 1_000L, 53, epoch >= 15 ? 500L : 0) : Map.of());
    network.report(0, 9, "0-3");
    network.noteStats(1, 10, 1_000_000);
    network.report(10, 11, "");
    network.report(12, 20, WITHOUT_BUSIEST);
    assertThat(network.news()).containsExactly("15 53 firing");
  }

  @ParameterizedTest
  @CsvSource({"10, 14", "12, 99"})
  void otherMatchingTrafficDoesNotHideWhatWentWithADeadSwitch(int first, int last) {
    ModelNetwork network =
        new ModelNetwork(
            "30% OF matched",
            (device, epoch) ->
                switch (device) {
                  case 0 -> Map.of(53, epoch >= 20 ? 200L : 0);
                  case 1 -> Map.of(BACKGROUND, 600L);
                  case 2 -> Map.of(BACKGROUND, epoch >= first && epoch <= last ? 400L : 0);
                  default -> Map.of(BACKGROUND, 10L);
                });
    network.report(0, 9, "0-3");
    network.report(10, 40, WITHOUT_BUSIEST);
    assertThat(network.news()).isEmpty();
  }

  private static ModelNetwork reroutedAt30(String having, LongUnaryOperator bytesOfKey) {
    return reroutedAt30(having, bytesOfKey, 0);
  }

  private static ModelNetwork reroutedAt30(
      String having, LongUnaryOperator bytesOfKey, int firstBusyEpoch) {
    return new ModelNetwork(
        having,
        (device, epoch) ->
            Map.of(
                BACKGROUND,
                epoch >= firstBusyEpoch && device == (epoch < 30 ? 2 : 1) ? 400L : 10L,
                53,
                device == 0 ? bytesOfKey.applyAsLong(epoch) : 0));
  }

  private static void reportWithALateRouter(ModelNetwork network, long lastEpoch) {
    network.hasStats = true;
    network.report(0, 3, WITHOUT_BUSIEST);
    for (long epoch = 4; epoch <= lastEpoch; epoch++) {
      network.report(epoch, epoch, WITHOUT_BUSIEST);
      network.report(epoch - 4, epoch - 4, "1");
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 15, false", "4, 20, true", "0, 8, true"})
  void aSteadilyLateRouterIsAwaitedLongerThanASwitchThatIsASecondLate(
      int lateEpochs, int silentEpochs, boolean isDegraded) {
    ModelNetwork network = network("1000", epoch -> 0);
    network.rule.setOnDegraded(true);
    for (long epoch = 0; epoch <= 40 + silentEpochs; epoch++) {
      network.report(epoch, epoch, "");
      long revised = epoch - lateEpochs;
      if (revised >= 0 && revised < 40) {
        network.report(revised, revised, "0-3");
      }
    }
    assertThat(network.alerts).hasSize(isDegraded ? 1 : 0);
  }

  @Test
  void aSwitchWhoseInputHasFailedIsNotBelievedToCarryNothing() {
    ModelNetwork network = network("30%", epoch -> 20);
    network.report(0, 9, "0-3");
    network.noteStats(1, 10, 0);
    network.report(10, 30, WITHOUT_BUSIEST);
    assertThat(network.news()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"30%, 59, false", "30% OVER 5m, 8, false", "30% OVER 5m, 8, true"})
  void aQueryThatBeganWithoutTheBusiestSwitchRaisesNoBystander(
      String having, int back, boolean hasStats) {
    ModelNetwork network = network(having, epoch -> 50);
    network.hasStats = hasStats;
    network.leftBeforeTheQuery(1, 400);
    network.report(0, back - 1, WITHOUT_BUSIEST);
    network.report(back, 80, "0-3");
    assertThat(network.news()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSwitchThatJoinsDoesNotHideOneThatGoes(boolean hasStats) {
    ModelNetwork network =
        new ModelNetwork(
            "30%", (device, epoch) -> device == 0 ? Map.of(53, 400L) : Map.of(BACKGROUND, 400L));
    network.hasStats = hasStats;
    network.leftBeforeTheQuery(1, 400);
    network.report(0, 9, "0,2-3");
    network.report(10, 30, "0-1,3");
    assertThat(network.news()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"30%, false", "30% OF matched, true"})
  void anEditOfTheFilterAfterASmallSwitchHasDiedSilencesNothing(String having, boolean hasStats) {
    ModelNetwork network = network(having, epoch -> epoch < 15 ? 20 : 900);
    network.hasStats = hasStats;
    network.report(0, 9, "0-3");
    network.edit(12, "WHERE proto = udp", having);
    network.report(10, 15, "0-2");
    assertThat(network.news()).containsExactly("15 53 firing");
  }

  @ParameterizedTest
  @CsvSource({"20, false", "200, true"})
  void aSwitchThatIsMissingOnlyFromThisQueryStillCarriesWhatItStates(long bytes, boolean fires) {
    ModelNetwork network = network("30%", epoch -> bytes);
    for (long epoch = 0; epoch < 100; epoch++) {
      network.noteStats(1, epoch, 400);
      network.report(epoch, epoch, WITHOUT_BUSIEST);
    }
    assertThat(network.news()).hasSize(fires ? 1 : 0);
  }

  @Test
  void aSwitchIsNotBelievedToCarryNothingUntilItsExportsHaveBeenLostForFiveMinutes() {
    ModelNetwork network = network("30%", epoch -> 20);
    for (long epoch = 0; epoch < 120; epoch++) {
      network.noteStats(1, epoch, epoch <= 40 ? 400 : 0);
      network.report(epoch, epoch, WITHOUT_BUSIEST);
    }
    assertThat(network.news()).containsExactly("100 53 firing");
  }

  @Test
  void aMissingSwitchIsNotBelievedToCarryNothingAfterItAndTheCoordinatorRestart() {
    ModelNetwork network = network("30%", epoch -> 20);
    network.noteStats(1, 0, 400);
    network.report(0, 40, WITHOUT_BUSIEST);
    network.forgetStats();
    network.report(41, 42, WITHOUT_BUSIEST);
    assertThat(network.news()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"20, 100", "200, 42"})
  void afterThatRestartAKeyFiresJustWhenItWouldHaveWithoutIt(long bytes, long firesAt) {
    ModelNetwork network = restartedBesideAnAbsentSwitch(epoch -> epoch < 42 ? 0 : bytes);
    for (long epoch = 41; epoch < 120; epoch++) {
      network.noteStats(1, epoch, 0);
      network.report(epoch, epoch, WITHOUT_BUSIEST);
    }
    assertThat(network.news()).containsExactly(firesAt + " 53 firing");
  }

  @Test
  void aLongOutageBeforeThatRestartIsNoSilence() {
    ModelNetwork network = restartedBesideAnAbsentSwitch(epoch -> 20);
    for (long epoch = 41; epoch < 130; epoch++) {
      network.report(epoch, DeviceSet.parse(WITHOUT_BUSIEST), true);
    }
    network.noteStats(1, 130, 0);
    network.report(130, 200, WITHOUT_BUSIEST);
    assertThat(network.news()).containsExactly("189 53 firing");
  }

  private static ModelNetwork restartedBesideAnAbsentSwitch(LongUnaryOperator bytesOfKey) {
    ModelNetwork network = network("30%", bytesOfKey);
    for (long epoch = 0; epoch <= 40; epoch++) {
      network.noteStats(1, epoch, 400);
      network.report(epoch, epoch, WITHOUT_BUSIEST);
    }
    network.forgetStats();
    return network;
  }

  @Test
  void aFloodIsNotResolvedWhenOneOfItsSwitchesReturnsAndAnotherHasGone() {
    ModelNetwork network =
        new ModelNetwork("100", (device, epoch) -> Map.of(53, device < 2 ? 70L : 0));
    network.report(0, 9, "0-3");
    network.report(10, 11, "1-3");
    network.report(12, 13, "2-3");
    network.report(14, 69, WITHOUT_BUSIEST);
    assertThat(network.news()).containsExactly("0 53 firing");
    network.report(70, 99, WITHOUT_BUSIEST);
    assertThat(network.news()).hasSize(2);
  }

  @Test
  void aLongOutageDoesNotPutASwitchOutOfService() {
    ModelNetwork network = network("30%", epoch -> 20);
    network.report(0, 29, "0-3");
    network.report(130, 130, WITHOUT_BUSIEST);
    for (long epoch = 30; epoch < 130; epoch++) {
      network.report(epoch, DeviceSet.parse(WITHOUT_BUSIEST), true);
    }
    network.report(131, 160, WITHOUT_BUSIEST);
    assertThat(network.news()).isEmpty();
  }

  @Test
  void aLongOutageDoesNotResolveAFloodWhoseSwitchReturnsLast() {
    ModelNetwork network = network("100", epoch -> 200);
    network.report(0, 9, "0-3");
    for (long epoch = 10; epoch < 100; epoch++) {
      network.report(epoch, DeviceSet.parse("1-3"), true);
    }
    network.report(100, 102, "1-3");
    network.report(103, 110, "0-3");
    assertThat(network.news()).containsExactly("0 53 firing");
  }

  @Test
  void epochsThatAForcedStartTookOutOfAWindowDoNotResolveAFlood() {
    ModelNetwork network = network("2000 OVER 1m", epoch -> epoch < 50 ? 200 : 0);
    network.rule.setHoldDownEpochs(8);
    network.report(0, 19, "0-3");
    network.lose(20, 25);
    network.report(26, 70, "0-3");
    assertThat(network.news()).containsExactly("10 53 firing", "58 53 resolved");
  }

  @Test
  void anEditToAShareDoesNotForgetASwitchThatHasJustGone() {
    ModelNetwork network = network("100", epoch -> 20);
    network.report(0, 29, "0-3");
    network.edit(30, "30%");
    network.report(30, 80, WITHOUT_BUSIEST);
    assertThat(network.news()).isEmpty();
  }

  @Test
  void aSwitchThatIsLongOutOfServiceDelaysNoNewRule() {
    ModelNetwork network = network("30%", epoch -> 200);
    network.rule.setFirstEpoch(30);
    network.report(0, 30, "0-2");
    assertThat(network.news()).containsExactly("30 53 firing");
  }

  @ParameterizedTest
  @CsvSource({"0, true", "400, false"})
  void aNewQueryGoesByWhatTheFleetKnewOfAnAbsentSwitch(long traffic, boolean fires) {
    ModelNetwork network = network("30%", epoch -> 20);
    network.leftBeforeTheQuery(1, traffic);
    network.report(0, 0, WITHOUT_BUSIEST);
    assertThat(network.news()).hasSize(fires ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {WITHOUT_BUSIEST, ""})
  void removingAQuietRuleRaisesNothingFromAnswersThatAwaitRevisions(String prompt) {
    ModelNetwork network = network("30%", epoch -> 20);
    network.rule.setOnDegraded(true);
    network.report(0, 9, "0-3");
    network.report(10, 13, prompt);
    network.rule.setLastEpoch(13);
    RevisionFollower follower = network.follower();
    assertThat(follower.finishIfEnded(false, 0)).isEmpty();
    assertThat(follower.progress().getFinished()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"70, 1", "150, 1", "150, 2"})
  void largerKeysThatPassDoNotKeepASteadyOneFromFiring(int others, int lifeEpochs) {
    ModelNetwork network =
        new ModelNetwork(
            "100",
            (device, epoch) -> {
              Map<Integer, Long> bytes = new HashMap<>(Map.of(53, epoch < 2 ? 0 : 200L));
              for (int other = 0; other < others; other++) {
                bytes.put(1_000 * (1 + (int) epoch / lifeEpochs) + other, 300L);
              }
              return bytes;
            });
    network.rule.setForEpochs(3);
    network.report(0, 12, "0-3");
    assertThat(network.news()).containsExactly("4 53 firing");
  }

  @Test
  void aFloodThatIsBackInAnOpenEpochIsNotResolved() {
    ModelNetwork network = network("100", epoch -> epoch < 4 || epoch >= 18 ? 200 : 0);
    network.report(0, 3, WITHOUT_BUSIEST);
    for (long epoch = 4; epoch < 30; epoch++) {
      network.report(epoch, epoch, WITHOUT_BUSIEST);
      network.report(epoch - 4, epoch - 4, "1");
    }
    assertThat(network.news()).containsExactly("0 53 firing");
  }

  @Test
  void aRevisionThatCompletesARunAtItsStartFiresIt() {
    ModelNetwork network = network("100", epoch -> epoch >= 5 ? 200 : 0);
    network.rule.setForEpochs(3);
    network.report(0, 4, "0-3");
    network.report(5, 5, "1-2");
    network.report(6, 7, "0-2");
    network.report(5, 5, "0");
    assertThat(network.news()).containsExactly("7 53 firing");
  }

  @ParameterizedTest
  @CsvSource({"30% OVER 5m, 2.61 kbps", "100 bps OVER 5m, 100 bps"})
  void aRateIsOverWhatAWindowCoversSoFar(String having, String threshold) {
    ModelNetwork network = network(having, epoch -> 5_000);
    network.report(0, 0, "0-3");
    assertThat(network.alerts.getFirst().summary(Map.of()))
        .endsWith("8 kbps (8 kbps to 8 kbps) against a threshold of " + threshold);
  }
}
