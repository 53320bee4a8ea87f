package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.highwater.core.time.Epochs;

/** A router whose records are written field by field, and whose messages repeat their template. */
abstract class ScriptedRouter extends DrivenCollector {
  static final String VICTIM = "203.0.113.1";
  static final String OTHER = "203.0.113.2";
  static final int UPTIME_AT_START_MS = 86_400_000;
  static final int FLOWS = 256;
  static final int OPTIONS = 300;
  static final int SOFTFLOWDS = 1_024;

  /** One record, with its template's fields. */
  static final class Fields {
    private final Octets layout = Octets.big();
    private final Octets values = Octets.big();
    private int count;

    Fields with(int element, long value) {
      return with(element, Octets.big().ints(4, value).bytes());
    }

    Fields with(int element, String address) {
      return with(element, Octets.big().address(address).bytes());
    }

    Fields with(int element, byte[] value) {
      layout.ints(2, element, value.length);
      values.add(value);
      count++;
      return this;
    }

    /** An element of a biflow's other direction. */
    Fields reverse(int element, long value) {
      return reverse(element, Octets.big().ints(4, value).bytes());
    }

    Fields reverse(int element, byte[] value) {
      with(0x8000 | element, value);
      layout.ints(4, 29_305);
      return this;
    }

    Fields from(long startMs, long endMs) {
      return with(152, startMs).with(153, endMs);
    }
  }

  private final Map<Integer, Long> sequences = new HashMap<>();
  boolean netflow;

  /** UDP packets of 100 bytes, without times. */
  static Fields packets(String destination, long count) {
    return new Fields()
        .with(8, "198.51.100.1")
        .with(12, destination)
        .with(4, 17)
        .with(2, count)
        .with(1, 100 * count);
  }

  /** Such packets at this moment. */
  Fields flow(String destination, long count) {
    return packets(destination, count).from(nowMs, nowMs);
  }

  /** One UDP packet to the victim at this moment, for the template {@link #SOFTFLOWDS}. */
  Fields asSoftflowd(int direction, int bytes) {
    return new Fields()
        .with(8, OTHER)
        .with(12, VICTIM)
        .from(nowMs, nowMs)
        .with(1, bytes)
        .with(2, 1)
        .with(10, 0)
        .with(14, 0)
        .with(61, new byte[] {(byte) direction})
        .with(136, new byte[1])
        .with(4, 17);
  }

  /** An options record, whose first field is its scope. */
  static Fields about(int element, long value) {
    return new Fields().with(element, value);
  }

  /** Starts the collector, and runs the script at 50 ms, 150 ms and so on. */
  void run(int seconds, LongConsumer script) {
    start();
    restartNumbers();
    for (long ms = 50; ms < 1_000L * seconds; ms += 100) {
      runUntil(ms);
      script.accept(ms);
    }
  }

  void restartNumbers() {
    sequences.clear();
  }

  void export(int domain, int template, Fields... records) {
    send(nowMs, datagram(domain, template, records));
  }

  /** A template from {@link #OPTIONS} up is one of options, except softflowd's. */
  byte[] datagram(int domain, int template, Fields... records) {
    byte[] layout = records[0].layout.bytes();
    boolean options = template >= OPTIONS && template != SOFTFLOWDS;
    Octets head = Octets.big().ints(2, template, netflow && options ? 4 : records[0].count);
    if (options) {
      head.ints(2, netflow ? layout.length - 4 : 1);
    }
    byte[] definition = Ipfix.set((netflow ? 0 : 2) + (options ? 1 : 0), head.bytes(), layout);
    byte[] data =
        Ipfix.set(
            template,
            Arrays.stream(records).map(each -> each.values.bytes()).toArray(byte[][]::new));
    long step = netflow ? 1 : records.length;
    long sequence = sequences.merge(domain, step, Long::sum) - step;
    if (netflow) {
      byte[] packet =
          Ipfix.netflow(nowMs + UPTIME_AT_START_MS, nowMs / 1_000, sequence, definition, data);
      ByteBuffer.wrap(packet).putInt(16, domain);
      return packet;
    }
    byte[] message = Ipfix.message(domain, sequence, definition, data);
    ByteBuffer.wrap(message).putInt(4, (int) (nowMs / 1_000));
    return message;
  }

  /** Leaves out the first set of a datagram. */
  byte[] withoutTemplate(byte[] datagram) {
    int header = netflow ? 20 : 16;
    int dataAt = header + ByteBuffer.wrap(datagram).getShort(header + 2);
    byte[] shorter =
        Octets.join(
            Arrays.copyOf(datagram, header), Arrays.copyOfRange(datagram, dataAt, datagram.length));
    return ByteBuffer.wrap(shorter).putShort(2, (short) (netflow ? 1 : shorter.length)).array();
  }

  /** The packets to this address in an epoch that must be complete. */
  long counted(long epoch, String destination) {
    assertThat(collector.isComplete(epoch))
        .as("epoch %d: %s", epoch, collector.problem(epoch))
        .isTrue();
    return given.stream()
        .filter(row -> Epochs.at(row.timeMs()) == epoch && row.dst().equals(destination))
        .mapToLong(Row::packets)
        .sum();
  }

  void assertMissing(long epoch, String why) {
    assertThat(collector.isComplete(epoch)).as("epoch %d is complete", epoch).isFalse();
    assertThat(collector.problem(epoch)).startsWith(why);
  }
}
