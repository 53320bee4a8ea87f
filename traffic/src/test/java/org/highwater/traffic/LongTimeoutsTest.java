package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.collector.CollectorSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Routers with their vendors' timeouts, at a listener that has only its defaults. */
class LongTimeoutsTest extends ScriptedRouter {
  private int timeoutMs = 60_000;
  private int optionsMs = 10_000;
  private int scanMs;
  private boolean statesTimeout = true;
  private boolean keepsStart;

  @BeforeEach
  void useDefaults() {
    delayMs = 17_000;
    longestDelayMs = CollectorSettings.MAX_DELAY_MS;
    timeoutStated = false;
    samplingRate = 0;
    bufferBytes = 8 << 20;
  }

  /** A steady flow of 100,000 packets a second, among short ones. */
  private void route(int seconds, LongUnaryOperator rateAt) {
    run(
        seconds,
        ms -> {
          if (ms % optionsMs == 50) {
            Fields options = about(144, 2).with(34, rateAt.applyAsLong(ms));
            export(1, OPTIONS, statesTimeout ? options.with(36, timeoutMs / 1_000) : options);
          }
          export(1, FLOWS, flow(OTHER, 1));
          long endMs = ms - scanMs;
          if (endMs > timeoutMs && endMs % timeoutMs == 7_050) {
            long samples = 100L * timeoutMs / rateAt.applyAsLong(ms);
            export(
                1,
                FLOWS,
                packets(VICTIM, samples).from(keepsStart ? 7_050 : endMs - timeoutMs, endMs));
          }
          assertThat(collector.completeUntilMs()).isGreaterThan(ms - Epochs.LATE_EXPORT_MS);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "30000, 10000, 0, true, false, 2",
    "60000, 10000, 0, true, false, 2",
    "60000, 10000, 11000, true, false, 2",
    "60000, 30000, 0, true, false, 2",
    "60000, 60000, 0, true, false, 2",
    "10000, 60000, 0, true, false, 2",
    "60000, 10000, 0, false, false, 26",
    "60000, 10000, 0, true, true, 38"
  })
  void aRouterIsRightInEveryEpochOnceItsTimeoutIsKnown(
      int timeout, int options, int scan, boolean states, boolean keeps, int firstEpoch) {
    timeoutMs = timeout;
    optionsMs = options;
    scanMs = scan;
    statesTimeout = states;
    keepsStart = keeps;
    // The operator states what the router does not, or not in time.
    timeoutStated = !states;
    samplingRate = timeout + options > 90_000 ? 100 : 0;
    route(450, ms -> 100);
    for (long epoch = 2; epoch < 70; epoch++) {
      if (epoch >= firstEpoch || collector.isComplete(epoch)) {
        assertHasTheSteadyFlow(epoch, 100);
        assertThat(counted(epoch, OTHER)).isEqualTo(5_000);
      }
    }
  }

  @Test
  void aRateThatIsStatedEveryTenMinutesConfirmsNoEpochBetweenThoughItIsPromised() {
    optionsMs = 600_000;
    route(300, ms -> 100);
    assertMissing(30, "exporter_rate_unconfirmed");
    samplingRate = 100;
    route(300, ms -> 100);
    assertMissing(30, "exporter_rate_unconfirmed");
  }

  /** Options at 120 s confirm a flow of 67 to 127 s, and those at 180 s come too late for some. */
  @Test
  void theEpochsWhoseLongFlowsRestedOnARefutedSettingAreNamed() {
    optionsMs = 60_000;
    samplingRate = 100;
    route(200, ms -> ms < 122_000 ? 100 : 1_000);

    assertThat(counters.snapshot()).containsEntry("sampling_rate_refuted", 1L);
    long last = LongStream.range(0, 36).filter(collector::isComplete).max().orElseThrow();
    assertThat(collector.problem(last + 1))
        .contains("wrongly in epochs %d to %d (".formatted(Epochs.at(67_050), last));
  }

  @Test
  void withOptionsOnceAMinuteThatAgreeWithTheSettingARouterIsInEveryEpoch() {
    optionsMs = 60_000;
    samplingRate = 100;
    route(450, ms -> 100);

    LongStream.range(2, 70).forEach(epoch -> assertHasTheSteadyFlow(epoch, 100));
  }

  @Test
  void anIdleRouterThatSpeaksOnceAMinuteIsInEveryEpoch() {
    run(
        400,
        ms -> {
          if (ms % 60_000 == 50) {
            export(1, OPTIONS, about(144, 2).with(34, 100).with(36, 15));
          }
          if (ms < 20_000) {
            export(1, FLOWS, flow(OTHER, 1));
          }
        });
    for (long epoch = 1; epoch < 60; epoch++) {
      assertThat(counted(epoch, OTHER)).isEqualTo(epoch < 4 ? 5_000 : 0);
    }
  }

  @Test
  void aTimeoutOfTwoMinutesKeepsTheSwitchOutAndIsNamed() {
    timeoutMs = 120_000;
    route(300, ms -> 100);
    assertMissing(30, "records_late");
    assertThat(collector.problem(30)).contains("120 s", "60 s or less");
  }

  @Test
  void aChangeOfRateCostsTheEpochsOfTheFlowsThatSpanIt() {
    route(450, ms -> ms < 185_000 ? 100 : 1_000);
    for (long epoch = 25; epoch <= 37; epoch++) {
      assertMissing(epoch, "exporter_rate_changes");
    }
    assertHasTheSteadyFlow(60, 1_000);
  }

  @Test
  void aBufferThatIsTooSmallIsNotExceededAndIsNamed() {
    bufferBytes = 1 << 20;
    route(300, ms -> 100);
    assertThat(collector.bufferedBytes()).isLessThanOrEqualTo(bufferBytes);
    assertThat(counters.snapshot()).containsKey("records_queue_full");
    for (long epoch = 2; epoch < 40; epoch++) {
      if (collector.isComplete(epoch)) {
        assertHasTheSteadyFlow(epoch, 100);
      } else {
        assertMissing(epoch, "records_queue_full");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "K-45: a timeout of 60 s with options once a minute needs sampling_rate",
      withExceptions = AssertionError.class)
  void withOptionsOnceAMinuteARouterIsInEveryEpoch() {
    optionsMs = 60_000;
    route(450, ms -> 100);

    assertThat(LongStream.range(2, 70)).allMatch(collector::isComplete);
  }

  /** Its exports are those of a router whose rate changes late in each flow. */
  @Test
  void withOptionsOnceAMinuteAnEpochIsRightOrAsksForThePromise() {
    optionsMs = 60_000;
    route(450, ms -> 100);

    for (long epoch = 2; epoch < 70; epoch++) {
      long flowEndMs = 7_050 + 60_000 * Math.ceilDiv(Epochs.closeMs(epoch) - 7_050, 60_000);
      long restatedMs = flowEndMs + 53_000;
      if (restatedMs - Epochs.closeMs(epoch) < 89_000) {
        assertHasTheSteadyFlow(epoch, 100);
      } else {
        assertMissing(epoch, "exporter_rate_unconfirmed");
      }
    }
  }

  /**
   * A record's first and last samples count at their own times, and the rest evenly. A part that is
   * no whole number may be rounded either way.
   */
  private void assertHasTheSteadyFlow(long epoch, int rate) {
    long least = 0;
    long most = 0;
    for (long fromMs = Epochs.startMs(epoch); fromMs < Epochs.closeMs(epoch); ) {
      long startMs = fromMs - (fromMs - 7_050) % timeoutMs;
      long toMs = Math.min(Epochs.closeMs(epoch), startMs + timeoutMs);
      int atStart = keepsStart && startMs > 7_050 ? 0 : rate;
      double part =
          (100.0 * timeoutMs - atStart - rate) * (toMs - fromMs) / timeoutMs
              + (fromMs == startMs ? atStart : 0)
              + (toMs == startMs + timeoutMs ? rate : 0);
      least += (long) Math.floor(part);
      most += (long) Math.ceil(part);
      fromMs = toMs;
    }
    assertThat(counted(epoch, VICTIM)).as("epoch %d", epoch).isBetween(least, most);
  }
}
