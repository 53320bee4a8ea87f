package org.highwater.traffic.ipfix;

import static java.util.Objects.requireNonNull;
import static org.highwater.traffic.decode.Bytes.i32;
import static org.highwater.traffic.decode.Bytes.u16;

import java.io.IOException;
import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.decode.StreamDecoder;
import org.jspecify.annotations.Nullable;

/**
 * IPFIX messages back to back (RFC 5655). A step reads on until a message ends, a batch fills, or a
 * set that may hold traffic is skipped.
 */
public final class IpfixDecoder implements StreamDecoder {
  public static final int VERSION = 10;
  public static final int MESSAGE_HEADER = 16;
  public static final int SET_HEADER = 4;
  public static final int TEMPLATE_SET = 2;
  public static final int OPTIONS_TEMPLATE_SET = 3;

  /** Chosen, not measured: room for thousands of templates, where a file has a handful. */
  static final int MAX_TEMPLATE_BYTES = 4 << 20;

  /** A record with none of these is not of IP traffic. */
  private static final List<Element> OF_IP =
      List.of(
          Element.SRC_V4,
          Element.DST_V4,
          Element.SRC_V6,
          Element.DST_V6,
          Element.FRAME_SECTION,
          Element.IP_SECTION);

  private final ReadBuffer window;
  private final byte[] bytes;
  private final Counters counters;
  private final EdgeInterfaces edges;
  private final Templates templates = Templates.ofTrace();

  // Indexes into the window, which does not slide until the message has been read.
  private int at;
  private int setEnd;
  private int messageEnd;

  /** Of the set being read, or null between sets. */
  private @Nullable Template template;

  private long skipBeforeMs;
  private @Nullable Counter gap;
  private boolean skippedIpFlows;
  private boolean skippedEarlyRecords;

  public static boolean recognises(int magic) {
    return magic >>> 16 == VERSION;
  }

  public IpfixDecoder(ReadBuffer window, Counters counters, EdgeInterfaces edges) {
    this.window = window;
    this.bytes = window.bytes;
    this.counters = counters;
    this.edges = edges;
  }

  @Override
  public boolean step(RecordBatch batch) throws IOException {
    gap = null;
    skippedEarlyRecords = false;
    if (at == messageEnd && !beginMessage()) {
      return false;
    }
    try {
      while (at < messageEnd && !batch.isFull() && gap == null) {
        if (template == null) {
          beginSet();
        }
        if (template != null) {
          readRecords(batch);
        }
      }
    } catch (MalformedInputException damage) {
      throw damage.within(window.start());
    }
    return true;
  }

  @Override
  public @Nullable Counter gap() {
    return gap;
  }

  @Override
  public boolean skippedIpFlows() {
    return gap != null && skippedIpFlows;
  }

  @Override
  public boolean skippedEarlyRecords() {
    return skippedEarlyRecords;
  }

  @Override
  public boolean isStepBuffered() {
    return at < messageEnd
        || (window.buffered() >= MESSAGE_HEADER
            && window.buffered() >= u16(bytes, window.position() + 2));
  }

  @Override
  public void skipTo(long timeMs) {
    skipBeforeMs = Math.max(timeMs, 0);
  }

  /** Makes all of the next message readable, and returns its length, or 0 at the stream's end. */
  public static int fillMessage(ReadBuffer window) throws IOException {
    byte[] bytes = window.bytes;
    if (!window.fill(MESSAGE_HEADER)) {
      if (window.buffered() == 0) {
        return 0;
      }
      throw new MalformedInputException(window.offset(), "a message header is cut short");
    }
    int version = u16(bytes, window.position());
    int length = u16(bytes, window.position() + 2);
    if (version != VERSION) {
      throw new MalformedInputException(
          window.offset(), "a message has version " + version + ", not 10");
    }
    if (length < MESSAGE_HEADER) {
      throw new MalformedInputException(
          window.offset(), "a message has the impossible length " + length);
    }
    if (!window.fill(length)) {
      throw new MalformedInputException(
          window.offset(), "a message of " + length + " bytes is cut short");
    }
    return length;
  }

  private boolean beginMessage() throws IOException {
    int length = fillMessage(window);
    if (length == 0) {
      return false;
    }
    int domain = i32(bytes, window.position() + 12);
    templates.enter(domain);
    at = window.position() + MESSAGE_HEADER;
    messageEnd = window.position() + length;
    window.skip(length);
    return true;
  }

  private void beginSet() {
    int length = at + SET_HEADER <= messageEnd ? u16(bytes, at + 2) : 0;
    if (length < SET_HEADER || at + length > messageEnd) {
      skipMessagePadding();
      return;
    }
    int id = u16(bytes, at);
    setEnd = at + length;
    at += SET_HEADER;
    if (id >= Templates.FIRST_DATA_SET) {
      template = usable(templates.get(id));
    } else if (id == TEMPLATE_SET || id == OPTIONS_TEMPLATE_SET) {
      templates.readIpfix(id == OPTIONS_TEMPLATE_SET, bytes, at, setEnd);
    }
    if (template == null) {
      at = setEnd;
    }
  }

  private void skipMessagePadding() {
    for (int i = at; i < messageEnd; i++) {
      if (bytes[i] != 0) {
        throw new MalformedInputException(at, "a set does not fit its message");
      }
    }
    at = messageEnd;
  }

  private @Nullable Template usable(@Nullable Template found) {
    if (found == null) {
      counters.add(Counter.SETS_WITHOUT_TEMPLATE);
      gap = at < setEnd ? Counter.SETS_WITHOUT_TEMPLATE : null;
      skippedIpFlows = true;
    } else if (found.describesTraffic() && found.has(Element.END_MS)) {
      if (!edges.isAll() && !found.has(Element.INGRESS_INTERFACE)) {
        throw new MalformedInputException(
            at, "edge interfaces are set, but the records lack ingressInterface");
      }
      return found;
    } else if (!found.isOptions()) {
      counters.add(Counter.SETS_UNUSABLE);
      gap = at < setEnd ? Counter.SETS_UNUSABLE : null;
      skippedIpFlows = OF_IP.stream().anyMatch(found::has);
    }
    return null;
  }

  private void readRecords(RecordBatch batch) {
    FixedLayout fixed = requireNonNull(template).fixed;
    if (fixed != null && skipBeforeMs > 0) {
      int from = at;
      at = fixed.skipBefore(skipBeforeMs, bytes, at, setEnd);
      skippedEarlyRecords |= at > from;
    } else if (fixed != null && edges == EdgeInterfaces.ALL) {
      at = fixed.append(bytes, at, setEnd, batch);
    }
    if (at + template.shortestRecord() > setEnd) {
      at = setEnd;
      template = null;
    } else if (!batch.isFull()) {
      readRecord(batch);
    }
  }

  private void readRecord(RecordBatch batch) {
    int end = requireNonNull(template).locate(bytes, at, setEnd);
    long timeMs = template.value(Element.END_MS, bytes, at);
    if (timeMs < 0 || timeMs > MAX_TIME_MS) {
      throw new MalformedInputException(at, "a record's time is out of range");
    }
    skippedEarlyRecords |= timeMs < skipBeforeMs;
    if (timeMs >= skipBeforeMs) {
      skipBeforeMs = 0;
      if (edges.isAll() || entersAtEdge(at)) {
        template.append(bytes, at, timeMs, batch);
      } else {
        counters.add(Counter.RECORDS_NOT_EDGE);
      }
    }
    at = end;
    if (at == setEnd) {
      template = null;
    }
  }

  private boolean entersAtEdge(int record) {
    return edges.contains(requireNonNull(template).value(Element.INGRESS_INTERFACE, bytes, record));
  }
}
