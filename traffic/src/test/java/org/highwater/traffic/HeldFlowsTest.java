package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.stream.LongStream;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How long a router holds its flows comes from its statements, and never from its traffic. */
class HeldFlowsTest extends ScriptedRouter {
  private void waitAsNeeded(int activeMs) {
    bufferBytes = 8 << 20;
    activeTimeoutMs = activeMs;
    timeoutStated = activeMs > 0;
    delayMs = (int) CollectorSettings.holdMs(Math.max(15_000, activeMs));
    longestDelayMs = CollectorSettings.MAX_DELAY_MS;
  }

  @Test
  void flowsToOneAddressThatBeginTogetherAreNotTakenForOne() {
    delayMs = 17_000;
    run(
        60,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1));
          if (ms == 25_050 || ms == 30_050) {
            export(1, FLOWS, packets(VICTIM, ms - 20_050).with(7, ms).from(20_000, ms - 50));
          }
        });
    assertThat(counted(4, VICTIM)).isEqualTo(10_000);
    assertThat(counted(5, VICTIM)).isEqualTo(5_000);
  }

  @Test
  void oneMonitorsRecordsProveNoTimeout() {
    waitAsNeeded(0);
    run(
        90,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1));
          if (ms > 10_000 && ms % 10_000 == 50) {
            export(1, FLOWS, packets(VICTIM, 1_000).from(ms - 10_000, ms));
          }
        });
    assertMissing(10, "exporter_timeout_unknown");
    assertThat(collector.problem(10)).contains("add 'active_timeout_ms: ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlowThatIsHeldForBothTimeoutsIsWaitedFor(boolean inOptions) {
    waitAsNeeded(inOptions ? 0 : 30_000);
    run(
        110,
        ms -> {
          if (inOptions && ms % 10_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(36, 30).with(37, 30));
          }
          export(
              1,
              FLOWS,
              ms == 69_050 ? packets(VICTIM, 28_000).from(11_000, 39_000) : flow(OTHER, 1));
        });
    assertThat(counted(2, VICTIM)).isEqualTo(4_000);
    assertThat(counted(3, VICTIM)).isEqualTo(5_000);
  }

  /**
   * Flows of this length wait out an idle timeout of 60 s. A flood from 66 to 124 s is still held.
   */
  private void holdForTwoMinutes(int shortFlowMs) {
    waitAsNeeded(0);
    run(
        170,
        ms -> {
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(36, 60).with(37, 60));
          }
          long endMs = ms > 80_000 ? ms - 60_000 : ms;
          export(1, FLOWS, packets(OTHER, 2).from(endMs - (ms > 80_000 ? shortFlowMs : 0), endMs));
        });
  }

  @Test
  void anExporterThatShowsThatItsTimeoutsAddUpToTooMuchIsMissing() {
    holdForTwoMinutes(15_000);

    assertMissing(14, "exporter_timeouts_add_up");
  }

  @Test
  void anExporterWhoseTimeoutsAddUpToTooMuchIsMissingBeforeItHasShownIt() {
    holdForTwoMinutes(0);

    assertMissing(14, "exporter_timeouts_add_up");
    assertThat(collector.problem(14)).contains("add 'cuts_idle_flows: true'");
  }

  @Test
  void theOperatorMayStateThatItCutsIdleFlowsUntilARecordRefutesThat() {
    facts.add(StatedFact.CUTS_IDLE_FLOWS);
    holdForTwoMinutes(0);
    assertThat(counted(14, OTHER)).isEqualTo(200);

    holdForTwoMinutes(15_000);
    assertMissing(14, "exporter_timeouts_add_up");
  }

  /** One burst of 5 s is exported as the next begins, just as an active timeout would export it. */
  @Test
  void aLatePacketIsNotTakenForAnActiveTimeoutThatCutsIdleFlows() {
    waitAsNeeded(0);
    run(
        170,
        ms -> {
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(36, 60).with(37, 60));
          }
          export(1, FLOWS, ms == 62_050 ? packets(OTHER, 9).from(2_000, 7_007) : flow(OTHER, 1));
        });

    assertThat(collector.isComplete(14)).isFalse();
  }

  private static Fields heldFlow(long ms, int idleMs, boolean cuts) {
    int lengthMs = cuts && ms % 1_000 == 50 ? 25_000 : 1_000;
    long startMs = Math.max(1, ms - Math.min(60_000, lengthMs + idleMs));
    return packets(OTHER, 2).from(startMs, Math.min(ms, startMs + lengthMs - 7));
  }

  /** Flows of 1 s wait out an idle timeout that nothing states. Those of 25 s may be cut sooner. */
  @ParameterizedTest
  @CsvSource({"45000, false, false", "59000, true, false", "15000, false, true"})
  void anIdleTimeoutThatOnlyTheRecordsShowIsAddedToo(int idleMs, boolean cuts, boolean complete) {
    waitAsNeeded(60_000);
    run(200, ms -> export(1, FLOWS, heldFlow(ms, idleMs, cuts).with(7, ms / 100)));

    assertThat(collector.isComplete(14)).as(collector.problem(14)).isEqualTo(complete);
    assertThat(collector.isComplete(20)).as(collector.problem(20)).isEqualTo(complete);
  }

  @Test
  void aPromptRecordDoesNotHideHowLongOthersWait() {
    waitAsNeeded(10_000);
    run(
        110,
        ms -> {
          long endMs = Math.max(1, ms - 30_000);
          Fields idle =
              ms == 92_050
                  ? packets(VICTIM, 9_500).from(52_500, 62_000)
                  : packets(OTHER, 1).from(endMs, endMs);
          export(1, FLOWS, idle, flow(OTHER, 1));
        });

    assertThat(counted(10, VICTIM)).isEqualTo(2_500);
  }

  /** Short flows leave the cache after 15 s. From 25 s on the queue passes a part of them. */
  private void exportThroughAQueue(int slowdown, int seconds) {
    waitAsNeeded(10_000);
    run(
        seconds,
        ms -> {
          long leftMs = ms < 25_050 ? ms : 25_050 + (ms - 25_050) / slowdown;
          long endMs = Math.max(1, leftMs - 15_000);
          export(1, FLOWS, packets(OTHER, 1).from(endMs, endMs));
          if (ms == 25_050 + 9_000L * slowdown) {
            export(1, FLOWS, packets(VICTIM, 10_000).from(24_000, 34_000));
          }
        });
  }

  @Test
  void aGrowingExportQueueIsWaitedFor() {
    exportThroughAQueue(3, 100);
    assertThat(counted(4, VICTIM)).isEqualTo(1_000);
  }

  @Test
  void anEpochIsNotCompleteWhileItsFlowsMayBeQueued() {
    exportThroughAQueue(20, 90);
    assertThat(collector.isComplete(4)).isFalse();
  }

  @Test
  void aQuietRouterWithTwoTimeoutsOfAMinuteStillContributes() {
    waitAsNeeded(60_000);
    run(
        200,
        ms -> {
          if (ms % 10_000 == 50) {
            export(1, FLOWS, flow(OTHER, 1));
          }
        });
    assertThat(LongStream.range(1, 20)).allMatch(collector::isComplete);
  }

  /** A flow of 1,000 packets a second from 65 to 125 s. The rate may become 10 at 115 s. */
  private void sampleAMinute(int optionsMs, int laterRate) {
    waitAsNeeded(60_000);
    run(
        165,
        ms -> {
          if (ms % optionsMs == 50_050 % optionsMs) {
            export(1, OPTIONS, about(149, 1).with(34, ms < 115_000 ? 100 : laterRate));
          }
          export(
              1,
              FLOWS,
              ms == 125_050
                  ? packets(VICTIM, 500 + 10_000 / laterRate).from(65_000, 125_000)
                  : flow(OTHER, 1));
        });
  }

  @Test
  void aRateThatIsNotStatedAfterALongFlowIsNotBelieved() {
    samplingRate = 0;
    sampleAMinute(60_000, 10);
    assertMissing(13, "exporter_rate_unconfirmed");
  }

  @ParameterizedTest
  @CsvSource({"100, 60000", "0, 20000"})
  void aRateIsBelievedAfterALongFlowIfItIsPromisedOrOftenStated(int promisedRate, int optionsMs) {
    samplingRate = promisedRate;
    sampleAMinute(optionsMs, 100);
    assertThat(counted(13, VICTIM)).isBetween(5_000L, 5_100L);
  }

  /** A flow that fell idle at 7 s is exported at the active timeout. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheOperatorCanEstablishThatTheActiveTimeoutCutsIdleFlows(boolean stated) {
    if (stated) {
      facts.add(StatedFact.CUTS_IDLE_FLOWS);
    }
    waitAsNeeded(0);
    run(
        300,
        ms -> {
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(36, 60).with(37, 60));
          }
          Fields record = ms == 62_050 ? packets(VICTIM, 9).from(2_000, 7_007) : flow(OTHER, 1);
          export(1, FLOWS, record.with(136, 2));
        });

    assertThat(LongStream.range(1, 40)).allMatch(epoch -> collector.isComplete(epoch) == stated);
  }

  /** It is silent from 20 to 30 s. Its meter begins at 36 s, and holds each flow for 30 s. */
  @Test
  void aRouterThatRestartsOnAnotherPortCountsFromTheStartOfItsFirstFlow() {
    waitAsNeeded(0);
    streams = 1;
    run(
        140,
        ms -> {
          router = ms < 20_000 ? ROUTER : new InetSocketAddress(ROUTER.getAddress(), 1);
          if (ms % 10_000 == 50 && ms != 20_050) {
            export(1, OPTIONS, about(149, 1).with(36, 30).with(37, 30));
          }
          if (ms < 20_000) {
            export(1, FLOWS, flow(OTHER, 1));
          } else if (ms > 66_000) {
            export(1, FLOWS, packets(VICTIM, 1).from(ms - 30_000, ms - 30_000));
          }
        });

    for (int epoch = 4; epoch <= 7; epoch++) {
      assertThat(collector.isComplete(epoch)).isFalse();
    }
    assertThat(counted(8, VICTIM)).isEqualTo(50);
  }

  /** After a silence of 5 s comes a flow that is older than all before, at its timeout or late. */
  @ParameterizedTest
  @CsvSource({"4007, 0, true", "0, 4007, false"})
  void aLongerFlowAfterALullIsNoSignOfAStall(int lengthMs, int overdueMs, boolean complete) {
    waitAsNeeded(0);
    run(
        150,
        ms -> {
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(36, 60).with(37, 15));
          }
          long endMs = ms - 15_000;
          if (ms == 56_050) {
            export(
                1, FLOWS, packets(VICTIM, 2).from(endMs - overdueMs - lengthMs, endMs - overdueMs));
          } else if (endMs > 0 && (ms < 51_000 || ms > 56_000)) {
            export(1, FLOWS, packets(OTHER, 1).from(endMs, endMs));
          }
        });

    assertThat(collector.isComplete(8)).as(collector.problem(8)).isEqualTo(complete);
  }

  /**
   * It is silent from 20 to 30 s. Its first long flow then begins, and waits so long for a scan.
   */
  private void exportALongFlowAfterAReboot(int scanMs) {
    waitAsNeeded(0);
    run(
        140,
        ms -> {
          if (ms == 30_050) {
            restartNumbers();
          }
          if (ms % 1_000 == 50 && (ms < 20_000 || ms > 30_000)) {
            export(1, OPTIONS, about(149, 1).with(36, 30).with(37, 25));
          }
          if (ms == 60_050L + scanMs) {
            export(1, FLOWS, packets(VICTIM, 300).from(30_050, 60_007));
          } else if (ms > 55_000) {
            export(1, FLOWS, packets(OTHER, 1).from(ms - 25_000, ms - 25_000));
          } else if (ms < 20_000) {
            export(1, FLOWS, flow(OTHER, 1));
          }
        });

    assertThat(counted(9, OTHER)).isEqualTo(50);
  }

  @Test
  void theFirstLongFlowAfterARebootIsNoSignOfAStall() {
    exportALongFlowAfterAReboot(1_000);
  }

  @Test
  @ExpectedToFail(
      value = "I-976: a punctual flow from a fault's last moment passes for a new stall",
      withExceptions = AssertionError.class)
  void theFirstLongFlowAfterARebootIsNoSignOfAStallThoughItWaitedLongerForItsScan() {
    exportALongFlowAfterAReboot(1_500);
  }

  /** The flow has 10 packets a second from 6 s on. Its second record is exported at 66 s. */
  private void repeatAFlowsStart(boolean firstRecordIsHeard) {
    waitAsNeeded(30_000);
    longestRecordMs = 30_000;
    run(
        150,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1));
          if (ms == 36_050 || ms == 66_050) {
            byte[] datagram = datagram(1, FLOWS, packets(VICTIM, 300).from(6_050, ms));
            if (ms == 66_050 || firstRecordIsHeard) {
              send(ms, datagram);
            }
          }
        });

    assertThat(counted(10, VICTIM)).isBetween(49L, 51L);
  }

  @Test
  void aRecordWithARepeatedStartBeginsWhereItsLastOneEnded() {
    repeatAFlowsStart(true);
  }

  @Test
  @ExpectedToFail(
      value =
          "I-977: a record with a repeated start and no known predecessor costs all open epochs",
      withExceptions = AssertionError.class)
  void aRecordWithARepeatedStartCostsNoLaterEpochIfItsLastOneWasNotHeard() {
    repeatAFlowsStart(false);
  }
}
