package org.highwater.traffic.decode;

import java.io.IOException;
import java.io.InputStream;

/** A fixed buffer that slides over a stream, so that decoders can read in place. */
public final class ReadBuffer {
  /** The longest IPFIX message fits, and so do the headers of any packet. */
  public static final int CAPACITY = 1 << 16;

  public final byte[] bytes;
  private final InputStream input;
  private long start;
  private int position;
  private int limit;

  /**
   * @param length of the input if known, so that a short one gets a short buffer
   */
  public ReadBuffer(InputStream input, long length) {
    this.input = input;
    this.bytes = new byte[(int) Math.min(length, CAPACITY)];
  }

  /** The index in {@link #bytes} of the next byte. {@link #fill} and {@link #skip} may move it. */
  public int position() {
    return position;
  }

  /** The offset in the stream of the next byte. */
  public long offset() {
    return start + position;
  }

  /** The offset in the stream of {@code bytes[0]}. */
  public long start() {
    return start;
  }

  /** Bytes that can be had without waiting for the stream. */
  public int buffered() {
    return limit - position;
  }

  /** Makes the next {@code count} bytes readable, or returns false if the stream ends first. */
  public boolean fill(int count) throws IOException {
    return limit - position >= count || refill(count);
  }

  /** Moves past any number of bytes, or returns false if the stream ends first. */
  public boolean skip(long count) throws IOException {
    long left = count;
    while (left > limit - position) {
      left -= limit - position;
      position = limit;
      if (!refill(1)) {
        return false;
      }
    }
    position += (int) left;
    return true;
  }

  private boolean refill(int count) throws IOException {
    System.arraycopy(bytes, position, bytes, 0, limit - position);
    start += position;
    limit -= position;
    position = 0;
    while (limit < count) {
      int read = input.read(bytes, limit, bytes.length - limit);
      if (read <= 0) {
        return false;
      }
      limit += read;
    }
    return true;
  }
}
