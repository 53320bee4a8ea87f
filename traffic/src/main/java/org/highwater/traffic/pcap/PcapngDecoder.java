package org.highwater.traffic.pcap;

import static org.highwater.traffic.pcap.Pcapng.APPLICATION_OPTION;
import static org.highwater.traffic.pcap.Pcapng.BYTE_ORDER;
import static org.highwater.traffic.pcap.Pcapng.END_TIME_OPTION;
import static org.highwater.traffic.pcap.Pcapng.ENHANCED_PACKET;
import static org.highwater.traffic.pcap.Pcapng.FLAGS_OPTION;
import static org.highwater.traffic.pcap.Pcapng.INTERFACE;
import static org.highwater.traffic.pcap.Pcapng.INTERFACE_DROPS_OPTION;
import static org.highwater.traffic.pcap.Pcapng.KERNEL_DROPS_OPTION;
import static org.highwater.traffic.pcap.Pcapng.NAME_OPTION;
import static org.highwater.traffic.pcap.Pcapng.OFFSET_OPTION;
import static org.highwater.traffic.pcap.Pcapng.OLD_PACKET;
import static org.highwater.traffic.pcap.Pcapng.OUTBOUND;
import static org.highwater.traffic.pcap.Pcapng.RESOLUTION_OPTION;
import static org.highwater.traffic.pcap.Pcapng.SECTION;
import static org.highwater.traffic.pcap.Pcapng.SIMPLE_PACKET;
import static org.highwater.traffic.pcap.Pcapng.STATISTICS;
import static org.highwater.traffic.pcap.Pcapng.WRITTEN_TIME_OPTION;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Bytes;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.decode.UnsuitableInputException;
import org.highwater.traffic.packet.CapturedFrame;
import org.highwater.traffic.packet.LinkType;
import org.jspecify.annotations.Nullable;

/**
 * pcapng, a block at a step. Each section has its own byte order and interfaces.
 *
 * <p>A live stream must come from {@code highwater capture}, and its statistics are read. Other
 * programs hide drops, merged packets and late packets. A file is the traffic whatever it holds.
 */
public final class PcapngDecoder implements FrameDecoder {
  /**
   * The frames that one interface dropped between two times, at its card and in its kernel.
   *
   * @param accountedMs every interface has declared all its drops before this time
   * @param countedMs every driver has counted those before this time; 0 if the writer does not say
   * @param writtenMs what the writer's clock read as it wrote this; 0 if it does not say
   */
  public record Drops(
      long fromMs,
      long untilMs,
      long atCard,
      long inKernel,
      long accountedMs,
      long countedMs,
      long writtenMs) {}

  /** An interface's totals of drops, as a statistics block has them. */
  private record Totals(long timeMs, long atCard, long inKernel, long countedMs) {
    static final Totals NONE = new Totals(0, 0, 0, 0);
  }

  /** No bound is of use beyond so many frames, and sums of such counts still fit in a long. */
  private static final long MAX_DROPS = 1L << 44;

  private static final int SHORTEST_BLOCK = 12;
  private static final int PACKET_DATA = 28;
  private static final int MAX_INTERFACES = 1 << 16;

  private final ReadBuffer window;
  private final Counters counters;
  private final EdgeInterfaces edges;
  private final List<CaptureInterface> interfaces = new ArrayList<>();

  /** The last totals of each interface. */
  private final List<Totals> totals = new ArrayList<>();

  private final boolean live;
  private final CapturedFrame parsed = new CapturedFrame();
  private boolean swapped;
  private long skipBeforeMs;
  private long frameMs = NO_FRAME;
  private boolean isParsed;
  private @Nullable Counter gap;
  private @Nullable Drops drops;

  public static boolean recognises(int magic) {
    return magic == SECTION;
  }

  public PcapngDecoder(ReadBuffer window, Counters counters, EdgeInterfaces edges, boolean live) {
    this.live = live;
    this.window = window;
    this.counters = counters;
    this.edges = edges;
  }

  @Override
  public boolean step(RecordBatch batch) throws IOException {
    frameMs = NO_FRAME;
    isParsed = false;
    gap = null;
    drops = null;
    long offset = window.offset();
    if (!window.fill(SHORTEST_BLOCK)) {
      if (window.buffered() == 0) {
        return false;
      }
      throw damage("a block header is cut short");
    }
    int type = (int) u32(0);
    if (type == SECTION) {
      beginSection();
    }
    long length = u32(4);
    if (length < SHORTEST_BLOCK || length % 4 != 0) {
      throw damage("a block has the impossible length " + length);
    }
    int visible = (int) Math.min(length, ReadBuffer.CAPACITY);
    if (!window.fill(visible)) {
      throw damage("a block of " + length + " bytes is cut short");
    }
    int sizeBefore = batch.size;
    switch (type) {
      case INTERFACE -> addInterface(length);
      case SECTION -> checkApplication(visible);
      case ENHANCED_PACKET -> packet(u32(8), length, visible, batch);
      case OLD_PACKET -> packet(u16(8), length, visible, batch);
      case SIMPLE_PACKET -> {
        counters.add(Counter.FRAMES_WITHOUT_TIME);
        gap = Counter.FRAMES_WITHOUT_TIME;
      }
      case STATISTICS -> statistics(length);
      default -> {}
    }
    if (!window.skip(length - 4) || !window.fill(4) || u32(0) != length) {
      batch.size = sizeBefore;
      throw new MalformedInputException(
          offset, "a block of " + length + " bytes does not end with its length");
    }
    window.skip(4);
    return true;
  }

  @Override
  public @Nullable Counter gap() {
    return gap;
  }

  @Override
  public @Nullable CapturedFrame frame() {
    return isParsed ? parsed : null;
  }

  @Override
  public long frameMs() {
    return frameMs;
  }

  /** What the last step of a live stream declared, or null. */
  public @Nullable Drops drops() {
    return drops;
  }

  @Override
  public boolean isStepBuffered() {
    return window.buffered() >= SHORTEST_BLOCK && window.buffered() >= u32(4);
  }

  @Override
  public void skipTo(long timeMs) {
    skipBeforeMs = timeMs;
  }

  private void beginSection() {
    int order = Bytes.i32(window.bytes, window.position() + 8);
    if (order != BYTE_ORDER && Integer.reverseBytes(order) != BYTE_ORDER) {
      throw damage("a section header has no byte-order mark");
    }
    swapped = order != BYTE_ORDER;
    // Nothing was captured between two sections.
    gap = interfaces.isEmpty() ? null : Counter.CAPTURE_RESTARTS;
    interfaces.clear();
    totals.clear();
  }

  private void checkApplication(int visible) {
    int application = live ? option(24, visible - 4, APPLICATION_OPTION, 1) : -1;
    if (live && (application < 0 || !text(application).equals(Pcapng.OWN_APPLICATION))) {
      throw foreignCapture();
    }
  }

  /** The refusal of a live capture that another program writes. */
  public static UnsuitableInputException foreignCapture() {
    return new UnsuitableInputException(
        "tcpdump, dumpcap and other capture programs hide dropped and merged packets. Write this pipe with 'highwater capture CARD', or on the switch's own host set 'from: capture://CARD'. To replay a stored trace, set shift_ms");
  }

  private void addInterface(long length) {
    if (length < 20 || length > ReadBuffer.CAPACITY) {
      throw damage("an interface block has the length " + length);
    }
    if (interfaces.size() == MAX_INTERFACES) {
      throw damage("a section has more than " + MAX_INTERFACES + " interfaces");
    }
    int end = (int) length - 4;
    int resolution = option(16, end, RESOLUTION_OPTION, 1);
    long ticksPerSecond =
        resolution < 0
            ? 1_000_000
            : CaptureInterface.ticksPerSecond(
                Bytes.u8(window.bytes, window.position() + resolution));
    if (ticksPerSecond == 0) {
      throw damage("an interface's time resolution is too fine");
    }
    int offset = option(16, end, OFFSET_OPTION, 8);
    int name = option(16, end, NAME_OPTION, 1);
    boolean edge =
        edges.contains(interfaces.size()) || (name >= 0 && edges.containsName(text(name)));
    totals.add(Totals.NONE);
    interfaces.add(
        new CaptureInterface(
            LinkType.of(u16(8)), edge, ticksPerSecond, offset < 0 ? 0 : i64(offset)));
  }

  private void packet(long interfaceId, long length, int visible, RecordBatch batch) {
    if (length < PACKET_DATA + 4 || u32(20) > length - PACKET_DATA - 4) {
      throw damage("a packet is longer than its block");
    }
    if (interfaceId >= interfaces.size()) {
      throw damage("a packet names interface " + interfaceId + ", which was not described");
    }
    CaptureInterface capture = interfaces.get((int) interfaceId);
    long timeMs = capture.timeMs(u32(12) << 32 | u32(16));
    if (timeMs < 0) {
      throw damage("a packet's time is out of range");
    }
    if (timeMs < skipBeforeMs) {
      return;
    }
    skipBeforeMs = 0;
    frameMs = timeMs;
    int dataEnd = (int) Math.min(PACKET_DATA + u32(20), visible);
    if (!edges.isAll()
        && (!capture.edge() || (length == visible && direction(dataEnd, visible) == OUTBOUND))) {
      counters.add(Counter.RECORDS_NOT_EDGE);
      return;
    }
    int at = window.position();
    parsed.parse(
        capture.link(), window.bytes, at + PACKET_DATA, at + dataEnd, u32(24), timeMs, batch);
    parsed.outcome().count(counters);
    isParsed = true;
  }

  private void statistics(long length) {
    if (!live) {
      return;
    }
    if (length < 24 || length > ReadBuffer.CAPACITY || u32(8) >= interfaces.size()) {
      throw damage("a statistics block has an impossible length or interface");
    }
    int id = (int) u32(8);

    Totals now =
        new Totals(
            interfaces.get(id).timeMs(u32(12) << 32 | u32(16)),
            count((int) length, INTERFACE_DROPS_OPTION),
            count((int) length, KERNEL_DROPS_OPTION),
            statedMs(id, (int) length, END_TIME_OPTION));
    Totals before = totals.set(id, now);
    drops =
        new Drops(
            before.timeMs(),
            now.timeMs(),
            rise(before.atCard(), now.atCard()),
            rise(before.inKernel(), now.inKernel()),
            totals.stream().mapToLong(Totals::timeMs).min().orElseThrow(),
            totals.stream().mapToLong(Totals::countedMs).min().orElseThrow(),
            statedMs(id, (int) length, WRITTEN_TIME_OPTION));
  }

  /** A time among a statistics block's options, or 0. */
  private long statedMs(int id, int length, int code) {
    int at = option(20, length - 4, code, 8);
    return at < 0 ? 0 : interfaces.get(id).timeMs(u32(at) << 32 | u32(at + 4));
  }

  private long rise(long before, long total) {
    if (total < before) {
      throw damage("a total of drops has fallen");
    }
    return Math.min(total - before, MAX_DROPS);
  }

  private long count(int length, int code) {
    int at = option(20, length - 4, code, 8);
    if (at < 0) {
      throw damage("a statistics block lacks a count of drops");
    }
    return i64(at);
  }

  /** 0 if the packet does not say. */
  private int direction(int dataEnd, int length) {
    int flags = option(padded(dataEnd), length - 4, FLAGS_OPTION, 4);
    return flags < 0 ? 0 : (int) u32(flags) & 3;
  }

  /** Where in the block the value of an option lies, or -1 if it is absent or too short. */
  private int option(int start, int end, int code, int leastLength) {
    int at = start;
    while (at + 4 <= end && u16(at) != 0) {
      int length = u16(at + 2);
      if (at + 4 + length > end) {
        throw damage("an option is longer than its block");
      }
      if (u16(at) == code && length >= leastLength) {
        return at + 4;
      }
      at += 4 + padded(length);
    }
    return -1;
  }

  private String text(int value) {
    return new String(
            window.bytes, window.position() + value, u16(value - 2), StandardCharsets.UTF_8)
        .trim();
  }

  private static int padded(int length) {
    return (length + 3) & ~3;
  }

  private int u16(int at) {
    int half = Bytes.u16(window.bytes, window.position() + at);
    return swapped ? Integer.reverseBytes(half) >>> 16 : half;
  }

  private long u32(int at) {
    int word = Bytes.i32(window.bytes, window.position() + at);
    return Integer.toUnsignedLong(swapped ? Integer.reverseBytes(word) : word);
  }

  private long i64(int at) {
    long word = Bytes.i64(window.bytes, window.position() + at);
    return swapped ? Long.reverseBytes(word) : word;
  }

  private MalformedInputException damage(String problem) {
    return new MalformedInputException(window.offset(), problem);
  }
}
