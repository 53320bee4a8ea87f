package org.highwater.traffic.ipfix;

import static java.util.Objects.requireNonNull;
import static org.highwater.traffic.decode.Bytes.i64;
import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.query.Field;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.packet.FrameParser;
import org.highwater.traffic.packet.LinkType;
import org.jspecify.annotations.Nullable;

/**
 * Where each element lies in the records of one template.
 *
 * <p>An integer of any size is read without a branch, as the 8 bytes that end where it ends, under
 * a mask; an absent one has the mask 0. A record always follows at least 8 bytes of headers, so
 * this never reads before the buffer.
 */
public final class Template {
  static final int VARIABLE = 0xffff;

  // IP protocol numbers.
  private static final int IPV4_INSIDE = 4;
  private static final int IPV6_INSIDE = 41;
  private static final int IPV6_ROUTING_HEADER = 43;

  /** The dataLinkFrameType of IEEE 802.3 (RFC 7133). */
  private static final int ETHERNET = 1;

  private static final OtherCounters.@Nullable Field[] NO_COUNTERS = {};

  public final int id;

  /** Null unless this is a template of the usual kind. */
  final @Nullable FixedLayout fixed;

  private final boolean options;
  private final int shortestRecord;
  private final int[] word = new int[Element.COUNT];
  private final long[] mask = new long[Element.COUNT];

  /** Kept only if some field's length varies, when each record must be walked. */
  private final Element @Nullable [] elements;

  private final int @Nullable [] lengths;
  private final OtherCounters.@Nullable Field[] counters;

  private final OtherCounters otherCounters = new OtherCounters();
  private final List<Element> scopeElements = new ArrayList<>();

  /** By whether it is a frame's: the length of the packet section last located. */
  private final int[] sectionLengths = new int[2];

  private final int scopes;
  private final long scopeKind;
  private final boolean chainsSelectors;

  private final boolean hasV4;
  private final boolean hasV6;
  private final boolean describesTraffic;

  /** The {@link UnknownFields} bits of the routing fields that it has, forwards and in reverse. */
  private final byte routingShown;

  private final byte reverseRoutingShown;

  // Of the record last located.
  private int scopeBytes;
  private boolean isSoftflowds;
  private boolean isPmaccts;

  /**
   * @param elements of each field, null where it is not read
   * @param counters of each field, null unless it counts a flow's traffic
   * @param scopes how many of the first fields are an options record's scope
   * @param scopeKind a hash of those fields' numbers
   */
  Template(
      int id,
      boolean options,
      Element[] elements,
      OtherCounters.@Nullable Field[] counters,
      int[] lengths,
      int scopes,
      long scopeKind) {
    this.scopes = scopes;
    this.scopeKind = scopeKind;
    this.id = id;
    this.options = options;
    chainsSelectors = Collections.frequency(Arrays.asList(elements), Element.SELECTOR_ID) > 1;
    Arrays.fill(word, -8);
    boolean varies = false;
    int offset = 0;
    for (int i = 0; i < lengths.length; i++) {
      boolean variable = lengths[i] == VARIABLE;
      Element element = elements[i];
      boolean isRepeated = element != null && has(element);
      // A repeated element describes an inner header, and the outermost counts.
      if (element != null
          && !isRepeated
          && (variable ? element.mayVary() : element.fits(lengths[i]))) {
        place(element, offset, variable ? 1 : lengths[i]);
      } else {
        elements[i] = null;
      }
      OtherCounters.Field counter = counters[i];
      if (counter != null && !isRepeated && !(elements[i] != null && elements[i].isDelta())) {
        counter.place(offset, lengths[i]);
        otherCounters.add(counter);
      }
      if (i < scopes && element != null && (elements[i] != null || element == Element.EXPORTER)) {
        scopeElements.add(element);
      }
      varies |= variable;
      offset += variable ? 1 : lengths[i];
      scopeBytes = i < scopes ? offset : scopeBytes;
    }
    this.shortestRecord = offset;
    this.elements = varies ? elements : null;
    this.lengths = varies ? lengths : null;
    this.counters = varies ? counters : NO_COUNTERS;
    hasV4 = has(Element.SRC_V4) && has(Element.DST_V4);
    hasV6 = has(Element.SRC_V6) && has(Element.DST_V6);
    describesTraffic =
        !options
            && (hasV4 || hasV6)
            && has(Element.PROTO)
            && has(Element.PACKETS)
            && has(Element.BYTES);
    routingShown = routingShown(/* reverse= */ false);
    reverseRoutingShown = routingShown(/* reverse= */ true);
    recognizeProbe();
    boolean usual = !varies && describesTraffic && has(Element.END_MS) && hasV4 != hasV6;
    this.fixed = usual ? new FixedLayout(this) : null;
  }

  public boolean isOptions() {
    return options;
  }

  public boolean has(Element element) {
    return mask[element.ordinal()] != 0;
  }

  public boolean has32Bits(Element element) {
    return mask(element) == 0xffff_ffffL;
  }

  /** Whether its records have all that a traffic record needs, the time apart. */
  public boolean describesTraffic() {
    return describesTraffic;
  }

  /**
   * Whether it has the options by which softflowd announces one run of its process. Its rate is
   * then fixed for that run, and its sequence numbers include each message's own records.
   */
  public boolean describesProbeRun() {
    return options
        && has(Element.METERING_PROCESS)
        && has(Element.BOOT_MS)
        && has(Element.PACKET_SPACE);
  }

  /**
   * Whether it has the number and the layout of one of softflowd 1.1's four templates. No options
   * announce that probe over NetFlow v9, and over IPFIX they may not have been heard.
   */
  public boolean isSoftflowds() {
    return isSoftflowds;
  }

  /**
   * Whether it has the number of one of pmacct 1.7's templates, and the fields that follow their
   * times.
   */
  public boolean isPmaccts() {
    return isPmaccts;
  }

  private void recognizeProbe() {
    boolean numbered = (id & ~1) == (hasV6 ? 2048 : 1024);
    // Two addresses, two times of 4 or 8 bytes each, counts, interfaces, direction and reason.
    int reasonEnd = word(Element.END_REASON) + 8 - (hasV6 ? 32 : 8);
    isSoftflowds =
        numbered
            && (reasonEnd == 26 || reasonEnd == 34)
            && word(Element.DIRECTION) == word(Element.END_REASON) - 1
            && word(Element.EGRESS_INTERFACE) == word(Element.END_REASON) - 2;
    isPmaccts =
        numbered
            && has(Element.IP_VERSION)
            && word(Element.IP_VERSION) == word(Element.PACKETS) + 1
            && word(Element.DIRECTION) == word(Element.EGRESS_INTERFACE) + 1
            && word(Element.DIRECTION) == word(Element.IP_VERSION) + 9;
  }

  /** Those of its scope's fields that are read. */
  public List<Element> scopeElements() {
    return Collections.unmodifiableList(scopeElements);
  }

  public boolean hasUnreadScope() {
    return scopeElements.size() < scopes;
  }

  public OtherCounters otherCounters() {
    return otherCounters;
  }

  public boolean hasAddresses() {
    return hasV4 || hasV6;
  }

  public boolean isOfOneFamily() {
    return hasV4 != hasV6;
  }

  /** Whether it names several selectors that a packet passes in turn (RFC 5476). */
  public boolean chainsSelectors() {
    return chainsSelectors;
  }

  /** Whether its records only log address translations, and count no packet. */
  public boolean describesEvents() {
    return has(Element.NAT_EVENT) && !has(Element.PACKETS) && !has(Element.BYTES);
  }

  /** Whether the record last located says that its frames had no IP header. */
  public boolean isNotIp(byte[] bytes, int at) {
    return has(Element.IP_VERSION)
        && value(Element.IP_VERSION, bytes, at) == 0
        && (value(Element.SRC_V4, bytes, at)
                | value(Element.DST_V4, bytes, at)
                | value(Element.SRC_V6, bytes, at)
                | value(Element.DST_V6, bytes, at))
            == 0;
  }

  /** Whether its records are single packets, each given by its first bytes. */
  public boolean describesPackets() {
    return !options && (has(Element.FRAME_SECTION) || has(Element.IP_SECTION));
  }

  /** Appends the packet of the record last located, if it has an IP header. */
  public FrameParser.Outcome appendPacket(byte[] bytes, int at, long timeMs, RecordBatch batch) {
    boolean frame = has(Element.FRAME_SECTION);
    int end = at + word(frame ? Element.FRAME_SECTION : Element.IP_SECTION) + 8;
    int start = end - sectionLengths[frame ? 1 : 0];
    if (value(Element.SECTION_OFFSET, bytes, at) != 0
        || (frame && (value(Element.FRAME_TYPE, bytes, at) & ~ETHERNET) != 0)) {
      return FrameParser.Outcome.UNKNOWN_LINK;
    }
    long exported = value(Element.SECTION_BYTES, bytes, at);
    // The rest of a section of fixed length is padding.
    end = exported > 0 && exported < end - start ? start + (int) exported : end;
    LinkType link = frame ? LinkType.ETHERNET : LinkType.RAW_IP;
    long frameBytes = frame ? value(Element.FRAME_SIZE, bytes, at) & Integer.MAX_VALUE : 0;
    FrameParser.Outcome outcome =
        frameBytes > end - start
            ? FrameParser.parse(link, bytes, start, end, start + frameBytes, timeMs, batch)
            : FrameParser.parse(link, bytes, start, end, timeMs, batch);
    if (outcome.hasRecord()) {
      batch.setLastInIf(input(bytes, at));
      readRouting(bytes, at, false, batch);
    }
    return outcome;
  }

  /** The {@link UnknownFields} that its flows have no element for, in one direction. */
  public int absentFields(boolean reverse) {
    return (has(reverse ? Element.REVERSE_TCP_FLAGS : Element.TCP_FLAGS)
            ? 0
            : UnknownFields.TCP_FLAGS)
        | (has(reverse ? Element.DST_PORT : Element.SRC_PORT) ? 0 : UnknownFields.SRC_PORT)
        | (has(reverse ? Element.SRC_PORT : Element.DST_PORT) ? 0 : UnknownFields.DST_PORT);
  }

  /** Fewer bytes than this at the end of a set are padding. */
  public int shortestRecord() {
    return shortestRecord;
  }

  /** Readies the record at {@code at} for {@link #value} and {@link #append}; returns its end. */
  public int locate(byte[] bytes, int at, int setEnd) {
    return lengths == null ? at + shortestRecord : walk(bytes, at, setEnd);
  }

  /** An integer element of the record last located, or 0 if the template lacks it. */
  public long value(Element element, byte[] bytes, int at) {
    return i64(bytes, at + word[element.ordinal()]) & mask[element.ordinal()];
  }

  /** The input's ifIndex, or in a template without one, that of the physical port. */
  public long input(byte[] bytes, int at) {
    return value(
        has(Element.INGRESS_INTERFACE) ? Element.INGRESS_INTERFACE : Element.INGRESS_PORT,
        bytes,
        at);
  }

  /** A hash of what the options record last located is about, whether or not that is read. */
  public long scope(byte[] bytes, int at) {
    long hash = scopeKind;
    for (int i = 0; i < scopeBytes; i++) {
      hash = Hashing.chain(hash, bytes[at + i]);
    }
    return hash;
  }

  /** Appends the other direction of the biflow last located. */
  public void appendReverse(byte[] bytes, int at, long timeMs, RecordBatch batch) {
    int row = batch.size;
    append(bytes, at, timeMs, batch);
    long packetCount = value(Element.REVERSE_PACKETS, bytes, at);
    long byteCount = value(Element.REVERSE_BYTES, bytes, at);
    if ((packetCount | byteCount) < 0) {
      throw new MalformedInputException(at, "a record counts 2^63 or more");
    }
    long forward = batch.header[row];
    batch.size = row;
    batch.add(
        timeMs,
        batch.dstHigh[row],
        batch.dstLow[row],
        batch.srcHigh[row],
        batch.srcLow[row],
        Header.of(
            Header.isV6(forward),
            Header.dstPort(forward),
            Header.srcPort(forward),
            Header.proto(forward),
            (int) value(Element.REVERSE_TCP_FLAGS, bytes, at)),
        packetCount,
        byteCount);
    batch.setLastInIf(value(Element.EGRESS_INTERFACE, bytes, at));
    readRouting(bytes, at, true, batch);
  }

  /** Appends the record last located. */
  public void append(byte[] bytes, int at, long timeMs, RecordBatch batch) {
    long packetCount = value(Element.PACKETS, bytes, at);
    long byteCount = value(Element.BYTES, bytes, at);
    if ((packetCount | byteCount) < 0) {
      throw new MalformedInputException(at, "a record counts 2^63 or more");
    }
    boolean v6 = hasV6 && (!hasV4 || isOuterV6(bytes, at));
    long header =
        Header.of(
            v6,
            (int) value(Element.SRC_PORT, bytes, at),
            (int) value(Element.DST_PORT, bytes, at),
            (int) value(Element.PROTO, bytes, at),
            (int) value(Element.TCP_FLAGS, bytes, at));
    batch.add(
        timeMs,
        v6 ? high(Element.SRC_V6, bytes, at) : 0,
        value(v6 ? Element.SRC_V6 : Element.SRC_V4, bytes, at),
        v6 ? high(Element.DST_V6, bytes, at) : 0,
        value(v6 ? Element.DST_V6 : Element.DST_V4, bytes, at),
        header,
        packetCount,
        byteCount);
    batch.setLastInIf(input(bytes, at));
    readRouting(bytes, at, false, batch);
  }

  private void readRouting(byte[] bytes, int at, boolean reverse, RecordBatch batch) {
    byte shown = reverse ? reverseRoutingShown : routingShown;
    if (shown != UnknownFields.NONE) {
      int row = batch.size - 1;
      batch.routingShown[row] = shown;
      batch.srcAs[row] = (int) value(reverse ? Element.DST_AS : Element.SRC_AS, bytes, at);
      batch.dstAs[row] = (int) value(reverse ? Element.SRC_AS : Element.DST_AS, bytes, at);
      batch.outIf[row] =
          (int) value(reverse ? Element.INGRESS_INTERFACE : Element.EGRESS_INTERFACE, bytes, at);
    }
  }

  byte routingShown(boolean reverse) {
    int shown = UnknownFields.NONE;
    for (Field field : Field.ROUTING) {
      shown |= has(Element.of(field, reverse)) ? UnknownFields.bitOf(field) : UnknownFields.NONE;
    }
    return (byte) shown;
  }

  /** Roughly the bytes of memory that it takes. */
  int weight() {
    return 1_600 + 32 * otherCounters.size() + (lengths == null ? 0 : 12 * lengths.length);
  }

  public boolean hasV6() {
    return hasV6;
  }

  /** The offset in a record of the 8 bytes that end with this element. */
  int word(Element element) {
    return word[element.ordinal()];
  }

  long mask(Element element) {
    return mask[element.ordinal()];
  }

  /**
   * Chooses the family of a record that has a place for both. Most exporters fill the other with
   * zeros. For a tunnel, such as IPv4 in SRv6, they fill both, and the outer header counts: the
   * protocol and the bytes are its own.
   */
  private boolean isOuterV6(byte[] bytes, int at) {
    long v4 = value(Element.SRC_V4, bytes, at) | value(Element.DST_V4, bytes, at);
    long src = high(Element.SRC_V6, bytes, at) | value(Element.SRC_V6, bytes, at);
    long v6 = src | high(Element.DST_V6, bytes, at) | value(Element.DST_V6, bytes, at);
    long version = value(Element.IP_VERSION, bytes, at);
    if (v4 == 0 || v6 == 0) {
      return v6 != 0 || (v4 == 0 && version == 6);
    }
    if (isMapped(Element.SRC_V6, Element.SRC_V4, bytes, at)
        && isMapped(Element.DST_V6, Element.DST_V4, bytes, at)) {
      return false;
    }
    // An exporter lists outer headers first.
    boolean v6First = word(Element.SRC_V6) < word(Element.SRC_V4);
    if (version == (v6First ? 6 : 4)) {
      return v6First;
    }
    return switch ((int) value(Element.PROTO, bytes, at)) {
      case IPV4_INSIDE, IPV6_ROUTING_HEADER -> true;
      case IPV6_INSIDE -> false;
      default -> version == 6 || (version != 4 && v6First);
    };
  }

  /** Whether the IPv6 address only repeats the IPv4 one, as ::ffff:a.b.c.d. */
  private boolean isMapped(Element v6, Element v4, byte[] bytes, int at) {
    return high(v6, bytes, at) == 0
        && value(v6, bytes, at) == (0xffffL << 32 | value(v4, bytes, at));
  }

  private long high(Element address, byte[] bytes, int at) {
    return i64(bytes, at + word[address.ordinal()] - 8);
  }

  private int walk(byte[] bytes, int start, int setEnd) {
    int at = start;
    for (int i = 0; i < requireNonNull(lengths).length; i++) {
      int length = lengths[i];
      if (length == VARIABLE) {
        require(at < setEnd, start);
        length = u8(bytes, at++);
        if (length == 255) {
          require(at + 2 <= setEnd, start);
          length = u16(bytes, at);
          at += 2;
        }
      }
      require(at + length <= setEnd, start);
      if (requireNonNull(elements)[i] != null) {
        if (!elements[i].fits(length)) {
          throw new MalformedInputException(
              at, "element " + elements[i].number + " has the length " + length);
        }
        place(elements[i], at - start, length);
      }
      OtherCounters.Field counter = counters[i];
      if (counter != null) {
        counter.place(at - start, length);
      }
      at += length;
      scopeBytes = i < scopes ? at - start : scopeBytes;
    }
    recognizeProbe();
    return at;
  }

  private static void require(boolean inside, int record) {
    if (!inside) {
      throw new MalformedInputException(record, "a record is longer than its set");
    }
  }

  private void place(Element element, int offset, int length) {
    if (element.isSection()) {
      sectionLengths[element == Element.FRAME_SECTION ? 1 : 0] = length;
    }
    word[element.ordinal()] = offset + length - 8;
    mask[element.ordinal()] = length >= 8 || element.isSection() ? -1 : (1L << (8 * length)) - 1;
  }
}
