package org.highwater.traffic.pcap;

import java.util.Arrays;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.packet.FrameParser;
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

  /**
   * Null if the record of the frame in {@code bytes[at, end)}, which is the batch's last, or its
   * lack of one is the truth.
   */
  static @Nullable Counter gap(
      Outcome outcome,
      LinkType link,
      byte[] bytes,
      int at,
      int end,
      boolean cut,
      RecordBatch batch) {
    return switch (outcome) {
      case UNKNOWN_LINK -> Counter.FRAMES_UNKNOWN_LINK;
      // A link of bare IP packets has no runts.
      case CUT_SHORT -> cut || link == LinkType.RAW_IP ? Counter.FRAMES_DAMAGED : null;
      case RECORD ->
          cut
                  && end - at < ENOUGH_BYTES
                  && lacksPortsOrFlags(batch.header[batch.size - 1])
                  && dependsOnWhatWasCut(link, bytes, at, end, batch)
              ? Counter.FRAMES_DAMAGED
              : null;
      case NOT_IP, DAMAGED -> null;
    };
  }

  /** Parses it again with ones for what was cut off, since ports and flags can really be 0. */
  private static boolean dependsOnWhatWasCut(
      LinkType link, byte[] bytes, int at, int end, RecordBatch batch) {
    byte[] longer = new byte[2 * ENOUGH_BYTES];
    Arrays.fill(longer, (byte) -1);
    System.arraycopy(bytes, at, longer, 0, end - at);
    int row = batch.size - 1;
    long header = batch.header[row];
    batch.size = row;
    FrameParser.parse(link, longer, 0, longer.length, batch.timeMs[row], batch);
    boolean differs = batch.header[row] != header;
    batch.header[row] = header;
    batch.size = row + 1;
    return differs;
  }

  private static boolean lacksPortsOrFlags(long header) {
    int proto = Header.proto(header);
    return proto == Header.TCP
        ? Header.tcpFlags(header) == 0
        : (proto == UDP || proto == SCTP) && Header.srcPort(header) + Header.dstPort(header) == 0;
  }
}
