package org.highwater.traffic.sflow;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PortBalance} of each edge port of one agent. Where every port is at the edge, that
 * means those which have given a sample. A port without counters is never at fault.
 *
 * <p>This is a gate, and no part of the bound. It finds dead samplers, double counts and wrong
 * rates, but no small loss.
 */
public final class PortBalances {
  private record Pending(long index, PortBalance port, PortBalance.Reading reading) {}

  private final EdgeInterfaces edges;
  private final Long2ObjectOpenHashMap<PortBalance> ports = new Long2ObjectOpenHashMap<>();
  private final Queue<Pending> pending = new ArrayDeque<>();
  private final NavigableMap<Long, String> faults = new TreeMap<>();
  private long watchedFromMs;
  private long nowMs = Long.MAX_VALUE;
  private long lostSamples;
  private long coarsestRate;
  private boolean polled;

  public PortBalances(EdgeInterfaces edges) {
    this.edges = edges;
  }

  /** Comes before the contents of each datagram, which arrived between these times. */
  public void arrived(long earliestMs, long arrivalMs) {
    boolean anew = arrivalMs < nowMs - PortBalance.HOLD_MS;
    nowMs = arrivalMs;
    if (anew) {
      restart();
    }
    judgeUntil(earliestMs);
  }

  /** Forgets everything, since the agent has restarted or the clock was set back. */
  public void restart() {
    ports.clear();
    pending.clear();
    faults.clear();
    watchedFromMs = nowMs;
  }

  /**
   * Takes a sample from ingress. One from a bundle's member counts for the member and the bundle.
   */
  void sampled(FlowSample sample, long packetBytes) {
    coarsestRate = Math.max(coarsestRate, sample.rate);
    credit(sample.inputPort(), sample.rate, packetBytes);
    if (sample.sampler != sample.input && !sample.wasTakenAtItsOutput()) {
      credit(sample.sampler, sample.rate, packetBytes);
    }
  }

  private void credit(long index, long rate, long packetBytes) {
    PortBalance port = port(index);
    if (port != null) {
      port.sampled(rate, packetBytes, nowMs);
    }
  }

  /** So many samples, which may be of any port, are in the bound as lost. */
  public void lost(long samples) {
    lostSamples += samples;
  }

  /** Takes a sample that may or may not be from ingress. */
  void mayHaveSampled(FlowSample sample) {
    if (port(sample.sampler) != null || port(sample.inputPort()) != null) {
      lostSamples++;
    }
  }

  /** Follows a port beneath an edge interface, whether or not it is listed itself. */
  void isBeneath(long index, long upper) {
    if (edges.contains(upper) && ports.size() < Samplers.MAX_SAMPLERS) {
      ports.computeIfAbsent(index, (long unused) -> new PortBalance(nowMs));
    }
  }

  /** Whether the agent has sent any port's counters. */
  public boolean arePolled() {
    return polled;
  }

  public void counted(PortCounters counters) {
    polled = true;
    PortBalance port = port(counters.port());
    if (port != null && pending.size() < SampleDirections.MAX_PORTS) {
      pending.add(new Pending(counters.port(), port, port.read(counters, lostSamples, nowMs)));
    }
  }

  /** Describes a port that is out of balance, if any. */
  public @Nullable String fault() {
    return faults.isEmpty()
        ? null
        : "port " + faults.firstKey() + " " + faults.firstEntry().getValue();
  }

  private void judgeUntil(long timeMs) {
    while (!pending.isEmpty()
        && pending.element().reading().arrivalMs + PortBalance.HOLD_MS <= timeMs) {
      Pending next = pending.remove();
      if (canJudge(next.port())) {
        next.port().judge(next.reading(), lostSamples, coarsestRate);
        faults.compute(next.index(), (index, before) -> next.port().fault());
      }
    }
  }

  /**
   * Whether the counters of every sampled edge port show that no sample of this time is lacking.
   */
  public boolean accountFor(long fromMs, long untilMs) {
    List<PortBalance> sampled = ports.values().stream().filter(PortBalance::hasSamples).toList();
    return !sampled.isEmpty()
        && sampled.stream().allMatch(port -> port.accountsFor(fromMs, untilMs));
  }

  /** Whether a port has counted packets whose samples the agent may still hold, or never took. */
  public boolean lacksSamples() {
    return pending.stream()
        .anyMatch(
            each ->
                canJudge(each.port())
                    && each.port().lacksSamples(each.reading(), lostSamples, coarsestRate));
  }

  private boolean canJudge(PortBalance port) {
    return coarsestRate > 0 && (!edges.isAll() || port.hasSamples());
  }

  private @Nullable PortBalance port(long index) {
    PortBalance port = ports.get(index);
    if (port == null
        && FlowSample.isIndex(index)
        && edges.contains(index)
        && ports.size() < Samplers.MAX_SAMPLERS) {
      port = new PortBalance(watchedFromMs);
      ports.put(index, port);
    }
    return port;
  }
}
