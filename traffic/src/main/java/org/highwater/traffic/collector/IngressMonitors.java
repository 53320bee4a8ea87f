package org.highwater.traffic.collector;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;

/**
 * Checks that traffic which a router exported as it left was also exported as it entered, since
 * records from egress are left out. For each edge port and address family, it notes the seconds
 * that records from ingress span. A record from egress whose first or last packet lies in no such
 * second is evidence that the monitor on ingress is absent.
 *
 * <p>Without sampling, one such record is proof. With ingress sampled 1 in i and egress 1 in e, k
 * samples in a row are all from egress by a chance of (i / (i + e))^k. Memory is 4 kB a port.
 */
final class IngressMonitors {
  /** Chosen, not measured: more edge ports than one router has. */
  private static final int MAX_PORTS = 4_096;

  /** Evidence is the negative logarithm of a chance. This is about 1 in 500 million. */
  private static final double CONCLUSIVE = 20;

  /**
   * Evidence also counts against the epochs of so many later seconds, if nothing enters in them.
   */
  private static final int GUARDED_SECONDS = 60;

  /** An earlier part of a record is in no open epoch. */
  private static final int LONGEST_SPAN_SECONDS = ExportDelay.LONGEST_WAIT_MS / 1_000;

  /** More than the guard, a span and the longest wait together. */
  private static final int REMEMBERED_SECONDS = 256;

  /** Whole seconds of one port's traffic of one family, both ends included. */
  private record Span(int port, int family, long first, long last) {
    static Span of(RecordBatch one, long startMs, long endMs) {
      long last = Math.floorDiv(endMs, 1_000);
      long first = Math.max(Math.floorDiv(startMs, 1_000), last - LONGEST_SPAN_SECONDS);
      return new Span(one.inIf[0], Header.isV6(one.header[0]) ? 1 : 0, first, last);
    }
  }

  /** What records from egress show if no packet entered at one of their ends, or in their span. */
  private record Evidence(double ofOneEnd, double ofAll, long endMs) {
    Evidence plus(Evidence other) {
      return new Evidence(
          ofOneEnd + other.ofOneEnd, ofAll + other.ofAll, Math.max(endMs, other.endMs));
    }
  }

  private static final class Port {
    /** A ring for both families, which holds the number of each second in which traffic entered. */
    final long[] seconds = new long[2 * REMEMBERED_SECONDS];

    /** The end of the latest record from ingress, of IPv4 and of IPv6. */
    final long[] latestMs = new long[2];

    // For each family, a run of seconds that the ring is known to hold. Most records lie in it.
    final long[] runFromMs = new long[2];
    final long[] runUntilMs = new long[2];

    int rate;

    static int slot(int family, long second) {
      return 2 * Math.floorMod(second, REMEMBERED_SECONDS) + family;
    }

    void enter(Span span) {
      int family = span.family();
      for (long second = span.first(); second <= span.last(); second++) {
        seconds[slot(family, second)] = second;
      }
      long fromMs = span.first() * 1_000;
      long untilMs = (span.last() + 1) * 1_000;
      long jointMs = Math.max(untilMs, runUntilMs[family]) - Math.min(fromMs, runFromMs[family]);
      boolean joins =
          fromMs <= runUntilMs[family]
              && untilMs >= runFromMs[family]
              && jointMs <= REMEMBERED_SECONDS * 1_000L;
      runFromMs[family] = joins ? Math.min(fromMs, runFromMs[family]) : fromMs;
      runUntilMs[family] = joins ? Math.max(untilMs, runUntilMs[family]) : untilMs;
    }
  }

  private final Int2ObjectOpenHashMap<Port> ports = new Int2ObjectOpenHashMap<>();
  private final Map<Span, Evidence> leaving = new HashMap<>();
  private long forgottenSecond;

  /** Takes a record from ingress, whose times the caller has widened by their possible error. */
  void sawEntering(RecordBatch one, long startMs, long endMs, int rate) {
    Port port = ports.get(one.inIf[0]);
    if (port == null) {
      if (ports.size() == MAX_PORTS) {
        return;
      }
      port = new Port();
      ports.put(one.inIf[0], port);
    }
    int family = Header.family(one.header[0]);
    port.rate = rate;
    port.latestMs[family] = Math.max(port.latestMs[family], endMs);
    if (startMs < port.runFromMs[family] || endMs >= port.runUntilMs[family]) {
      port.enter(Span.of(one, startMs, endMs));
    }
  }

  /** Takes a record from egress that names an edge port as its input. False if there is no room. */
  boolean sawLeaving(RecordBatch one, long startMs, long endMs, int rate) {
    Span span = Span.of(one, startMs, endMs);
    if (span.last() - REMEMBERED_SECONDS > forgottenSecond) {
      forgottenSecond = span.last() - REMEMBERED_SECONDS;
      leaving
          .entrySet()
          .removeIf(
              each ->
                  each.getKey().first() <= forgottenSecond
                      || isMatched(each.getKey(), each.getValue().endMs()));
    }
    if (isMatched(span, endMs)) {
      return true;
    }
    if (leaving.size() >= MAX_PORTS * REMEMBERED_SECONDS) {
      return false;
    }
    Port port = ports.get(span.port());
    int ingressRate = port == null ? rate : port.rate;
    double each = ingressRate == 1 ? CONCLUSIVE : Math.log1p((double) rate / ingressRate);
    leaving.merge(span, new Evidence(each, each * one.packets[0], endMs), Evidence::plus);
    return true;
  }

  /** Whether records from ingress cover both ends, so that this speaks against no epoch. */
  private boolean isMatched(Span span, long endMs) {
    Port port = ports.get(span.port());
    return port != null
        && (port.rate != 1 || endMs <= port.latestMs[span.family()])
        && entered(span, span.first(), span.first())
        && entered(span, span.last(), span.last());
  }

  /** A port whose ingress was not exported in this epoch, all of whose records have come. */
  OptionalInt unmonitoredPort(long epoch) {
    long first = Epochs.startMs(epoch) / 1_000;
    long last = Epochs.closeMs(epoch) / 1_000 - 1;
    Map<Integer, Double> byPort = new HashMap<>();
    for (Map.Entry<Span, Evidence> each : leaving.entrySet()) {
      double against = against(each.getKey(), each.getValue(), first, last);
      if (against > 0 && byPort.merge(each.getKey().port(), against, Double::sum) >= CONCLUSIVE) {
        return OptionalInt.of(each.getKey().port());
      }
    }
    return OptionalInt.empty();
  }

  /** How much these records from egress speak against the epoch of these seconds. */
  private double against(Span span, Evidence evidence, long first, long last) {
    if (span.first() > last || span.last() < first - GUARDED_SECONDS) {
      return 0;
    }
    Port port = ports.get(span.port());
    if (port == null) {
      return span.last() >= first ? CONCLUSIVE : evidence.ofAll();
    }
    if (port.rate == 1 && span.last() <= last && evidence.endMs() > port.latestMs[span.family()]) {
      return CONCLUSIVE;
    }
    if (!entered(span, span.first(), Math.max(span.last(), first))) {
      return evidence.ofAll();
    }
    // A monitor that was removed leaves a flow's end unmatched, and one that was added its start.
    // The match for an end in a later epoch may still be in the router's cache.
    boolean unmatched =
        span.last() >= first
            && ((span.last() <= last && !entered(span, span.last(), span.last()))
                || !entered(span, span.first(), Math.max(span.first(), first)));
    return unmatched ? evidence.ofOneEnd() : 0;
  }

  private boolean entered(Span span, long first, long last) {
    long[] seconds = requireNonNull(ports.get(span.port())).seconds;
    for (long second = first; second <= last; second++) {
      if (seconds[Port.slot(span.family(), second)] == second) {
        return true;
      }
    }
    return false;
  }
}
