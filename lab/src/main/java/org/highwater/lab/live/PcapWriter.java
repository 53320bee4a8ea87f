package org.highwater.lab.live;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.RecordSource;

/** Writes single-packet records as a pcap of Ethernet frames. */
public final class PcapWriter implements Closeable {

  static final int ETHERNET_BYTES = 14;
  private static final int TRANSPORT_BYTES = 20;
  private static final byte[] PAYLOAD = new byte[65_535];

  private final OutputStream out;
  private final ByteBuffer bytes = ByteBuffer.allocate(128);

  public PcapWriter(OutputStream out) throws IOException {
    this.out = out;
    bytes.putInt(0xa1b2c3d4).putInt(0x0002_0004).putLong(0).putInt(65_535).putInt(1);
    out.write(bytes.array(), 0, bytes.position());
  }

  public static void writeFile(RecordSource packets, Path file) throws IOException {
    RecordBatch batch = new RecordBatch();
    try (PcapWriter writer =
        new PcapWriter(new BufferedOutputStream(Files.newOutputStream(file), 1 << 16))) {
      for (packets.read(batch); batch.size > 0; packets.read(batch)) {
        for (int row = 0; row < batch.size; row++) {
          writer.write(batch, row);
        }
      }
    }
  }

  /** The frame is cut after its headers. */
  public void write(RecordBatch batch, int row) throws IOException {
    write(batch, row, false);
  }

  private void write(RecordBatch batch, int row, boolean whole) throws IOException {
    int frameBytes = frameBytes(batch, row);
    int keptBytes = whole ? frameBytes : headerBytes(batch, row);
    bytes.clear().putInt((int) (batch.timeMs[row] / 1_000));
    bytes.putInt((int) (batch.timeMs[row] % 1_000 * 1_000)).putInt(keptBytes).putInt(frameBytes);
    putHeaders(batch, row, bytes);
    out.write(bytes.array(), 0, bytes.position());
    out.write(PAYLOAD, 0, keptBytes - headerBytes(batch, row));
  }

  public void writeWhole(RecordBatch batch, int row) throws IOException {
    write(batch, row, true);
  }

  public void flush() throws IOException {
    out.flush();
  }

  @Override
  public void close() throws IOException {
    out.close();
  }

  static int headerBytes(RecordBatch batch, int row) {
    return ETHERNET_BYTES + (Header.isV6(batch.header[row]) ? 40 : 20) + TRANSPORT_BYTES;
  }

  /** Of one of the record's packets. */
  static int frameBytes(RecordBatch batch, int row) {
    return (int)
        Math.max(ETHERNET_BYTES + batch.bytes[row] / batch.packets[row], headerBytes(batch, row));
  }

  static void putHeaders(RecordBatch batch, int row, ByteBuffer to) {
    long header = batch.header[row];
    int ipBytes = Header.isV6(header) ? 40 : 20;
    int length = frameBytes(batch, row) - ETHERNET_BYTES;
    to.putInt(0x0200_0000).putInt(0x0002_0200).putInt(1);
    if (Header.isV6(header)) {
      to.putShort((short) 0x86dd).putInt(0x6000_0000);
      to.putInt((length - ipBytes) << 16 | Header.proto(header) << 8 | 64);
      to.putLong(batch.srcHigh[row]).putLong(batch.srcLow[row]);
      to.putLong(batch.dstHigh[row]).putLong(batch.dstLow[row]);
    } else {
      to.putShort((short) 0x0800).putInt(0x4500_0000 | length).putInt(0);
      to.putInt(64 << 24 | Header.proto(header) << 16);
      to.putInt((int) batch.srcLow[row]).putInt((int) batch.dstLow[row]);
    }
    to.putInt(Header.srcPort(header) << 16 | Header.dstPort(header)).putLong(0);
    to.putInt((0x5000 | Header.tcpFlags(header)) << 16).putInt(0);
  }
}
