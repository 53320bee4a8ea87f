package org.highwater.traffic.pcap;

import java.io.IOException;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Bytes;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.packet.CapturedFrame;
import org.highwater.traffic.packet.LinkType;
import org.jspecify.annotations.Nullable;

/** Classic pcap, in either byte order, with microsecond or nanosecond times. */
public final class PcapDecoder implements FrameDecoder {
  private static final int MICROSECONDS = 0xa1b2c3d4;
  private static final int NANOSECONDS = 0xa1b23c4d;
  private static final int FILE_HEADER = 24;
  private static final int PACKET_HEADER = 16;

  /** Twice what libpcap accepts. More is a broken length, not a packet. */
  private static final int MAX_CAPTURED = 1 << 19;

  private static final int COOKED_OUTGOING = 4;

  private final ReadBuffer window;
  private final Counters counters;
  private final EdgeInterfaces edges;
  private boolean swapped;
  private boolean nanoseconds;
  private LinkType link = LinkType.UNKNOWN;
  private long skipBeforeMs;
  private long frameMs = NO_FRAME;
  private final CapturedFrame parsed = new CapturedFrame();
  private boolean isParsed;

  public static boolean recognises(int magic) {
    return isMagic(magic) || isMagic(Integer.reverseBytes(magic));
  }

  private static boolean isMagic(int magic) {
    return magic == MICROSECONDS || magic == NANOSECONDS;
  }

  public PcapDecoder(ReadBuffer window, Counters counters, EdgeInterfaces edges)
      throws IOException {
    this.window = window;
    this.counters = counters;
    this.edges = edges;
    readFileHeader();
  }

  private void readFileHeader() throws IOException {
    long offset = window.offset();
    if (!window.fill(FILE_HEADER)) {
      throw new MalformedInputException(offset, "the pcap file header is cut short");
    }
    swapped = !isMagic(Bytes.i32(window.bytes, window.position()));
    nanoseconds = (int) u32(0) == NANOSECONDS;
    int linkNumber = (int) u32(20) & 0xffff;
    link = LinkType.of(linkNumber);
    if (link == LinkType.UNKNOWN) {
      throw new MalformedInputException(
          offset + 20, "link type " + linkNumber + " is not supported");
    }
    if (!edges.isAll() && (link != LinkType.LINUX_COOKED_2 || edges.hasNames())) {
      throw new MalformedInputException(
          offset + 20,
          "edge interfaces are set, but classic pcap has no interface names, and has numbers"
              + " only with link type LINUX_SLL2");
    }
    window.skip(FILE_HEADER);
  }

  @Override
  public boolean step(RecordBatch batch) throws IOException {
    frameMs = NO_FRAME;
    isParsed = false;
    long offset = window.offset();
    if (!window.fill(PACKET_HEADER)) {
      if (window.buffered() == 0) {
        return false;
      }
      throw new MalformedInputException(offset, "a packet header is cut short");
    }
    long timeMs = u32(0) * 1000 + (nanoseconds ? u32(4) / 1_000_000 : u32(4) / 1000);
    long captured = u32(8);
    if (captured > MAX_CAPTURED) {
      throw new MalformedInputException(offset, "a packet claims " + captured + " captured bytes");
    }
    int visible = (int) Math.min(PACKET_HEADER + captured, ReadBuffer.CAPACITY);
    int sizeBefore = batch.size;
    if (window.fill(visible) && timeMs >= skipBeforeMs) {
      skipBeforeMs = 0;
      frameMs = timeMs;
      parse(window.position() + PACKET_HEADER, window.position() + visible, timeMs, batch);
    }
    if (!window.skip(PACKET_HEADER + captured)) {
      batch.size = sizeBefore;
      throw new MalformedInputException(offset, "a packet of " + captured + " bytes is cut short");
    }
    return true;
  }

  @Override
  public @Nullable Counter gap() {
    return null;
  }

  @Override
  public @Nullable CapturedFrame frame() {
    return isParsed ? parsed : null;
  }

  @Override
  public long frameMs() {
    return frameMs;
  }

  @Override
  public boolean isStepBuffered() {
    return window.buffered() >= PACKET_HEADER && window.buffered() >= PACKET_HEADER + u32(8);
  }

  @Override
  public void skipTo(long timeMs) {
    skipBeforeMs = timeMs;
  }

  private void parse(int at, int end, long timeMs, RecordBatch batch) {
    if (!edges.isAll() && at + 20 <= end && !entersAtEdge(at)) {
      counters.add(Counter.RECORDS_NOT_EDGE);
    } else {
      parsed.parse(link, window.bytes, at, end, u32(12), timeMs, batch);
      parsed.outcome().count(counters);
      isParsed = true;
    }
  }

  private boolean entersAtEdge(int cookedAt) {
    return edges.contains(Bytes.u32(window.bytes, cookedAt + 4))
        && window.bytes[cookedAt + 10] != COOKED_OUTGOING;
  }

  private long u32(int at) {
    int word = Bytes.i32(window.bytes, window.position() + at);
    return Integer.toUnsignedLong(swapped ? Integer.reverseBytes(word) : word);
  }
}
