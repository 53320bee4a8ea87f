package org.highwater.traffic.ipfix;

import static org.highwater.traffic.decode.Bytes.i64;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
import org.highwater.traffic.decode.StreamDecoder;

/**
 * The fast way through the usual template: fixed lengths and one address family. It reads what
 * {@link Template#append} would, and leaves anything out of the ordinary to that.
 */
final class FixedLayout {
  private final int length;
  private final boolean v6;
  private final int time;
  private final int src;
  private final int dst;
  private final int srcPort;
  private final int dstPort;
  private final int proto;
  private final int flags;
  private final int packets;
  private final int octets;

  private final long timeMask;
  private final long srcPortMask;
  private final long dstPortMask;
  private final long flagsMask;
  private final long packetsMask;
  private final long octetsMask;
  private final boolean hasInput;
  private final byte routingShown;
  private final List<Column> columns = new ArrayList<>();

  /** Where one of the {@link Field#COLUMNS} lies. */
  private record Column(Field field, int word, long mask) {}

  FixedLayout(Template template) {
    length = template.shortestRecord();
    v6 = template.hasV6();
    time = template.word(Element.END_MS);
    src = template.word(v6 ? Element.SRC_V6 : Element.SRC_V4);
    dst = template.word(v6 ? Element.DST_V6 : Element.DST_V4);
    srcPort = template.word(Element.SRC_PORT);
    dstPort = template.word(Element.DST_PORT);
    proto = template.word(Element.PROTO);
    flags = template.word(Element.TCP_FLAGS);
    packets = template.word(Element.PACKETS);
    octets = template.word(Element.BYTES);

    timeMask = template.mask(Element.END_MS);
    srcPortMask = template.mask(Element.SRC_PORT) & 0xffff;
    dstPortMask = template.mask(Element.DST_PORT) & 0xffff;
    flagsMask = template.mask(Element.TCP_FLAGS) & 0xffff;
    packetsMask = template.mask(Element.PACKETS);
    octetsMask = template.mask(Element.BYTES);
    hasInput = template.has(Element.INGRESS_INTERFACE);
    for (Field field : Field.COLUMNS) {
      Element element = field.isRouting() ? Element.of(field, false) : Element.INGRESS_INTERFACE;
      if (template.has(element)) {
        columns.add(new Column(field, template.word(element), template.mask(element)));
      }
    }
    routingShown = template.routingShown(/* reverse= */ false);
  }

  /** Appends records until the set or the batch ends or one is damaged; returns where it got to. */
  int append(byte[] bytes, int start, int setEnd, RecordBatch batch) {
    int at = start;
    int row = batch.size;
    for (; at + length <= setEnd && row < RecordBatch.CAPACITY; at += length) {
      long timeMs = i64(bytes, at + time) & timeMask;
      long packetCount = i64(bytes, at + packets) & packetsMask;
      long byteCount = i64(bytes, at + octets) & octetsMask;
      if ((timeMs | StreamDecoder.MAX_TIME_MS - timeMs | packetCount | byteCount) < 0) {
        break;
      }
      batch.timeMs[row] = timeMs;
      batch.packets[row] = packetCount;
      batch.bytes[row] = byteCount;
      long protocol = bytes[at + proto + 7] & 0xff;
      // All ones for TCP. A branch here would be mispredicted as often as protocols alternate.
      long isTcp = ((protocol ^ 6) - 1) >> 63;
      long header =
          (i64(bytes, at + srcPort) & srcPortMask) << Header.SRC_PORT_SHIFT
              | (i64(bytes, at + dstPort) & dstPortMask) << Header.DST_PORT_SHIFT
              | protocol << Header.PROTO_SHIFT
              | (i64(bytes, at + flags) & flagsMask & isTcp) << Header.FLAGS_SHIFT;
      if (v6) {
        batch.header[row] = header | Header.V6;
        batch.srcHigh[row] = i64(bytes, at + src - 8);
        batch.srcLow[row] = i64(bytes, at + src);
        batch.dstHigh[row] = i64(bytes, at + dst - 8);
        batch.dstLow[row] = i64(bytes, at + dst);
      } else {
        batch.header[row] = header;
        batch.srcHigh[row] = 0;
        batch.srcLow[row] = i64(bytes, at + src) & 0xffffffffL;
        batch.dstHigh[row] = 0;
        batch.dstLow[row] = i64(bytes, at + dst) & 0xffffffffL;
      }
      row++;
    }
    readColumns(bytes, start, batch, row);
    batch.size = row;
    return at;
  }

  /** Each in a loop of its own, so that a template without the elements pays next to nothing. */
  private void readColumns(byte[] bytes, int start, RecordBatch batch, int endRow) {
    Arrays.fill(batch.routingShown, batch.size, endRow, routingShown);
    if (!hasInput) {
      Arrays.fill(batch.inIf, batch.size, endRow, 0);
    }
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      int[] values = batch.column(column.field);
      for (int row = batch.size, at = start; row < endRow; row++, at += length) {
        values[row] = (int) (i64(bytes, at + column.word) & column.mask);
      }
    }
  }

  /** Returns the first record that is not stamped before this time. */
  int skipBefore(long timeMs, byte[] bytes, int start, int setEnd) {
    int at = start;
    while (at + length <= setEnd
        && Long.compareUnsigned(i64(bytes, at + time) & timeMask, timeMs) < 0) {
      at += length;
    }
    return at;
  }
}
