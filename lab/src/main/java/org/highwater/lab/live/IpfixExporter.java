package org.highwater.lab.live;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;

/** Packs flow records with a start and an end into IPFIX messages that fit an Ethernet frame. */
public final class IpfixExporter {
  private static final int MESSAGE_BYTES = 1_420;
  private static final int LONGEST_RECORD = 76;
  private static final int V4_TEMPLATE = 256;
  private static final int V6_TEMPLATE = 257;
  private static final int OPTIONS_TEMPLATE = 258;

  /** Each element's number and length, after the addresses. */
  private static final int[] FIELDS = {7, 2, 11, 2, 4, 1, 6, 2, 2, 8, 1, 8, 152, 8, 153, 8};

  private final Datagrams output;
  private final ByteBuffer message = ByteBuffer.allocate(MESSAGE_BYTES).position(16);
  private int sequence;
  private int records;
  private int setAt;

  public IpfixExporter(Datagrams output) {
    this.output = output;
  }

  /** Routers repeat these, so that a collector can start at any time. */
  public void sendTemplates() throws IOException {
    flush();
    beginSet(2);
    putTemplate(V4_TEMPLATE, 8, 12, 4);
    putTemplate(V6_TEMPLATE, 27, 28, 16);
    flush();
  }

  /**
   * Sends an options record with the observation domain's timeouts, elements 36 and 37.
   *
   * @param idleSeconds 0 states none
   */
  public void sendTimeouts(int activeSeconds, int idleSeconds) throws IOException {
    flush();
    beginSet(3);
    putShorts(OPTIONS_TEMPLATE, 3, 1, 149, 2, 36, 2, 37, 2);
    beginSet(OPTIONS_TEMPLATE);
    putShorts(1, activeSeconds, idleSeconds);
    records++;
    flush();
  }

  /** Adds a flow that ended at the row's time. */
  public void add(RecordBatch batch, int row, long startMs) throws IOException {
    if (message.remaining() < LONGEST_RECORD) {
      flush();
    }
    long header = batch.header[row];
    int template = Header.isV6(header) ? V6_TEMPLATE : V4_TEMPLATE;
    if (setAt == 0 || message.getShort(setAt) != template) {
      beginSet(template);
    }
    if (Header.isV6(header)) {
      message.putLong(batch.srcHigh[row]).putLong(batch.srcLow[row]);
      message.putLong(batch.dstHigh[row]).putLong(batch.dstLow[row]);
    } else {
      message.putInt((int) batch.srcLow[row]).putInt((int) batch.dstLow[row]);
    }
    message.putShort((short) Header.srcPort(header)).putShort((short) Header.dstPort(header));
    message.put((byte) Header.proto(header)).putShort((short) Header.tcpFlags(header));
    message.putLong(batch.packets[row]).putLong(batch.bytes[row]);
    message.putLong(startMs).putLong(batch.timeMs[row]);
    records++;
  }

  /** Sends a flow that has counts, but no IP address. */
  public void sendFlowByMacAddress() throws IOException {
    flush();
    beginSet(2);
    putShorts(300, 3, 56, 6, 2, 2, 1, 2);
    beginSet(300);
    putShorts(2, 0, 1, 1, 1_500);
    records++;
    flush();
  }

  /** Sends what has been added, if anything. */
  public void flush() throws IOException {
    if (setAt == 0) {
      return;
    }
    endSet();
    message.putShort(0, (short) 10).putShort(2, (short) message.position());
    message.putInt(4, (int) (System.currentTimeMillis() / 1000)).putInt(8, sequence).putInt(12, 1);
    output.send(message);
    message.position(16);
    sequence += records;
    records = 0;
    setAt = 0;
  }

  private void putTemplate(int id, int source, int destination, int addressBytes) {
    putShorts(id, 2 + FIELDS.length / 2, source, addressBytes, destination, addressBytes);
    putShorts(FIELDS);
  }

  private void putShorts(int... values) {
    for (int value : values) {
      message.putShort((short) value);
    }
  }

  private void beginSet(int id) {
    endSet();
    setAt = message.position();
    putShorts(id, 0);
  }

  private void endSet() {
    if (setAt != 0) {
      message.putShort(setAt + 2, (short) (message.position() - setAt));
    }
  }
}
