package org.highwater.lab.firstmessage;

import java.util.Arrays;
import java.util.List;
import org.highwater.core.bound.PairSampling;
import org.jspecify.annotations.Nullable;

/**
 * What one aggregator says of one measurement, besides its declarations.
 *
 * @param written the keys with their amounts, as the product writes them
 * @param keys in the same order
 * @param floor no other key's amount is larger
 * @param rest the same by bucket, and at most the floor
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record FirstMessage(byte[] written, List<Key> keys, long floor, long[] rest) {
  /** A set's length and its highest coupon. */
  private static final int SET_BYTES = 5;

  /**
   * @param bucket is not sent, since it follows from the key
   * @param amount its sum, or the number of its different coupons
   * @param coupons a short one has the number of its switches in its upper half
   */
  record Key(int bucket, long amount, long[] coupons) {}

  /** The bound on a key that is not in this message, rounded up to one byte as it would be sent. */
  long restOf(int bucket) {
    return floor == 0 ? 0 : Math.ceilDiv(255 * rest[bucket], floor) * floor / 255;
  }

  /** Of the keys, with their coupons in the product's format. The sketch has a byte a bucket. */
  long bytesOfKeys(@Nullable PairSampling sampling) {
    long bytes = written.length;
    for (Key key : sampling == null ? List.<Key>of() : keys) {
      bytes += SET_BYTES;
      if (sampling == PairSampling.EXACT) {
        bytes += Long.BYTES * key.amount();
      } else {
        long highest = Arrays.stream(key.coupons()).mapToInt(each -> (int) each).max().orElse(0);
        for (long each : key.coupons()) {
          boolean isNear =
              each >>> Integer.SIZE == 1 && highest - (int) each <= Character.MAX_VALUE;
          bytes += isNear ? Character.BYTES : Integer.BYTES;
        }
      }
    }
    return bytes;
  }
}
