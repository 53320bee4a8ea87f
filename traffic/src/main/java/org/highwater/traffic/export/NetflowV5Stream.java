package org.highwater.traffic.export;

import static org.highwater.traffic.decode.Bytes.i32;
import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u32;
import static org.highwater.traffic.decode.Bytes.u8;

import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;

/** NetFlow version 5 from one flow engine: fixed records of IPv4 flows. */
final class NetflowV5Stream implements ExportStream {
  static final int VERSION = 5;
  static final int HEADER_BYTES = 24;

  private static final int RECORD_BYTES = 48;

  private final EdgeInterfaces edges;
  private final Counters counters;
  private final RecordBatch one;
  private final FlowSequence sequence = new FlowSequence();
  private int lastRate = ExportSink.UNUSABLE_RATE;

  /** Until then, interface 0 is an unknown one, and not that of the router's own packets. */
  private boolean namedAnInterface;

  NetflowV5Stream(EdgeInterfaces edges, Counters counters, RecordBatch one) {
    this.edges = edges;
    this.counters = counters;
    this.one = one;
  }

  /** The engine's type and id. */
  static int engine(byte[] datagram) {
    return u16(datagram, 20);
  }

  @Override
  public boolean read(byte[] datagram, int length, ExportSink sink) {
    int count = u16(datagram, 2);
    if (HEADER_BYTES + count * RECORD_BYTES > length) {
      throw new MalformedInputException(2, count + " records do not fit in " + length + " bytes");
    }
    if (!sequence.followsRecords(i32(datagram, 16), count, 0)) {
      sink.lose(Counter.SEQUENCE_GAPS);
    }
    int uptimeMs = i32(datagram, 4);
    long exportMs = u32(datagram, 8) * 1000 + u32(datagram, 12) / 1_000_000;
    // The two bits above the rate name the sampler's mode, which many exporters leave at 0.
    int rate = u16(datagram, 22) & 0x3fff;
    sink.exported(u32(datagram, 8) * 1000);
    if (rate != lastRate) {
      sink.rateChanged(lastRate, rate);
      lastRate = rate;
    }
    for (int at = HEADER_BYTES; at < HEADER_BYTES + count * RECORD_BYTES; at += RECORD_BYTES) {
      int input = u16(datagram, at + 12);
      namedAnInterface |= input != 0;
      if (!edges.contains(input) && !namedAnInterface) {
        sink.lose(Counter.RECORDS_UNKNOWN_INTERFACE);
        continue;
      }
      if (!edges.contains(input)) {
        counters.add(Counter.RECORDS_NOT_EDGE);
        sink.skipped(rate);
        continue;
      }
      int first = i32(datagram, at + 24);
      int last = i32(datagram, at + 28);
      int proto = u8(datagram, at + 38);
      long header =
          Header.of(
              false, u16(datagram, at + 32), u16(datagram, at + 34), proto, u8(datagram, at + 37));
      one.size = 0;
      one.add(
          exportMs + (last - uptimeMs),
          0,
          u32(datagram, at),
          0,
          u32(datagram, at + 4),
          Header.withoutFalsePorts(header),
          u32(datagram, at + 16),
          u32(datagram, at + 20));
      one.setLastInIf(input);
      sink.flow(
          one,
          new ExportedFlow(
              FlowClock.plausible(last - first),
              rate,
              first,
              0,
              UnknownFields.NONE,
              true,
              false,
              false));
    }
    return count > 0;
  }
}
