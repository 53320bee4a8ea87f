package org.highwater.system.security;

import java.util.zip.Deflater;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.Frame;

/** Frames of under 100 bytes, each a pack that repeats one pair of an IPv6 key 4,096 times. */
final class PackBomb {
  private static final int REPORTS = 4_096;
  private static final long HAS_PACK = 1L << 63;
  private static final int NEW_KIND = 255;
  private static final int NEW_KEY = 2;
  private static final int V6 = 0x80;

  private final ByteSink pack = new ByteSink();

  PackBomb(long measurement, int keyBytes) {
    byte[] symbols = new byte[1 + REPORTS];
    symbols[0] = (byte) NEW_KIND;
    symbols[REPORTS] = NEW_KEY;
    Deflater deflater = new Deflater(Deflater.BEST_COMPRESSION, true);
    deflater.setInput(symbols);
    deflater.finish();
    byte[] deflated = new byte[REPORTS];
    int length = deflater.deflate(deflated);
    deflater.end();
    pack.varint(1).varint(measurement).varint(0).varint(1).varint(REPORTS);
    pack.varint(length).append(deflated, 0, length).oneByte(V6 | keyBytes);
    // The key and its coupon are all zeros.
    pack.append(new byte[keyBytes + Long.BYTES], 0, keyBytes + Long.BYTES);
  }

  /**
   * @param seal null unless it is the last
   */
  byte[] frame(long epoch, int sequence, EpochTrailer seal) {
    ByteSink frame = new ByteSink().oneByte(Messages.FRAME).varint(epoch);
    frame.varint(2L * sequence + (seal == null ? 0 : 1));
    if (seal != null) {
      Frame.writeSeal(frame, seal);
    }
    return frame.fixed(HAS_PACK, Long.BYTES).append(pack).toArray();
  }
}
