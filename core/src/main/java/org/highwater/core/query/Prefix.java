package org.highwater.core.query;

import java.util.Comparator;

/**
 * An address prefix with its host bits clear. An IPv6 address is {@code high:low}; an IPv4 address
 * is the low 32 bits of {@code low}.
 */
public record Prefix(boolean v6, long high, long low, int length) implements Comparable<Prefix> {
  /** IPv4 first. A prefix comes just before those that it contains. */
  public static final Comparator<Prefix> WIDEST_FIRST_BY_ADDRESS = Prefix::compare;

  public Prefix {
    high &= highMask(v6, length);
    low &= lowMask(v6, length);
  }

  private static int compare(Prefix one, Prefix other) {
    if (one.v6 != other.v6) {
      return Boolean.compare(one.v6, other.v6);
    } else if (one.high != other.high) {
      return Long.compareUnsigned(one.high, other.high);
    }
    return one.low != other.low
        ? Long.compareUnsigned(one.low, other.low)
        : one.length - other.length;
  }

  public static long highMask(boolean v6, int length) {
    return v6 ? leadingOnes(length) : 0;
  }

  public static long lowMask(boolean v6, int length) {
    return v6 ? leadingOnes(length - 64) : leadingOnes(length) >>> 32;
  }

  private static long leadingOnes(int count) {
    return count <= 0 ? 0 : count >= 64 ? -1L : -1L << (64 - count);
  }

  public boolean contains(boolean addressV6, long addressHigh, long addressLow) {
    return addressV6 == v6
        && (addressHigh & highMask(v6, length)) == high
        && (addressLow & lowMask(v6, length)) == low;
  }

  /** Whether the other lies wholly inside this one. */
  public boolean covers(Prefix other) {
    return length <= other.length && contains(other.v6, other.high, other.low);
  }

  /** The prefix of another length at the same address. */
  public Prefix withLength(int other) {
    return new Prefix(v6, high, low, other);
  }

  /** The longest prefix that covers this one and another of its family. */
  public Prefix coverWith(Prefix other) {
    int lowZeros = Long.numberOfLeadingZeros(low ^ other.low);
    int shared =
        !v6
            ? lowZeros - Integer.SIZE
            : high == other.high
                ? Long.SIZE + lowZeros
                : Long.numberOfLeadingZeros(high ^ other.high);
    return withLength(Math.min(shared, Math.min(length, other.length)));
  }

  /** The address alone, as RFC 5952 writes it. */
  public String addressText() {
    if (v6 && high == 0 && low >>> 32 == 0xffff) {
      return "::ffff:" + dotted();
    } else if (v6) {
      return new inet.ipaddr.ipv6.IPv6Address(high, low).toCanonicalString();
    }
    return dotted();
  }

  private String dotted() {
    return (low >>> 24 & 255)
        + "."
        + (low >>> 16 & 255)
        + "."
        + (low >>> 8 & 255)
        + "."
        + (low & 255);
  }

  @Override
  public String toString() {
    return addressText() + "/" + length;
  }

  /** As {@link #WIDEST_FIRST_BY_ADDRESS}. It also keeps hash maps quick when hashes are equal. */
  @Override
  public int compareTo(Prefix other) {
    return WIDEST_FIRST_BY_ADDRESS.compare(this, other);
  }
}
