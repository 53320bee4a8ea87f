package org.highwater.traffic.sflow;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * Compares the packets that one port has counted with those that its samples stand for, between
 * each reading of its counters and every earlier one of the last minute.
 *
 * <p>Neither side has exact times: samples and readings are held for up to a second, and counters
 * come from a cache. So a shortfall must remain with every sample that may belong to the window,
 * and a surplus with only those that must. Either has to pass a tenth of the traffic, and
 * Chernoff's bound for the sampling.
 */
final class PortBalance {
  /** The second for which sFlow lets an agent hold anything, and the error allowed to clocks. */
  static final int HOLD_MS = 1_250;

  /**
   * Chosen, not measured: counters are no older, unless they have been seen to stand still longer.
   */
  private static final int STALE_MS = 10_000;

  private static final int WINDOW_MS = 60_000;
  private static final int FEWEST_READINGS = 3;
  private static final int MOST_READINGS = 128;

  /** Chosen, not measured: a port that has been idle for so long since its fault is out of use. */
  private static final int IDLE_FAULT_MS = 60_000;

  /** Samples' times are remembered to within this. */
  private static final int STEP_MS = 250;

  /** Chosen, not measured: for frames that only the counter or only the sampler sees. */
  private static final double TOLERANCE = 0.1;

  /** A port counts Ethernet's header and checksum too. This leaves room for six tags or labels. */
  private static final int FRAMING_BYTES = 42;

  /** Chance fails a window once in e²⁵, which is 70 billion. */
  private static final double LOG_ODDS = 25;

  /**
   * Running totals when the counters arrived. They are in packets.
   *
   * <p>The counters were read no earlier than {@code freshMs}. By then the port's samples stood for
   * at least {@code sampledBefore}, and for at most {@code sampledAfter}. Samples that arrived
   * before then are {@code sampledByFresh}.
   */
  static final class Reading {
    long arrivalMs;
    private long freshMs;
    private long accepted;
    private long received;
    private long sampledBefore;
    private long sampledByFresh;
    private long sampled;
    private long sampledAfter;
    private long sampledByHold;

    // These two are in bytes.
    private long octets;
    private long octetsSampledByFresh;

    /** The agent's lost samples, at the reading before. */
    private long lostBefore;

    private long lost;
  }

  private final Deque<Reading> readings = new ArrayDeque<>();

  /** By step of time, {@link #sampled} before that step's first sample. */
  private final NavigableMap<Long, Long> sampledByStep = new TreeMap<>();

  /** The same for {@link #sampledOctets}. */
  private final NavigableMap<Long, Long> octetsByStep = new TreeMap<>();

  private final long watchedFromMs;
  private long sampledOctets;
  private long lastStep = Long.MIN_VALUE;
  private long sampled;
  private long rate;
  private @Nullable PortCounters last;
  private @Nullable String fault;
  private long faultMs;

  /** The first reading that had the present count of packets. */
  private @Nullable Reading lastChange;

  private boolean slowCache;

  /**
   * @param watchedFromMs no sample that arrived since then has been missed
   */
  PortBalance(long watchedFromMs) {
    this.watchedFromMs = watchedFromMs;
  }

  /** Takes a sample of a packet that came in by this port. */
  void sampled(long samplingRate, long packetBytes, long nowMs) {
    if (nowMs / STEP_MS != lastStep) {
      lastStep = nowMs / STEP_MS;
      sampledByStep.putIfAbsent(lastStep, sampled);
      sampledByStep.headMap(lastStep - 2 * STALE_MS / STEP_MS).clear();
      octetsByStep.putIfAbsent(lastStep, sampledOctets);
      octetsByStep.headMap(sampledByStep.firstKey()).clear();
    }
    sampledOctets += samplingRate * (packetBytes + FRAMING_BYTES);
    sampled += samplingRate;
    rate = Math.max(rate, samplingRate);
  }

  boolean hasSamples() {
    return rate > 0;
  }

  /** The figures of the last window that failed; null if one has balanced since. */
  @Nullable String fault() {
    return fault;
  }

  /** Takes counters, which {@link #judge} must be given once {@link #HOLD_MS} have passed. */
  Reading read(PortCounters counters, long lostSamples, long nowMs) {
    Reading reading = new Reading();
    reading.arrivalMs = nowMs;
    reading.freshMs = nowMs - STALE_MS;
    reading.sampled = sampled;
    reading.lost = lostSamples;
    reading.sampledByHold = sampledBefore(nowMs - HOLD_MS);
    Reading before = readings.peekLast();
    if (before != null && last != null && counters.octets() >= last.octets()) {
      long accepted = rise(counters.packets() - last.packets(), sampled - before.sampled);
      // Counters that have changed were refreshed after the last poll.
      reading.freshMs =
          Math.max(reading.freshMs, accepted == 0 ? before.freshMs : before.arrivalMs);
      reading.accepted = before.accepted + accepted;
      reading.received =
          before.received + accepted + Math.max(0, counters.rejected() - last.rejected());
      reading.lostBefore = before.lost;
      if (accepted < 0) {
        readings.clear();
      }
    } else {
      // The counters are new, or were cleared.
      readings.clear();
    }
    reading.sampledBefore = sampledBefore(reading.freshMs - HOLD_MS);
    reading.sampledByFresh = sampledBefore(reading.freshMs);
    reading.octets = counters.octets();
    reading.octetsSampledByFresh = totalBefore(octetsByStep, reading.freshMs, sampledOctets);
    if (before != null && !readings.isEmpty()) {
      allowForSlowCache(before, reading);
    } else {
      lastChange = reading;
    }
    last = counters;
    readings.add(reading);
    while (readings.size() > MOST_READINGS
        || (readings.size() > FEWEST_READINGS
            && readings.getFirst().arrivalMs < nowMs - WINDOW_MS)) {
      readings.removeFirst();
    }
    return reading;
  }

  /** Counters that stand still while samples come may be older than {@link #STALE_MS}. */
  private void allowForSlowCache(Reading before, Reading reading) {
    Reading change = requireNonNull(lastChange);
    if (reading.accepted != before.accepted) {
      lastChange = reading;
      if (slowCache && before.arrivalMs < reading.freshMs) {
        reading.freshMs = before.arrivalMs;
        reading.sampledBefore = before.sampledByHold;
        reading.sampledByFresh = before.sampled;
        reading.octetsSampledByFresh = before.octetsSampledByFresh;
      }
    } else if (reading.sampled > change.sampled) {
      slowCache |=
          reading.arrivalMs - change.arrivalMs > STALE_MS && reading.sampled > change.sampledAfter;
      reading.freshMs = change.freshMs;
      reading.sampledBefore = change.sampledBefore;
      reading.sampledByFresh = change.sampledByFresh;
      reading.octetsSampledByFresh = change.octetsSampledByFresh;
    }
  }

  private long sampledBefore(long timeMs) {
    return totalBefore(sampledByStep, timeMs, sampled);
  }

  private static long totalBefore(NavigableMap<Long, Long> byStep, long timeMs, long present) {
    Map.Entry<Long, Long> step = byStep.ceilingEntry(Math.floorDiv(timeMs, STEP_MS));
    return step == null ? present : step.getValue();
  }

  /** A fast port's counter of 32 bits wraps between two polls. The samples say how often. */
  private static long rise(int modulo, long estimate) {
    return modulo + (Math.round((estimate - modulo) / 0x1p32) << 32);
  }

  /**
   * Judges the windows that end with this reading.
   *
   * @param agentsRate stands in for the rate of a port that has given no sample
   */
  void judge(Reading end, long lostSamples, long agentsRate) {
    end.sampledAfter = sampled;
    double unit = unit(agentsRate);
    for (Reading start : readings) {
      if (start.arrivalMs >= end.arrivalMs) {
        return;
      }

      double least = (end.sampledBefore - start.sampledAfter) / unit;

      double mostDue = (end.received - start.received) * (1 + TOLERANCE) / unit;

      // Counters that stand still are not kept up, and prove nothing.
      if (isShort(start, end, lostSamples, unit)
          || (end.accepted > start.accepted && least > mostDue && isBeyondChance(least, mostDue))) {
        fault =
            "counted %s packets in %s ms, and its samples stand for %s; of its %s bytes they stand for at most %s"
                .formatted(
                    end.accepted - start.accepted,
                    end.arrivalMs - start.arrivalMs,
                    end.sampled - start.sampled,
                    end.octets - start.octets,
                    sampledOctets - start.octetsSampledByFresh);
        faultMs = end.arrivalMs;
        readings.removeIf(each -> each.arrivalMs < end.arrivalMs);
        return;
      }
      if (fault != null && end.arrivalMs - start.arrivalMs >= Epochs.LENGTH_MS) {
        double due = (end.accepted - start.accepted) / unit;
        boolean agrees =
            Math.abs((end.sampled - start.sampled) / unit - due) <= TOLERANCE * due + 1;
        // An idle port, or one whose counters are cached, shows nothing of its sampler.
        boolean shown = end.sampled > start.sampled || end.arrivalMs - faultMs >= IDLE_FAULT_MS;
        fault = agrees && shown ? null : fault;
      }
    }
  }

  /** Whether this reading will be judged short, unless more samples come first. */
  boolean lacksSamples(Reading end, long lostSamples, long agentsRate) {
    return readings.stream()
        .anyMatch(
            start ->
                start.arrivalMs < end.arrivalMs
                    && isShort(start, end, lostSamples, unit(agentsRate)));
  }

  private double unit(long agentsRate) {
    return (double) (hasSamples() ? rate : agentsRate);
  }

  private boolean isShort(Reading start, Reading end, long lostSamples, double unit) {
    double most = (sampled - start.sampledByFresh) / unit + (lostSamples - start.lostBefore);
    double due = (end.accepted - start.accepted) * (1 - TOLERANCE) / unit;
    // A few jumbo packets can be most of the bytes. No sample weighs more than one such.
    double jumbo = unit * (InputSampling.JUMBO_PACKET_BYTES + FRAMING_BYTES);
    double rejected = (end.received - end.accepted - (start.received - start.accepted)) / unit;
    double mostJumbos =
        (sampledOctets - start.octetsSampledByFresh) / jumbo
            + (lostSamples - start.lostBefore)
            + rejected;
    double dueJumbos = (end.octets - start.octets) * (1 - TOLERANCE) / jumbo;
    return start.freshMs >= watchedFromMs
        && (fallsShort(most, due) || fallsShort(mostJumbos, dueJumbos));
  }

  private static boolean fallsShort(double samples, double mean) {
    return samples < mean && isBeyondChance(samples, mean);
  }

  private static boolean isBeyondChance(double samples, double mean) {
    return mean - samples + (samples > 0 ? samples * Math.log(samples / mean) : 0) > LOG_ODDS;
  }

  /**
   * Whether readings within an epoch of both ends of this time show that no sample is lacking, to
   * within four standard deviations and with no other allowance.
   */
  boolean accountsFor(long fromMs, long untilMs) {
    Reading start = null;
    for (Reading each : readings) {
      if (each.arrivalMs <= fromMs) {
        start = each.arrivalMs >= fromMs - Epochs.LENGTH_MS ? each : null;
      } else if (start != null && each.arrivalMs >= untilMs) {
        double counted = (double) (each.accepted - start.accepted);
        double deviation = Math.sqrt((counted + rate) * (rate - 1));
        return each.arrivalMs <= untilMs + Epochs.LENGTH_MS
            && Math.abs(counted - (each.sampled - start.sampled)) <= 4 * deviation;
      }
    }
    return false;
  }
}
