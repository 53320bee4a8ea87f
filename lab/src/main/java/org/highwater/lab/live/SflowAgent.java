package org.highwater.lab.live;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/** Packs sampled packets into sFlow v5 datagrams, seven to each, as agents do. */
public final class SflowAgent {
  private static final int SAMPLES_A_DATAGRAM = 7;
  private static final int HEADER_BYTES = 28;

  private final Datagrams output;
  private final int rate;
  private final ByteBuffer datagram = ByteBuffer.allocate(1_400).position(HEADER_BYTES);
  private int datagrams;
  private int allSamples;
  private int samples;

  /**
   * @param rate n, for samples of 1 packet in n
   */
  public SflowAgent(Datagrams output, int rate) {
    this.output = output;
    this.rate = rate;
  }

  /** Adds the sample of one packet of the row's flow. */
  public void add(RecordBatch batch, int row, int packetBytes) throws IOException {
    long header = batch.header[row];
    boolean v6 = Header.isV6(header);
    int recordBytes = v6 ? 56 : 32;
    putInts(1, 40 + recordBytes, ++allSamples, 1, rate, 0, 0, 1, 2, 1);
    putInts(v6 ? 4 : 3, recordBytes, packetBytes, Header.proto(header));
    if (v6) {
      datagram.putLong(batch.srcHigh[row]).putLong(batch.srcLow[row]);
      datagram.putLong(batch.dstHigh[row]).putLong(batch.dstLow[row]);
    } else {
      putInts((int) batch.srcLow[row], (int) batch.dstLow[row]);
    }
    putInts(Header.srcPort(header), Header.dstPort(header), Header.tcpFlags(header), 0);
    if (++samples == SAMPLES_A_DATAGRAM) {
      flush();
    }
  }

  /** Adds one of the row's packets as the headers of its frame, which is what most routers send. */
  public void addHeader(RecordBatch batch, int row) throws IOException {
    int headerBytes = PcapWriter.headerBytes(batch, row);
    int padding = -headerBytes & 3;
    int recordBytes = 16 + headerBytes + padding;
    putInts(1, 40 + recordBytes, ++allSamples, 1, rate, 0, 0, 1, 2, 1);
    // The frame's length includes its checksum, which was stripped.
    putInts(1, recordBytes, 1, PcapWriter.frameBytes(batch, row) + 4, 4, headerBytes);
    PcapWriter.putHeaders(batch, row, datagram);
    datagram.put(new byte[padding]);
    if (++samples == SAMPLES_A_DATAGRAM) {
      flush();
    }
  }

  /** Sends a datagram, even with no samples, as an agent's counter polling would. */
  public void flush() throws IOException {
    int end = datagram.position();
    datagram.position(0);
    putInts(5, 1, 0xc000_02fe, 0, ++datagrams, 0, samples);
    output.send(datagram.position(end));
    datagram.position(HEADER_BYTES);
    samples = 0;
  }

  private void putInts(int... values) {
    for (int value : values) {
      datagram.putInt(value);
    }
  }
}
