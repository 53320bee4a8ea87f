package org.highwater.consensus.recovery;

import java.nio.ByteBuffer;

/** The most that others may rely on a node to remember: a term, and the log up to an entry. */
public record DurabilityMark(long era, long term, LogPosition entry) {
  static final DurabilityMark NONE = new DurabilityMark(0, 0, LogPosition.NONE);

  static DurabilityMark decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new DurabilityMark(
        in.getLong(), in.getLong(), new LogPosition(in.getLong(), in.getLong()));
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(32).putLong(era).putLong(term);
    return out.putLong(entry.term()).putLong(entry.index()).array();
  }
}
