package org.highwater.traffic.live;

import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/**
 * What a flow record shows of its IP packets' bytes.
 *
 * @param least they had so many for certain, which are counted
 * @param doubtful they may have had so many more, which are in the bound
 */
public record FlowBytes(long least, long doubtful) {
  /** Ethernet pads a shorter packet to this. */
  private static final int PADDED_BYTES = 46;

  private static final long WRAP_BYTES = 1L << 32;

  /**
   * @param longestBytes of one packet
   * @param wrappedBytes the most that the count of bytes has lost by wrapping
   * @param extraBytes the most that a probe which counts padding has counted besides, in each
   *     packet
   */
  public static FlowBytes of(
      RecordBatch one, int longestBytes, long wrappedBytes, boolean countsPadding, int extraBytes) {
    long roomBytes = Math.max(0, one.packets[0] * longestBytes - one.bytes[0]);
    long paddingBytes = 0;
    if (countsPadding && !one.isFromLoopback(0)) {
      int shortestBytes = shortestBytes(one.header[0]);
      long paddedPackets = Math.min(one.packets[0], roomBytes / (longestBytes - PADDED_BYTES));
      long payloadBytes = one.bytes[0] - one.packets[0] * shortestBytes;
      paddingBytes =
          Math.max(
              0,
              Math.min(
                  paddedPackets * Math.max(0, PADDED_BYTES - shortestBytes)
                      + one.packets[0] * extraBytes,
                  payloadBytes));
    }
    return new FlowBytes(one.bytes[0] - paddingBytes, paddingBytes + wrappedBytes);
  }

  /** The most that a count of 32 bits can have lost, if no packet is longer than this. */
  public static long mostWrapped(RecordBatch one, int longestBytes) {
    return Math.max(0, one.packets[0] * longestBytes - one.bytes[0]) / WRAP_BYTES * WRAP_BYTES;
  }

  /** Of the headers that such a packet must have. A later fragment has no ports. */
  private static int shortestBytes(long header) {
    boolean hasPorts = (Header.srcPort(header) | Header.dstPort(header)) != 0;
    int transportBytes = Header.proto(header) == Header.TCP ? 20 : 8;
    return (Header.isV6(header) ? 40 : 20) + (hasPorts ? transportBytes : 0);
  }
}
