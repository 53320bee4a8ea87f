package org.highwater.traffic.survey;

import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.collector.Collector;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.export.ExportSink;
import org.highwater.traffic.export.ExportStream;
import org.highwater.traffic.export.ExportedFlow;
import org.highwater.traffic.export.OutCounts;
import org.highwater.traffic.export.Place;
import org.highwater.traffic.export.Protocol;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.ipfix.LossTotals;
import org.highwater.traffic.ipfix.RepeatedStartDetector;
import org.jspecify.annotations.Nullable;

/** What one router's exports have shown. It reads them with the decoders that a switch uses. */
final class RouterSurvey {
  /** As many as a switch accepts. */
  private static final int MAX_STREAMS = 64;

  /** The most interfaces or rates that are remembered. */
  private static final int MAX_VALUES = 4_096;

  final SortedSet<Long> interfaces = new TreeSet<>();
  final SortedSet<Integer> rates = new TreeSet<>();

  /** Those that some count has rested on. */
  final Set<StatedFact> assumed = EnumSet.noneOf(StatedFact.class);

  /** The longest that a flow's first packet has waited for its export. */
  long longestHoldMs;

  /** Whether a flow's later record has had the start of an earlier one. */
  boolean repeatsFlowStart;

  /** The longest idle timeout in its options, or that a flow has waited after its last packet. */
  long longestIdleMs;

  // Whether elements 23 and 24 have been filled in, and with other counts than the flow had.
  boolean hasOutCounts;
  boolean countsReplies;

  /** The longest that it has gone without stating the totals of losses that it has announced. */
  private long longestUnstatedLossesMs;

  /** Whether some total is of flows that it metered, and so covers only older traffic. */
  private boolean statesUnsentFlows;

  private long lossesStatedMs = Long.MAX_VALUE;

  boolean isProbe;

  /** Whether a rate has gone unstated for so long that no setting can make up for it. */
  boolean statesRatesTooSeldom;

  /** Whether a record of IPFIX or NetFlow has had no rate. */
  boolean lacksRates;

  /** Whether a record's packets have been of over the standard size. */
  boolean carriesJumbos;

  private final Protocol protocol;
  private final Counters counters = new Counters();
  private final RecordBatch scratch = new RecordBatch();
  private final Map<StreamId, StreamSurvey> streams = new LinkedHashMap<>();
  private final Map<Counter, Long> lastProblemMs = new EnumMap<>(Counter.class);
  private final RepeatedStartDetector starts = new RepeatedStartDetector();
  private final long firstMs;
  private long nowMs;
  private boolean statesRatesSeldom;

  RouterSurvey(Protocol protocol, long firstMs) {
    this.protocol = protocol;
    this.firstMs = firstMs;
  }

  void accept(InetSocketAddress sender, byte[] datagram, int length, long arrivalMs) {
    nowMs = arrivalMs;
    longestUnstatedLossesMs = Math.max(longestUnstatedLossesMs, nowMs - lossesStatedMs);
    try {
      StreamSurvey stream = streamOf(protocol.identify(sender, datagram, length), datagram);
      if (stream == null) {
        note(Counter.DATAGRAMS_TOO_MANY_EXPORTERS);
      } else {
        long closeMs = nowMs - CollectorSettings.MAX_DELAY_MS;
        statesRatesTooSeldom |=
            stream.decoder.hasUnconfirmedRate(closeMs, closeMs, closeMs, stream);
        // The rate must be stated again after the end of the last flow that reaches into an epoch.
        long waitedMs = nowMs - Math.max(0, CollectorSettings.MAX_DELAY_MS - holdMs());
        statesRatesSeldom |=
            stream.decoder.hasUnconfirmedRate(waitedMs, waitedMs, waitedMs, stream);
        stream.carriesTraffic |= stream.decoder.read(datagram, length, stream);
      }
    } catch (MalformedInputException damage) {
      note(Counter.DATAGRAMS_DAMAGED);
    }
  }

  private @Nullable StreamSurvey streamOf(StreamId id, byte[] datagram) {
    if (streams.containsKey(id)) {
      return streams.get(id);
    }
    for (StreamSurvey each : streams.values()) {
      if (each.id.differsOnlyInPort(id) && each.decoder.isContinuedBy(datagram)) {
        return each;
      }
    }
    if (streams.size() < MAX_STREAMS) {
      ExportStream decoder = protocol.newStream(id, EdgeInterfaces.ALL, counters, scratch);
      streams.values().forEach(each -> id.join(decoder, each.id, each.decoder));
      streams.put(id, new StreamSurvey(id, decoder));
    }
    return streams.get(id);
  }

  List<StreamSurvey> streamsWithTraffic() {
    return streams.values().stream().filter(each -> each.carriesTraffic).toList();
  }

  /** Those of the second half of the watch. In the first, templates and options may be to come. */
  List<Counter> problems() {
    return lastProblemMs.entrySet().stream()
        .filter(each -> each.getValue() >= (firstMs + nowMs) / 2)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The longest that it holds traffic, as its options state or its flows have shown. */
  long holdMs() {
    return streams.values().stream()
        .mapToLong(each -> each.statedTimeoutMs)
        .reduce(repeatsFlowStart ? 0 : longestHoldMs, Math::max);
  }

  /** Whether an epoch cannot wait for the totals of losses that cover it. */
  boolean statesLossesSeldom() {
    long bothMs = holdMs() + longestIdleMs;
    long heldMs = bothMs > CollectorSettings.MAX_DELAY_MS ? holdMs() : bothMs;
    return longestUnstatedLossesMs + (statesUnsentFlows ? heldMs : 0)
        > CollectorSettings.MAX_DELAY_MS;
  }

  /** Whether a rate in use has ever gone unconfirmed for longer than an epoch can wait. */
  boolean statesRatesSeldom() {
    return statesRatesSeldom;
  }

  private void note(Counter problem) {
    lastProblemMs.put(problem, nowMs);
  }

  final class StreamSurvey implements ExportSink {
    final StreamId id;
    final ExportStream decoder;
    boolean carriesFlows;

    /** The longest timeout in its options, if they state an active one; otherwise 0. */
    long statedTimeoutMs;

    private boolean carriesTraffic;

    private StreamSurvey(StreamId id, ExportStream decoder) {
      this.id = id;
      this.decoder = decoder;
    }

    @Override
    public void flow(RecordBatch one, ExportedFlow flow, Place place) {
      carriesFlows = true;
      if (place != Place.EDGE) {
        return;
      }
      packet(one, flow.samplingRate);
      long endMs = one.timeMs[0] < 0 ? nowMs : one.timeMs[0];
      long durationMs = Math.max(0, flow.durationMs);
      if (one.timeMs[0] < 0) {
        note(Counter.FRAMES_WITHOUT_TIME);
      }
      if (flow.durationMs == NO_TIME && one.packets[0] > 1) {
        note(Counter.RECORDS_WITHOUT_START);
      }
      if (flow.laterMs > 0) {
        note(Counter.RECORDS_COARSE_TIME);
      }
      longestHoldMs = Math.max(longestHoldMs, nowMs - endMs + durationMs);
      longestIdleMs = Math.max(longestIdleMs, nowMs - endMs);
      long key = flow.keyAndStartHash(one);
      repeatsFlowStart |= starts.observe(key, durationMs, endMs, nowMs);
    }

    @Override
    public void packet(RecordBatch one, int samplingRate) {
      carriesJumbos |=
          one.bytes[0] > one.packets[0] * InputSampling.STANDARD_PACKET_BYTES
              && !one.isFromLoopback(0);
      if (one.inIf[0] != 0 && interfaces.size() < MAX_VALUES) {
        interfaces.add(Integer.toUnsignedLong(one.inIf[0]));
      }
      if (samplingRate < 1) {
        lacksRates |= samplingRate == UNSTATED_RATE && protocol == Protocol.FLOWS;
        note(Counter.RECORDS_UNKNOWN_RATE);
      } else if (rates.size() < MAX_VALUES) {
        rates.add(samplingRate);
      }
    }

    @Override
    public void exported(long exportMs) {
      if (exportMs - Collector.MAX_SKEW_MS > nowMs
          || exportMs + Collector.MAX_HEADER_AGE_MS < nowMs) {
        note(Counter.EXPORTER_CLOCK_WRONG);
      }
    }

    @Override
    public void fromSoftflowd() {
      fromProbe();
    }

    @Override
    public void fromRouter() {
      isProbe = false;
    }

    @Override
    public void fromProbe() {
      isProbe = true;
    }

    @Override
    public boolean mayAssume(StatedFact fact) {
      assumed.add(fact);
      return true;
    }

    @Override
    public void refuted(StatedFact fact, Counter why) {
      assumed.remove(fact);
    }

    @Override
    public void stampedAhead() {
      note(Counter.EXPORTER_CLOCK_WRONG);
    }

    @Override
    public void timeouts(long activeMs, long idleMs) {
      statedTimeoutMs = activeMs > 0 ? Math.max(activeMs, idleMs) : 0;
      longestIdleMs = Math.max(longestIdleMs, idleMs);
    }

    @Override
    public boolean mayCountReplies(OutCounts counts) {
      hasOutCounts = true;
      countsReplies |= counts != OutCounts.ALIKE;
      return false;
    }

    @Override
    public void announcedLossTotals(List<Integer> templates) {
      lossesStatedMs = Math.min(lossesStatedMs, nowMs);
    }

    @Override
    public void declared(LossTotals totals) {
      lossesStatedMs = nowMs;
      statesUnsentFlows |= totals.ofCachedFlows();
    }

    @Override
    public void lose(Counter why) {
      note(why);
    }

    @Override
    public void loseSamples(Counter why, long samples) {
      note(why);
    }

    @Override
    public long earliestArrivalMs() {
      return nowMs;
    }

    @Override
    public long latestArrivalMs() {
      return nowMs;
    }
  }
}
