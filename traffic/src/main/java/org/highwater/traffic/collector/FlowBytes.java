package org.highwater.traffic.collector;

import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.export.ExportedFlow;

/**
 * What a flow record shows of its IP packets' bytes.
 *
 * @param least they had so many for certain, which are counted
 * @param doubtful they may have had so many more, which are in the bound
 */
record FlowBytes(long least, long doubtful) {
  /** Ethernet pads a shorter packet to this. */
  private static final int PADDED_BYTES = 46;

  private static final long WRAP_BYTES = 1L << 32;

  static FlowBytes of(RecordBatch one, ExportedFlow flow, Router router) {
    CollectorSettings settings = router.settings;
    int longestBytes =
        router.carriesJumbos ? settings.largestPacketBytes() : settings.knownPacketBytes();
    long roomBytes = Math.max(0, one.packets[0] * longestBytes - one.bytes[0]);
    long wrappedBytes = flow.hasShortByteCount() ? roomBytes / WRAP_BYTES * WRAP_BYTES : 0;
    long paddingBytes = 0;
    if (router.countsPadding && !one.isFromLoopback(0)) {
      int shortestBytes = shortestBytes(one.header[0]);
      long paddedPackets = Math.min(one.packets[0], roomBytes / (longestBytes - PADDED_BYTES));
      long payloadBytes = one.bytes[0] - one.packets[0] * shortestBytes;
      paddingBytes =
          Math.max(0, Math.min(paddedPackets * (PADDED_BYTES - shortestBytes), payloadBytes));
    }
    return new FlowBytes(one.bytes[0] - paddingBytes, paddingBytes + wrappedBytes);
  }

  /** Of the headers that such a packet must have. A later fragment has no ports. */
  private static int shortestBytes(long header) {
    boolean hasPorts = (Header.srcPort(header) | Header.dstPort(header)) != 0;
    int transportBytes = Header.proto(header) == Header.TCP ? 20 : 8;
    return (Header.isV6(header) ? 40 : 20) + (hasPorts ? transportBytes : 0);
  }
}
