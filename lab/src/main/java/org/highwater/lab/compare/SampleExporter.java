package org.highwater.lab.compare;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/**
 * Packs one switch's packet samples as tightly as pmacct can read them: IPFIX with no timestamps,
 * 22 bytes for IPv4 and 46 for IPv6 (it reads no counter of under four bytes). sFlow would take
 * several times that.
 */
final class SampleExporter {
  /** With a seventh IPv6, and a share of the headers of IPFIX, UDP and IP. */
  static final double SAMPLE_BYTES = 26.4;

  /** The largest UDP payload in an Ethernet frame. */
  private static final int MAX_BYTES = 1_472;

  private static final int HEADER_BYTES = 16;
  private static final int FIRST_TEMPLATE = 256;
  private static final int RATE_TEMPLATE = 258;

  /** Pairs of element and length: ports, protocol, flags, packets and octets. */
  private static final int[] COMMON_FIELDS = {7, 2, 11, 2, 4, 1, 6, 1, 2, 4, 1, 4};

  /** A message, and when its last sample was taken. */
  record Datagram(long atMs, int device, byte[] bytes) {}

  private final int device;
  private final int oneIn;
  private final ByteBuffer[] sets = {
    ByteBuffer.allocate(MAX_BYTES), ByteBuffer.allocate(MAX_BYTES)
  };
  private List<Datagram> ready = new ArrayList<>();
  private int sequence;
  private int pending;
  private long lastMs;

  SampleExporter(int device, int oneIn) {
    this.device = device;
    this.oneIn = oneIn;
  }

  /** The templates, and the sampling rate as an options record. */
  Datagram announcement(long atMs) {
    ByteBuffer message = begin(atMs);
    putShorts(message, 2, 4 + 2 * (12 + 2 * COMMON_FIELDS.length));
    putShorts(message, FIRST_TEMPLATE, 8, 8, 4, 12, 4);
    putShorts(message, COMMON_FIELDS);
    putShorts(message, FIRST_TEMPLATE + 1, 8, 27, 16, 28, 16);
    putShorts(message, COMMON_FIELDS);
    // Scope observationDomainId, then samplingInterval and samplingAlgorithm.
    putShorts(message, 3, 22, RATE_TEMPLATE, 3, 1, 149, 4, 34, 4, 35, 1);
    putShorts(message, RATE_TEMPLATE, 13);
    message.putInt(device).putInt(oneIn).put((byte) 2);
    sequence++;
    return finish(message, atMs);
  }

  /** Takes samples as {@link Sampling} plays them. */
  void add(RecordBatch batch) {
    for (int i = 0; i < batch.size; i++) {
      long header = batch.header[i];
      boolean v6 = Header.isV6(header);
      int used = HEADER_BYTES + 8 + sets[0].position() + sets[1].position();
      if (used + (v6 ? 46 : 22) > MAX_BYTES) {
        flush();
      }
      ByteBuffer set = sets[v6 ? 1 : 0];
      if (v6) {
        set.putLong(batch.srcHigh[i]).putLong(batch.srcLow[i]);
        set.putLong(batch.dstHigh[i]).putLong(batch.dstLow[i]);
      } else {
        set.putInt((int) batch.srcLow[i]).putInt((int) batch.dstLow[i]);
      }
      set.putShort((short) Header.srcPort(header)).putShort((short) Header.dstPort(header));
      set.put((byte) Header.proto(header)).put((byte) Header.tcpFlags(header));
      set.putInt(1).putInt((int) (batch.bytes[i] / oneIn));
      lastMs = batch.timeMs[i];
      pending++;
    }
  }

  /** Everything added since the last call. */
  List<Datagram> take() {
    flush();
    List<Datagram> taken = ready;
    ready = new ArrayList<>();
    return taken;
  }

  private void flush() {
    if (pending == 0) {
      return;
    }
    ByteBuffer message = begin(lastMs);
    for (int family = 0; family < sets.length; family++) {
      if (sets[family].position() > 0) {
        putShorts(message, FIRST_TEMPLATE + family, 4 + sets[family].position());
        message.put(sets[family].flip());
        sets[family].clear();
      }
    }
    ready.add(finish(message, lastMs));
    sequence += pending;
    pending = 0;
  }

  private ByteBuffer begin(long atMs) {
    ByteBuffer message = ByteBuffer.allocate(MAX_BYTES);
    putShorts(message, 10, 0);
    return message.putInt((int) (atMs / 1000)).putInt(sequence).putInt(device);
  }

  private Datagram finish(ByteBuffer message, long atMs) {
    byte[] bytes = new byte[message.position()];
    message.putShort(2, (short) bytes.length).get(0, bytes);
    return new Datagram(atMs, device, bytes);
  }

  private static void putShorts(ByteBuffer buffer, int... values) {
    for (int value : values) {
      buffer.putShort((short) value);
    }
  }
}
