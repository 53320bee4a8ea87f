package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded routers with several domains, scopes, rates, directions, counters and restarts, whose true
 * traffic is known. No complete epoch may be wrong, and a router without a fault is in every one.
 */
class RandomExportersTest extends ScriptedRouter {
  private static final int EPOCHS = 12;
  private static final int STEP_MS = 500;
  private static final int DOMAIN = 149;
  private static final int TEMPLATE = 145;
  private static final List<Integer> RATES = List.of(1, 10, 100, 1_000);

  /** A domain, a template, a sampler, a selector, a port, a process, a point and a card. */
  private static final List<Integer> SCOPES = List.of(DOMAIN, TEMPLATE, 48, 302, 10, 143, 138, 141);

  private enum Fault {
    NONE,
    /** A monitor's options do not come during the test. */
    SELDOM_OPTIONS,
    /** A monitor does not sample, has no options, and the router's records name no monitor. */
    UNNAMED_MONITOR,
    UNTRUE_SETTING,
    RATE_CHANGE,
    /** It comes back with other layouts and rates, and its first templates and options are lost. */
    RESTART,
    ONLY_TOTALS,
    ONLY_OTHER_COUNTERS,
    BOTH_WAYS_UNSTATED
  }

  private static final class Monitor {
    int domain;
    int number;
    int scope;
    int rate;
    boolean isBiflow;
    boolean hasTotals;
    boolean metersEgressToo;

    String server() {
      return "203.0.%d.%d".formatted(domain, number);
    }

    String client() {
      return "198.51.%d.%d".formatted(domain, number);
    }
  }

  private final List<Monitor> monitors = new ArrayList<>();
  private final Map<Long, Map<String, Long>> truth = new HashMap<>();
  private SplittableRandom random;
  private Fault fault;
  private Monitor faulty;
  private long faultMs;

  static IntStream seeds() {
    return IntStream.range(0, 20 * Fault.values().length);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCompleteEpochIsWrongAndAHealthyRouterIsInAll(int seed) {
    random = new SplittableRandom(seed);
    fault = Fault.values()[seed % Fault.values().length];
    faultMs = 10_050 + STEP_MS * random.nextLong(60);
    configure();

    long[] next = {1};
    run(
        5 * EPOCHS + 95,
        ms -> {
          if (ms % STEP_MS == 50) {
            step(ms);
          }
          // Each epoch is judged when it is finalized, as a switch does.
          for (; Epochs.closeMs(next[0]) <= collector.completeUntilMs(); next[0]++) {
            judge(next[0]);
          }
        });

    assertThat(next[0]).isGreaterThan(EPOCHS);
  }

  private void configure() {
    netflow = random.nextInt(3) == 0;
    streams = 1 + random.nextInt(3);
    for (int domain = 1; domain <= streams; domain++) {
      int scope = SCOPES.get(random.nextInt(SCOPES.size()));
      if (fault == Fault.UNNAMED_MONITOR) {
        scope = List.of(48, 143, 138, 141).get(random.nextInt(4));
      }
      for (int number = 1; number <= (scope == DOMAIN ? 1 : 2); number++) {
        Monitor monitor = new Monitor();
        monitor.domain = domain;
        monitor.number = number;
        monitor.scope = scope;
        monitor.rate = RATES.get(random.nextInt(RATES.size()));
        monitor.isBiflow = !netflow && random.nextInt(3) == 0;
        monitor.hasTotals = random.nextBoolean();
        monitor.metersEgressToo = !monitor.isBiflow && random.nextInt(3) == 0;
        monitors.add(monitor);
      }
    }
    faulty = monitors.get(random.nextInt(monitors.size()));
    faulty.rate = fault == Fault.UNNAMED_MONITOR ? 1 : faulty.rate;
    // The setting is true of some monitor, and so may be untrue of the others.
    int someRate = monitors.get(random.nextInt(monitors.size())).rate;
    samplingRate = fault == Fault.UNTRUE_SETTING ? Math.max(10, someRate) : 0;
    sendsNoRate = false;
    metersOnlyIngress = false;
    bufferBytes = 8 << 20;
  }

  private void step(long ms) {
    if (ms == faultMs && fault == Fault.RESTART) {
      restartNumbers();
      monitors.forEach(each -> each.rate = RATES.get(random.nextInt(RATES.size())));
    } else if (ms == faultMs && fault == Fault.RATE_CHANGE) {
      faulty.rate *= 2;
    }
    boolean hasRestarted = fault == Fault.RESTART && ms >= faultMs;
    boolean losesTemplates = hasRestarted && ms < faultMs + 20_000;
    for (Monitor each : monitors) {
      if (ms % 10_000 == 50 && !losesTemplates && statesRate(each)) {
        export(each.domain, OPTIONS, optionsOf(each));
      }
      boolean isFaulty = each.equals(faulty);
      long samples = 1L + random.nextInt(9);
      long replies = each.isBiflow ? random.nextInt(9) : 0;
      flowed(each.server(), samples * each.rate);
      flowed(each.client(), replies * each.rate);
      List<Fields> records = new ArrayList<>();
      boolean hidesDirection = isFaulty && fault == Fault.BOTH_WAYS_UNSTATED;
      for (int way = 0; way < (each.metersEgressToo || hidesDirection ? 2 : 1); way++) {
        Fields record = recordOf(each, samples, replies, hasRestarted, isFaulty && ms >= faultMs);
        records.add(hidesDirection ? record : record.with(61, way));
      }
      byte[] datagram = datagram(each.domain, FLOWS + each.number, records.toArray(Fields[]::new));
      send(ms, losesTemplates ? withoutTemplate(datagram) : datagram);
    }
  }

  private boolean statesRate(Monitor monitor) {
    return !monitor.equals(faulty)
        || !List.of(Fault.SELDOM_OPTIONS, Fault.UNNAMED_MONITOR, Fault.UNTRUE_SETTING)
            .contains(fault);
  }

  private Fields optionsOf(Monitor monitor) {
    int scope =
        !netflow
            ? monitor.scope
            : Map.of(DOMAIN, 1, 10, 2, 141, 3, TEMPLATE, 5)
                .getOrDefault(monitor.scope, monitor.scope);
    int value =
        monitor.scope == DOMAIN
            ? monitor.domain
            : monitor.scope == TEMPLATE ? FLOWS + monitor.number : nameOf(monitor);
    return about(scope, value).with(34, monitor.rate);
  }

  /** Domains use the same numbers for their samplers and processes, but not for ports. */
  private static int nameOf(Monitor monitor) {
    return monitor.scope == 10 ? portOf(monitor) : monitor.number;
  }

  private static int portOf(Monitor monitor) {
    return 10 * monitor.domain + monitor.number;
  }

  private Fields recordOf(
      Monitor monitor, long samples, long replies, boolean swaps, boolean isFaulty) {
    Fields record =
        swaps
            ? new Fields().with(12, monitor.server()).with(8, monitor.client())
            : new Fields().with(8, monitor.client()).with(12, monitor.server());
    boolean hasOnlyTotals = isFaulty && fault == Fault.ONLY_TOTALS;
    boolean hasOnlyOthers = isFaulty && fault == Fault.ONLY_OTHER_COUNTERS;
    long delta = hasOnlyTotals || hasOnlyOthers ? 0 : samples;
    record
        .with(4, 17)
        .with(7, 1 + nowMs / STEP_MS)
        .with(11, 53)
        .with(2, delta)
        .with(1, 100 * delta);
    record.from(nowMs, nowMs).with(10, portOf(monitor));
    if (!List.of(DOMAIN, TEMPLATE, 10).contains(monitor.scope) && fault != Fault.UNNAMED_MONITOR) {
      record.with(monitor.scope, nameOf(monitor));
    }
    if (monitor.hasTotals || hasOnlyTotals) {
      record.with(86, samples).with(85, Octets.big().ints(8, 100 * samples).bytes());
    }
    if (hasOnlyOthers) {
      record.with(List.of(298, 352, 402, 172).get(monitor.domain), samples);
    }
    return monitor.isBiflow ? record.reverse(2, replies).reverse(1, 100 * replies) : record;
  }

  private void flowed(String destination, long packets) {
    truth
        .computeIfAbsent(Epochs.at(nowMs), unused -> new HashMap<>())
        .merge(destination, packets, Long::sum);
  }

  private void judge(long epoch) {
    boolean hasRecovered =
        (fault == Fault.RESTART || fault == Fault.RATE_CHANGE)
            && Epochs.startMs(epoch) > faultMs + 35_000;
    if (fault != Fault.NONE && !hasRecovered && !collector.isComplete(epoch)) {
      return;
    }
    long uncounted = 0;
    for (Map.Entry<String, Long> each : truth.get(epoch).entrySet()) {
      long counted = counted(epoch, each.getKey());
      assertThat(counted)
          .as("%s in epoch %d", each.getKey(), epoch)
          .isLessThanOrEqualTo(each.getValue());
      uncounted += each.getValue() - counted;
    }
    long bound =
        collector.countedLoss(epoch).dropped().packets() + collector.sampling(epoch).lostPackets();
    assertThat(uncounted).as("uncounted in epoch %d", epoch).isLessThanOrEqualTo(bound);
    assertThat(bound == 0 || fault != Fault.NONE).as("a healthy epoch %d is exact", epoch).isTrue();
  }
}
