package org.highwater.lab.oracle;

import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;

/**
 * The record that the oracle is looking at. Unlike in the product, an IPv4 address is held in the
 * <i>top</i> bits of its high word, so that a prefix of either family is a run of leading bits.
 */
final class Flow {
  int device;
  long inIf;

  // Negative if the record lacks it.
  long srcAs;
  long dstAs;
  long outIf;

  boolean v6;
  long srcHigh;
  long srcLow;
  long dstHigh;
  long dstLow;
  int srcPort;
  int dstPort;
  int proto;
  int flags;
  long packets;
  long bytes;

  void load(int atDevice, RecordBatch batch, int row) {
    device = atDevice;
    inIf = Integer.toUnsignedLong(batch.inIf[row]);
    srcAs = batch.shows(Field.SRC_AS, row) ? Integer.toUnsignedLong(batch.srcAs[row]) : -1;
    dstAs = batch.shows(Field.DST_AS, row) ? Integer.toUnsignedLong(batch.dstAs[row]) : -1;
    outIf = batch.shows(Field.OUT_IF, row) ? Integer.toUnsignedLong(batch.outIf[row]) : -1;
    long header = batch.header[row];
    v6 = Header.isV6(header);
    srcHigh = v6 ? batch.srcHigh[row] : batch.srcLow[row] << 32;
    srcLow = v6 ? batch.srcLow[row] : 0;
    dstHigh = v6 ? batch.dstHigh[row] : batch.dstLow[row] << 32;
    dstLow = v6 ? batch.dstLow[row] : 0;
    srcPort = Header.srcPort(header);
    dstPort = Header.dstPort(header);
    proto = Header.proto(header);
    flags = proto == 6 ? Header.tcpFlags(header) : 0;
    packets = batch.packets[row];
    bytes = batch.bytes[row];
  }

  long number(Field field) {
    return switch (field) {
      case SRC_PORT -> srcPort;
      case DST_PORT -> dstPort;
      case PROTO -> proto;
      case DEVICE -> device;
      case IN_IF -> inIf;
      case SRC_AS -> srcAs;
      case DST_AS -> dstAs;
      case OUT_IF -> outIf;
      case SRC_IP, DST_IP -> throw new IllegalArgumentException(field + " is not a number");
    };
  }

  /** A copy of the fields that a key can have. */
  Flow keyFields() {
    Flow copy = new Flow();
    copy.device = device;
    copy.inIf = inIf;
    copy.srcAs = srcAs;
    copy.dstAs = dstAs;
    copy.outIf = outIf;
    copy.v6 = v6;
    copy.srcHigh = srcHigh;
    copy.srcLow = srcLow;
    copy.dstHigh = dstHigh;
    copy.dstLow = dstLow;
    copy.srcPort = srcPort;
    copy.dstPort = dstPort;
    copy.proto = proto;
    return copy;
  }

  /** The first {@code bits} bits of a word; all of them from 64 up, and none from 0 down. */
  static long leading(long word, int bits) {
    return bits >= 64 ? word : bits <= 0 ? 0 : word >>> (64 - bits) << (64 - bits);
  }
}
