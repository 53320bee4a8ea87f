package org.highwater.state.store;

import java.nio.ByteBuffer;

/** A row of non-negative numbers as bytes that sort in the same order. */
public final class Keys {
  private Keys() {}

  public static byte[] of(long... parts) {
    ByteBuffer key = ByteBuffer.allocate(Long.BYTES * parts.length);
    for (long part : parts) {
      key.putLong(part);
    }
    return key.array();
  }

  public static long part(byte[] key, int index) {
    return ByteBuffer.wrap(key).getLong(Long.BYTES * index);
  }
}
