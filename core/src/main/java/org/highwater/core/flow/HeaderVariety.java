package org.highwater.core.flow;

/**
 * How many different values each field of the {@link Header} took among one address pair's packets.
 * A switch notes them in a <em>bitmap</em> with a byte for each field. It sends a <em>code</em>
 * with two bits for each: the logarithm of that number, rounded up.
 */
public final class HeaderVariety {
  public static final int SRC_PORT = 0;
  public static final int DST_PORT = 1;
  public static final int PROTO = 2;
  public static final int FLAGS = 3;

  private static final int FIELDS = 4;
  private static final int CODE_BITS = 2;

  private HeaderVariety() {}

  /** The bitmap of one header. Those of a pair, with one salt, are joined by OR. */
  public static int bitmap(long header, long salt) {
    return bit(SRC_PORT, Header.srcPort(header), salt)
        | bit(DST_PORT, Header.dstPort(header), salt)
        | bit(PROTO, Header.proto(header), salt)
        | bit(FLAGS, Header.tcpFlags(header), salt);
  }

  private static int bit(int field, int value, long salt) {
    return 1 << (Byte.SIZE * field + Hashing.index(Hashing.draw(salt, value + 1L), Byte.SIZE));
  }

  /** One byte. */
  public static int code(int bitmap) {
    int code = 0;
    for (int field = 0; field < FIELDS; field++) {
      int values = Integer.bitCount(bitmap >>> (Byte.SIZE * field) & 0xff);
      code |= (Integer.SIZE - Integer.numberOfLeadingZeros(values - 1)) << (CODE_BITS * field);
    }
    return code;
  }

  /** About how many values the field took: 1, 2, 4, or 8 for any more. */
  public static int values(int code, int field) {
    return 1 << (code >>> (CODE_BITS * field) & ((1 << CODE_BITS) - 1));
  }
}
