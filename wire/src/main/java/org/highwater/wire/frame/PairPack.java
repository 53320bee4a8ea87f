package org.highwater.wire.frame;

import org.highwater.core.bound.PairSampling;

/**
 * The layout in which a switch sends sampled pairs: those of all measurements in one list, sorted
 * by key. It can be read without the plan. {@link PairPackWriter} writes it, and {@link
 * PairUnpacker} reads it.
 *
 * <p>Each key is written once, as its difference from the key before. A key's coupons for one
 * measurement are a <em>group</em>. Keys, groups and coupons each have a column, so that each is
 * read by one short loop. It is all one string of bits, whose numbers are in a gamma code:
 *
 * <pre>
 * the floor level of its {@link Band}, or 0
 * measurements; for each, its id less the last one's, 10 bits of level, and 1 bit if it is exact
 * keys     as {@link KeyColumn} says
 * groups   three Huffman codes: for a key's first group, for its others, and for sizes.
 *          Then each group's symbol, and if it is {@link #MANY}, the number of its coupons less 2
 * coupons  of each group that is not {@link #SAME}, as {@link CouponCode} says
 * zeros    as many as it takes for the pack to have a bit for each report
 * </pre>
 *
 * A key has a <em>kind</em>, which is a byte: its length, whether it is IPv6, and whether its
 * coupons are exact.
 */
final class PairPack {
  static final int MAX_REPORTS = 4_096;

  /** Of its pairs' {@link #plainBytes}. It keeps a pack of long keys within one message. */
  static final int MAX_PLAIN_BYTES = 42_000;

  static final int LEVEL_BITS = 10;

  static final int V6 = 0x80;
  static final int EXACT = 0x40;
  static final int LENGTH = 0x3f;

  /**
   * A group's symbol is its measurement's place in the pack, above these bits. The upper two of
   * them are its number of coupons, {@link #SAME} or {@link #MANY}. The lowest says that the key
   * has another group.
   */
  static final int GROUP_FLAG_BITS = 3;

  /** One record is often sampled by several measurements, whose groups then repeat the last. */
  static final int SAME = 0;

  static final int MANY = 3;

  /** The groups' two codes are chosen by the lowest bit of the symbol before. This one follows. */
  static final int SIZE_CODE = 2;

  /** A size's symbol is below this. */
  static final int SIZE_SYMBOLS = Integer.numberOfTrailingZeros(MAX_REPORTS);

  private static final int COMPACT_BYTES = PairSampling.COMPACT.couponBytes(0);

  private PairPack() {}

  /** What a pair takes before it is packed: its key's kind, its key and its coupon. */
  static int plainBytes(int kind) {
    return 1 + (kind & LENGTH) + couponBytes(kind);
  }

  static int couponBytes(int kind) {
    return (kind & EXACT) != 0 ? Long.BYTES : COMPACT_BYTES;
  }
}
