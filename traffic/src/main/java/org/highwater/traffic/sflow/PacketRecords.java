package org.highwater.traffic.sflow;

import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.packet.FrameParser;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.packet.LinkType;

/** Reads the packet that a flow sample's records describe, into a batch of one. */
public final class PacketRecords {
  private static final int RAW_HEADER = 1;
  private static final int SAMPLED_IPV4 = 3;
  private static final int SAMPLED_IPV6 = 4;

  private final RecordBatch one;
  private final long timeMs;

  /** Of the last sample's frame, or 0 if it does not say. */
  private long wireBytes;

  /**
   * @param timeMs is given to every record, since samples have no time
   */
  public PacketRecords(RecordBatch one, long timeMs) {
    this.one = one;
    this.timeMs = timeMs;
  }

  /** Whether the last packet was for one IP address, and not multicast or broadcast. */
  boolean wasUnicast() {
    return one.size > 0
        && (Header.isV6(one.header[0])
            ? one.dstHigh[0] >>> 56 != 0xff
            : one.dstLow[0] >>> 28 < 0xe);
  }

  /** The most bytes that the last packet can have had. */
  long mostBytes() {
    return one.size > 0 ? one.bytes[0] : InputSampling.JUMBO_PACKET_BYTES;
  }

  /**
   * A sample may describe its packet in several ways. The first that gives a whole record counts,
   * or else one whose fields were cut off.
   */
  public Outcome read(Xdr xdr) {
    one.size = 0;
    wireBytes = 0;
    Outcome outcome = Outcome.UNKNOWN_LINK;
    for (long records = xdr.u32(); records > 0 && outcome != Outcome.RECORD; records--) {
      long format = xdr.u32();
      int outer = xdr.enter();
      if (format == RAW_HEADER && !outcome.hasRecord()) {
        outcome = readRawHeader(xdr);
      } else if (format == SAMPLED_IPV4 || format == SAMPLED_IPV6) {
        one.size = 0;
        outcome = readFields(xdr, format == SAMPLED_IPV6);
      }
      xdr.leave(outer);
    }
    if (outcome.hasRecord() && FrameParser.isLongerThanFrame(one, wireBytes)) {
      one.size = 0;
      return Outcome.DAMAGED;
    }
    return outcome;
  }

  private Outcome readRawHeader(Xdr xdr) {
    LinkType link =
        switch ((int) xdr.u32()) {
          case 1 -> LinkType.ETHERNET;
          case 7, 14 -> LinkType.PPP;
          case 11, 12 -> LinkType.RAW_IP;
          case 13 -> LinkType.MPLS;
          default -> LinkType.UNKNOWN;
        };
    wireBytes = xdr.u32();
    long frameBytes = wireBytes - xdr.u32(); // stripped by the agent
    long length = xdr.u32();
    int at = xdr.skip(length);
    int end = at + (int) length;
    return frameBytes > 0
        ? FrameParser.parse(link, xdr.bytes, at, end, at + frameBytes, timeMs, one)
        : FrameParser.parse(link, xdr.bytes, at, end, timeMs, one);
  }

  private Outcome readFields(Xdr xdr, boolean v6) {
    long length = xdr.u32();
    long proto = xdr.u32();
    long srcHigh = v6 ? xdr.i64() : 0;
    long srcLow = v6 ? xdr.i64() : xdr.u32();
    long dstHigh = v6 ? xdr.i64() : 0;
    long dstLow = v6 ? xdr.i64() : xdr.u32();
    long srcPort = xdr.u32();
    long dstPort = xdr.u32();
    boolean badPorts = Header.hasPorts((int) proto) && (srcPort | dstPort) > 0xffff;
    if (length < (v6 ? 40 : 20) || proto > 0xff || badPorts) {
      return Outcome.DAMAGED;
    }
    long header = Header.of(v6, (int) srcPort, (int) dstPort, (int) proto, (int) xdr.u32());
    one.add(timeMs, srcHigh, srcLow, dstHigh, dstLow, Header.withoutFalsePorts(header), 1, length);
    return Outcome.RECORD;
  }
}
