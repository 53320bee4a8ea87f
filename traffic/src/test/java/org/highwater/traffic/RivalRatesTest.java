package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record is scaled only if all that may cover it agrees, wherever and however that is stated. */
class RivalRatesTest extends ScriptedRouter {
  private static final int PORT = 10;
  private static final int RATE = 34;
  private static final int SAMPLER = 48;
  private static final int TEMPLATE = 145;
  private static final int DOMAIN = 149;

  private enum Form {
    OF_PORT,
    OF_TEMPLATE,
    OF_SAMPLER,
    IN_RECORDS,
    OF_UNNAMED_SAMPLER,
    OF_DOMAIN
  }

  private enum Speaker {
    ITS_CARD,
    DOMAIN_ZERO,
    SECOND_SOCKET,
    OTHER_CARD
  }

  /** It meters the port of its number, and states its true rate. A rate of 0 is unsampled. */
  private record Monitor(int number, int rate, Form form, Speaker speaker, int everyMs, int atMs) {
    String destination() {
      return "203.0.113." + number;
    }

    /** Whether its records can be matched with its rate. */
    boolean isPlain() {
      return rate > 0
          && (form == Form.IN_RECORDS
              || (form == Form.OF_PORT && speaker != Speaker.OTHER_CARD)
              || form == Form.OF_TEMPLATE
              || (form == Form.OF_SAMPLER && speaker == Speaker.ITS_CARD));
    }
  }

  @BeforeEach
  void promiseNoRate() {
    samplingRate = 0;
    sendsNoRate = false;
  }

  private void state(Speaker speaker, int template, Fields options) {
    switch (speaker) {
      case ITS_CARD -> export(1, template, options);
      case DOMAIN_ZERO -> export(0, template, options);
      case OTHER_CARD -> export(2, template, options);
      case SECOND_SOCKET -> {
        byte[] datagram = datagram(9, template, options);
        datagram[netflow ? 19 : 15] = 1;
        router = new InetSocketAddress(ROUTER.getAddress(), 998);
        send(nowMs, datagram);
        router = ROUTER;
      }
    }
  }

  private static Monitor monitor(int number, SplittableRandom random) {
    Form form = Form.values()[random.nextInt(Form.values().length)];
    int speakers =
        switch (form) {
          case OF_PORT -> 4;
          case OF_SAMPLER, OF_UNNAMED_SAMPLER, OF_DOMAIN -> 3;
          case OF_TEMPLATE, IN_RECORDS -> 1;
        };
    int everyMs = random.nextBoolean() ? 5_000 : 20_000;
    return new Monitor(
        number,
        List.of(0, 1, 100, 1_000).get(random.nextInt(4)),
        form,
        Speaker.values()[random.nextInt(speakers)],
        everyMs,
        50 + 500 * random.nextInt(everyMs / 500));
  }

  private void play(Monitor monitor, long ms) {
    int number = monitor.number();
    Fields flow = flow(monitor.destination(), 1).with(PORT, number);
    if (monitor.form() == Form.IN_RECORDS) {
      flow.with(RATE, monitor.rate());
    } else if (ms % monitor.everyMs() == monitor.atMs()) {
      Fields scope =
          switch (monitor.form()) {
            case OF_PORT -> about(PORT, number);
            case OF_TEMPLATE -> about(TEMPLATE, FLOWS + number);
            case OF_SAMPLER, OF_UNNAMED_SAMPLER -> about(SAMPLER, number);
            case OF_DOMAIN, IN_RECORDS -> about(DOMAIN, 1);
          };
      state(monitor.speaker(), OPTIONS + number, scope.with(RATE, monitor.rate()));
    }
    export(
        1, FLOWS + number, monitor.form() == Form.OF_SAMPLER ? flow.with(SAMPLER, number) : flow);
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 400);
  }

  /** Epochs are judged as they are finalized, from when every rate has been stated twice. */
  @ParameterizedTest
  @MethodSource("seeds")
  @Tag("slow")
  void noRecordHasAnotherMonitorsRateAndAPlainRouterCounts(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    netflow = random.nextBoolean();
    longestDelayMs = 30_000;
    List<Monitor> monitors = new ArrayList<>();
    monitors.add(new Monitor(1, 1_000, Form.OF_DOMAIN, Speaker.ITS_CARD, 5_000, 50));
    for (int more = random.nextInt(1, 4); more > 0; more--) {
      monitors.add(monitor(monitors.size() + 1, random));
    }
    if (monitors.stream().allMatch(each -> each.rate() > 0) && random.nextBoolean()) {
      facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    }
    boolean isPlain = monitors.stream().skip(1).allMatch(Monitor::isPlain);

    long[] next = {9};
    run(
        105,
        ms -> {
          if (ms % 500 == 50) {
            export(2, FLOWS, flow("203.0.113.99", 1).with(PORT, 99).with(RATE, 10));
            monitors.forEach(each -> play(each, ms));
          }
          for (; Epochs.closeMs(next[0]) <= collector.completeUntilMs(); next[0]++) {
            if (isPlain || collector.isComplete(next[0])) {
              for (Monitor each : monitors) {
                assertThat(counted(next[0], each.destination()))
                    .as("epoch %d of %s", next[0], monitors)
                    .isEqualTo(10L * Math.max(1, each.rate()));
              }
            }
          }
        });
    assertThat(next[0]).isGreaterThan(13);
  }

  private void assertCountedOnlyIfAllMonitorsSample(LongConsumer script) {
    run(40, script);
    assertMissing(4, "records_without_sampler");

    facts.add(StatedFact.ALL_MONITORS_SAMPLE);
    run(40, script);
    assertThat(counted(4, VICTIM)).isEqualTo(50_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecordsOwnEmptyRateIsNotReplacedByAWiderOne(boolean isInOptions) {
    samplingRate = 1_000;
    sendsNoRate = !isInOptions;
    assertCountedOnlyIfAllMonitorsSample(
        ms -> {
          if (isInOptions) {
            export(1, OPTIONS, about(DOMAIN, 1).with(RATE, 1_000));
          }
          export(1, FLOWS, flow(OTHER, 1).with(RATE, 1_000), flow(VICTIM, 1).with(RATE, 0));
        });
  }

  @Test
  void aRecordThatNamesItsSamplerMayLeaveItsOwnRateEmpty() {
    run(
        40,
        ms -> {
          export(1, OPTIONS, about(SAMPLER, 1).with(RATE, 1_000));
          export(1, FLOWS, flow(VICTIM, 1).with(SAMPLER, 1).with(RATE, 0));
        });

    assertThat(counted(4, VICTIM)).isEqualTo(50_000);
  }

  @ParameterizedTest
  @CsvSource({"1000, 0", "0, 1000"})
  void anEmptyRateIsHeededBesideAnotherOfTheSameScope(int first, int second) {
    assertCountedOnlyIfAllMonitorsSample(
        ms -> {
          export(1, OPTIONS, about(PORT, 5).with(RATE, first));
          export(1, OPTIONS + 1, about(PORT, 5).with(RATE, second));
          export(1, FLOWS, flow(VICTIM, 1).with(PORT, 5));
        });
  }

  /** The port gets a sampler, or has another rate for one round of options. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1000, 100"})
  void aRateThatFollowsOnAnotherIsNotItsRival(int atFirst, int meanwhile) {
    run(
        60,
        ms -> {
          if (ms % 5_000 == 50) {
            int rate = ms < 15_000 ? atFirst : ms < 20_000 ? meanwhile : 1_000;
            export(1, OPTIONS, about(PORT, 5).with(RATE, rate));
          }
          export(1, FLOWS, flow(VICTIM, 1).with(PORT, 5));
        });

    assertThat(counted(8, VICTIM)).isEqualTo(50_000);
  }

  @Test
  void anIdleCardsRatesCostAnotherCardNothing() {
    run(
        40,
        ms -> {
          export(2, OPTIONS, about(130, 1).with(RATE, 0));
          export(2, OPTIONS + 1, about(SAMPLER, 1).with(RATE, 10));
          export(1, OPTIONS, about(SAMPLER, 1).with(RATE, 1_000));
          export(1, FLOWS, flow(VICTIM, 1).with(SAMPLER, 1));
        });

    assertThat(counted(4, VICTIM)).isEqualTo(50_000);
  }

  @Test
  void anEmptyRateCostsNothingForARecordThatIsOnlyInTheBound() {
    edges = new EdgeInterfaces(List.of("5", "6"));
    run(
        40,
        ms -> {
          export(1, OPTIONS, about(DOMAIN, 1).with(RATE, 1_000));
          export(1, OPTIONS + 1, about(PORT, 6).with(RATE, 0));
          export(1, FLOWS, flow(VICTIM, 1).with(PORT, 5), flow(OTHER, 1).with(PORT, 0));
        });

    assertThat(counted(4, VICTIM)).isEqualTo(50_000);
    assertThat(counted(4, OTHER)).isZero();
  }

  /** The port's options end at 30 s, or from then on come every half hour. */
  @ParameterizedTest
  @CsvSource({"100, false", "0, false", "100, true", "0, true"})
  void aPortsRateEndsOnceItHasNotBeenStatedForAnHour(int rate, boolean isOnlyRarer) {
    run(
        3_720,
        ms -> {
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, about(DOMAIN, 1).with(RATE, 1_000));
            if (ms < 30_000 || (isOnlyRarer && ms % 1_800_000 == 50)) {
              export(1, OPTIONS + 1, about(PORT, 5).with(RATE, rate));
            }
          }
          if (ms % 1_000 == 50) {
            export(1, FLOWS, flow(VICTIM, 1).with(PORT, 5));
          }
        });

    if (isOnlyRarer) {
      assertThat(given).noneMatch(row -> rate > 0 && row.packets() == 1_000);
      assertThat(collector.isComplete(738)).isFalse();
    } else {
      assertThat(counted(738, VICTIM)).isEqualTo(5_000);
    }
  }
}
