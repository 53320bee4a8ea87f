package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which rate a router's flows are scaled by. Each flow has one sampled packet every 100 ms. */
class RouterSamplersTest extends ScriptedRouter {
  private static final int EPOCH = 4;
  private static final int SYSTEM = 1;
  private static final int INTERFACE = 10;
  private static final int RATE = 34;
  private static final int SAMPLER = 48;
  private static final int LINE_CARD = 141;
  private static final int DOMAIN = 149;

  @BeforeEach
  void promiseNoRate() {
    samplingRate = 0;
  }

  private static Fields sampler(int id, int rate) {
    return about(SAMPLER, id).with(RATE, rate);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 100", "false, 0", "false, 100"})
  void samplersOfAnOptionsDomainApplyInOthersWhateverIsPromised(boolean v9, int promised) {
    netflow = v9;
    samplingRate = promised;
    int scope = v9 ? SYSTEM : DOMAIN;
    run(
        40,
        ms -> {
          export(
              6,
              OPTIONS,
              about(scope, 6).with(SAMPLER, 1).with(RATE, 1_000),
              about(scope, 6).with(SAMPLER, 2).with(RATE, 10));
          export(256, FLOWS, flow(VICTIM, 1).with(SAMPLER, 1));
          export(512, FLOWS, flow(OTHER, 1).with(SAMPLER, 2));
        });
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50_000);
    assertThat(counted(EPOCH, OTHER)).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {DOMAIN, INTERFACE})
  void ratesOfOtherScopesApplyAcrossDomainsAndSourcePorts(int scope) {
    run(
        40,
        ms -> {
          router = new InetSocketAddress(ROUTER.getAddress(), 998);
          export(0, OPTIONS, about(scope, 256).with(RATE, 1_000));
          router = ROUTER;
          export(256, FLOWS, flow(VICTIM, 1).with(INTERFACE, 256));
        });
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {DOMAIN, LINE_CARD})
  void anIdleLineCardsOwnRateIsNotAnothers(int scope) {
    run(
        40,
        ms -> {
          export(1, OPTIONS, about(scope, 1).with(RATE, 1_000));
          export(2, FLOWS, flow(VICTIM, 1));
        });
    assertMissing(EPOCH, "records_unknown_rate");
  }

  @Test
  void aMonitorThatNamesNoSamplerIsSetApartByOneInAnotherDomainThatDoes() {
    run(
        40,
        ms -> {
          export(6, OPTIONS, sampler(1, 1_000));
          export(256, FLOWS, flow(OTHER, 1).with(SAMPLER, 1));
          export(512, FLOWS, flow(VICTIM, 1));
        });
    assertMissing(EPOCH, "records_unknown_rate");
  }

  @Test
  void aLineCardWithTrafficDoesNotSpeakForAnotherThoughItsScopeIsTheSystem() {
    netflow = true;
    run(
        40,
        ms -> {
          export(1, OPTIONS, about(SYSTEM, 0).with(SAMPLER, 1).with(RATE, 10));
          export(1, FLOWS, flow(OTHER, 1).with(SAMPLER, 1));
          export(2, FLOWS, flow(VICTIM, 1).with(SAMPLER, 1));
        });
    assertMissing(EPOCH, "records_unknown_rate");
  }

  @Test
  void lineCardsKeepTheirOwnSamplersOfOneNumber() {
    run(
        40,
        ms -> {
          export(1, OPTIONS, sampler(1, 10));
          export(2, OPTIONS, sampler(1, 1_000));
          export(1, FLOWS, flow(OTHER, 1).with(SAMPLER, 1));
          export(2, FLOWS, flow(VICTIM, 1).with(SAMPLER, 1));
        });
    assertThat(counted(EPOCH, OTHER)).isEqualTo(500);
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void anotherLineCardsSamplerIsNotTakenButContradictsAPromise(int promised) {
    samplingRate = promised;
    run(
        40,
        ms -> {
          export(1, OPTIONS, sampler(1, 10));
          export(1, FLOWS, flow(OTHER, 1).with(SAMPLER, 1));
          export(2, FLOWS, flow(VICTIM, 1).with(SAMPLER, 1));
        });
    assertMissing(EPOCH, "records_unknown_rate");
  }

  /** The rate changes at 21 s, and the options say so at 30 s. */
  @Test
  void aChangeInAnotherDomainCostsTheEpochsSinceItsLastOptions() {
    run(
        60,
        ms -> {
          int rate = ms < 21_000 ? 100 : 10;
          if (ms % 10_000 == 50) {
            export(6, OPTIONS, sampler(1, rate));
          }
          export(256, FLOWS, flow(VICTIM, 100 / rate).with(SAMPLER, 1));
        });
    assertThat(counted(3, VICTIM)).isEqualTo(5_000);
    assertMissing(4, "exporter_rate_changes");
    assertMissing(5, "exporter_rate_changes");
    assertThat(counted(7, VICTIM)).isEqualTo(5_000);
  }

  /** By flow (390, 397, 399), by time (304, 308), by filter and by hash (304). */
  @ParameterizedTest
  @CsvSource({
    "390, 1",
    "390, 3",
    "390, 6",
    "397, 99",
    "399, 900",
    "304, 2",
    "308, 900",
    "304, 5",
    "304, 6"
  })
  void selectionThatKeepsAKeysPacketsTogetherIsNotTakenForSampling(int element, int value) {
    samplingRate = 100;
    run(
        40,
        ms -> {
          export(
              1,
              OPTIONS,
              about(DOMAIN, 1).with(302, 2).with(309, 1).with(310, 100).with(element, value));
          export(1, FLOWS, flow(VICTIM, 1).with(302, 2));
        });
    assertMissing(EPOCH, "records_unknown_rate");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void flowSelectionOnTopOfPacketSamplingIsRefusedInAnyDomain(int domain) {
    run(
        40,
        ms -> {
          export(domain, OPTIONS, about(DOMAIN, 1).with(390, 3).with(309, 1).with(310, 100));
          export(1, FLOWS, flow(VICTIM, 1).with(RATE, 10));
        });
    assertMissing(EPOCH, "records_unknown_rate");
  }

  @ParameterizedTest
  @CsvSource({"304, 1, 100", "304, 3, 100", "304, 4, 100", "390, 3, 1"})
  void packetSamplersAndASelectorOfAllFlowsAreCounted(int element, int value, int rate) {
    if (value == 1) {
      facts.add(StatedFact.TRAFFIC_IS_APERIODIC);
    }
    run(
        40,
        ms -> {
          export(1, OPTIONS, about(DOMAIN, 1).with(309, 1).with(310, rate).with(element, value));
          export(1, FLOWS, flow(VICTIM, 1));
        });
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50L * rate);
  }

  @Test
  void aProbabilityInFourBytesIsRead() {
    samplingRate = 100;
    run(40, ms -> export(1, FLOWS, flow(VICTIM, 1).with(311, Float.floatToIntBits(0.001f))));
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50_000);
  }

  @Test
  void thePromisedRateInTheWrongByteOrderIsThatRate() {
    samplingRate = 1_000;
    run(40, ms -> export(1, FLOWS, flow(VICTIM, 1).with(RATE, Integer.reverseBytes(1_000))));
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50_000);
  }

  /** The scope is a process, a point, a card, a port of it, a VRF or a family. */
  @ParameterizedTest
  @ValueSource(ints = {143, 138, LINE_CARD, 142, 234, 60})
  void aRateCoversOnlyTheRecordsThatMatchItsScope(int scope) {
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    for (int statedScopes = 1; statedScopes <= 2; statedScopes++) {
      boolean statesBoth = statedScopes == 2;
      run(
          40,
          ms -> {
            export(1, OPTIONS, about(scope, 4).with(RATE, 1_000));
            if (statesBoth) {
              export(1, OPTIONS, about(scope, 6).with(RATE, 10));
            }
            export(1, FLOWS, flow(OTHER, 1).with(scope, 4), flow(VICTIM, 1).with(scope, 6));
          });
      assertThat(collector.isComplete(EPOCH)).isEqualTo(statesBoth);
    }
    assertThat(counted(EPOCH, OTHER)).isEqualTo(50_000);
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(500);
  }

  /** The records name no process or card, and the element 95, an application, is not read. */
  @ParameterizedTest
  @ValueSource(ints = {143, LINE_CARD, 95})
  void aScopeThatCannotBeMatchedCoversRecordsOnlyIfAllMonitorsSample(int scope) {
    LongConsumer script =
        ms -> {
          export(1, OPTIONS, about(scope, 4).with(RATE, 1_000));
          export(1, FLOWS, flow(VICTIM, 1));
        };
    run(40, script);
    assertMissing(EPOCH, "records_without_sampler");

    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    run(40, script);
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50_000);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "false, 1000"})
  void aDomainWithTrafficLendsItsRateToNoOther(boolean v9, int promised) {
    netflow = v9;
    samplingRate = promised;
    run(
        110,
        ms -> {
          export(1, OPTIONS, about(v9 ? SYSTEM : 144, 2).with(130, 1).with(RATE, 1_000));
          export(1, FLOWS, flow(OTHER, 1));
          export(2, FLOWS, flow(VICTIM, 1));
        });
    assertMissing(2, promised == 0 ? "records_unknown_rate" : "exporter_rate_unconfirmed");
  }

  /** At 10 s it restarts with the addresses in the other order, and its first datagram is lost. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 80", "true, 80"})
  void aTemplateEndsWithItsExportersRun(boolean v9, int lostDatagrams) {
    netflow = v9;
    samplingRate = 1;
    run(
        60,
        ms -> {
          if (ms < 10_000) {
            export(1, FLOWS, flow(VICTIM, 1));
            return;
          }
          Fields swapped = new Fields().with(12, VICTIM).with(8, OTHER).with(4, 17);
          swapped.with(2, 1).with(1, 100).from(ms, ms);
          if (ms == 10_050) {
            restartNumbers();
          }
          byte[] datagram = datagram(1, FLOWS, swapped);
          if (ms > 10_050 + 100L * lostDatagrams) {
            send(ms, ms < 40_000 ? withoutTemplate(datagram) : datagram);
          }
        });

    assertThat(given).noneMatch(row -> row.dst().equals(OTHER));
    assertMissing(6, "sets_without_template");
    assertThat(counted(9, VICTIM)).isEqualTo(50);
  }

  /** The scope is a process, a sampler, or an application, which is not read. */
  @ParameterizedTest
  @ValueSource(ints = {143, SAMPLER, 95})
  void aRateOfOneThatMayBeAnotherMonitorsNeedsAFactLikeAnyOther(int scope) {
    LongConsumer script =
        ms -> {
          export(1, OPTIONS, about(scope, 4).with(RATE, 1));
          export(1, FLOWS, flow(VICTIM, 1));
        };
    run(40, script);
    assertMissing(EPOCH, "records_without_sampler");

    samplingRate = 1;
    run(40, script);
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50);

    samplingRate = 0;
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    run(40, script);
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50);
  }

  /** The table's template is announced, and at first it lists only another sampler. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aDomainsRateDoesNotStandInForASamplerWhoseTableIsAnnounced(int listed) {
    run(
        40,
        ms -> {
          export(1, OPTIONS + 1, sampler(listed, 10));
          export(1, OPTIONS, about(DOMAIN, 1).with(RATE, 1_000));
          export(1, FLOWS, flow(VICTIM, 1).with(SAMPLER, 2));
        });

    if (listed == 2) {
      assertThat(counted(EPOCH, VICTIM)).isEqualTo(500);
    } else {
      assertMissing(EPOCH, "records_without_sampler");
    }
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "10, 1000", "48, 0", "234, 0"})
  void aPortWithoutASamplerDoesNotTakeItsDomainsRate(int scope, int promised) {
    samplingRate = promised;
    run(40, ms -> exportBesideAnEmptyRate(1_000, scope, 6));
    assertMissing(EPOCH, "records_without_sampler");

    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    run(40, ms -> exportBesideAnEmptyRate(1_000, scope, 6));
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50_000);
  }

  @ParameterizedTest
  @CsvSource({"1000, 5", "1, 6"})
  void anEmptyRateCostsNothingAtAnotherPortOrInAnUnsampledDomain(int rate, int port) {
    run(40, ms -> exportBesideAnEmptyRate(rate, INTERFACE, port));

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50L * rate);
  }

  @Test
  void anEmptyRateThatComesLateCostsTheEpochsThatAreStillOpen() {
    run(
        40,
        ms -> {
          if (ms == 26_050) {
            export(1, OPTIONS + 1, about(INTERFACE, 6).with(RATE, 0));
          }
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, about(DOMAIN, 1).with(RATE, 1_000));
          }
          export(1, FLOWS, flow(VICTIM, 1).with(INTERFACE, ms < 25_000 ? 6 : 5));
        });

    assertMissing(EPOCH, "exporter_rate_changes");
  }

  @ParameterizedTest
  @CsvSource({"true, 500", "false, 5000"})
  void anEmptyRateEndsAPortsOwnOnlyOnceThatIsNoLongerRepeated(boolean isRepeated, long packets) {
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    run(
        180,
        ms -> {
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, about(DOMAIN, 1).with(RATE, 1_000));
            if (isRepeated || ms < 30_000) {
              export(1, OPTIONS + 1, about(INTERFACE, 5).with(RATE, 100));
            }
            export(1, OPTIONS + 2, about(INTERFACE, 5).with(RATE, 0));
          }
          if (ms % 1_000 == 50) {
            export(1, FLOWS, flow(VICTIM, 1).with(INTERFACE, 5), flow(OTHER, 1).with(INTERFACE, 7));
          }
        });

    assertThat(counted(16, VICTIM)).isEqualTo(packets);
    assertThat(collector.isComplete(8)).isEqualTo(isRepeated);
  }

  /** A template, a card, a process, a sampler that records do not name, and the device. */
  @ParameterizedTest
  @CsvSource({"145, 10", "141, 10", "143, 10", "48, 10", "130, 149"})
  void anEmptyRateIsHeededBesideAScopeThatOnlyOverlapsItsOwn(int rated, int empty) {
    samplingRate = 1_000;
    LongConsumer exports =
        ms -> {
          export(1, OPTIONS, about(rated, rated == 145 ? FLOWS : 1).with(RATE, 1_000));
          export(1, OPTIONS + 1, about(empty, 1).with(RATE, 0));
          export(1, FLOWS, flow(VICTIM, 1).with(INTERFACE, 1).with(LINE_CARD, 1).with(143, 1));
        };
    run(40, exports);
    assertMissing(EPOCH, "records_without_sampler");

    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    run(40, exports);
    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50_000);
  }

  @ParameterizedTest
  @CsvSource({"10, 149", "48, 149", "48, 10", "149, 130"})
  void anEmptyRateYieldsToANarrowerOneThatSurelyCoversTheRecord(int rated, int empty) {
    run(
        40,
        ms -> {
          export(1, OPTIONS, about(rated, 1).with(RATE, 1_000));
          if (ms > 26_000) {
            export(1, OPTIONS + 1, about(empty, 1).with(RATE, 0));
          }
          export(1, FLOWS, flow(VICTIM, 1).with(INTERFACE, 1).with(SAMPLER, 1));
        });

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50_000);
    assertThat(counted(EPOCH + 1, VICTIM)).isEqualTo(50_000);
  }

  @Test
  void anEmptyRateThatComesLateCostsWhatAnUnnamedSamplerHasScaled() {
    samplingRate = 1_000;
    run(
        40,
        ms -> {
          if (ms == 26_050) {
            export(1, OPTIONS + 1, about(INTERFACE, 6).with(RATE, 0));
          }
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, sampler(1, 1_000));
          }
          export(1, FLOWS, flow(VICTIM, 1).with(INTERFACE, ms < 25_000 ? 6 : 5));
        });

    assertMissing(EPOCH, "exporter_rate_changes");
  }

  private void assertCountedAfterAnEmptyRate(int scope, int untilMs, int input) {
    samplingRate = 1_000;
    run(
        60,
        ms -> {
          export(1, OPTIONS, about(DOMAIN, 1).with(RATE, 1_000));
          if (ms < untilMs) {
            export(1, OPTIONS + 1, about(scope, 6).with(RATE, 0));
          }
          export(1, FLOWS, flow(VICTIM, 1).with(INTERFACE, input));
        });

    assertThat(collector.isComplete(8)).isTrue();
    assertThat(counted(8, VICTIM)).isEqualTo(50_000);
  }

  /** A port that says 0 no more, an idle one beside an unknown input, and an idle sampler. */
  @ParameterizedTest
  @CsvSource({"10, 5000, 6", "10, 60000, 0", "48, 60000, 5"})
  void theOperatorsWordEndsTheDoubtOfAnEmptyRate(int scope, int untilMs, int input) {
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    assertCountedAfterAnEmptyRate(scope, untilMs, input);
  }

  @Test
  @ExpectedToFail(
      value = "I-5106: a rate of 0 that is no longer stated keeps its router missing",
      withExceptions = AssertionError.class)
  void anEmptyRateThatIsNoLongerStatedCostsNothing() {
    assertCountedAfterAnEmptyRate(INTERFACE, 5_000, 6);
  }

  private void exportBesideAnEmptyRate(int domainsRate, int scope, int ofRecord) {
    export(1, OPTIONS, about(DOMAIN, 1).with(RATE, domainsRate));
    export(1, OPTIONS + 1, about(scope, 6).with(RATE, 0));
    export(1, FLOWS, flow(VICTIM, 1).with(scope, ofRecord));
  }

  @Test
  @ExpectedToFail(
      value = "I-4609: a port's rate that was removed keeps its router missing",
      withExceptions = AssertionError.class)
  void aPortWhoseOwnRateIsRemovedComesToHaveItsDomains() {
    run(
        330,
        ms -> {
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, about(DOMAIN, 1).with(RATE, 1_000));
            if (ms < 30_000) {
              export(1, OPTIONS + 1, about(INTERFACE, 5).with(RATE, 100));
            }
          }
          export(1, FLOWS, flow(VICTIM, 1).with(INTERFACE, 5));
        });

    assertThat(counted(45, VICTIM)).isEqualTo(50_000);
  }

  @Test
  @ExpectedToFail(
      value = "I-4610: no fact lets a router count whose options come every ten minutes",
      withExceptions = AssertionError.class)
  void aRouterWhoseOptionsComeEveryTenMinutesCountsWithItsFacts() {
    samplingRate = 1_000;
    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    run(
        230,
        ms -> {
          if (ms == 50) {
            export(1, OPTIONS, about(DOMAIN, 1).with(RATE, 1_000));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });

    assertThat(counted(24, VICTIM)).isEqualTo(50_000);
  }

  /** At 10 s it restarts with the addresses in the other order, and the new template is lost. */
  private void restartWithHigherNumbers(int leap, long newBootMs) {
    samplingRate = 1;
    run(
        30,
        ms -> {
          if (ms < 10_000) {
            export(1, FLOWS, flow(VICTIM, 1).with(160, 1));
            return;
          }
          Fields swapped = new Fields().with(12, VICTIM).with(8, "198.51.100.1").with(4, 17);
          swapped.with(2, 1).with(1, 100).from(ms, ms).with(160, newBootMs);
          sendRenumbered(ms, withoutTemplate(datagram(1, FLOWS, swapped)), leap);
        });
  }

  private void sendRenumbered(long ms, byte[] datagram, int leap) {
    ByteBuffer message = ByteBuffer.wrap(datagram);
    send(ms, message.putInt(8, message.getInt(8) + leap).array());
  }

  @Test
  void aTemplateEndsWhenNumbersLeapFarAhead() {
    restartWithHigherNumbers(1_000_000_000, 1);

    assertThat(given).allMatch(row -> row.dst().equals(VICTIM));
    assertThat(collector.isComplete(EPOCH)).isFalse();
  }

  @Test
  void aTemplateEndsWhenItsExporterStatesALaterBoot() {
    restartWithHigherNumbers(1_000, 9_000);

    assertThat(given).allMatch(row -> row.dst().equals(VICTIM));
    assertThat(collector.isComplete(EPOCH)).isFalse();
  }

  /** Each card states its own boot. Two templates come 3 s apart, and then every so often. */
  @ParameterizedTest
  @CsvSource({"2, 10000, 0", "8, 1800000, 0", "2, 10000, 5000"})
  void cardsWithTheirOwnBootsDoNotEndEachOthersTemplates(int cards, int everyMs, int lostEarly) {
    samplingRate = 1;
    int[] lost = {0};
    run(
        60,
        ms -> {
          for (int card = 0; card < cards; card++) {
            lost[0] += ms < 25_000 ? lostEarly : 0;
            for (int second = 0; second < 2; second++) {
              Fields flow = flow(second == 0 ? VICTIM : OTHER, 1).with(160, 1 + 30_000L * card);
              byte[] flows = datagram(1, FLOWS + second, flow);
              boolean defines = card == 0 && ms % everyMs == 50 + 3_000 * second;
              sendRenumbered(ms, defines ? flows : withoutTemplate(flows), lost[0]);
            }
          }
        });

    assertThat(collector.isComplete(8)).isTrue();
    assertThat(counted(8, VICTIM)).isEqualTo(50L * cards);
  }

  @Test
  void aRestartAmongUnreadMessagesStillEndsTheTemplates() {
    samplingRate = 1;
    run(
        40,
        ms -> {
          int leap = ms < 10_000 ? 0 : 1_000;
          byte[] flows = datagram(1, FLOWS, flow(VICTIM, 1).with(160, ms < 10_000 ? 1 : 9_000));
          sendRenumbered(ms, ms == 50 ? flows : withoutTemplate(flows), leap);
          if (ms < 10_000) {
            sendRenumbered(ms, withoutTemplate(datagram(1, FLOWS + 1, flow(OTHER, 1))), leap);
          }
        });

    assertMissing(EPOCH, "sets_without_template");
  }

  /**
   * A datagram is lost at 10 s, and the boot moves at 12 s. The clock moves too, or a standby took
   * over.
   */
  @ParameterizedTest
  @CsvSource({
    "2500, -2500, 0, true",
    "-2200, 200, -2000, true",
    "2500, 0, 0, false",
    "9000, -2500, 0, false"
  })
  void aClocksStepBesideALostDatagramKeepsTheTemplates(
      int bootStepMs, int errorBeforeMs, int errorAfterMs, boolean counts) {
    samplingRate = 1;
    delayMs = 5_000;
    run(
        60,
        ms -> {
          long errorMs = ms < 12_000 ? errorBeforeMs : errorAfterMs;
          long routerMs = Math.max(0, ms + errorMs);
          long bootMs = 10_000L + (ms < 12_000 ? 0 : bootStepMs);
          Fields flow = packets(VICTIM, 1).from(routerMs, routerMs).with(160, bootMs);
          byte[] flows = datagram(1, FLOWS, flow);
          ByteBuffer.wrap(flows).putInt(4, (int) (routerMs / 1_000));
          if (ms != 11_950) {
            send(ms, ms == 50 ? flows : withoutTemplate(flows));
          }
        });

    if (counts) {
      assertThat(counted(8, VICTIM)).isEqualTo(50);
    } else {
      assertMissing(8, "sets_without_template");
    }
  }

  /** At 10 s the second card restarts with another layout, or only loses a datagram. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherCardsBootHidesNoRestart(boolean restarts) {
    samplingRate = 1;
    run(
        40,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1).with(160, 1));
          Fields flow = flow(VICTIM, 1).with(160, 30_000);
          if (restarts && ms > 10_000) {
            flow = new Fields().with(12, VICTIM).with(8, "198.51.100.1").with(4, 17);
            flow.with(2, 1).with(1, 100).from(ms, ms).with(160, 9_000);
          }
          byte[] flows = datagram(1, FLOWS + 1, flow);
          if (ms != 10_050) {
            send(ms, ms == 50 ? flows : withoutTemplate(flows));
          }
        });

    assertThat(given).noneMatch(row -> row.dst().equals("198.51.100.1"));
    assertThat(collector.isComplete(EPOCH)).isEqualTo(!restarts);
  }

  /**
   * Templates come at the start, and perhaps at 10 s. The boot is in options, and changes at 12 s.
   */
  @ParameterizedTest
  @CsvSource({
    "1000, 9000, false, false",
    "1000, 9000, true, true",
    "0, 9000, false, true",
    "1000, 900, false, true"
  })
  void onlyATemplateFromBeforeAGapEndsWithAnotherBoot(
      int leap, long bootMs, boolean isSentAgain, boolean counts) {
    samplingRate = 1;
    run(
        60,
        ms -> {
          byte[] flows = datagram(1, FLOWS, flow(VICTIM, 1));
          boolean defines = ms == 50 || (isSentAgain && ms == 10_050);
          int added = ms < 10_000 ? 0 : leap;
          sendRenumbered(ms, defines ? flows : withoutTemplate(flows), added);
          if (ms % 6_000 == 50) {
            Fields boot = about(143, 1).with(160, ms < 10_000 ? 1 : bootMs);
            sendRenumbered(ms, datagram(1, OPTIONS, boot), added);
          }
        });

    assertThat(collector.isComplete(8)).isEqualTo(counts);
  }
}
