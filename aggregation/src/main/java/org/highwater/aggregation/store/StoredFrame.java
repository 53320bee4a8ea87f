package org.highwater.aggregation.store;

import java.nio.ByteBuffer;

/** Where a frame is held, byte for byte as its switch sent it. */
public final class StoredFrame {
  private final Contribution from;
  private final long certificate;
  private final ByteBuffer chunk;
  private final int offset;
  private final int length;

  StoredFrame(Contribution from, long certificate, ByteBuffer chunk, int offset, int length) {
    this.from = from;
    this.certificate = certificate;
    this.chunk = chunk;
    this.offset = offset;
    this.length = length;
  }

  public Contribution from() {
    return from;
  }

  /** The lowest 64 bits of the serial number with which its switch sent it. */
  public long certificate() {
    return certificate;
  }

  public int length() {
    return length;
  }

  /** Not a copy, and not to be written. Valid as long as {@link #message} is. */
  public ByteBuffer buffer() {
    return chunk.slice(offset, length);
  }

  /** A copy. Valid only while the epoch is held, or its {@link Arena} is retained. */
  public byte[] message() {
    byte[] message = new byte[length];
    chunk.get(offset, message);
    return message;
  }

  /** Copies it into the array. Valid as long as {@link #message} is. */
  public void copyTo(byte[] bytes, int at) {
    chunk.get(offset, bytes, at, length);
  }
}
