package org.highwater.traffic.export;

import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.ipfix.DataRecord;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.StampResolution;
import org.highwater.traffic.ipfix.Template;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.packet.OtherProtocols;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one template of a {@link FlowStream}, which are flows or sampled packets.
 * What follows from the template is decided once, and a sampling rate is looked up once for each
 * run of a datagram's records that name the same sampler. See journal/intake-path.md.
 */
final class FlowReader {
  private static final int SHORTEST_PACKET_BYTES = 20;
  private static final int INGRESS = 0;
  private static final int EGRESS = 1;

  private final FlowStream stream;
  private final Template template;
  private final EdgeInterfaces edges;
  private final FlowClock clock;
  private final RecordBatch one;
  private final StampResolution stamps;
  private final ExportedFlow flow = new ExportedFlow();
  private final boolean inWholeSeconds;
  private final boolean namesOnlyPhysicalPort;
  private final boolean countsOtherDirection;
  private final int absentFields;

  // The rate in the flow holds for records with these values, until the stream changes.
  private final Element[] rateElements;
  private final long[] rateValues;
  private long rateInput;
  private long rateChanges = -1;
  private boolean assumedAllMonitorsSample;
  private boolean mayBePeriodic;

  /**
   * @param earlier the reader of the template that this one has replaced, if any
   */
  FlowReader(FlowStream stream, DataRecord data, @Nullable FlowReader earlier) {
    this.stream = stream;
    template = data.template();
    edges = stream.edges;
    clock = stream.clock;
    one = stream.one;
    stamps = earlier == null ? new StampResolution() : earlier.stamps;
    flow.template = template.id;
    inWholeSeconds = FlowClock.isInWholeSeconds(data);
    namesOnlyPhysicalPort = !data.has(Element.INGRESS_INTERFACE) && data.has(Element.INGRESS_PORT);
    countsOtherDirection =
        data.has(Element.REVERSE_PACKETS)
            || data.has(Element.REVERSE_BYTES)
            || data.has(Element.OUT_PACKETS)
            || data.has(Element.OUT_BYTES);
    absentFields = template.absentFields(/* reverse= */ false);
    rateElements = SamplingRates.deciding(template);
    rateValues = new long[rateElements.length];
  }

  boolean reads(Template other) {
    return template.equals(other);
  }

  /** Returns how many records the set had. */
  int readSet(DataRecord data, ExportSink sink) {
    int records = 0;
    for (; data.next(); records++) {
      stream.carriedFlows |= template.describesTraffic();
      stream.carriedPackets |= !template.describesTraffic();
      if (template.describesTraffic() && template.isNotIp(data.bytes(), data.at())) {
        skipOtherProtocol((int) data.value(Element.ETHER_TYPE), sink);
      } else {
        readRecord(data, sink);
      }
    }
    return records;
  }

  private void skipOtherProtocol(int etherType, ExportSink sink) {
    if (etherType == 0 || OtherProtocols.includes(etherType)) {
      stream.counters.add(Counter.FRAMES_NOT_IP);
    } else {
      sink.lose(Counter.SETS_UNUSABLE);
    }
  }

  private void readRecord(DataRecord data, ExportSink sink) {
    boolean isSoftflowd = stream.isSoftflowd || template.isSoftflowds();
    if (isSoftflowd) {
      sink.fromSoftflowd();
    }
    if (isSoftflowd || template.isPmaccts() || stream.comesFromProbe) {
      stream.comesFromProbe = true;
      clock.trustUptime();
    }
    long input = template.input(data.bytes(), data.at());
    findRate(data, input, sink);
    RouterFacts facts = stream.facts;
    facts.sawInput(input);
    if (namesOnlyPhysicalPort && !facts.listsPhysicalPorts(edges, input)) {
      sink.lose(Counter.RECORDS_UNKNOWN_INTERFACE);
      return;
    }
    // softflowd calls one side of each conversation egress, but sees each packet once. Equal
    // interfaces are no sign of such a probe, since a router with one port gives them too.
    long direction = data.value(Element.DIRECTION);
    boolean leaving = direction == EGRESS && !(edges.isAll() && isSoftflowd);
    if (leaving && !namesOnlyPhysicalPort && !data.has(Element.INGRESS_INTERFACE)) {
      sink.lose(Counter.RECORDS_UNKNOWN_DIRECTION);
      return;
    }
    Place place = facts.place(edges, input, leaving, sink);
    // A monitor on egress always knows the output port. Junos gives every flow the direction 255.
    boolean isStated = data.has(Element.DIRECTION) && (direction == INGRESS || direction == EGRESS);
    if (place == Place.EDGE && !isStated && data.value(Element.EGRESS_INTERFACE) != 0) {
      sink.meteredEitherWay();
    }
    if (mayBePeriodic && place != Place.TRANSIT) {
      sink.sampledPeriodically();
    }
    one.size = 0;
    if (place != null && template.describesTraffic()) {
      readFlow(data, place, leaving, sink);
    } else if (place != null) {
      readPacket(data, place, sink);
    }
  }

  private void findRate(DataRecord data, long input, ExportSink sink) {
    boolean isKnown =
        rateChanges == stream.changes && (!stream.facts.ratesAreByInterface || input == rateInput);
    for (int i = 0; i < rateElements.length; i++) {
      long value = data.value(rateElements[i]);
      isKnown &= value == rateValues[i];
      rateValues[i] = value;
    }
    if (!isKnown) {
      rateChanges = stream.changes;
      rateInput = input;
      flow.samplingRate = stream.rates.of(data, sink.latestArrivalMs(), sink.promisedRate());
      assumedAllMonitorsSample = stream.rates.assumedAllMonitorsSample();
      mayBePeriodic = flow.samplingRate > 1 && stream.rates.mayBePeriodic(data);
    }
    if (assumedAllMonitorsSample && !sink.mayAssume(StatedFact.ALL_MONITORS_SAMPLE)) {
      sink.lose(Counter.RECORDS_WITHOUT_SAMPLER);
    }
  }

  private void readPacket(DataRecord data, Place place, ExportSink sink) {
    if (place != Place.TRANSIT && data.value(Element.PACKETS) > 1) {
      // The section shows only one of the packets.
      sink.lose(Counter.SETS_UNUSABLE);
      return;
    }
    Outcome outcome =
        template.appendPacket(data.bytes(), data.at(), FlowClock.sampledMs(data), one);
    if (outcome.hasRecord()) {
      sink.sampledAt(one, flow.samplingRate, place);
    }
    if (place == Place.EDGE || (place == Place.UNKNOWN_INTERFACE && !outcome.hasRecord())) {
      SflowStream.pass(outcome, one, flow.samplingRate, stream.counters, sink);
    } else {
      sink.skipped(flow.samplingRate);
    }
  }

  private void readFlow(DataRecord data, Place place, boolean leaving, ExportSink sink) {
    long endMs = clock.beginFlow(data);
    if (clock.isAhead(data, sink.latestArrivalMs())) {
      sink.stampedAhead();
    }
    template.append(data.bytes(), data.at(), endMs, one);
    stream.facts.exportsIpv6 |= Header.isV6(one.header[0]);
    describeCounts(data, Element.PACKETS, Element.BYTES, absentFields);
    passFlow(data, clock.durationMs(data), place, sink);
    if (countsOtherDirection) {
      readReverse(data, endMs, leaving, sink);
      boundOutCounts(data, endMs, sink);
    }
  }

  /** The other direction of a biflow (RFC 5103) entered by the interface that the first left by. */
  private void readReverse(DataRecord data, long endMs, boolean leaving, ExportSink sink) {
    if (data.value(Element.REVERSE_PACKETS) == 0 && data.value(Element.REVERSE_BYTES) == 0) {
      return;
    }
    if (!data.has(Element.REVERSE_PACKETS) || !data.has(Element.REVERSE_BYTES)) {
      sink.lose(Counter.SETS_UNUSABLE);
    } else if (edges.isAll() && !leaving) {
      passReverse(data, endMs, Place.EDGE, sink);
    } else if (!data.has(Element.EGRESS_INTERFACE)
        || edges.contains(data.value(Element.EGRESS_INTERFACE))) {
      // That interface's own monitor may or may not export the same packets.
      sink.lose(Counter.RECORDS_UNKNOWN_DIRECTION);
    } else if (data.value(Element.EGRESS_INTERFACE) == 0) {
      passReverse(data, endMs, Place.UNKNOWN_INTERFACE, sink);
    }
  }

  /**
   * Elements 23 and 24 hold what left a router, or at some probes the replies. So they may be
   * traffic that entered by the flow's output.
   */
  private void boundOutCounts(DataRecord data, long endMs, ExportSink sink) {
    long outPackets = data.value(Element.OUT_PACKETS);
    long outBytes = data.value(Element.OUT_BYTES);
    boolean mayBeReplies =
        (outPackets > 0 || outBytes > 0)
            && sink.mayCountReplies(
                OutCounts.of(
                    data.value(Element.PACKETS), data.value(Element.BYTES), outPackets, outBytes));
    long output = data.value(Element.EGRESS_INTERFACE);
    if (!mayBeReplies || (output != 0 && !edges.contains(output))) {
      return;
    }
    if (outBytes <= 0) {
      sink.lose(Counter.RECORDS_POSSIBLE_REPLIES);
    } else {
      one.size = 0;
      template.append(data.bytes(), data.at(), endMs, one);
      one.packets[0] = outPackets > 0 ? outPackets : Math.max(1, outBytes / SHORTEST_PACKET_BYTES);
      one.bytes[0] = outBytes;
      describeCounts(
          data, Element.OUT_PACKETS, Element.OUT_BYTES, template.absentFields(/* reverse= */ true));
      passFlow(data, clock.durationMs(data), Place.POSSIBLE_REPLIES, sink);
    }
  }

  /** It has the first direction's start and end, unless it states its own. */
  private void passReverse(DataRecord data, long forwardEndMs, Place place, ExportSink sink) {
    long durationMs = clock.durationMs(data);
    long startMs = data.value(Element.REVERSE_START_MS);
    long endMs = data.value(Element.REVERSE_END_MS);
    endMs = endMs > 0 ? endMs : forwardEndMs;
    if (startMs > 0 && endMs > 0) {
      durationMs = FlowClock.plausible(endMs - startMs);
    } else if (durationMs >= 0 && forwardEndMs > 0) {
      durationMs = FlowClock.plausible(durationMs + endMs - forwardEndMs);
    }
    one.size = 0;
    template.appendReverse(data.bytes(), data.at(), endMs, one);
    describeCounts(
        data,
        Element.REVERSE_PACKETS,
        Element.REVERSE_BYTES,
        template.absentFields(/* reverse= */ true));
    passFlow(data, durationMs, place, sink);
  }

  /** Says that the flow that was just appended has its counts in these elements. */
  private void describeCounts(DataRecord data, Element packets, Element bytes, int absent) {
    flow.absentFields = absent;
    flow.hasShortByteCount = template.has32Bits(bytes);
    flow.mayBeStuck = data.isAtMaximum(packets) || data.isAtMaximum(bytes);
  }

  /** Completes the flow that was just appended. */
  private void passFlow(DataRecord data, long durationMs, Place place, ExportSink sink) {
    one.header[0] = Header.withoutFalsePorts(one.header[0]);
    boolean isUptime = clock.isInUptime(data);
    long endMs = one.timeMs[0];
    long start = clock.startStamp(data, endMs - durationMs);
    boolean atExport = endMs >= clock.exportMs();
    if (durationMs != ExportSink.NO_TIME
        && stamps.observe(start, start + durationMs, isUptime, atExport, sink.latestArrivalMs())) {
      sink.lose(Counter.RECORDS_COARSE_TIME);
    }
    flow.durationMs = durationMs;
    flow.startStamp = start;
    flow.laterMs =
        clock.placeEarliest(one, start, isUptime, inWholeSeconds || stamps.isWholeSeconds());
    // pmacct gives later fragments the first one's ports, and softflowd gives up on long headers.
    flow.mayBeFragment =
        !template.isPmaccts() && (!stream.comesFromProbe || isUdpOverIpv4(one.header[0]));
    sink.flow(one, flow, place);
  }

  /** No chain of headers can hide such a packet's ports from a probe. */
  static boolean isUdpOverIpv4(long header) {
    return Header.proto(header) == Header.UDP && !Header.isV6(header);
  }
}
