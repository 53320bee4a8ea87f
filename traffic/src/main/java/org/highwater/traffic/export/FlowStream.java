package org.highwater.traffic.export;

import static org.highwater.traffic.decode.Bytes.i32;
import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u32;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.ipfix.DataRecord;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.IpfixDecoder;
import org.highwater.traffic.ipfix.LossTotals;
import org.highwater.traffic.ipfix.StampResolution;
import org.highwater.traffic.ipfix.Template;
import org.highwater.traffic.ipfix.Templates;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.packet.OtherProtocols;
import org.jspecify.annotations.Nullable;

/**
 * IPFIX (RFC 7011) or NetFlow v9 (RFC 3954) from one observation domain. Its records are flows, or
 * sampled packets (elements 313 and 315).
 */
final class FlowStream implements ExportStream {
  private static final int NETFLOW = 9;
  private static final int NETFLOW_HEADER = 20;

  /** Chosen, not measured: all 64 streams of a router then take at most 8 MB. */
  private static final int MAX_TEMPLATE_BYTES = 128 << 10;

  private static final int SHORTEST_PACKET_BYTES = 20;
  private static final int INGRESS = 0;
  private static final int EGRESS = 1;

  /** A set is padded to a multiple of 4 bytes, and not always with zeros. */
  private static final int LONGEST_PADDING = 3;

  private final EdgeInterfaces edges;
  private final Counters counters;
  private final Templates templates = new Templates(MAX_TEMPLATE_BYTES);
  private final SamplingRates rates = new SamplingRates();
  private final StatedTimeouts timeouts = new StatedTimeouts();
  private final FlowClock clock = new FlowClock();
  private final FlowSequence sequence = new FlowSequence();
  private final RecordBatch one;

  private final Map<Integer, StampResolution> resolutions = new HashMap<>();
  private final long domain;
  private RouterFacts facts = new RouterFacts();

  private boolean carriedFlows;
  private boolean carriedPackets;

  private byte[] preamble = NO_PREAMBLE;

  /** When the process that sent the preamble started. */
  private long runMs;

  private boolean isSoftflowd;
  private boolean comesFromProbe;

  // Of the datagram being read.
  private int flows;
  private int options;
  private int definitions;
  private boolean counted;
  private boolean traffic;

  FlowStream(long domain, EdgeInterfaces edges, Counters counters, RecordBatch one) {
    this.domain = domain;
    rates.join(facts, domain);
    this.one = one;
    this.edges = edges;
    this.counters = counters;
  }

  static StreamId identify(InetSocketAddress sender, byte[] datagram, int length) {
    int version = length < 2 ? 0 : u16(datagram, 0);
    int header =
        switch (version) {
          case NetflowV5Stream.VERSION -> NetflowV5Stream.HEADER_BYTES;
          case NETFLOW -> NETFLOW_HEADER;
          case IpfixDecoder.VERSION -> IpfixDecoder.MESSAGE_HEADER;
          default ->
              throw new MalformedInputException(
                  0, "version " + version + " is not IPFIX or NetFlow v5 or v9");
        };
    if (length < header) {
      throw new MalformedInputException(0, "the header is cut short");
    }
    long domain =
        version == NetflowV5Stream.VERSION
            ? NetflowV5Stream.engine(datagram)
            : u32(datagram, header - 4);
    return new StreamId(sender.getAddress(), sender.getPort(), version, domain);
  }

  static int version(StreamId id) {
    return (int) id.session();
  }

  @Override
  public void joinSender(ExportStream sibling) {
    facts = factsOf(sibling);
    rates.join(facts, domain);
  }

  /** The facts that a stream of IPFIX or of any NetFlow shares with the others of its router. */
  static RouterFacts factsOf(ExportStream stream) {
    return stream instanceof FlowStream flows ? flows.facts : ((NetflowV5Stream) stream).facts();
  }

  /**
   * A NetFlow v9 stream is named by its address and source id alone (RFC 3954, section 5.1). But
   * several probes on one host share those, so the sequence number must fit too.
   */
  @Override
  public boolean isContinuedBy(byte[] datagram) {
    return u16(datagram, 0) == NETFLOW && sequence.isNextDatagram(i32(datagram, 12));
  }

  @Override
  public boolean read(byte[] datagram, int length, ExportSink sink) {
    flows = 0;
    options = 0;
    definitions = 0;
    counted = true;
    traffic = false;
    if (u16(datagram, 0) == NETFLOW) {
      readNetflow(datagram, length, sink);
    } else {
      readIpfix(datagram, length, sink);
    }
    resolutions.keySet().removeIf(id -> templates.get(id) == null);
    timeouts.report(templates, sink);
    return traffic;
  }

  @Override
  public byte[] preamble() {
    return preamble;
  }

  /** A new run would have a new source port, and so be another stream, and would count from 0. */
  @Override
  public void resume(byte[] saved, byte[] first) {
    if (saved.length >= IpfixDecoder.MESSAGE_HEADER && i32(first, 8) - i32(saved, 8) > 0) {
      read(saved, saved.length, ExportSink.NOWHERE);
    }
  }

  @Override
  public boolean hasUnconfirmedRate(long fromMs, long untilMs, int promisedRate) {
    return rates.anyUnconfirmed(fromMs, untilMs, promisedRate);
  }

  @Override
  public @Nullable EarlierRates ratesForNextRun(int promisedRate) {
    return rates.forNextRun(promisedRate);
  }

  @Override
  public void recall(EarlierRates earlier) {
    facts.earlierRates = earlier;
  }

  @Override
  public boolean expectsRate(long fromMs, long untilMs, long nowMs, long latestMs) {
    return (!comesFromProbe && rates.awaitsFirstStatement(nowMs))
        || rates.anyExpected(fromMs, untilMs, latestMs);
  }

  @Override
  public boolean comesFromProbe() {
    return comesFromProbe;
  }

  @Override
  public long timeoutRestatedByMs(long closeMs, long latestMs) {
    return timeouts.restatedByMs(closeMs, latestMs);
  }

  private void readNetflow(byte[] datagram, int length, ExportSink sink) {
    if (!sequence.followsDatagram(i32(datagram, 12))) {
      sink.lose(Counter.SEQUENCE_GAPS);
    }
    sink.exported(u32(datagram, 8) * 1000);
    clock.beginNetflow(u32(datagram, 8), u32(datagram, 4), sink.latestArrivalMs());
    readSets(true, datagram, NETFLOW_HEADER, length, sink);
  }

  private void readIpfix(byte[] datagram, int length, ExportSink sink) {
    if (u16(datagram, 2) != length) {
      throw new MalformedInputException(
          2, "a message of " + u16(datagram, 2) + " bytes came in " + length);
    }
    sink.exported(u32(datagram, 4) * 1000);
    clock.beginIpfix(u32(datagram, 4));
    if (sequence.beginsAgain(i32(datagram, 8))) {
      clock.forgetBoot();
    }
    readSets(false, datagram, IpfixDecoder.MESSAGE_HEADER, length, sink);
    if (!counted) {
      sequence.forget();
      return;
    }
    int missing = sequence.mostMissing(i32(datagram, 8), flows);
    if (sequence.followsRecords(i32(datagram, 8), flows, options, definitions)) {
      return;
    }
    if (carriedPackets && !carriedFlows && missing > 0) {
      sink.loseSamples(Counter.SEQUENCE_GAPS, missing);
    } else {
      sink.lose(Counter.SEQUENCE_GAPS);
    }
  }

  private void readSets(boolean netflow, byte[] datagram, int start, int end, ExportSink sink) {
    int at = start;
    while (at + IpfixDecoder.SET_HEADER <= end && i32(datagram, at) != 0) {
      int id = u16(datagram, at);
      int body = at + IpfixDecoder.SET_HEADER;
      int setEnd = at + u16(datagram, at + 2);
      if (setEnd < body || setEnd > end) {
        throw new MalformedInputException(at, "a set does not fit its message");
      }
      if (id >= Templates.FIRST_DATA_SET) {
        readRecords(id, datagram, body, setEnd, sink);
      } else if (netflow && id <= 1) {
        templates.readNetflow(id == 1, datagram, body, setEnd);
        learnTemplates(sink);
      } else if (!netflow && (id == 2 || id == 3)) {
        definitions += templates.readIpfix(id == 3, datagram, body, setEnd);
        learnTemplates(sink);
      } else {
        sink.lose(Counter.SETS_UNUSABLE);
      }
      at = setEnd;
    }
    requirePadding(datagram, at, end);
  }

  private static void requirePadding(byte[] bytes, int start, int end) {
    for (int at = start; at < end && end - start > LONGEST_PADDING; at++) {
      if (bytes[at] != 0) {
        throw new MalformedInputException(at, "some bytes are neither a record nor padding");
      }
    }
  }

  private void learnTemplates(ExportSink sink) {
    rates.learn(templates);
    List<Integer> ofLosses = templates.idsOf(LossTotals::areIn).boxed().toList();
    if (!ofLosses.isEmpty()) {
      sink.announcedLossTotals(ofLosses);
    }
  }

  private void readRecords(int templateId, byte[] bytes, int start, int end, ExportSink sink) {
    Template template = templates.get(templateId);
    if (template == null) {
      counted = false;
      sink.lose(Counter.SETS_WITHOUT_TEMPLATE);
      return;
    }
    int at = start;
    while (at + template.shortestRecord() <= end) {
      DataRecord data = new DataRecord(template, bytes, at);
      at = template.locate(bytes, at, end);
      if (template.isOptions()) {
        options++;
        readOptions(data, sink);
        continue;
      }
      flows++;
      if (template.describesTraffic() || template.describesPackets()) {
        traffic = true;
        readTraffic(data, sink);
      } else if (!template.describesEvents()
          && !OtherProtocols.includes((int) data.value(Element.ETHER_TYPE))) {
        // Flows by MAC address or label, or packets in a vendor's own element, are traffic too.
        sink.lose(Counter.SETS_UNUSABLE);
      }
    }
    requirePadding(bytes, at, end);
  }

  private void readOptions(DataRecord data, ExportSink sink) {
    int rate = rates.learn(data, sink);
    if (rate > 1
        && (!data.has(Element.INGRESS_INTERFACE)
            || edges.contains(data.value(Element.INGRESS_INTERFACE)))) {
      sink.samples(rate);
    }
    LossTotals.in(data).forEach(sink::declared);
    if (LossTotals.mayBeStuckIn(data)) {
      sink.lose(Counter.EXPORTER_DECLARED_LOSSES);
    }
    clock.learn(data);
    timeouts.learn(data, sink.latestArrivalMs());
    if (data.template().describesProbeRun()) {
      isSoftflowd = true;
      sequence.expectOwnRecords();
      long bootMs = data.value(Element.BOOT_MS);
      if (bootMs != runMs && u16(data.bytes(), 0) == IpfixDecoder.VERSION) {
        runMs = bootMs;
        preamble = Arrays.copyOf(data.bytes(), u16(data.bytes(), 2));
      }
    }
  }

  private void readTraffic(DataRecord data, ExportSink sink) {
    Template template = data.template();
    carriedFlows |= template.describesTraffic();
    carriedPackets |= !template.describesTraffic();
    if (template.describesTraffic() && template.isNotIp(data.bytes(), data.at())) {
      int type = (int) data.value(Element.ETHER_TYPE);
      if (type == 0 || OtherProtocols.includes(type)) {
        counters.add(Counter.FRAMES_NOT_IP);
      } else {
        sink.lose(Counter.SETS_UNUSABLE);
      }
      return;
    }
    if (isSoftflowd || template.isSoftflowds()) {
      sink.fromSoftflowd();
      comesFromProbe = true;
    }
    comesFromProbe |= template.isPmaccts();
    if (comesFromProbe) {
      clock.trustUptime();
    }
    one.size = 0;
    int rate = rates.of(data, sink.latestArrivalMs(), sink.promisedRate());
    if (rates.assumedAllMonitorsSample() && !sink.mayAssume(StatedFact.ALL_MONITORS_SAMPLE)) {
      sink.lose(Counter.RECORDS_WITHOUT_SAMPLER);
    }
    long input = template.input(data.bytes(), data.at());
    facts.sawInput(input);
    boolean physical = !data.has(Element.INGRESS_INTERFACE) && data.has(Element.INGRESS_PORT);
    if (physical && !facts.listsPhysicalPorts(edges, input)) {
      sink.lose(Counter.RECORDS_UNKNOWN_INTERFACE);
      return;
    }
    boolean leaving = wasSeenLeaving(data);
    if (leaving && !physical && !data.has(Element.INGRESS_INTERFACE)) {
      sink.lose(Counter.RECORDS_UNKNOWN_DIRECTION);
      return;
    }
    Place place = facts.place(edges, input, leaving, sink);
    if (place == Place.EDGE && mayHaveBeenLeaving(data)) {
      sink.meteredEitherWay();
    }
    if (rate > 1 && place != Place.TRANSIT && rates.mayBePeriodic(data)) {
      sink.sampledPeriodically();
    }
    if (place != null && template.describesTraffic()) {
      if (clock.isAhead(data, sink.latestArrivalMs())) {
        sink.stampedAhead();
      }
      template.append(data.bytes(), data.at(), clock.endMs(data), one);
      facts.exportsIpv6 |= Header.isV6(one.header[0]);
      passFlow(data, rate, FlowClock.durationMs(data), Element.PACKETS, Element.BYTES, place, sink);
      readReverse(data, rate, leaving, sink);
      boundOutCounts(data, rate, sink);
    } else if (place != null && place != Place.TRANSIT && data.value(Element.PACKETS) > 1) {
      // The section shows only one of the packets.
      sink.lose(Counter.SETS_UNUSABLE);
    } else if (place != null) {
      Outcome outcome =
          template.appendPacket(data.bytes(), data.at(), FlowClock.sampledMs(data), one);
      if (outcome.hasRecord()) {
        sink.sampledAt(one, rate, place);
      }
      if (place == Place.EDGE || (place == Place.UNKNOWN_INTERFACE && !outcome.hasRecord())) {
        SflowStream.pass(outcome, one, rate, counters, sink);
      } else {
        sink.skipped(rate);
      }
    }
  }

  /** The other direction of a biflow (RFC 5103) entered by the interface that the first left by. */
  private void readReverse(DataRecord data, int rate, boolean leaving, ExportSink sink) {
    if (data.value(Element.REVERSE_PACKETS) == 0 && data.value(Element.REVERSE_BYTES) == 0) {
      return;
    }
    if (!data.has(Element.REVERSE_PACKETS) || !data.has(Element.REVERSE_BYTES)) {
      sink.lose(Counter.SETS_UNUSABLE);
    } else if (edges.isAll() && !leaving) {
      passReverse(data, rate, Place.EDGE, sink);
    } else if (!data.has(Element.EGRESS_INTERFACE)
        || edges.contains(data.value(Element.EGRESS_INTERFACE))) {
      // That interface's own monitor may or may not export the same packets.
      sink.lose(Counter.RECORDS_UNKNOWN_DIRECTION);
    } else if (data.value(Element.EGRESS_INTERFACE) == 0) {
      passReverse(data, rate, Place.UNKNOWN_INTERFACE, sink);
    }
  }

  /**
   * Elements 23 and 24 hold what left a router, or at some probes the replies. So they may be
   * traffic that entered by the flow's output.
   */
  private void boundOutCounts(DataRecord data, int rate, ExportSink sink) {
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
      data.template().append(data.bytes(), data.at(), clock.endMs(data), one);
      one.packets[0] = outPackets > 0 ? outPackets : Math.max(1, outBytes / SHORTEST_PACKET_BYTES);
      one.bytes[0] = outBytes;
      long durationMs = FlowClock.durationMs(data);
      passFlow(
          data,
          rate,
          durationMs,
          Element.OUT_PACKETS,
          Element.OUT_BYTES,
          Place.POSSIBLE_REPLIES,
          sink);
    }
  }

  /** It has the first direction's start and end, unless it states its own. */
  private void passReverse(DataRecord data, int rate, Place place, ExportSink sink) {
    long forwardEndMs = clock.endMs(data);
    long durationMs = FlowClock.durationMs(data);
    long startMs = data.value(Element.REVERSE_START_MS);
    long endMs = data.value(Element.REVERSE_END_MS);
    endMs = endMs > 0 ? endMs : forwardEndMs;
    if (startMs > 0 && endMs > 0) {
      durationMs = FlowClock.plausible(endMs - startMs);
    } else if (durationMs >= 0 && forwardEndMs > 0) {
      durationMs = FlowClock.plausible(durationMs + endMs - forwardEndMs);
    }
    one.size = 0;
    data.template().appendReverse(data.bytes(), data.at(), endMs, one);
    passFlow(data, rate, durationMs, Element.REVERSE_PACKETS, Element.REVERSE_BYTES, place, sink);
  }

  /** Completes the flow that was just appended, whose counts are in these elements. */
  private void passFlow(
      DataRecord data,
      int rate,
      long durationMs,
      Element packets,
      Element bytes,
      Place place,
      ExportSink sink) {
    one.header[0] = Header.withoutFalsePorts(one.header[0]);
    boolean isUptime = FlowClock.isInUptime(data);
    long endMs = one.timeMs[0];
    long start = FlowClock.startStamp(data, endMs - durationMs);
    Template template = data.template();
    StampResolution stamps = resolutions.computeIfAbsent(template.id, id -> new StampResolution());
    boolean atExport = endMs >= clock.exportMs();
    if (durationMs != ExportSink.NO_TIME
        && stamps.observe(start, start + durationMs, isUptime, atExport, sink.latestArrivalMs())) {
      sink.lose(Counter.RECORDS_COARSE_TIME);
    }
    boolean inSeconds = FlowClock.isInWholeSeconds(data) || stamps.isWholeSeconds();
    int laterMs = clock.placeEarliest(one, start, isUptime, inSeconds);
    // pmacct gives later fragments the first one's ports, and softflowd gives up on long headers.
    boolean mayBeFragment =
        !template.isPmaccts() && (!comesFromProbe || isUdpOverIpv4(one.header[0]));
    int absent = template.absentFields(/* reverse= */ packets != Element.PACKETS);
    boolean mayWrap = template.has32Bits(bytes);
    boolean stuck = data.isAtMaximum(packets) || data.isAtMaximum(bytes);
    sink.flow(
        one,
        new ExportedFlow(
            template.id, durationMs, rate, start, absent, mayBeFragment, laterMs, mayWrap, stuck),
        place);
  }

  /** No chain of headers can hide such a packet's ports from a probe. */
  static boolean isUdpOverIpv4(long header) {
    return Header.proto(header) == Header.UDP && !Header.isV6(header);
  }

  /**
   * softflowd calls one side of each conversation egress, but sees each packet once. Equal
   * interfaces are no sign of such a probe, since a router with one port gives them too.
   */
  private boolean wasSeenLeaving(DataRecord data) {
    return data.value(Element.DIRECTION) == EGRESS
        && !(edges.isAll() && (isSoftflowd || data.template().isSoftflowds()));
  }

  /** A monitor on egress always knows the output port. Junos gives every flow the direction 255. */
  private static boolean mayHaveBeenLeaving(DataRecord data) {
    long direction = data.value(Element.DIRECTION);
    boolean isStated = data.has(Element.DIRECTION) && (direction == INGRESS || direction == EGRESS);
    return !isStated && data.value(Element.EGRESS_INTERFACE) != 0;
  }
}
