package org.highwater.traffic.export;

import java.net.InetSocketAddress;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.sflow.FlowSample;
import org.highwater.traffic.sflow.GatewayRecord;
import org.highwater.traffic.sflow.PacketRecords;
import org.highwater.traffic.sflow.PortBalances;
import org.highwater.traffic.sflow.PortCounters;
import org.highwater.traffic.sflow.SampleDirections;
import org.highwater.traffic.sflow.SampleDirections.Direction;
import org.highwater.traffic.sflow.Samplers;
import org.highwater.traffic.sflow.UptimeLag;
import org.highwater.traffic.sflow.Xdr;
import org.jspecify.annotations.Nullable;

/** sFlow version 5 from one sub-agent. Each flow sample is one packet, and has no time. */
final class SflowStream implements ExportStream {
  private static final int FLOW_SAMPLE = 1;
  private static final int COUNTER_SAMPLE = 2;
  private static final int EXPANDED_FLOW_SAMPLE = 3;
  private static final int EXPANDED_COUNTER_SAMPLE = 4;

  /** The types of notices of discarded packets, and of InMon's custom metrics and flows. */
  private static final Set<Long> WITHOUT_TRAFFIC =
      Set.of(5L, 4300L << 12 | 1002, 4300L << 12 | 1003);

  /** Agents keep to 1,400 bytes by default, and a sample with an IP packet takes at least 80. */
  private static final int USUAL_DATAGRAM_BYTES = 1_500;

  private static final int SHORTEST_SAMPLE_BYTES = 80;

  /**
   * A datagram that is no further behind was overtaken or repeated; any other is a restart. Chosen,
   * not measured: reordering on one path is far shallower.
   */
  private static final int MAX_OVERTAKEN = 16;

  private final Counters counters;
  private final Samplers samplers = new Samplers();
  private final FlowSample sample = new FlowSample();
  private final PacketRecords packets;
  private final UptimeLag lag = new UptimeLag();
  private final RecordBatch one;

  // An agent's sub-agents share these two.
  private SampleDirections directions;
  private PortBalances balances;

  /**
   * Of the samples that lost datagrams have put in an epoch's bound, those not yet seen skipped.
   */
  private long declaredSamples;

  private long declaredEpoch;
  private long sequenceBreaks;
  private boolean heard;

  private int lastSequence;
  private int largestDatagramBytes = USUAL_DATAGRAM_BYTES;

  SflowStream(EdgeInterfaces edges, Counters counters, RecordBatch one) {
    this.one = one;
    packets = new PacketRecords(one, ExportSink.NO_TIME);
    balances = new PortBalances(edges);
    directions = new SampleDirections(edges, balances);
    this.counters = counters;
  }

  static StreamId identify(InetSocketAddress sender, byte[] datagram, int length) {
    Xdr xdr = new Xdr(datagram, length);
    return new StreamId(sender.getAddress(), 0, readAgent(xdr), xdr.u32());
  }

  private static long readAgent(Xdr xdr) {
    long version = xdr.u32();
    if (version != 5) {
      throw new MalformedInputException(0, "version " + version + " is not sFlow v5");
    }
    long family = xdr.u32();
    if (family > 2) {
      throw new MalformedInputException(4, "the agent's address has the unknown type " + family);
    }
    return family == 0 ? 0 : family == 1 ? xdr.u32() : 31 * xdr.i64() + xdr.i64();
  }

  @Override
  public void join(ExportStream sibling) {
    if (sibling instanceof SflowStream other) {
      directions = other.directions;
      balances = other.balances;
    }
  }

  @Override
  public @Nullable PortBalances portBalances() {
    return balances.arePolled() ? balances : null;
  }

  @Override
  public long stampedMs() {
    return lag.stampedMs();
  }

  @Override
  public boolean read(byte[] datagram, int length, ExportSink sink) {
    Xdr xdr = new Xdr(datagram, length);
    readAgent(xdr);
    xdr.skip(4); // sub-agent
    largestDatagramBytes = Math.max(largestDatagramBytes, length);
    balances.arrived(sink.earliestArrivalMs(), sink.latestArrivalMs());
    if (!checkSequence((int) xdr.u32(), sink)) {
      return false;
    }
    if (lag.changed((int) xdr.u32(), sink.earliestArrivalMs(), sink.latestArrivalMs())) {
      sink.lose(Counter.EXPORTER_STALLS);
    }
    BooleanSupplier onlyIngress = () -> sink.mayAssume(StatedFact.SAMPLES_PACKETS_ONCE);
    boolean traffic = false;
    for (long samples = xdr.u32(); samples > 0; samples--) {
      long type = xdr.u32();
      int outer = xdr.enter();
      if (type == FLOW_SAMPLE || type == EXPANDED_FLOW_SAMPLE) {
        traffic = true;
        sample.read(xdr, type == EXPANDED_FLOW_SAMPLE);
        readSample(xdr, onlyIngress, sink);
      } else if (type == COUNTER_SAMPLE || type == EXPANDED_COUNTER_SAMPLE) {
        PortCounters port = PortCounters.read(xdr, type == EXPANDED_COUNTER_SAMPLE);
        if (port != null) {
          balances.counted(port);
          directions.counted(port);
        }
      } else if (!WITHOUT_TRAFFIC.contains(type)) {
        sink.loseSamples(Counter.FRAMES_UNKNOWN_TYPE, 1);
        balances.lost(1);
      }
      xdr.leave(outer);
    }
    if (xdr.remaining() >= SHORTEST_SAMPLE_BYTES) {
      // The datagram holds more than the samples that it has counted.
      sink.loseSamples(Counter.DATAGRAMS_DAMAGED, xdr.remaining() / SHORTEST_SAMPLE_BYTES);
    }
    String fault = balances.fault();
    if (fault != null) {
      sink.lose(Counter.PORTS_UNBALANCED, fault);
    }
    return traffic;
  }

  /** Accounts for any gap, and returns false if the datagram may have been read already. */
  private boolean checkSequence(int sequence, ExportSink sink) {
    int missing = heard ? sequence - lastSequence - 1 : 0;
    long samplesEach = largestDatagramBytes / SHORTEST_SAMPLE_BYTES;
    heard = true;
    sequenceBreaks += missing == 0 ? 0 : 1;
    if (missing < 0 && missing >= -MAX_OVERTAKEN) {
      sink.loseSamples(Counter.SEQUENCE_GAPS, samplesEach);
      return false;
    }
    if (missing < 0) {
      directions.restart();
      balances.restart();
      sink.lose(Counter.SEQUENCE_GAPS);
    } else if (missing > 0) {
      sink.loseSamples(Counter.SEQUENCE_GAPS, missing * samplesEach);
      balances.lost(missing * samplesEach);
      declaredSamples = declaredSamples(sink) + missing * samplesEach;
      declaredEpoch = Epochs.at(sink.latestArrivalMs());
    }
    lastSequence = sequence;
    return true;
  }

  private long declaredSamples(ExportSink sink) {
    return Epochs.at(sink.latestArrivalMs()) == declaredEpoch ? declaredSamples : 0;
  }

  private void readSample(Xdr records, BooleanSupplier onlyIngress, ExportSink sink) {
    int rate = sample.rate > Integer.MAX_VALUE ? ExportSink.UNUSABLE_RATE : (int) sample.rate;
    Samplers.Gap gap = samplers.follow(sample, sequenceBreaks, sink.earliestArrivalMs());
    declare(gap, sink);
    if (!directions.hasNamedAnInput() && sample.isFromProbe()) {
      sink.fromProbe();
    } else if (!directions.hasNamedAnInput() && sample.inputPort() != 0) {
      sink.fromRouter();
    }
    long first = records.mark();
    Outcome outcome = packets.read(records);
    if (one.size > 0) {
      records.reset(first);
      GatewayRecord.read(records, one);
      records.reset(first);
      if (sample.knowsItsOutput()) {
        one.setLast(Field.OUT_IF, sample.outputPort());
      }
    }
    one.inIf[0] = (int) sample.inputPort();
    Direction direction = directions.of(sample, packets, sink.latestArrivalMs(), onlyIngress);
    if (outcome == Outcome.NOT_IP && direction != Direction.REFUTING) {
      // It is counted in neither direction.
      pass(outcome, one, rate, counters, sink);
      return;
    }
    switch (direction) {
      case ENTERING -> {
        if (gap.mayBeRepeated()) {
          doubt(Counter.SEQUENCE_GAPS, outcome, rate, sink);
        } else {
          pass(outcome, one, rate, counters, sink);
        }
      }
      case ELSEWHERE -> {
        counters.add(Counter.RECORDS_NOT_EDGE);
        sink.inTransit(sample.inputPort());
        sink.skipped(rate);
      }
      case ONLY_LEAVING -> {
        sink.lose(Counter.RECORDS_UNKNOWN_DIRECTION);
        pass(outcome, one, rate, counters, sink);
      }
      case REFUTING ->
          sink.refuted(StatedFact.SAMPLES_PACKETS_ONCE, Counter.RECORDS_UNKNOWN_DIRECTION);
      case UNKNOWN -> doubt(Counter.RECORDS_UNKNOWN_DIRECTION, outcome, rate, sink);
      case NO_INPUT -> doubt(Counter.RECORDS_UNKNOWN_INTERFACE, outcome, rate, sink);
      case UNUSABLE_INPUT -> sink.lose(Counter.RECORDS_UNKNOWN_INTERFACE);
    }
  }

  private void declare(Samplers.Gap gap, ExportSink sink) {
    long inLostDatagrams = Math.min(gap.skipped(), declaredSamples(sink));
    declaredSamples -= inLostDatagrams;
    long lost = gap.skipped() - inLostDatagrams + gap.dropped();
    if (lost > 0) {
      sink.loseSamplesSince(gap.sinceMs(), Counter.EXPORTER_DROPS, lost);
      balances.lost(lost);
    }
    if (gap.unbounded() != null) {
      sink.lose(gap.unbounded());
    }
  }

  private void doubt(Counter why, Outcome outcome, int rate, ExportSink sink) {
    if (outcome.hasRecord() && outcome != Outcome.OFFLOADED) {
      sink.doubtfulPacket(one, rate, why);
    } else {
      pass(outcome, one, rate, counters, sink);
    }
  }

  /** Tells the sink what became of a sampled packet. */
  static void pass(Outcome outcome, RecordBatch one, int rate, Counters counters, ExportSink sink) {
    switch (outcome) {
      case RECORD -> sink.packet(one, rate);
      case FLAGS_CUT, PORTS_CUT, PORTS_AND_FLAGS_CUT, PROTO_CUT ->
          sink.cutPacket(one, rate, outcome.cutFields());
      case NOT_IP -> {
        outcome.count(counters);
        sink.skipped(rate);
      }
      case CUT_SHORT, DAMAGED -> sink.loseSamples(Counter.FRAMES_DAMAGED, 1);
      case AMBIGUOUS -> sink.loseSamples(Counter.FRAMES_AMBIGUOUS, 1);
      case OFFLOADED -> sink.packetWithoutLength(one);
      case UNKNOWN_TYPE -> sink.loseSamples(Counter.FRAMES_UNKNOWN_TYPE, 1);
      case UNKNOWN_LINK -> sink.loseSamples(Counter.FRAMES_UNKNOWN_LINK, 1);
    }
  }
}
