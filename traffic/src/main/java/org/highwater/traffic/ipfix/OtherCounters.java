package org.highwater.traffic.ipfix;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * A template's counters of a flow's traffic, from IANA's registry, besides the deltas of IP packets
 * and bytes that are counted. They can only show that those have left something out.
 */
public final class OtherCounters {
  public enum Kind {
    /** Of packets since the flow's last record, each of which its delta should include. */
    PACKET_DELTA,

    /** Of bytes at some layer, or of copies, since the flow's last record. */
    DELTA,

    /** Since the flow began. */
    TOTAL
  }

  /** One field of a template. Its place is that in the record last located. */
  static final class Field {
    private final Kind kind;
    private final boolean isReverse;
    private int offset;
    private int length;

    private Field(Kind kind, boolean isReverse) {
      this.kind = kind;
      this.isReverse = isReverse;
    }

    void place(int recordOffset, int bytes) {
      offset = recordOffset;
      length = bytes;
    }

    /** The largest, if it does not fit. */
    private long value(byte[] bytes, int at) {
      long value = 0;
      for (int i = at + offset; i < at + offset + length; i++) {
        value = value >>> 55 == 0 ? value << 8 | (bytes[i] & 0xff) : Long.MAX_VALUE;
      }
      return value;
    }
  }

  private static final int RESPONDER_BYTES = 232;
  private static final int RESPONDER_PACKETS = 299;

  private final List<Field> fields = new ArrayList<>();

  /** Null unless the element, or its reverse (RFC 5103), counts a flow's packets or bytes. */
  static @Nullable Field fieldOf(int number, boolean reversed) {
    Kind kind =
        switch (number) {
          // IP, dropped, the initiator's, the responder's, transport and frames.
          case 2, 133, 298, RESPONDER_PACKETS, 402, 430 -> Kind.PACKET_DELTA;
          // The bytes of those, what left the router, what a flow selector took, and squares.
          case 1, 132, 231, RESPONDER_BYTES, 401, 352, 424 -> Kind.DELTA;
          case 19, 20, 23, 24, 417, 418, 391, 392, 198, 428 -> Kind.DELTA;
          // IP, dropped, what left, squares, frames, and packets with each TCP flag.
          case 85, 86, 134, 135, 425, 171, 172, 174, 175, 420, 421, 199, 429 -> Kind.TOTAL;
          case 353, 431, 218, 219, 220, 221, 222, 223 -> Kind.TOTAL;
          default -> null;
        };
    boolean ofResponder = number == RESPONDER_BYTES || number == RESPONDER_PACKETS;
    return kind == null ? null : new Field(kind, reversed != ofResponder);
  }

  void add(Field field) {
    fields.add(field);
  }

  int size() {
    return fields.size();
  }

  public boolean any(boolean reverse) {
    return fields.stream().anyMatch(each -> each.isReverse == reverse);
  }

  /** The largest count of this kind and direction in the record, or 0. */
  public long most(Kind kind, boolean reverse, DataRecord data) {
    long most = 0;
    for (Field each : fields) {
      if (each.kind == kind && each.isReverse == reverse) {
        most = Math.max(most, each.value(data.bytes(), data.at()));
      }
    }
    return most;
  }

  public boolean showTraffic(boolean reverse, DataRecord data) {
    for (Field each : fields) {
      if (each.isReverse == reverse && each.value(data.bytes(), data.at()) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Chains one direction's totals to a hash. */
  public long hashTotals(long seed, boolean reverse, DataRecord data) {
    long hash = seed;
    for (Field each : fields) {
      if (each.kind == Kind.TOTAL && each.isReverse == reverse) {
        hash = Hashing.chain(hash, each.value(data.bytes(), data.at()));
      }
    }
    return hash;
  }
}
