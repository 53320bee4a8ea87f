package org.highwater.wire.codec;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.BitSet;
import org.highwater.core.answer.DeviceSet;

/**
 * A set of switches between coordinators, in a size that follows their number and not their ids. It
 * is the shorter of two forms, and the empty set has no bytes:
 *
 * <pre>
 * byte 0    a bit set, lowest id first
 * byte 1    for each range of ids: varint gap before it, varint length
 * </pre>
 */
public final class SwitchSets {
  private static final int BITS = 0;
  private static final int RANGES = 1;

  private SwitchSets() {}

  public static ByteString write(BitSet ids) {
    if (ids.isEmpty()) {
      return ByteString.EMPTY;
    }
    ByteSink ranges = new ByteSink().oneByte(RANGES);
    int end = 0;
    for (int start = ids.nextSetBit(0); start >= 0; start = ids.nextSetBit(end)) {
      ranges.varint(start - end);
      end = ids.nextClearBit(start);
      ranges.varint(end - start);
      if (ranges.size() > 1 + ids.length() / Byte.SIZE) {
        byte[] bits = ids.toByteArray();
        return new ByteSink().oneByte(BITS).append(bits, 0, bits.length).toByteString();
      }
    }
    return ranges.toByteString();
  }

  public static BitSet read(ByteString bytes) {
    if (bytes.isEmpty()) {
      return new BitSet();
    }
    if (bytes.byteAt(0) == BITS) {
      return BitSet.valueOf(bytes.substring(1).asReadOnlyByteBuffer());
    }
    // Most ranges of a large fleet are single ids, for which BitSet.set takes several times as
    // long.
    long[] words = new long[0];
    ByteSource ranges = new ByteSource(bytes.substring(1).toByteArray());
    for (int end = 0; ranges.remaining() > 0; ) {
      int start = end + ranges.varintUpTo(DeviceSet.ID_LIMIT - end);
      end = start + ranges.varintUpTo(DeviceSet.ID_LIMIT - start);
      if (end >>> 6 >= words.length) {
        words = Arrays.copyOf(words, 2 * (end >>> 6) + 1);
      }
      for (int from = start; from < end; from = (from | 63) + 1) {
        words[from >>> 6] |= -1L >>> (64 - Math.min(64, end - from)) << from;
      }
    }
    return BitSet.valueOf(words);
  }
}
