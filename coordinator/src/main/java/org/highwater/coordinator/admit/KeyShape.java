package org.highwater.coordinator.admit;

import java.util.List;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.frame.KeyLayout;

/** The fields that a key, or a pair of key and item, is made of. */
final class KeyShape {
  private final List<KeyPart> parts;
  private final KeyLayout layout;

  KeyShape(List<KeyPart> parts) {
    this.parts = parts;
    layout = new KeyLayout(parts);
  }

  /** Equal for records with the same key, and otherwise all but never. */
  long fingerprint(Sample sample, int row) {
    long hash = sample.header[row] & layout.headerMask;
    long srcLow = sample.low(row, Sample.SOURCE);
    long dstLow = sample.low(row, Sample.DESTINATION);
    if (!Header.isV6(sample.header[row])) {
      return absorb(hash, (srcLow << 32 | dstLow) & layout.v4Mask);
    }
    hash = absorb(hash, sample.high(row, Sample.SOURCE) & layout.srcHighMask);
    hash = absorb(hash, srcLow & layout.srcLowMask);
    hash = absorb(hash, sample.high(row, Sample.DESTINATION) & layout.dstHighMask);
    return absorb(hash, dstLow & layout.dstLowMask);
  }

  private static long absorb(long hash, long word) {
    return Hashing.mix(hash ^ 0xa0761d6478bd642fL, word ^ 0xe7037ed1a0b428dbL);
  }

  /** On the wire, on average. */
  double bytes(double v6Share) {
    return (1 - v6Share) * layout.bytes(false) + v6Share * layout.bytes(true);
  }

  /** How many values there can be at most. */
  double domain(double v6Share) {
    boolean hasAddress = (layout.headerMask & Header.V6) != 0;
    int fixedBits = Long.bitCount(layout.headerMask & ~Header.V6);
    int v6Bits = parts.stream().mapToInt(KeyPart::v6Length).sum();
    double v4 = Math.scalb(1.0, fixedBits + Long.bitCount(layout.v4Mask));
    return hasAddress && v6Share > 0 ? v4 + Math.scalb(1.0, fixedBits + v6Bits) : v4;
  }

  boolean isAddressesOnly() {
    return parts.stream().allMatch(part -> part.field().isAddress());
  }
}
