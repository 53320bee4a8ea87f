package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.highwater.core.flow.InputLoss;
import org.highwater.traffic.collector.KnownStreams;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A router that exports 500 packets an epoch, and states running totals of what it has lost. */
class DeclaredLossesTest extends ScriptedRouter {
  private static final String DECLARED = "exporter_declared_losses";

  private int statisticsDomain = 1;
  private KnownStreams saved = new KnownStreams();

  @Override
  void start() {
    start(saved);
  }

  private void stateEvery(int seconds, LongFunction<Fields> totalsAt) {
    run(
        200,
        ms -> {
          if (ms % (1_000L * seconds) == 50) {
            export(statisticsDomain, OPTIONS, totalsAt.apply(ms));
          }
          export(1, FLOWS, flow(VICTIM, 10));
        });
  }

  private static Fields total(int element, long count) {
    return about(149, 1).with(element, count);
  }

  /** The loss is at 22 s, and the statistics show it at 30 s. */
  @ParameterizedTest
  @CsvSource({"164, 165, 1", "167, 168, 1", "433, 426, 1", "164, 165, 0"})
  void aCountedLossIsInTheBoundOfEachEpochThatItMayBelongTo(int packets, int bytes, int domain) {
    trustSilence = true;
    statisticsDomain = domain;
    stateEvery(10, ms -> total(packets, ms < 22_000 ? 0 : 7).with(bytes, ms < 22_000 ? 0 : 700));
    for (int epoch : new int[] {4, 5}) {
      assertThat(counted(epoch, VICTIM)).isEqualTo(500);
      assertThat(collector.countedLoss(epoch)).isEqualTo(InputLoss.dropped(7, 700));
    }
    assertThat(collector.countedLoss(3).isNone())
        .as("an unsent flow may be older")
        .isEqualTo(packets != 167);
    assertThat(collector.countedLoss(2)).isEqualTo(InputLoss.NONE);
    assertThat(collector.countedLoss(7)).isEqualTo(InputLoss.NONE);
  }

  @ParameterizedTest
  @CsvSource({"164, 200, 13115000", "165, 10, 200"})
  void packetsAloneOrBytesAloneBoundTheOther(int element, long packets, long bytes) {
    stateEvery(1, ms -> total(element, ms < 22_000 ? 0 : 200));
    assertThat(collector.countedLoss(4)).isEqualTo(InputLoss.dropped(packets, bytes));
  }

  @Test
  void aSampledRoutersLossIsOfSamples() {
    samplingRate = 100;
    stateEvery(1, ms -> total(164, ms < 22_000 ? 0 : 3));
    assertThat(counted(4, VICTIM)).isEqualTo(50_000);
    assertThat(collector.sampling(4).lostPackets()).isEqualTo(300);
  }

  /** Flows or records of unknown size, or a total that began again. */
  @ParameterizedTest
  @CsvSource({"166, 0, 1", "407, 0, 1", "164, 9, 2"})
  void aLossOfUnknownSizeSpoilsItsEpoch(int element, int before, int after) {
    stateEvery(1, ms -> total(element, ms < 22_000 ? before : after));
    assertMissing(4, DECLARED);
    assertThat(counted(6, VICTIM)).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 60})
  void anOldLossCostsNothing(int seconds) {
    bufferBytes = 8 << 20;

    stateEvery(seconds, ms -> total(164, 1_000));
    for (int epoch = 1; epoch < 35; epoch++) {
      assertThat(counted(epoch, VICTIM)).isEqualTo(500);
      assertThat(collector.countedLoss(epoch)).isEqualTo(InputLoss.NONE);
    }
  }

  @Test
  void aLossThatIsStatedTooLateGuardsLaterEpochsUntilTheTotalStandsStill() {
    stateEvery(60, ms -> total(164, ms < 22_000 ? 0 : 7));
    assertMissing(14, DECLARED);
    assertThat(counted(26, VICTIM)).isEqualTo(500);
  }

  @Test
  void totalsThatComeTooSeldomKeepTheSwitchMissing() {
    bufferBytes = 8 << 20;
    stateEvery(600, ms -> total(164, 0));

    assertMissing(4, "exporter_losses_unconfirmed");
    assertThat(collector.problem(4)).contains("repeat its statistics");
  }

  @Test
  void aProcessThatIsReplacedIsNotWaitedFor() {
    bufferBytes = 8 << 20;
    stateEvery(10, ms -> about(143, ms < 22_000 ? 1 : 2).with(164, 0));

    for (int epoch = 1; epoch < 35; epoch++) {
      assertThat(counted(epoch, VICTIM)).isEqualTo(500);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTemplateOfTotalsShowsThatAStatementIsNeeded(boolean comesInTime) {
    run(
        120,
        ms -> {
          if (ms == 50) {
            send(ms, Ipfix.message(2, 0, Ipfix.optionsTemplate(OPTIONS, 149, 4, 164, 4)));
          } else if (ms == 60_050 && comesInTime) {
            export(2, OPTIONS, total(164, 0));
          }
          export(1, FLOWS, flow(VICTIM, 10));
        });

    if (comesInTime) {
      assertThat(counted(4, VICTIM)).isEqualTo(500);
    } else {
      assertMissing(4, "exporter_losses_unconfirmed");
    }
  }

  /** The totals are stated at 0, 80 and 160 s, and not at all after the restart. */
  @Test
  void aRestartDoesNotForgetThatTheRouterHasTotals() {
    stateEvery(80, ms -> total(164, 0));

    for (int restarts = 0; restarts < 2; restarts++) {
      run(120, ms -> export(1, FLOWS, flow(VICTIM, 10)));
      assertMissing(4, "exporter_losses_unconfirmed");
    }
  }

  @Test
  void oneCardsStatementsDoNotStandInForAnothersEvenAfterARestart() {
    run(
        120,
        ms -> {
          if (ms % 10_000 == 50) {
            send(ms, Ipfix.message(2, 0, Ipfix.optionsTemplate(OPTIONS, 149, 4, 164, 4)));
            export(1, OPTIONS, total(164, 0));
          }
          export(1, FLOWS, flow(VICTIM, 10));
        });
    assertMissing(4, "exporter_losses_unconfirmed");

    stateEvery(10, ms -> total(164, 0));
    assertMissing(4, "exporter_losses_unconfirmed");

    run(
        40,
        ms -> {
          export(1, OPTIONS, total(164, 0));
          export(2, OPTIONS, total(164, 0));
          export(1, FLOWS, flow(VICTIM, 10));
        });
    assertThat(counted(4, VICTIM)).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTemplateThatIsReplacedUnusedIsNotAwaited(boolean withdraws) {
    run(
        40,
        ms -> {
          if (ms == 50) {
            send(ms, Ipfix.message(2, 0, Ipfix.optionsTemplate(OPTIONS, 149, 4, 164, 4)));
          } else if (ms == 150 && withdraws) {
            send(ms, Ipfix.message(2, 1, Ipfix.set(3, Ipfix.shorts(OPTIONS, 0))));
          } else if (ms == 150) {
            router = new InetSocketAddress(ROUTER.getAddress(), 1);
          }
          export(2, OPTIONS + 1, total(164, 0));
          export(1, FLOWS, flow(VICTIM, 10));
        });

    assertThat(counted(4, VICTIM)).isEqualTo(500);
  }

  /** Each source port numbers its own records. */
  private void exportFrom(int port, int domain, int template, Fields record) {
    router = new InetSocketAddress(ROUTER.getAddress(), port);
    send(
        nowMs,
        ByteBuffer.wrap(datagram(10 * port + domain, template, record)).putInt(12, domain).array());
  }

  /**
   * The first meter sends only its template, or one statement too, or states its totals as often.
   */
  @ParameterizedTest
  @CsvSource({"300, 0", "301, 0", "300, 1", "300, 12", "301, 12"})
  void oneMetersStatementsDoNotStandInForThoseFromAnotherPort(int template, int statements) {
    run(
        120,
        ms -> {
          exportFrom(1, 1, FLOWS, flow(VICTIM, 10));
          if (ms == 50) {
            send(ms, Ipfix.message(0, 0, Ipfix.optionsTemplate(OPTIONS, 149, 4, 164, 4)));
          }
          exportFrom(2, 2, FLOWS, flow(OTHER, 10));
          if (ms % 10_000 == 1_050 && ms / 10_000 < statements) {
            exportFrom(1, 0, OPTIONS, total(164, 0));
          } else if (ms % 10_000 == 2_050) {
            router = new InetSocketAddress(ROUTER.getAddress(), 2);
            ByteBuffer message = ByteBuffer.wrap(datagram(0, template, total(164, 0)));
            send(ms, message.putInt(8, 5_000 + message.getInt(8)).array());
          }
        });

    if (statements > 1) {
      assertThat(counted(4, VICTIM)).isEqualTo(500);
    } else {
      assertMissing(4, "exporter_losses_unconfirmed");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 200000", "1, 200000", "0, 45000", "1, 45000"})
  void aPortThatTheMeterHasLeftIsNotWaitedFor(int domain, int backMs) {
    streams = 1;
    run(
        80,
        ms -> {
          int port = ms > 22_000 && ms < backMs ? 2 : 1;
          if (ms % 10_000 == 50) {
            exportFrom(port, domain, OPTIONS, total(164, 1_000));
          }
          exportFrom(port, 1, FLOWS, flow(VICTIM, 10));
        });

    for (int epoch : new int[] {6, 11, 12}) {
      assertThat(counted(epoch, VICTIM)).isEqualTo(500);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"01000100000000000003e8", "020001", "0300011234567812345678"})
  void theMemoOfAnEarlierReleaseIsStillRead(String memo, @TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("streams"), "here\n192.0.2.1 999 10 1 " + memo);
    saved = new KnownStreams(file, "here");
    streams = 1;

    run(120, ms -> export(1, FLOWS, flow(VICTIM, 10)));
    assertMissing(4, "exporter_losses_unconfirmed");

    stateEvery(10, ms -> total(164, 1_000));
    saved.flush();
    assertThat(counted(4, VICTIM)).isEqualTo(500);
  }

  /** From 22 s on it loses flows, which it says from a second port once a minute. */
  @Test
  void totalsFromASecondPortAreAwaitedBesideThoseThatComeWithTheFlows() {
    run(
        100,
        ms -> {
          exportFrom(1, 1, FLOWS, flow(VICTIM, 10));
          if (ms % 5_000 == 50) {
            exportFrom(1, 1, OPTIONS, total(164, 0));
          } else if (ms % 60_000 == 15_150) {
            exportFrom(2, 1, OPTIONS + 1, about(144, 2).with(167, ms < 22_000 ? 0 : 900));
          }
          if (ms == 70_050) {
            assertThat(collector.isComplete(6)).isFalse();
          }
        });

    assertBoundHolds(6, 1_400);
  }

  /** Its totals come 100 s apart, and the second statement opens a new port. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void lossesAfterAFirstOneAreNotTakenForNone(int laterPort) {
    streams = 1;
    run(
        280,
        ms -> {
          int port = ms < 130_000 ? 1 : laterPort;
          if (ms == 30_050 || ms == 130_050) {
            exportFrom(port, 1, OPTIONS, total(164, ms < 130_000 ? 0 : 500));
          }
          exportFrom(port, 1, FLOWS, flow(VICTIM, ms < 135_000 ? 100 : 10));
        });

    assertThat(LongStream.range(27, 56)).noneMatch(collector::isComplete);
  }

  /** A flow of epoch 2 is held for both timeouts, and is dropped at 41 s. */
  @Test
  void anUnsentFlowMayBeAsOldAsBothTimeouts() {
    activeTimeoutMs = 15_000;
    delayMs = 17_000;
    longestDelayMs = 85_000;
    stateEvery(10, ms -> total(167, ms < 41_000 ? 0 : 900));

    assertBoundHolds(2, 1_400);
  }
}
