package org.highwater.traffic.export;

import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.ipfix.DataRecord;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.OtherCounters;
import org.highwater.traffic.ipfix.OtherCounters.Kind;
import org.highwater.traffic.ipfix.SeenTotals;
import org.highwater.traffic.ipfix.StampResolution;
import org.highwater.traffic.ipfix.Template;
import org.highwater.traffic.packet.FrameParser;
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
  private final StampResolution replyStamps;
  private final ExportedFlow flow = new ExportedFlow();
  private final boolean inWholeSeconds;
  private final boolean repliesInWholeSeconds;
  private final boolean hasOtherCounters;
  private final boolean namesOnlyPhysicalPort;
  private final boolean countsOtherDirection;
  private final int absentFields;

  // The rate in the flow holds for records of the same kind, until the stream changes.
  private final SamplingRates.Lookup rates;
  private long rateChanges = -1;
  private boolean rateCounts;
  private boolean rateIsOnlyBound;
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
    replyStamps = earlier == null ? new StampResolution() : earlier.replyStamps;
    flow.template = template.id;
    rates = stream.rates.new Lookup(template);
    inWholeSeconds = FlowClock.isInWholeSeconds(data, /* reverse= */ false);
    repliesInWholeSeconds = FlowClock.isInWholeSeconds(data, /* reverse= */ true);
    hasOtherCounters = template.otherCounters().any(/* reverse= */ false);
    namesOnlyPhysicalPort = !data.has(Element.INGRESS_INTERFACE) && data.has(Element.INGRESS_PORT);
    countsOtherDirection =
        data.has(Element.REVERSE_PACKETS)
            || data.has(Element.REVERSE_BYTES)
            || data.has(Element.OUT_PACKETS)
            || data.has(Element.OUT_BYTES)
            || template.otherCounters().any(/* reverse= */ true);
    absentFields = template.absentFields(/* reverse= */ false);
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
        skipOtherProtocol(data, sink);
      } else {
        readRecord(data, sink);
      }
    }
    return records;
  }

  private void skipOtherProtocol(DataRecord data, ExportSink sink) {
    int etherType = (int) data.value(Element.ETHER_TYPE);
    if (etherType == 0 || OtherProtocols.includes(etherType)) {
      stream.counters.add(Counter.FRAMES_NOT_IP);
    } else {
      stream.skipUnusable(data, sink);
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
    findRate(data, place, sink);
    // Junos gives every flow the direction 255.
    boolean isStated = data.has(Element.DIRECTION) && (direction == INGRESS || direction == EGRESS);
    if (place == Place.EDGE && !isStated && mayBeFromEgress(data, input)) {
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

  /**
   * A monitor on egress always knows the output port, if the template has a place for it. A probe,
   * or a program on this host that knows no ports, forwards nothing.
   */
  private boolean mayBeFromEgress(DataRecord data, long input) {
    return data.has(Element.EGRESS_INTERFACE)
        ? data.value(Element.EGRESS_INTERFACE) != 0
        : !stream.comesFromProbe && (input != 0 || !stream.isOnThisHost);
  }

  private void findRate(DataRecord data, @Nullable Place place, ExportSink sink) {
    boolean counts = place != Place.TRANSIT || countsOtherDirection;
    boolean isOnlyBound = place == Place.UNKNOWN_INTERFACE && !countsOtherDirection;
    if (rates.advance(data, sink)
        || rateChanges != stream.changes
        || (counts && !rateCounts)
        || (rateIsOnlyBound && !isOnlyBound)) {
      rateChanges = stream.changes;
      rateCounts = counts;
      rateIsOnlyBound = isOnlyBound;
      flow.samplingRate = rates.rate(data, counts, isOnlyBound, sink);
      mayBePeriodic = flow.samplingRate > 1 && stream.rates.mayBePeriodic(data);
    }
  }

  private void readPacket(DataRecord data, Place place, ExportSink sink) {
    if (place != Place.TRANSIT && data.value(Element.PACKETS) > 1) {
      // The section shows only one of the packets.
      sink.lose(Counter.SETS_UNUSABLE);
      return;
    }
    if ((countsOtherDirection && data.hasReverseTraffic())
        || (hasOtherCounters
            && template.otherCounters().most(Kind.PACKET_DELTA, false, data) > 1)) {
      stream.skipUnusable(data, sink);
    }
    Outcome outcome =
        template.appendPacket(data.bytes(), data.at(), FlowClock.sampledMs(data), one);
    if (outcome.hasRecord() && FrameParser.isLongerThanFrame(one, data.value(Element.FRAME_SIZE))) {
      outcome = Outcome.DAMAGED;
    }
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
    passFlow(hasOtherCounters ? checkOtherCounters(data, false, place, sink) : place, false, sink);
    if (countsOtherDirection) {
      boundOutCounts(data, endMs, place, sink);
      readReverse(data, leaving, sink);
    }
  }

  /**
   * Compares the deltas that were just appended with that direction's other counters. Where those
   * show more, the flow becomes a bound if it has totals, and otherwise costs the open epochs.
   *
   * @return the place to pass it on with
   */
  private Place checkOtherCounters(DataRecord data, boolean reverse, Place place, ExportSink sink) {
    OtherCounters others = template.otherCounters();
    boolean isEmpty = (one.packets[0] | one.bytes[0]) == 0;
    boolean hasNewTotals =
        others.most(Kind.TOTAL, reverse, data) > 0 && !seeTotals(data, reverse, isEmpty);
    if (others.most(Kind.PACKET_DELTA, reverse, data) <= one.packets[0]
        && !(isEmpty && (hasNewTotals || others.most(Kind.DELTA, reverse, data) > 0))) {
      return place;
    }
    if (place == Place.TRANSIT || place == Place.LEAVING) {
      // It is not counted, but shows that its port has traffic.
      one.packets[0] = Math.max(1, one.packets[0]);
      return place;
    }
    Element packets = reverse ? Element.REVERSE_TOTAL_PACKETS : Element.TOTAL_PACKETS;
    Element bytes = reverse ? Element.REVERSE_TOTAL_BYTES : Element.TOTAL_BYTES;
    if (data.value(packets) < Math.max(1, others.most(Kind.PACKET_DELTA, reverse, data))
        || data.value(bytes) <= 0
        || template.has32Bits(bytes)) {
      sink.lose(Counter.RECORDS_UNCOUNTED);
      return place;
    }
    one.packets[0] = data.value(packets);
    one.bytes[0] = data.value(bytes);
    describeCounts(data, packets, bytes, flow.absentFields);
    return Place.ONLY_IN_TOTALS;
  }

  /** Remembers one direction's totals, and says whether they hide no new traffic. */
  private boolean seeTotals(DataRecord data, boolean reverse, boolean hasNoDeltas) {
    SeenTotals seen = stream.totals;
    long hash = template.otherCounters().hashTotals(ExportedFlow.keyHash(one), reverse, data);
    if (!hasNoDeltas || seen.has(hash)) {
      seen.see(hash);
      return true;
    }
    // Totals that were never counted may be those of a new flow that is just like the last. It is
    // the same flow if its other direction goes on, or if it repeats a start or an end.
    long otherDelta = data.value(reverse ? Element.PACKETS : Element.REVERSE_PACKETS);
    long otherTotal = data.value(reverse ? Element.TOTAL_PACKETS : Element.REVERSE_TOTAL_PACKETS);
    if (otherDelta > 0 && otherTotal > otherDelta) {
      seen.see(hash);
    }
    long end = clock.startStamp() + clock.durationMs();
    boolean hadStart = seen.see(Hashing.chain(hash, clock.startStamp()));
    boolean hadEnd = clock.durationMs() != 0 && seen.see(Hashing.chain(hash, end));
    return hadStart || hadEnd;
  }

  /** The other direction of a biflow (RFC 5103) entered by the interface that the first left by. */
  private void readReverse(DataRecord data, boolean leaving, ExportSink sink) {
    long output = data.value(Element.EGRESS_INTERFACE);
    if (!data.hasReverseTraffic() || edges.isInCore(output)) {
      return;
    }
    if (data.has(Element.REVERSE_PACKETS) != data.has(Element.REVERSE_BYTES)) {
      sink.lose(Counter.SETS_UNUSABLE);
    } else if (edges.isAll() && !leaving) {
      passReverse(data, Place.EDGE, sink);
    } else if (!data.has(Element.EGRESS_INTERFACE) || edges.contains(output)) {
      // That interface's own monitor may or may not export the same packets.
      sink.lose(Counter.RECORDS_UNKNOWN_DIRECTION);
    } else {
      passReverse(data, output == 0 ? Place.UNKNOWN_INTERFACE : Place.TRANSIT, sink);
    }
  }

  /**
   * Elements 23 and 24 hold what left a router, or at some probes the replies. So they may be
   * traffic that entered by the flow's output, or the only count of what entered by its input.
   */
  private void boundOutCounts(DataRecord data, long endMs, Place place, ExportSink sink) {
    long outPackets = data.value(Element.OUT_PACKETS);
    long outBytes = data.value(Element.OUT_BYTES);
    long packets = data.value(Element.PACKETS);
    boolean mayBeReplies =
        (outPackets | outBytes) != 0
            && sink.mayCountReplies(
                OutCounts.of(packets, data.value(Element.BYTES), outPackets, outBytes));
    long output = data.value(Element.EGRESS_INTERFACE);
    boolean mayBeOnlyCount = packets == 0 && place != Place.TRANSIT;
    if (!mayBeReplies || (edges.isInCore(output) && !mayBeOnlyCount)) {
      return;
    }
    boolean isUnlisted = output != 0 && edges.omits(output);
    if (outBytes <= 0 && !isUnlisted) {
      sink.lose(Counter.RECORDS_POSSIBLE_REPLIES);
    } else {
      one.size = 0;
      template.append(data.bytes(), data.at(), endMs, one);
      one.packets[0] = outPackets > 0 ? outPackets : Math.max(1, outBytes / SHORTEST_PACKET_BYTES);
      one.bytes[0] = outBytes;
      one.setLastInIf(output);
      describeCounts(
          data, Element.OUT_PACKETS, Element.OUT_BYTES, template.absentFields(/* reverse= */ true));
      passFlow(isUnlisted ? Place.TRANSIT : Place.POSSIBLE_REPLIES, false, sink);
    }
  }

  private void passReverse(DataRecord data, Place place, ExportSink sink) {
    one.size = 0;
    template.appendReverse(data.bytes(), data.at(), clock.beginReverse(data), one);
    describeCounts(
        data,
        Element.REVERSE_PACKETS,
        Element.REVERSE_BYTES,
        template.absentFields(/* reverse= */ true));
    passFlow(checkOtherCounters(data, true, place, sink), true, sink);
  }

  /** Says that the flow that was just appended has its counts in these elements. */
  private void describeCounts(DataRecord data, Element packets, Element bytes, int absent) {
    flow.absentFields = absent;
    flow.hasShortByteCount = template.has32Bits(bytes);
    flow.mayBeStuck = data.isAtMaximum(packets) || data.isAtMaximum(bytes);
  }

  /** Completes the flow that was just appended. */
  private void passFlow(Place place, boolean reverse, ExportSink sink) {
    one.header[0] = Header.withoutFalsePorts(one.header[0]);
    boolean isUptime = clock.isInUptime();
    long durationMs = clock.durationMs();
    StampResolution resolution = reverse ? replyStamps : stamps;
    long endMs = one.timeMs[0];
    long start = clock.startStamp();
    boolean atExport = endMs >= clock.exportMs();
    if (durationMs != ExportSink.NO_TIME
        && resolution.observe(
            start, start + durationMs, isUptime, atExport, sink.latestArrivalMs())) {
      sink.lose(Counter.RECORDS_COARSE_TIME);
    }
    flow.durationMs = durationMs;
    flow.startStamp = start;
    flow.laterMs =
        clock.placeEarliest(
            one,
            start,
            isUptime,
            (reverse ? repliesInWholeSeconds : inWholeSeconds) || resolution.isWholeSeconds());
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
