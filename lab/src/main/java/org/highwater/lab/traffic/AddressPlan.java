package org.highwater.lab.traffic;

import java.util.List;
import org.highwater.core.query.Prefix;

/**
 * Who owns which addresses. The plan is the same for every seed, so that queries can name it.
 *
 * <pre>
 *  32/8 to  95/8   regional sources: a /16 enters at the four switches of one region
 * 100/8 to 101/8   customers: what they send enters at 1 to 8 switches, what they get everywhere
 * 128/8 to 159/8   global sources, which enter everywhere
 * 160/8 to 190/8   destinations beyond the network
 * 192, 198, 203    planted traffic, and nothing else
 * </pre>
 *
 * Every IPv4 host has an IPv6 twin, laid out so that a /16 becomes a /32 and a /24 a /48.
 */
public final class AddressPlan {
  public static final int CUSTOMERS = 256;

  static final int SWITCHES_PER_REGION = 4;
  private static final int REGIONAL_BLOCKS = 64 << 8;

  /** In a fleet of over 65,536, up to four regions share a block. */
  static final int MAX_SWITCHES = 4 * REGIONAL_BLOCKS * SWITCHES_PER_REGION;

  static final int MAX_ATTACHMENTS = 8;

  /** A block of sources is its first address, and in the low bits a mask of the /8s it spans. */
  static final int GLOBAL_BLOCK = 128 << 24 | 31;

  private static final int CUSTOMER_BASE = 100 << 24;
  private static final int BEYOND_BASE = 160 << 24;

  private AddressPlan() {}

  /** Two IPv4 and two IPv6 prefixes. */
  public static List<Prefix> prefixesOf(int customer) {
    int first = customerNetwork(customer, 0);
    int second = customerNetwork(customer, 128);
    return List.of(
        new Prefix(false, 0, first, 17),
        new Prefix(false, 0, second, 17),
        new Prefix(true, twinHigh(first), 0, 32),
        new Prefix(true, twinHigh(second), 0, 32));
  }

  /** Whether only planted records have addresses with this first IPv4 octet. */
  public static boolean isPlanted(int firstOctet) {
    return firstOctet >= 192;
  }

  /** The popularity rank, from 0, of the customer's busiest /24 among all destinations. */
  public static int bestRankOf(int customer) {
    int rank = 0;
    while ((destinationNetwork(rank, 0) & 0xfeff_0000) != (CUSTOMER_BASE | customer << 16)) {
      rank++;
    }
    return rank;
  }

  static int regionalBlock(int region) {
    return (32 << 24) + ((region % REGIONAL_BLOCKS) << 16);
  }

  static int customerBlock(int customer) {
    return CUSTOMER_BASE | customer << 16 | 1;
  }

  static int source(int block, int rank, int salt) {
    int host = rank * 0x9E3779B1 + (block >>> 16) * 0x632BE5AB + salt;
    return (block & 0xffff0000) + (host & 0xffff) + ((host >>> 15 & block & 31) << 24);
  }

  /**
   * The /24 of this popularity rank, below 2^17. Half are customers'. The salt moves the hot
   * networks within each customer, and leaves the customers' sizes alone.
   */
  static int destinationNetwork(int rank, int salt) {
    int index = rank * 0x9E3779B1;
    int inside = customerNetwork(index & 255, (index >>> 8) + salt & 255);
    int beyond = BEYOND_BASE + (((index + (salt >>> 8) & 0xffff) * 31) << 8);
    int isBeyond = index << 15 >> 31;
    return (inside & ~isBeyond) | (beyond & isBeyond);
  }

  static long twinHigh(int address) {
    return (0x2a00_0000L | address >>> 16) << 32 | (address & 0xff00) << 8 | (address & 0xff);
  }

  /** Ends in the IPv4 address. */
  static long twinLow(int address) {
    return address * 0x9E3779B1_00000001L;
  }

  private static int customerNetwork(int customer, int network) {
    return CUSTOMER_BASE + (network >>> 7 << 24) | customer << 16 | network << 8;
  }
}
