package org.highwater.traffic.export;

import static org.highwater.traffic.decode.Bytes.i32;
import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u32;

import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.IpfixDecoder;
import org.highwater.traffic.ipfix.Template;
import org.highwater.traffic.ipfix.Templates;

/**
 * IPFIX (RFC 7011) or NetFlow v9 (RFC 3954) from one observation domain. Its records are flows, or
 * sampled packets (elements 313 and 315).
 */
final class FlowStream implements ExportStream {
  private static final int NETFLOW = 9;
  private static final int NETFLOW_HEADER = 20;

  /** Chosen, not measured: all 64 streams of a router then take at most 8 MB. */
  private static final int MAX_TEMPLATE_BYTES = 128 << 10;

  private static final int EGRESS = 1;

  private final EdgeInterfaces edges;
  private final Counters counters;
  private final Templates templates = new Templates(MAX_TEMPLATE_BYTES);
  private final SamplingRates rates = new SamplingRates();
  private final FlowClock clock = new FlowClock();
  private final FlowSequence sequence = new FlowSequence();
  private final RecordBatch one;

  private boolean carriedFlows;
  private boolean carriedPackets;

  /**
   * By options template, the longest timeout in the last set that stated any. Options can be an
   * hour apart, and a router's monitors may each have a template.
   */
  private final Map<Integer, Long> timeoutsMs = new HashMap<>();

  private long longestTimeoutMs;

  private boolean statedActiveTimeout;

  // Of the datagram being read.
  private int flows;
  private int options;
  private boolean counted;
  private boolean traffic;

  FlowStream(EdgeInterfaces edges, Counters counters, RecordBatch one) {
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
  public boolean read(byte[] datagram, int length, ExportSink sink) {
    flows = 0;
    options = 0;
    counted = true;
    traffic = false;
    if (u16(datagram, 0) == NETFLOW) {
      readNetflow(datagram, length, sink);
    } else {
      readIpfix(datagram, length, sink);
    }
    if (longestTimeoutMs > 0) {
      sink.timeout(longestTimeoutMs, statedActiveTimeout);
    }
    return traffic;
  }

  private void readNetflow(byte[] datagram, int length, ExportSink sink) {
    if (!sequence.followsDatagram(i32(datagram, 12))) {
      sink.lose(Counter.SEQUENCE_GAPS);
    }
    clock.beginNetflow(u32(datagram, 8), u32(datagram, 4));
    readSets(true, datagram, NETFLOW_HEADER, length, sink);
  }

  private void readIpfix(byte[] datagram, int length, ExportSink sink) {
    if (u16(datagram, 2) != length) {
      throw new MalformedInputException(
          2, "a message of " + u16(datagram, 2) + " bytes came in " + length);
    }
    clock.beginIpfix(u32(datagram, 4));
    readSets(false, datagram, IpfixDecoder.MESSAGE_HEADER, length, sink);
    if (!counted) {
      sequence.forget();
      return;
    }
    int missing = sequence.mostMissing(i32(datagram, 8), flows);
    if (sequence.followsRecords(i32(datagram, 8), flows, options)) {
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
      } else if (!netflow && (id == 2 || id == 3)) {
        templates.readIpfix(id == 3, datagram, body, setEnd);
      }
      at = setEnd;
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
    if (!template.isOptions() && !readable) {
      // Flows by MAC address or label, or packets in a vendor's own element, are traffic too.
      sink.lose(Counter.SETS_UNUSABLE);
    }
    long statedTimeoutMs = 0;
    int at = start;
    while (at + template.shortestRecord() <= end) {
      int next = template.locate(bytes, at, end);
      if (template.isOptions()) {
        options++;
        rates.learn(template, bytes, at);
        clock.learn(template, bytes, at);
        statedActiveTimeout |= template.value(Element.ACTIVE_TIMEOUT, bytes, at) > 0;
        long seconds =
            Math.max(
                template.value(Element.ACTIVE_TIMEOUT, bytes, at),
                template.value(Element.IDLE_TIMEOUT, bytes, at));
        statedTimeoutMs = Math.max(statedTimeoutMs, 1000 * Math.min(seconds, Integer.MAX_VALUE));
      } else {
        flows++;
        if (readable) {
          traffic = true;
          readTraffic(template, bytes, at, sink);
        }
      }
      at = next;
    }
    if (statedTimeoutMs > 0) {
      timeoutsMs.put(templateId, statedTimeoutMs);
      longestTimeoutMs = Collections.max(timeoutsMs.values());
    }
  }

  private void readTraffic(Template template, byte[] bytes, int at, ExportSink sink) {
    carriedFlows |= template.describesTraffic();
    carriedPackets |= !template.describesTraffic();
    one.size = 0;
    if (!edges.isAll() && !template.has(Element.INGRESS_INTERFACE)) {
      sink.lose(Counter.RECORDS_UNKNOWN_INTERFACE);
    } else if (!edges.isAll() && !entersAtEdge(template, bytes, at)) {
      counters.add(Counter.RECORDS_NOT_EDGE);
    } else if (template.describesTraffic()) {
      template.append(bytes, at, clock.endMs(template, bytes, at), one);
      sink.flow(one, FlowClock.durationMs(template, bytes, at), rates.of(template, bytes, at));
    } else {
      SflowStream.pass(
          template.appendPacket(bytes, at, ExportSink.NO_TIME, one),
          one,
          rates.of(template, bytes, at),
          counters,
          sink);
    }
  }

  /** A flow that was seen leaving was also seen entering, if the edge is watched as it must be. */
  private boolean entersAtEdge(Template template, byte[] bytes, int at) {
    return edges.contains(template.value(Element.INGRESS_INTERFACE, bytes, at))
        && template.value(Element.DIRECTION, bytes, at) != EGRESS;
  }
}
