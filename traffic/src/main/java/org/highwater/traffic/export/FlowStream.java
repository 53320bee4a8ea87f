package org.highwater.traffic.export;

import static org.highwater.traffic.decode.Bytes.i32;
import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u32;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.ipfix.DataRecord;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.FlowSequence;
import org.highwater.traffic.ipfix.IpfixDecoder;
import org.highwater.traffic.ipfix.LossTotals;
import org.highwater.traffic.ipfix.SeenTotals;
import org.highwater.traffic.ipfix.StatedBoots;
import org.highwater.traffic.ipfix.Template;
import org.highwater.traffic.ipfix.Templates;
import org.highwater.traffic.packet.OtherProtocols;
import org.jspecify.annotations.Nullable;

/**
 * IPFIX (RFC 7011) or NetFlow v9 (RFC 3954) from one observation domain. Its records are flows, or
 * sampled packets (elements 313 and 315).
 */
final class FlowStream implements ExportStream {
  private static final int NETFLOW = 9;
  private static final int NETFLOW_HEADER = 20;

  /** Chosen, not measured: all 64 streams of a router then take at most 16 MB. */
  private static final int MAX_TEMPLATE_BYTES = 256 << 10;

  /** A set is padded to a multiple of 4 bytes, and not always with zeros. */
  private static final int LONGEST_PADDING = 3;

  // The readers of its templates share these.
  final EdgeInterfaces edges;
  final Counters counters;
  final SamplingRates rates = new SamplingRates();
  final FlowClock clock = new FlowClock();
  final RecordBatch one;
  final SeenTotals totals = new SeenTotals();

  final boolean isOnThisHost;
  RouterFacts facts = new RouterFacts();
  boolean carriedFlows;
  boolean carriedPackets;
  boolean isSoftflowd;
  boolean comesFromProbe;

  /** Counts its datagrams, templates and options. Nothing else can change a sampler's rate. */
  long changes;

  private final Templates templates = new Templates(MAX_TEMPLATE_BYTES);
  private final Int2ObjectOpenHashMap<FlowReader> readers = new Int2ObjectOpenHashMap<>();
  private final StatedTimeouts timeouts = new StatedTimeouts();
  private final FlowSequence sequence = new FlowSequence();
  private final StatedBoots boots = new StatedBoots();
  private final long domain;
  private boolean templatesChanged;

  /** When the datagram after the latest gap arrived. */
  private long gapMs;

  private byte[] preamble = NO_PREAMBLE;

  /** When the process that sent the preamble started. */
  private long runMs;

  // Of the datagram being read.
  private int flows;
  private int options;
  private int definitions;
  private boolean counted;
  private boolean traffic;
  private long clockOffsetMs;

  FlowStream(StreamId id, EdgeInterfaces edges, Counters counters, RecordBatch one) {
    domain = id.domain();
    isOnThisHost = id.sender().isLoopbackAddress();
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
    changes++;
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
    if (templatesChanged) {
      readers.keySet().removeIf((int id) -> templates.get(id) == null);
      templatesChanged = false;
    }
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
  public boolean hasUnconfirmedRate(long fromMs, long closeMs, long untilMs, ExportSink sink) {
    return rates.anyUnconfirmed(fromMs, closeMs, untilMs, sink);
  }

  @Override
  public @Nullable EarlierRates ratesForNextRun() {
    return facts.ratesForNextRun();
  }

  @Override
  public void recall(EarlierRates earlier) {
    facts.earlierRates = earlier;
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
    if (sequence.beginsAgain(i32(datagram, 12), u32(datagram, 8), u32(datagram, 4))) {
      forgetEarlierRun();
    }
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
    clockOffsetMs = u32(datagram, 4) * 1000 - sink.latestArrivalMs();
    if (sequence.beginsAgain(i32(datagram, 8), u32(datagram, 4), /* uptimeMs= */ 0)) {
      forgetEarlierRun();
      clock.forgetBoot();
    }
    if (sequence.maySkip(i32(datagram, 8), length)) {
      boots.noteGap();
      templates.noteGap();
      gapMs = sink.earliestArrivalMs();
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

  /** Takes the boot that a set's first record states, before any of its records counts. */
  private void checkBoot(DataRecord set, ExportSink sink) {
    if (set.next() && boots.showRestart(set.value(Element.BOOT_MS), clockOffsetMs)) {
      templates.forgetBeforeGap();
      templatesChanged = true;
      rates.forgetBefore(gapMs);
      // The records since the gap may have been read by the earlier run's templates and rates.
      sink.lose(Counter.SEQUENCE_GAPS);
    }
  }

  /** A new run may give a template's number another layout, and a sampler's another rate. */
  private void forgetEarlierRun() {
    templates.clear();
    templatesChanged = true;
    rates.forget();
    boots.forget();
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
      templatesChanged |= id < Templates.FIRST_DATA_SET;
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
    changes++;
    rates.learn(templates);
    List<Integer> ofLosses = templates.idsOf(LossTotals::areIn).boxed().toList();
    if (!ofLosses.isEmpty()) {
      sink.announcedLossTotals(ofLosses);
    }
  }

  private void readRecords(int templateId, byte[] bytes, int start, int end, ExportSink sink) {
    Template template = templates.get(templateId);
    if (template != null && template.has(Element.BOOT_MS)) {
      checkBoot(new DataRecord(template, bytes, start, end), sink);
      template = templates.get(templateId);
    }
    if (template == null) {
      counted = false;
      sink.lose(Counter.SETS_WITHOUT_TEMPLATE);
      return;
    }
    DataRecord data = new DataRecord(template, bytes, start, end);
    if (template.isOptions()) {
      while (data.next()) {
        options++;
        readOptions(data, sink);
        if (template.hasAddresses() && data.hasTraffic()) {
          skipUnusable(data, sink);
        }
      }
    } else if (template.describesTraffic() || template.describesPackets()) {
      int records = readerOf(data).readSet(data, sink);
      flows += records;
      traffic |= records > 0;
    } else {
      while (data.next()) {
        flows++;
        if ((!template.describesEvents() || data.hasTraffic())
            && !OtherProtocols.includes((int) data.value(Element.ETHER_TYPE))) {
          // Flows by MAC address or label, or packets in a vendor's own element, are traffic too.
          skipUnusable(data, sink);
        }
      }
    }
    requirePadding(bytes, data.at(), end);
  }

  /** A record that cannot be read costs nothing if all that it counts entered from the core. */
  void skipUnusable(DataRecord data, ExportSink sink) {
    boolean mayHaveReplies =
        data.hasReverseTraffic()
            || (data.value(Element.OUT_BYTES) | data.value(Element.OUT_PACKETS)) != 0;
    if (edges.isInCore(data.value(Element.INGRESS_INTERFACE))
        && (!mayHaveReplies || edges.isInCore(data.value(Element.EGRESS_INTERFACE)))) {
      counters.add(Counter.RECORDS_NOT_EDGE);
    } else {
      sink.lose(Counter.SETS_UNUSABLE);
    }
  }

  private void readOptions(DataRecord data, ExportSink sink) {
    changes++;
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

  /** The reader for the template now in force under this number. */
  private FlowReader readerOf(DataRecord data) {
    FlowReader reader = readers.get(data.template().id);
    if (reader == null || !reader.reads(data.template())) {
      reader = new FlowReader(this, data, reader);
      readers.put(data.template().id, reader);
    }
    return reader;
  }
}
