package org.highwater.aggregation.rows;

import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.KeyLayout;

/**
 * Reads a distinct count's reports: a key with {@link #amount} coupons. Most keys' coupons are
 * never wanted, so they are read only on request.
 */
final class PairReader extends ReportReader {
  private final PairSampling sampling;
  private int couponBytes;
  private int couponsAt;
  private int sharable;

  PairReader(KeyLayout layout, PairSampling sampling) {
    super(layout);
    this.sampling = sampling;
  }

  @Override
  void open(Block block) {
    if (block.scale() > PairSampling.MAX_LEVEL) {
      throw new BadFrameException("no such sampling level: " + block.scale());
    }
    super.open(block);
    couponBytes = sampling.couponBytes((int) block.scale());
  }

  @Override
  void begin(boolean isV6) {
    super.begin(isV6);
    sharable = 0;
  }

  @Override
  boolean next() {
    if (!hasMore()) {
      return false;
    }
    int head = source.oneByte();
    int shared = head >>> 4;
    if (shared > sharable) {
      throw new BadFrameException("a key shares bytes that the one before does not have");
    }
    sharable = keyBytes;
    int coupons = (head & Block.NIBBLE) + 1;
    // Where the key would begin if all of it had been written.
    int at = source.skip(keyBytes - shared + coupons * couponBytes) - shared;
    readWord(0, at, shared);
    for (int word = 1; word < words; word++) {
      readWord(word, at, shared);
    }
    couponsAt = at + keyBytes;
    amount = coupons;
    return true;
  }

  private void readWord(int word, int keyAt, int shared) {
    int done = 8 * word;
    long read = ByteSource.fixedAt(source.array(), keyAt + done, Math.min(8, keyBytes - done));
    // In two steps, as a shift by 64 would do nothing.
    int halfKept = 4 * Math.max(0, Math.min(8, shared - done));
    long fresh = -1L << halfKept << halfKept;
    key[word] = (key[word] & ~fresh) | (read & fresh);
  }

  /** One of this report's, by its place from 0. */
  long coupon(int place) {
    return ByteSource.fixedAt(source.array(), couponsAt + place * couponBytes, couponBytes);
  }
}
