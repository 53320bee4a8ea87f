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
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.IpfixDecoder;
import org.highwater.traffic.ipfix.LossTotals;
import org.highwater.traffic.ipfix.StampResolution;
import org.highwater.traffic.ipfix.Template;
import org.highwater.traffic.ipfix.Templates;
import org.highwater.traffic.packet.FrameParser.Outcome;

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
  private static final int ARP = 0x0806;

  /** A set is padded to a multiple of 4 bytes, and not always with zeros. */
  private static final int LONGEST_PADDING = 3;

  /** The pairs of elements that count traffic in a record. */
  private enum Counts {
    FORWARD(Element.PACKETS, Element.BYTES),
    REVERSE(Element.REVERSE_PACKETS, Element.REVERSE_BYTES),
    OUT(Element.OUT_PACKETS, Element.OUT_BYTES);

    final Element packets;
    final Element bytes;

    Counts(Element packets, Element bytes) {
      this.packets = packets;
      this.bytes = bytes;
    }
  }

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
  public boolean expectsRate(long fromMs, long untilMs, long latestMs) {
    return rates.anyExpected(fromMs, untilMs, latestMs);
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
    boolean readable = template.describesTraffic() || template.describesPackets();
    boolean unusable = false;
    int at = start;
    while (at + template.shortestRecord() <= end) {
      int next = template.locate(bytes, at, end);
      if (template.isOptions()) {
        options++;
        readOptions(templateId, template, bytes, at, sink);
      } else {
        flows++;
        if (readable) {
          traffic = true;
          readTraffic(templateId, template, bytes, at, sink);
        } else {
          // Flows by MAC address or label, or packets in a vendor's own element, are traffic too.
          unusable |=
              !template.describesEvents() && template.value(Element.ETHER_TYPE, bytes, at) != ARP;
        }
      }
      at = next;
    }
    if (unusable) {
      sink.lose(Counter.SETS_UNUSABLE);
    }
    requirePadding(bytes, at, end);
  }

  private void readOptions(int id, Template template, byte[] bytes, int at, ExportSink sink) {
    int rate = rates.learn(template, bytes, at, sink);
    if (rate > 1
        && (!template.has(Element.INGRESS_INTERFACE)
            || edges.contains(template.value(Element.INGRESS_INTERFACE, bytes, at)))) {
      sink.samples(rate);
    }
    LossTotals.in(template, bytes, at).forEach(sink::declared);
    if (LossTotals.mayBeStuckIn(template, bytes, at)) {
      sink.lose(Counter.EXPORTER_DECLARED_LOSSES);
    }
    clock.learn(template, bytes, at);
    timeouts.learn(id, template, bytes, at, sink.latestArrivalMs());
    if (template.describesProbeRun()) {
      isSoftflowd = true;
      sequence.expectOwnRecords();
      long bootMs = template.value(Element.BOOT_MS, bytes, at);
      if (bootMs != runMs && u16(bytes, 0) == IpfixDecoder.VERSION) {
        runMs = bootMs;
        preamble = Arrays.copyOf(bytes, u16(bytes, 2));
      }
    }
  }

  private void readTraffic(int id, Template template, byte[] bytes, int at, ExportSink sink) {
    carriedFlows |= template.describesTraffic();
    carriedPackets |= !template.describesTraffic();
    if (template.describesTraffic() && template.isNotIp(bytes, at)) {
      long type = template.value(Element.ETHER_TYPE, bytes, at);
      if (type == 0 || type == ARP || type == 0x88cc || type == 0x8809) {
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
    int rate = rates.of(id, template, bytes, at, sink.latestArrivalMs(), sink.promisedRate());
    if (rates.assumedAllMonitorsSample() && !sink.mayAssume(StatedFact.ALL_MONITORS_SAMPLE)) {
      sink.lose(Counter.RECORDS_WITHOUT_SAMPLER);
    }
    long input = template.input(bytes, at);
    facts.sawInput(input);
    boolean physical =
        !template.has(Element.INGRESS_INTERFACE) && template.has(Element.INGRESS_PORT);
    if (physical && !facts.listsPhysicalPorts(edges, input)) {
      sink.lose(Counter.RECORDS_UNKNOWN_INTERFACE);
      return;
    }
    boolean leaving = wasSeenLeaving(template, bytes, at);
    if (leaving && !physical && !template.has(Element.INGRESS_INTERFACE)) {
      sink.lose(Counter.RECORDS_UNKNOWN_DIRECTION);
      return;
    }
    Place place = facts.place(edges, input, leaving, sink);
    if (place == Place.EDGE && mayHaveBeenLeaving(template, bytes, at)) {
      sink.meteredEitherWay();
    }
    if (rate > 1 && place != Place.TRANSIT && rates.mayBePeriodic(template, bytes, at)) {
      sink.sampledPeriodically();
    }
    if (place != null && template.describesTraffic()) {
      if (clock.isAhead(template, bytes, at, sink.latestArrivalMs())) {
        sink.stampedAhead();
      }
      template.append(bytes, at, clock.endMs(template, bytes, at), one);
      facts.exportsIpv6 |= Header.isV6(one.header[0]);
      sink.flow(
          one,
          describe(
              id,
              template,
              bytes,
              at,
              rate,
              FlowClock.durationMs(template, bytes, at),
              Counts.FORWARD,
              sink),
          place);
      readReverse(id, template, bytes, at, rate, leaving, sink);
      boundOutCounts(id, template, bytes, at, rate, sink);
    } else if (place != null
        && place != Place.TRANSIT
        && template.value(Element.PACKETS, bytes, at) > 1) {
      // The section shows only one of the packets.
      sink.lose(Counter.SETS_UNUSABLE);
    } else if (place != null) {
      Outcome outcome =
          template.appendPacket(bytes, at, FlowClock.sampledMs(template, bytes, at), one);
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
  private void readReverse(
      int id, Template template, byte[] bytes, int at, int rate, boolean leaving, ExportSink sink) {
    if (template.value(Element.REVERSE_PACKETS, bytes, at) == 0
        && template.value(Element.REVERSE_BYTES, bytes, at) == 0) {
      return;
    }
    if (!template.has(Element.REVERSE_PACKETS) || !template.has(Element.REVERSE_BYTES)) {
      sink.lose(Counter.SETS_UNUSABLE);
    } else if (edges.isAll() && !leaving) {
      passReverse(id, template, bytes, at, rate, Place.EDGE, sink);
    } else if (!template.has(Element.EGRESS_INTERFACE)
        || edges.contains(template.value(Element.EGRESS_INTERFACE, bytes, at))) {
      // That interface's own monitor may or may not export the same packets.
      sink.lose(Counter.RECORDS_UNKNOWN_DIRECTION);
    } else if (template.value(Element.EGRESS_INTERFACE, bytes, at) == 0) {
      passReverse(id, template, bytes, at, rate, Place.UNKNOWN_INTERFACE, sink);
    }
  }

  /**
   * Elements 23 and 24 hold what left a router, or at some probes the replies. So they may be
   * traffic that entered by the flow's output.
   */
  private void boundOutCounts(
      int id, Template template, byte[] bytes, int at, int rate, ExportSink sink) {
    long outPackets = template.value(Element.OUT_PACKETS, bytes, at);
    long outBytes = template.value(Element.OUT_BYTES, bytes, at);
    boolean mayBeReplies =
        (outPackets > 0 || outBytes > 0)
            && sink.mayCountReplies(
                OutCounts.of(
                    template.value(Element.PACKETS, bytes, at),
                    template.value(Element.BYTES, bytes, at),
                    outPackets,
                    outBytes));
    long output = template.value(Element.EGRESS_INTERFACE, bytes, at);
    if (!mayBeReplies || (output != 0 && !edges.contains(output))) {
      return;
    }
    if (outBytes <= 0) {
      sink.lose(Counter.RECORDS_POSSIBLE_REPLIES);
    } else {
      one.size = 0;
      template.append(bytes, at, clock.endMs(template, bytes, at), one);
      one.packets[0] = outPackets > 0 ? outPackets : Math.max(1, outBytes / SHORTEST_PACKET_BYTES);
      one.bytes[0] = outBytes;
      long durationMs = FlowClock.durationMs(template, bytes, at);
      sink.flow(
          one,
          describe(id, template, bytes, at, rate, durationMs, Counts.OUT, sink),
          Place.POSSIBLE_REPLIES);
    }
  }

  /** It has the first direction's start and end, unless it states its own. */
  private void passReverse(
      int id, Template template, byte[] bytes, int at, int rate, Place place, ExportSink sink) {
    long forwardEndMs = clock.endMs(template, bytes, at);
    long durationMs = FlowClock.durationMs(template, bytes, at);
    long startMs = template.value(Element.REVERSE_START_MS, bytes, at);
    long endMs = template.value(Element.REVERSE_END_MS, bytes, at);
    endMs = endMs > 0 ? endMs : forwardEndMs;
    if (startMs > 0 && endMs > 0) {
      durationMs = FlowClock.plausible(endMs - startMs);
    } else if (durationMs >= 0 && forwardEndMs > 0) {
      durationMs = FlowClock.plausible(durationMs + endMs - forwardEndMs);
    }
    one.size = 0;
    template.appendReverse(bytes, at, endMs, one);
    sink.flow(
        one, describe(id, template, bytes, at, rate, durationMs, Counts.REVERSE, sink), place);
  }

  /** Completes the flow that was just appended, and gives the rest of what its record says. */
  private ExportedFlow describe(
      int id,
      Template template,
      byte[] bytes,
      int at,
      int rate,
      long durationMs,
      Counts counts,
      ExportSink sink) {
    one.header[0] = Header.withoutFalsePorts(one.header[0]);
    long endMs = one.timeMs[0];
    long start = FlowClock.startStamp(template, bytes, at, endMs - durationMs);
    StampResolution resolution = resolutions.computeIfAbsent(id, unused -> new StampResolution());
    if (durationMs != ExportSink.NO_TIME
        && resolution.observe(
            start,
            start + durationMs,
            FlowClock.isInUptime(template, bytes, at),
            endMs >= clock.exportMs(),
            sink.latestArrivalMs())) {
      sink.lose(Counter.RECORDS_COARSE_TIME);
    }
    int laterMs =
        clock.placeEarliest(
            one,
            start,
            FlowClock.isInUptime(template, bytes, at),
            FlowClock.isInWholeSeconds(template) || resolution.isWholeSeconds());
    // pmacct gives later fragments the first one's ports, and softflowd gives up on long headers.
    boolean mayBeFragment =
        !template.isPmaccts() && (!comesFromProbe || isUdpOverIpv4(one.header[0]));
    return new ExportedFlow(
        id,
        durationMs,
        rate,
        start,
        template.absentFields(counts != Counts.FORWARD),
        mayBeFragment,
        laterMs,
        template.has32Bits(counts.bytes),
        template.isAtMaximum(counts.packets, bytes, at)
            || template.isAtMaximum(counts.bytes, bytes, at));
  }

  /** No chain of headers can hide such a packet's ports from a probe. */
  static boolean isUdpOverIpv4(long header) {
    return Header.proto(header) == Header.UDP && !Header.isV6(header);
  }

  /**
   * softflowd calls one side of each conversation egress, but sees each packet once. Equal
   * interfaces are no sign of such a probe, since a router with one port gives them too.
   */
  private boolean wasSeenLeaving(Template template, byte[] bytes, int at) {
    return template.value(Element.DIRECTION, bytes, at) == EGRESS
        && !(edges.isAll() && (isSoftflowd || template.isSoftflowds()));
  }

  /** A monitor on egress always knows the output port. Junos gives every flow the direction 255. */
  private static boolean mayHaveBeenLeaving(Template template, byte[] bytes, int at) {
    long direction = template.value(Element.DIRECTION, bytes, at);
    boolean isStated =
        template.has(Element.DIRECTION) && (direction == INGRESS || direction == EGRESS);
    return !isStated && template.value(Element.EGRESS_INTERFACE, bytes, at) != 0;
  }
}
