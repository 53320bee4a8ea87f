package org.highwater.traffic;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Prefix;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.collector.Collector;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.export.Protocol;

/**
 * Jazzer's target; {@code traffic/fuzz} runs it. Any bytes give well-formed records, a counted loss
 * or a one-line error. The first byte chooses the settings.
 */
public final class TrafficFuzzer {
  static final List<String> FORMATS = List.of("ipfix", "pcap", "pcapng", "flows", "sflow");

  private static final InetSocketAddress ROUTER = new InetSocketAddress("127.0.0.1", 9);
  private static String fuzzedFormat;

  private TrafficFuzzer() {}

  public static void fuzzerInitialize(String[] arguments) {
    fuzzedFormat = arguments[0];
  }

  public static void fuzzerTestOneInput(byte[] input) {
    check(fuzzedFormat, input);
  }

  static void check(String format, byte[] input) {
    ByteBuffer rest = ByteBuffer.wrap(input);
    int settings = rest.hasRemaining() ? rest.get() : 0;
    switch (format) {
      case "flows" -> checkDatagrams(Protocol.FLOWS, settings, rest);
      case "sflow" -> checkDatagrams(Protocol.SFLOW, settings | 2, rest);
      default -> checkTrace(settings, take(rest, rest.remaining()));
    }
  }

  private static void checkTrace(int settings, byte[] trace) {
    RecordSource source = (settings & 1) == 0 ? Row.trace(trace) : Row.trace(trace, "0", "7");
    source.skipTo(settings & 2);
    RecordBatch batch = new RecordBatch();
    long records = 0;
    try {
      for (source.read(batch); batch.size > 0; source.read(batch)) {
        checkRecords(batch);
        records += batch.size;
        require(records <= trace.length / 10, "more records than the input has room for");
      }
    } catch (TraceException e) {
      require(e.getMessage().matches("trace: byte \\d+: [ -~]{10,200}"), e.getMessage());
    }
  }

  /** Each datagram follows its length in two bytes. They arrive 700 ms apart. */
  private static void checkDatagrams(Protocol protocol, int settings, ByteBuffer input) {
    Collector collector =
        new Collector(
            new CollectorSettings(
                protocol,
                List.of(new Prefix(false, 0, 0, 0)),
                (settings & 1) == 0 ? EdgeInterfaces.ALL : new EdgeInterfaces(List.of("7")),
                1_000,
                5_000,
                (settings & 32) == 0,
                0,
                0,
                (settings & 4) != 0,
                settings >> 3 & 3,
                Integer.MAX_VALUE,
                9_216,
                1 << 17,
                0,
                true,
                false,
                (settings & 64) == 0 ? Set.of(StatedFact.values()) : Set.of()),
            new Counters(),
            0);
    RecordBatch batch = new RecordBatch();
    long nowMs = 0;
    long latestEpoch = Long.MIN_VALUE;
    while (input.remaining() >= 2) {
      byte[] datagram = take(input, Math.min(input.getChar(), input.remaining()));
      collector.accept(ROUTER, datagram, datagram.length, nowMs);
      collector.drained(nowMs += 700);
      for (collector.poll(batch); batch.size > 0; collector.poll(batch)) {
        checkRecords(batch);
        for (int row = 0; row < batch.size; row++) {
          require(Epochs.at(batch.timeMs[row]) >= latestEpoch, "a record of a sealed epoch");
          latestEpoch = Epochs.at(batch.timeMs[row]);
        }
      }
      latestEpoch = Math.max(latestEpoch, Epochs.at(collector.completeUntilMs()));
    }
  }

  private static void checkRecords(RecordBatch batch) {
    for (int row = 0; row < batch.size; row++) {
      require((batch.packets[row] | batch.bytes[row]) >= 0, "a negative count");
      long wideBits =
          batch.srcHigh[row] | batch.dstHigh[row] | (batch.srcLow[row] | batch.dstLow[row]) >>> 32;
      require(Header.isV6(batch.header[row]) || wideBits == 0, "an IPv4 address of over 32 bits");
    }
  }

  private static byte[] take(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new AssertionError(problem);
    }
  }
}
