package org.highwater.wire.frame;

import java.util.Arrays;
import org.highwater.wire.codec.ByteSink;

/**
 * Frames of under 600 bytes, each a well-formed pack that repeats one pair of an IPv6 key 4,096
 * times. It is in the package of the pack's layout, so that it follows any change to that.
 */
public final class PackBomb {
  public static final int REPORTS = PairPack.MAX_REPORTS;
  private static final int KEY_BYTES = 16;
  private static final int MOST_SYMBOLS = 11 * REPORTS;

  private final ByteSink pack = new ByteSink();

  /**
   * @param padded whether it has as many symbols as a pack may, of which most are never used
   */
  public PackBomb(long measurement, boolean padded) {
    ByteSink[] streams = new ByteSink[SymbolStream.values().length];
    Arrays.setAll(streams, unused -> new ByteSink());
    for (int report = 1; report <= REPORTS; report++) {
      streams[SymbolStream.MEASUREMENTS.ordinal()].oneByte(
          report < REPORTS ? PairPack.MORE_MEASUREMENTS : 0);
    }
    for (int key = 0; key < (padded ? MOST_SYMBOLS - REPORTS : 1); key++) {
      streams[SymbolStream.KEYS.ordinal()].oneByte(PairPack.WHOLE_KEY);
    }
    pack.varint(0).varint(1).varint(measurement).varint(0).varint(REPORTS);
    Arrays.stream(streams).forEach(stream -> pack.varint(stream.size()));
    new ArithmeticCoder().encode(pack.varint(1), streams);
    pack.oneByte(PairPack.V6 | KEY_BYTES);
    // The key and its coupon are all zeros, and a pack must have a bit for each report.
    while (pack.size() < REPORTS / Byte.SIZE) {
      pack.oneByte(0);
    }
    // A bomb that is refused as malformed would test nothing.
    if (Frame.fromSwitch(frame(0, 0, null)).pairs().first(1) != REPORTS) {
      throw new IllegalStateException("the pack does not expand");
    }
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
