package org.highwater.wire.frame;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.list.LabelTable;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListReading;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;

/**
 * Which bits of a record make up a key, and how they are packed: each field in whole bytes, in the
 * order of the places below. A key without addresses is always written as if it were IPv4.
 *
 * <p>A <em>wide</em> key also has parts that are not in the packet's header. They follow the
 * others: the numbers in the order of {@link Field}, and the label numbers of the source and of the
 * destination. A switch holds them in words: {@code ingress = device << 32 | input interface},
 * {@code labels = source's << 32 | destination's}, and for routing fields {@link #networks} and
 * {@link #egress}.
 */
public final class KeyLayout {
  /** How many words of secret {@link #hash} takes. */
  public static final int HASH_SECRETS = 10;

  /** Of a key with every part, for IPv6. */
  public static final int MAX_BYTES = 62;

  // The places of a key's parts, in packing order. Those before DEVICE are in the packet's header.
  private static final int SRC_PORT = Field.SRC_PORT.ordinal();
  private static final int DST_PORT = Field.DST_PORT.ordinal();
  private static final int PROTO = Field.PROTO.ordinal();
  private static final int DEVICE = Field.DEVICE.ordinal();
  private static final int IN_IF = Field.IN_IF.ordinal();
  private static final int SRC_AS = Field.SRC_AS.ordinal();
  private static final int DST_AS = Field.DST_AS.ordinal();
  private static final int OUT_IF = Field.OUT_IF.ordinal();
  private static final int SRC_LABEL = Field.values().length;
  private static final int DST_LABEL = SRC_LABEL + 1;
  private static final int PLACES = DST_LABEL + 1;

  /** For IPv4, over {@code src << 32 | dst}. */
  public final long v4Mask;

  public final long srcHighMask;
  public final long srcLowMask;
  public final long dstHighMask;
  public final long dstLowMask;

  /** Over a {@link Header}; keeps the family bit if the key has an address. */
  public final long headerMask;

  /** Over the word of the device and the interface. */
  public final long ingressMask;

  private final long networksMask;
  private final long egressMask;
  private final int wideBytes;
  private final int v4Bytes;
  private final int v6Bytes;
  private final List<KeyPart> parts;

  /** Packed bytes of each field, for IPv4 and then for IPv6. */
  private final int[][] widths = new int[2][PLACES];

  public KeyLayout(List<KeyPart> parts) {
    this.parts = parts;
    int[][] lengths = new int[2][PLACES];
    long header = 0;
    for (KeyPart part : parts) {
      int field = placeOf(part);
      int fixedBits = 8 * fixedBytes(part);
      lengths[0][field] = Math.max(lengths[0][field], part.v4Length() + fixedBits);
      lengths[1][field] = Math.max(lengths[1][field], part.v6Length() + fixedBits);
      widths[0][field] = (lengths[0][field] + 7) / 8;
      widths[1][field] = (lengths[1][field] + 7) / 8;
      header |= part.isLabel() ? 0 : Header.maskOf(part.field());
    }
    headerMask = header;
    ingressMask = maskOf(DEVICE) << 32 | maskOf(IN_IF);
    networksMask = maskOf(SRC_AS) << 32 | maskOf(DST_AS);
    egressMask = maskOf(OUT_IF);
    wideBytes = Arrays.stream(widths[0], DEVICE, PLACES).sum();
    v4Bytes = Arrays.stream(widths[0]).sum();
    v6Bytes = Arrays.stream(widths[1]).sum();
    v4Mask = Prefix.lowMask(false, lengths[0][0]) << 32 | Prefix.lowMask(false, lengths[0][1]);
    srcHighMask = Prefix.highMask(true, lengths[1][0]);
    srcLowMask = Prefix.lowMask(true, lengths[1][0]);
    dstHighMask = Prefix.highMask(true, lengths[1][1]);
    dstLowMask = Prefix.lowMask(true, lengths[1][1]);
  }

  private long maskOf(int place) {
    return widths[0][place] > 0 ? 0xffff_ffffL : 0;
  }

  private static int placeOf(KeyPart part) {
    return part.field().ordinal() + (part.isLabel() ? SRC_LABEL : 0);
  }

  private static int fixedBytes(KeyPart part) {
    return part.isLabel() ? PrefixList.NUMBER_BYTES : part.field().bytes();
  }

  public boolean hasRouting() {
    return (networksMask | egressMask) != 0;
  }

  /** The key's part of a record's {@code src_as << 32 | dst_as}. */
  public long networks(RecordBatch batch, int row) {
    return ((long) batch.srcAs[row] << 32 | Integer.toUnsignedLong(batch.dstAs[row]))
        & networksMask;
  }

  /** A record's output interface if that is a part of the key, or else 0. */
  public long egress(RecordBatch batch, int row) {
    return batch.outIf[row] & egressMask;
  }

  /** What the routing fields add to {@link #hash}, by four secrets from the given place on. */
  public long routingHash(RecordBatch batch, int row, long[] secrets, int from) {
    return !hasRouting()
        ? 0
        : Hashing.term(networks(batch, row), secrets[from], secrets[from + 1])
            + Hashing.term(egress(batch, row), secrets[from + 2], secrets[from + 3]);
  }

  public boolean isWide() {
    return wideBytes > 0;
  }

  public int bytes(boolean v6) {
    return v6 ? v6Bytes : v4Bytes;
  }

  /**
   * A sum of {@link Hashing#term}s that depends on a row's whole key, but for its wide parts, and
   * on nothing else of the row. Two different keys have the same with a chance of at most 2⁻⁶³.
   */
  public long hash(RecordBatch batch, int row, long[] secrets) {
    long header = batch.header[row] & headerMask;
    if (!Header.isV6(header)) {
      return hashAsV4(batch, row, secrets);
    }
    return Hashing.term(header, secrets[0], secrets[1])
        + Hashing.term(batch.srcHigh[row] & srcHighMask, secrets[2], secrets[3])
        + Hashing.term(batch.srcLow[row] & srcLowMask, secrets[4], secrets[5])
        + Hashing.term(batch.dstHigh[row] & dstHighMask, secrets[6], secrets[7])
        + Hashing.term(batch.dstLow[row] & dstLowMask, secrets[8], secrets[9]);
  }

  /** The same, if the key is not IPv6. */
  public long hashAsV4(RecordBatch batch, int row, long[] secrets) {
    long addresses = batch.srcLow[row] << 32 | batch.dstLow[row];
    return Hashing.term(batch.header[row] & headerMask, secrets[0], secrets[1])
        + Hashing.term(addresses & v4Mask, secrets[2], secrets[3]);
  }

  /** Writes the key of an IPv4 record, whose addresses are {@code src << 32 | dst}. */
  public void writeV4(ByteSink sink, long addresses, long header) {
    int[] width = widths[0];
    long masked = addresses & v4Mask;
    sink.fixed(Long.reverseBytes(masked), width[0])
        .fixed(Long.reverseBytes(masked << 32), width[1]);
    writeHeader(sink, header);
  }

  public void writeV6(
      ByteSink sink, long srcHigh, long srcLow, long dstHigh, long dstLow, long header) {
    writeAddress(sink, srcHigh & srcHighMask, srcLow & srcLowMask, widths[1][0]);
    writeAddress(sink, dstHigh & dstHighMask, dstLow & dstLowMask, widths[1][1]);
    writeHeader(sink, header);
  }

  /** Ends a wide key, after {@link #writeV4} or {@link #writeV6}. */
  public void writeWide(ByteSink sink, long ingress, long labels, long networks, long egress) {
    int[] width = widths[0];
    sink.fixed(ingress >>> 32, width[DEVICE]).fixed(ingress, width[IN_IF]);
    if (hasRouting()) {
      sink.fixed(networks >>> 32, width[SRC_AS]).fixed(networks, width[DST_AS]);
      sink.fixed(egress, width[OUT_IF]);
    }
    sink.fixed(labels >>> 32, width[SRC_LABEL]).fixed(labels, width[DST_LABEL]);
  }

  private static void writeAddress(ByteSink sink, long high, long low, int width) {
    sink.fixed(Long.reverseBytes(high), Math.min(8, width));
    sink.fixed(Long.reverseBytes(low), Math.max(0, width - 8));
  }

  private void writeHeader(ByteSink sink, long header) {
    if ((headerMask & ~Header.V6) != 0) {
      int[] width = widths[0];
      sink.fixed(Header.srcPort(header), width[SRC_PORT])
          .fixed(Header.dstPort(header), width[DST_PORT]);
      sink.fixed(Header.proto(header), width[PROTO]);
    }
  }

  /**
   * Gives the labels of a packed key their numbers in the versions that hold. Returns false if one
   * of them is gone.
   *
   * @param end where the key ends
   */
  public boolean relabel(byte[] packed, int end, ListReading lists) {
    for (KeyPart part : parts) {
      ListReading.Older older = lists.older().get(part.list());
      if (older != null) {
        int at = end - Arrays.stream(widths[0], placeOf(part), PLACES).sum();
        int number =
            older
                .change()
                .laterNumber((int) ByteSource.fixedAt(packed, at, PrefixList.NUMBER_BYTES));
        if (number == LabelTable.NONE) {
          return false;
        }
        for (int i = 0; i < PrefixList.NUMBER_BYTES; i++) {
          packed[at + i] = (byte) (number >>> (Byte.SIZE * i));
        }
      }
    }
    return true;
  }

  /**
   * A packed key as an answer shows it, in the order that the query gave its parts; but a label is
   * still its number, as an {@code Integer}.
   */
  public List<Object> read(boolean v6, byte[] packed) {
    int[] width = widths[v6 ? 1 : 0];
    List<Object> key = new ArrayList<>(parts.size());
    for (KeyPart part : parts) {
      int field = placeOf(part);
      int at = 0;
      for (int earlier = 0; earlier < field; earlier++) {
        at += width[earlier];
      }
      long first = ByteSource.fixedAt(packed, at, Math.min(8, width[field]));
      if (fixedBytes(part) > 0) {
        key.add(first <= Integer.MAX_VALUE ? (Object) (int) first : (Object) first);
        continue;
      }
      long high = Long.reverseBytes(first);
      long low =
          Long.reverseBytes(ByteSource.fixedAt(packed, at + 8, Math.max(0, width[field] - 8)));
      Prefix prefix =
          v6
              ? new Prefix(true, high, low, part.v6Length())
              : new Prefix(false, 0, high >>> 32, part.v4Length());
      key.add(part.asPrefix() ? prefix.toString() : prefix.addressText());
    }
    return key;
  }
}
