package org.highwater.wire.tls;

import java.math.BigInteger;
import java.util.Random;

/**
 * Serial numbers of certificates. A renewal keeps its node's key, so revoking any certificate of
 * that key must revoke them all. But browsers refuse two certificates with one serial number. So a
 * renewal's has the first one's in its lowest 128 bits, below 15 random bits and a mark of 16, and
 * nodes know each other by the first.
 */
public final class Serials {
  private static final int FIRST_BITS = 128;
  private static final int RANDOM_BITS = 15;
  private static final BigInteger RENEWAL_MARK = BigInteger.valueOf(0xc877);

  private Serials() {}

  /** For a new key. */
  public static BigInteger fresh(Random random) {
    return new BigInteger(126, random).setBit(126);
  }

  /** For a renewal of the certificate that has this one. */
  public static BigInteger renewalOf(BigInteger serial, Random random) {
    BigInteger first = first(serial);
    if (first.bitLength() > FIRST_BITS) {
      throw new IllegalArgumentException(
          "a certificate that Highwater did not issue cannot be renewed");
    }
    return RENEWAL_MARK
        .shiftLeft(RANDOM_BITS)
        .or(new BigInteger(RANDOM_BITS, random))
        .shiftLeft(FIRST_BITS)
        .or(first);
  }

  /** That of the first certificate with the same key. */
  public static BigInteger first(BigInteger serial) {
    return serial.shiftRight(FIRST_BITS + RANDOM_BITS).equals(RENEWAL_MARK)
        ? serial.mod(BigInteger.ONE.shiftLeft(FIRST_BITS))
        : serial;
  }

  /** As {@link #first}, of a number in hexadecimal. */
  public static BigInteger parse(String hex) {
    return first(new BigInteger(hex, 16));
  }
}
