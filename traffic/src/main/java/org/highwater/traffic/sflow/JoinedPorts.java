package org.highwater.traffic.sflow;

import static org.highwater.traffic.sflow.PortBalance.HOLD_MS;
import static org.highwater.traffic.sflow.SampleDirections.MAX_PORTS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Finds a port that has joined a bundle, from samples that name the bundle as their input and do
 * not show their direction. They are not from egress if either of these holds:
 *
 * <ul>
 *   <li>They are over twice all that the bundle has sampled itself, by a CUSUM test. No more
 *       unicast packets leave by a port than came in by their input.
 *   <li>The port gave none until its own steady ingress stopped, and no counters vouch for that.
 * </ul>
 *
 * <p>An agent may hold the samples that refute either, so a suspicion waits that long for them.
 */
public final class JoinedPorts {
  /** Chance gives so many samples too many about once in two million excursions. */
  private static final int CHANCE_SAMPLES = 30;

  /** Chosen, not measured: no batch has more samples of one port. */
  private static final int BATCH_SAMPLES = 1_000;

  /** Random samples leave a gap of so many mean ones about once in 500 million. */
  private static final int MISSED_SAMPLES = 20;

  /** One port's own samples from ingress. */
  private static final class Ingress {
    long rate;
    long samples;
    long firstMs;
    long lastMs;

    /** The packets that they stand for. */
    long packets;

    // The same, before the last sample's step of HOLD_MS, and before the step before that.
    long beforeStep;
    long beforeEarlierStep;

    // Whether the port has given a sample without a direction, and one of its own after that.
    boolean gaveUndirected;
    boolean givesBoth;

    void add(long samplingRate, long nowMs) {
      if (nowMs / HOLD_MS != lastMs / HOLD_MS) {
        beforeEarlierStep = packets - recentPackets(nowMs);
        beforeStep = packets;
      }
      firstMs = samples++ == 0 ? nowMs : firstMs;
      lastMs = nowMs;
      rate = samplingRate;
      packets += samplingRate;
      givesBoth = gaveUndirected;
    }

    /** Of this step and the one before. */
    long recentPackets(long nowMs) {
      long steps = nowMs / HOLD_MS - lastMs / HOLD_MS;
      return steps > 1 ? 0 : packets - (steps == 1 ? beforeStep : beforeEarlierStep);
    }

    boolean hasStoppedIfSilentUntil(long timeMs) {
      return samples >= CHANCE_SAMPLES
          && lastMs - firstMs > HOLD_MS
          && timeMs - lastMs > MISSED_SAMPLES * (lastMs - firstMs) / samples;
    }
  }

  private record Path(long input, long sampler) {}

  /** The packets by which a path was over its input's allowance, when so many had entered. */
  private record Excess(double packets, long enteredPackets) {}

  /** It is refuted if the witness has sampled so many packets in time. */
  private record Suspicion(Path path, long timeMs, Ingress witness, double neededPackets) {
    boolean stands() {
      return witness.packets < neededPackets;
    }
  }

  private final Map<Long, Ingress> ports = new HashMap<>();
  private final Map<Path, Excess> excesses = new HashMap<>();
  private final Queue<Suspicion> suspicions = new ArrayDeque<>();
  private long nowMs;

  public static String describe(long sampler, long input) {
    return "the listed port " + sampler + " samples traffic that enters by " + input;
  }

  /**
   * Comes before the contents of each datagram, which arrived between these times.
   *
   * @return a description of a suspicion that nothing has refuted in time, if any
   */
  public @Nullable String arrived(long earliestMs, long arrivalMs) {
    if (arrivalMs < nowMs - HOLD_MS) {
      suspicions.clear();
    }
    nowMs = arrivalMs;
    Path joined = null;
    while (!suspicions.isEmpty() && suspicions.element().timeMs() + HOLD_MS <= earliestMs) {
      Suspicion oldest = suspicions.remove();
      joined = oldest.stands() ? oldest.path() : joined;
    }
    return joined == null ? null : describe(joined.sampler(), joined.input());
  }

  /** Describes a suspicion from before this time that is not decided yet, if any. */
  public @Nullable String suspectedBefore(long timeMs) {
    return suspicions.stream()
        .filter(each -> each.timeMs() < timeMs && each.stands())
        .map(each -> describe(each.path().sampler(), each.path().input()))
        .findFirst()
        .orElse(null);
  }

  /** Takes a sample that names its own sampler as its input. */
  void entered(FlowSample sample) {
    port(sample.input()).add(sample.rate(), nowMs);
  }

  /**
   * Takes a unicast sample without a direction. True if no batch can explain it.
   *
   * @param polled whether counters would show that its sampler still receives
   */
  boolean takeUndirected(FlowSample sample, boolean polled) {
    Path path = new Path(sample.input(), sample.sampler());
    Ingress sampler = port(sample.sampler());
    sampler.gaveUndirected = true;
    if (!polled && !sampler.givesBoth && sampler.hasStoppedIfSilentUntil(nowMs + HOLD_MS)) {
      suspect(path, sampler, 1);
    }
    if (excesses.size() >= MAX_PORTS) {
      excesses.clear();
    }
    Ingress input = port(sample.input());
    Excess last = excesses.getOrDefault(path, new Excess(0, 0));
    double unit = (double) Math.max(sample.rate(), input.rate);
    double credit = Math.min(BATCH_SAMPLES * unit, 2.0 * (double) input.recentPackets(nowMs));
    double allowed = 2.0 * (double) (input.packets - last.enteredPackets());
    double packets =
        Math.clamp(last.packets() - allowed, -credit, 2 * BATCH_SAMPLES * unit)
            + (double) sample.rate();
    excesses.put(path, new Excess(packets, input.packets));
    if (packets > CHANCE_SAMPLES * unit) {
      suspect(path, input, (packets - CHANCE_SAMPLES * unit) / 2);
    }
    return packets > BATCH_SAMPLES * unit;
  }

  private void suspect(Path path, Ingress witness, double morePackets) {
    if (suspicions.size() < MAX_PORTS) {
      suspicions.add(new Suspicion(path, nowMs, witness, (double) witness.packets + morePackets));
    }
  }

  private Ingress port(long index) {
    return ports.size() < MAX_PORTS
        ? ports.computeIfAbsent(index, unused -> new Ingress())
        : ports.getOrDefault(index, new Ingress());
  }
}
