package org.highwater.consensus.recovery;

import java.nio.ByteBuffer;

/**
 * A high-water mark of what other nodes may rely on this one to remember: its term, and its log up
 * to an entry. A node raises its mark before it votes, stands, acknowledges an entry or acts on a
 * commit.
 */
public record DurabilityMark(long history, long term, LogPosition entry) {
  static final DurabilityMark NONE = new DurabilityMark(0, 0, LogPosition.NONE);

  static DurabilityMark decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new DurabilityMark(
        in.getLong(), in.getLong(), new LogPosition(in.getLong(), in.getLong()));
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(32).putLong(history).putLong(term);
    return out.putLong(entry.term()).putLong(entry.index()).array();
  }
}
