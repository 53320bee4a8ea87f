package org.highwater.traffic.export;

import static org.highwater.traffic.decode.Bytes.i32;
import static org.highwater.traffic.decode.Bytes.u16;
import static org.highwater.traffic.decode.Bytes.u32;
import static org.highwater.traffic.decode.Bytes.u8;

import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.ipfix.FlowSequence;
import org.highwater.traffic.ipfix.StampResolution;

/** NetFlow version 5 from one flow engine: fixed records of IPv4 flows. */
final class NetflowV5Stream implements ExportStream {
  static final int VERSION = 5;
  static final int HEADER_BYTES = 24;

  private static final int RECORD_BYTES = 48;

  private final EdgeInterfaces edges;
  private final RecordBatch one;
  private final ExportedFlow flow = new ExportedFlow();
  private final FlowSequence sequence = new FlowSequence();
  private final StampResolution resolution = new StampResolution();

  /** It places the headers of an exporter that leaves their nanoseconds at 0. */
  private final FlowClock clock = new FlowClock();

  /** Whether a record has had a next hop, two interfaces, an AS or a prefix, as no probe's has. */
  private boolean routes;

  private boolean statesNanos;
  private int lastRate = ExportSink.UNUSABLE_RATE;
  private RouterFacts facts = new RouterFacts();

  NetflowV5Stream(EdgeInterfaces edges, RecordBatch one) {
    this.edges = edges;
    this.one = one;
    flow.hasShortByteCount = true;
  }

  /** The engine's type and id. */
  static int engine(byte[] datagram) {
    return u16(datagram, 20);
  }

  RouterFacts facts() {
    return facts;
  }

  @Override
  public void joinSender(ExportStream sibling) {
    facts = FlowStream.factsOf(sibling);
  }

  @Override
  public boolean comesFromProbe() {
    return !routes;
  }

  @Override
  public boolean cannotShowIpv6() {
    return !facts.exportsIpv6;
  }

  @Override
  public boolean read(byte[] datagram, int length, ExportSink sink) {
    int count = u16(datagram, 2);
    if (HEADER_BYTES + count * RECORD_BYTES > length) {
      throw new MalformedInputException(2, count + " records do not fit in " + length + " bytes");
    }
    if (!sequence.followsRecords(i32(datagram, 16), count, 0, 0)) {
      sink.lose(Counter.SEQUENCE_GAPS);
    }
    int uptimeMs = i32(datagram, 4);
    long exportMs = u32(datagram, 8) * 1000 + u32(datagram, 12) / 1_000_000;
    statesNanos |= i32(datagram, 12) != 0;
    clock.beginNetflow(u32(datagram, 8), u32(datagram, 4), sink.latestArrivalMs());
    if (statesNanos) {
      clock.trustUptime();
    } else {
      exportMs = clock.ofUptime(uptimeMs);
    }
    if (statesNanos && exportMs > sink.latestArrivalMs() + TimeBudget.CLOCK_ERROR_MS) {
      sink.stampedAhead();
    }
    // The two bits above the rate name the sampler's mode, which many exporters leave at 0.
    // A rate from 16,384 up runs into them, which only the operator's promise shows.
    int sampling = u16(datagram, 22);
    int rate = sampling == sink.promisedRate() ? sampling : sampling & 0x3fff;
    sink.exported(u32(datagram, 8) * 1000);
    if (rate > 1 && rate != sampling && sampling >>> 14 == StatedRate.PERIODIC) {
      sink.sampledPeriodically();
    }
    if (rate != lastRate) {
      sink.rateChanged(
          lastRate, lastRate == ExportSink.UNSTATED_RATE ? 0 : sink.earliestArrivalMs(), rate);
      lastRate = rate;
    }
    if (rate != ExportSink.UNSTATED_RATE) {
      facts.carriedRate(rate, sink);
    } else if (sink.promisedRate() != rate && facts.contradicts(sink.promisedRate())) {
      // This format has no options to wait for, so only a contradiction ends the configured rate.
      rate = ExportSink.UNUSABLE_RATE;
    }
    for (int at = HEADER_BYTES;
        at < HEADER_BYTES + count * RECORD_BYTES && !routes;
        at += RECORD_BYTES) {
      routes =
          (i32(datagram, at + 8) | i32(datagram, at + 40) | u16(datagram, at + 44)) != 0
              || u16(datagram, at + 12) != u16(datagram, at + 14);
    }
    for (int at = HEADER_BYTES; at < HEADER_BYTES + count * RECORD_BYTES; at += RECORD_BYTES) {
      int input = u16(datagram, at + 12);
      facts.sawInput(input);
      Place place = facts.place(edges, input, false, sink);
      if (place == null) {
        continue;
      }
      if (place == Place.EDGE && routes && u16(datagram, at + 14) != 0) {
        sink.meteredEitherWay();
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
      one.setLast(Field.OUT_IF, u16(datagram, at + 14));
      one.setLast(Field.SRC_AS, u16(datagram, at + 40));
      one.setLast(Field.DST_AS, u16(datagram, at + 42));
      long start = Integer.toUnsignedLong(first);
      if (resolution.observe(
          start,
          start + (last - first),
          /* uptimes= */ true,
          uptimeMs - last < 1_000,
          sink.latestArrivalMs())) {
        sink.lose(Counter.RECORDS_COARSE_TIME);
      }
      flow.laterMs =
          clock.placeEarliest(one, start, /* isUptime= */ true, resolution.isWholeSeconds());
      flow.durationMs = FlowClock.plausible(last - first);
      flow.samplingRate = rate;
      flow.startStamp = first;
      flow.mayBeFragment = routes || FlowReader.isUdpOverIpv4(header);
      flow.mayBeStuck = i32(datagram, at + 16) == -1 || i32(datagram, at + 20) == -1;
      sink.flow(one, flow, place);
    }
    return count > 0;
  }
}
