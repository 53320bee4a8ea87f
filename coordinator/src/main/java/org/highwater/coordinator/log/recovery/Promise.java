package org.highwater.coordinator.log.recovery;

import java.nio.ByteBuffer;

/** The most that others may rely on a node to remember: a term, and the log up to an entry. */
public record Promise(long era, long term, Position entry) {
  static final Promise NONE = new Promise(0, 0, Position.NONE);

  static Promise decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new Promise(in.getLong(), in.getLong(), new Position(in.getLong(), in.getLong()));
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(32).putLong(era).putLong(term);
    return out.putLong(entry.term()).putLong(entry.index()).array();
  }
}
