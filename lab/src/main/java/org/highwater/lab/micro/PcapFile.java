package org.highwater.lab.micro;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.RecordSource;

/** Writes single-packet records as a pcap of Ethernet frames, each cut after its TCP flags. */
final class PcapFile {
  private static final int ETHERNET_BYTES = 14;
  private static final int TRANSPORT_BYTES = 20;

  private PcapFile() {}

  static void write(RecordSource packets, Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(128);
    RecordBatch batch = new RecordBatch();
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16)) {
      bytes.putInt(0xa1b2c3d4).putInt(0x0002_0004).putLong(0).putInt(65_535).putInt(1);
      out.write(bytes.array(), 0, bytes.position());
      for (packets.read(batch); batch.size > 0; packets.read(batch)) {
        for (int row = 0; row < batch.size; row++) {
          put(batch, row, bytes.clear());
          out.write(bytes.array(), 0, bytes.position());
        }
      }
    }
  }

  private static void put(RecordBatch batch, int row, ByteBuffer to) {
    long header = batch.header[row];
    int ipBytes = Header.isV6(header) ? 40 : 20;
    int length = (int) Math.max(batch.bytes[row], ipBytes + TRANSPORT_BYTES);
    to.putInt((int) (batch.timeMs[row] / 1_000)).putInt((int) (batch.timeMs[row] % 1_000 * 1_000));
    to.putInt(ETHERNET_BYTES + ipBytes + TRANSPORT_BYTES).putInt(ETHERNET_BYTES + length);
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
