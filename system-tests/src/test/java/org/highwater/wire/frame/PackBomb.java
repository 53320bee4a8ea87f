package org.highwater.wire.frame;

import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.ByteSink;

/**
 * Small frames, each a well-formed pack of 4,096 pairs. It is in the package of the pack's layout,
 * so that it follows any change to that.
 */
public final class PackBomb implements PairPacker.Slots {
  public static final int REPORTS = PairPack.MAX_REPORTS;
  private static final int V6_KEY_BYTES = 16;

  private final ByteSink pack = new ByteSink();
  private final long measurement;

  /**
   * @param padded whether it has as many symbols as a pack may, in keys of the greatest length.
   *     Otherwise it repeats one pair of an IPv6 key, in under 600 bytes
   */
  public PackBomb(long measurement, boolean padded) {
    this.measurement = measurement;
    byte[] key = new byte[1 + PairPack.LENGTH];
    key[0] = (byte) (PairPack.V6 | (padded ? PairPack.LENGTH : V6_KEY_BYTES));
    int reportsAKey = padded ? 1 : REPORTS;
    PairPackWriter writer = PairPackWriter.begin(this, new int[] {REPORTS}, null);
    for (int written = 0; written < REPORTS; written += reportsAKey) {
      key[1] ^= 1;
      writer.beginKey(key, 0);
      for (int report = 0; report < reportsAKey; report++) {
        writer.addReport(0, PairSampling.COMPACT.cut(0) - 1);
      }
      writer.endKey();
    }
    byte[] encoded = writer.finish().encoded;
    pack.append(encoded, 0, encoded.length);
    // A bomb that is refused as malformed would test nothing.
    if (Frame.fromSwitch(frame(0, 0, null)).pairs().first(1) != REPORTS) {
      throw new IllegalStateException("the pack does not expand");
    }
  }

  @Override
  public int count() {
    return 1;
  }

  @Override
  public long id(int slot) {
    return measurement;
  }

  @Override
  public PairSampling sampling(int slot) {
    return PairSampling.COMPACT;
  }

  @Override
  public int level(int slot) {
    return 0;
  }

  /**
   * @param seal null unless it is the last
   */
  public byte[] frame(long epoch, int sequence, EpochTrailer seal) {
    ByteSink frame = new ByteSink();
    Frame.writeHead(frame, epoch, sequence, seal);
    return frame.fixed(Frame.HAS_PACK, Long.BYTES).varint(pack.size()).append(pack).toArray();
  }
}
