package org.highwater.traffic.ipfix;

import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.query.Field;

/**
 * Writes records as an IPFIX file (RFC 5655), in the order given. Counts take 4 bytes where they
 * fit, so that an IPv4 record takes 31 and an IPv6 record 55, or 4 more with an input interface
 * other than 0, and with each routing field.
 */
public final class IpfixWriter implements Closeable {
  /** Half a reader's window, which then reads two messages at a time and moves almost nothing. */
  private static final int MESSAGE_BYTES = 1 << 15;

  private static final int LONGEST_RECORD = 79;
  private static final int DOMAIN = 1;

  // A template's id is that of the first data set, plus these and a record's routing bits.
  private static final int V6 = 1;
  private static final int WIDE_COUNTS = 2;
  private static final int INTERFACE = 4;

  private final OutputStream output;
  private final ByteBuffer message = ByteBuffer.allocate(MESSAGE_BYTES);
  private int setId;
  private int setStart;
  private int recordsBefore;
  private int records;
  private long latestMs;
  private boolean closed;

  /** By {@link #columnsOf}: the templates that have been written. */
  private final BitSet templates = new BitSet();

  /** Creates the file, or empties it. */
  public static IpfixWriter create(Path file) throws IOException {
    return new IpfixWriter(new FileOutputStream(file.toFile()));
  }

  /** Closing the writer closes the stream, which need not be buffered. */
  public IpfixWriter(OutputStream output) {
    this.output = output;
    message.position(IpfixDecoder.MESSAGE_HEADER);
    putTemplates(0);
  }

  private void putTemplates(int columns) {
    templates.set(columns);
    beginSet(IpfixDecoder.TEMPLATE_SET);
    for (int shape = 0; shape <= (V6 | WIDE_COUNTS); shape++) {
      putTemplate(shape | columns);
    }
  }

  public void write(RecordBatch batch) throws IOException {
    for (int row = 0; row < batch.size; row++) {
      if (!templates.get(columnsOf(batch, row))) {
        endMessage();
        putTemplates(columnsOf(batch, row));
      }
      if (message.remaining() < IpfixDecoder.SET_HEADER + LONGEST_RECORD) {
        endMessage();
      }
      putRecord(batch, row);
    }
  }

  @Override
  public void close() throws IOException {
    if (!closed) {
      closed = true;
      try (output) {
        endMessage();
      }
    }
  }

  private void putTemplate(int shape) {
    boolean v6 = (shape & V6) != 0;
    int countBytes = (shape & WIDE_COUNTS) != 0 ? 8 : 4;
    boolean withInterface = (shape & INTERFACE) != 0;
    message
        .putShort((short) (Templates.FIRST_DATA_SET + shape))
        .putShort(
            (short) ((withInterface ? 10 : 9) + Integer.bitCount(shape & UnknownFields.ROUTING)));
    putField(Element.END_MS, 8);
    putField(v6 ? Element.SRC_V6 : Element.SRC_V4, v6 ? 16 : 4);
    putField(v6 ? Element.DST_V6 : Element.DST_V4, v6 ? 16 : 4);
    putField(Element.SRC_PORT, 2);
    putField(Element.DST_PORT, 2);
    putField(Element.PROTO, 1);
    putField(Element.TCP_FLAGS, 2);
    putField(Element.PACKETS, countBytes);
    putField(Element.BYTES, countBytes);
    if (withInterface) {
      putField(Element.INGRESS_INTERFACE, 4);
    }
    for (Field field : Field.ROUTING) {
      if ((shape & UnknownFields.bitOf(field)) != 0) {
        putField(Element.of(field, false), 4);
      }
    }
  }

  private static int columnsOf(RecordBatch batch, int row) {
    return batch.routingShown[row] | (batch.inIf[row] == 0 ? 0 : INTERFACE);
  }

  private void putField(Element element, int length) {
    message.putShort((short) element.number).putShort((short) length);
  }

  private void putRecord(RecordBatch batch, int row) {
    long header = batch.header[row];
    boolean v6 = Header.isV6(header);
    boolean wide = (batch.packets[row] | batch.bytes[row]) >>> 32 != 0;
    int id =
        Templates.FIRST_DATA_SET + (v6 ? V6 : 0) + (wide ? WIDE_COUNTS : 0) + columnsOf(batch, row);
    if (id != setId) {
      endSet();
      beginSet(id);
    }
    message.putLong(batch.timeMs[row]);
    if (v6) {
      message.putLong(batch.srcHigh[row]).putLong(batch.srcLow[row]);
      message.putLong(batch.dstHigh[row]).putLong(batch.dstLow[row]);
    } else {
      message.putInt((int) batch.srcLow[row]).putInt((int) batch.dstLow[row]);
    }
    message.putShort((short) Header.srcPort(header)).putShort((short) Header.dstPort(header));
    message.put((byte) Header.proto(header)).putShort((short) Header.tcpFlags(header));
    if (wide) {
      message.putLong(batch.packets[row]).putLong(batch.bytes[row]);
    } else {
      message.putInt((int) batch.packets[row]).putInt((int) batch.bytes[row]);
    }
    if (batch.inIf[row] != 0) {
      message.putInt(batch.inIf[row]);
    }
    for (Field field : Field.ROUTING) {
      if (batch.shows(field, row)) {
        message.putInt(batch.column(field)[row]);
      }
    }
    latestMs = Math.max(latestMs, batch.timeMs[row]);
    records++;
  }

  private void beginSet(int id) {
    setId = id;
    setStart = message.position();
    message.putShort((short) id).putShort((short) 0);
  }

  private void endSet() {
    if (setId != 0) {
      message.putShort(setStart + 2, (short) (message.position() - setStart));
      setId = 0;
    }
  }

  private void endMessage() throws IOException {
    endSet();
    int length = message.position();
    message.rewind().putShort((short) IpfixDecoder.VERSION).putShort((short) length);
    message.putInt((int) ((latestMs + 999) / 1000)).putInt(recordsBefore).putInt(DOMAIN);
    output.write(message.array(), 0, length);
    recordsBefore = records;
  }
}
