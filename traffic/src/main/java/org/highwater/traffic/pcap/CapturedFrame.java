package org.highwater.traffic.pcap;

import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.packet.LinkType;
import org.jspecify.annotations.Nullable;

/**
 * Tells what a capture failed to keep from what was malformed on the wire. Only the first is a gap,
 * or any sender could take a switch out of the answers.
 */
final class CapturedFrame {
  /** Ethernet, IPv6 and a TCP header fit in it, so under it the snapshot length is to blame. */
  private static final int ENOUGH_BYTES = 80;

  private static final int UDP = 17;
  private static final int SCTP = 132;

  private CapturedFrame() {}

  /** Null if the frame's record, which is the batch's last, or its lack of one is the truth. */
  static @Nullable Counter gap(
      Outcome outcome, LinkType link, long captured, long original, RecordBatch batch) {
    boolean cut = captured < original;
    return switch (outcome) {
      case UNKNOWN_LINK -> Counter.FRAMES_UNKNOWN_LINK;
      // A link of bare IP packets has no runts.
      case CUT_SHORT -> cut || link == LinkType.RAW_IP ? Counter.FRAMES_DAMAGED : null;
      case RECORD ->
          cut && captured < ENOUGH_BYTES && lacksPortsOrFlags(batch.header[batch.size - 1])
              ? Counter.FRAMES_DAMAGED
              : null;
      case NOT_IP, DAMAGED -> null;
    };
  }

  private static boolean lacksPortsOrFlags(long header) {
    int proto = Header.proto(header);
    return proto == Header.TCP
        ? Header.tcpFlags(header) == 0
        : (proto == UDP || proto == SCTP) && Header.srcPort(header) + Header.dstPort(header) == 0;
  }
}
