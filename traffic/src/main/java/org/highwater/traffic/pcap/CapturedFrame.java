package org.highwater.traffic.pcap;

import org.highwater.core.flow.UnknownFields;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.packet.LinkType;
import org.jspecify.annotations.Nullable;

/**
 * Tells what a capture failed to keep from what was malformed on the wire. Only the first is a gap,
 * or any sender could take a switch out of the answers. For the same reason, a frame whose long
 * headers put its ports or flags beyond a sound snapshot length costs only those fields.
 */
final class CapturedFrame {
  /** Ethernet, IPv6 and a TCP header fit in it, so under it the snapshot length is to blame. */
  private static final int ENOUGH_BYTES = 80;

  private CapturedFrame() {}

  /** Null if the frame's record, or its lack of one, is the truth but for {@link #cutFields}. */
  static @Nullable Counter gap(Outcome outcome, LinkType link, int capturedBytes, boolean cut) {
    return switch (outcome) {
      case UNKNOWN_LINK -> Counter.FRAMES_UNKNOWN_LINK;
      // A link of bare IP packets has no runts.
      case CUT_SHORT -> cut || link == LinkType.RAW_IP ? Counter.FRAMES_DAMAGED : null;
      case FLAGS_CUT, PORTS_CUT, PORTS_AND_FLAGS_CUT, PROTO_CUT ->
          cut && capturedBytes < ENOUGH_BYTES ? Counter.FRAMES_DAMAGED : null;
      case AMBIGUOUS -> Counter.FRAMES_AMBIGUOUS;
      case RECORD, OFFLOADED, NOT_IP, DAMAGED -> null;
    };
  }

  static int cutFields(Outcome outcome, boolean cut) {
    return cut ? outcome.cutFields() : UnknownFields.NONE;
  }
}
