package org.highwater.traffic.export;

import java.net.InetSocketAddress;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;

/** What a listener expects to be sent. */
public enum Protocol {
  /** IPFIX and NetFlow v5 and v9, which their version numbers tell apart. */
  FLOWS,
  SFLOW;

  /** Names the stream that a datagram belongs to. Throws Damage if its header is broken. */
  public StreamId identify(InetSocketAddress sender, byte[] datagram, int length) {
    return this == FLOWS
        ? FlowStream.identify(sender, datagram, length)
        : SflowStream.identify(sender, datagram, length);
  }

  /**
   * @param scratch may be shared by all the streams that one thread reads
   */
  public ExportStream newStream(
      StreamId id, EdgeInterfaces edges, Counters counters, RecordBatch scratch) {
    if (this == SFLOW) {
      return new SflowStream(edges, counters, scratch);
    }
    return FlowStream.version(id) == NetflowV5Stream.VERSION
        ? new NetflowV5Stream(edges, scratch)
        : new FlowStream(id, edges, counters, scratch);
  }
}
