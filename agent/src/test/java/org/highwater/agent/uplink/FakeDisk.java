package org.highwater.agent.uplink;

import java.io.IOException;
import java.util.Arrays;

/** A spool's file, in memory. */
final class FakeDisk implements Spool.Storage {
  byte[] content = {};
  int size;
  boolean isFull;

  @Override
  public void write(long position, byte[] bytes) throws IOException {
    if (isFull) {
      throw new IOException("No space left on device");
    }
    size = Math.max(size, (int) position + bytes.length);
    content = size > content.length ? Arrays.copyOf(content, 2 * size) : content;
    System.arraycopy(bytes, 0, content, (int) position, bytes.length);
  }

  @Override
  public byte[] read(long position, int length) {
    return Arrays.copyOfRange(content, (int) position, (int) position + length);
  }

  @Override
  public void truncate(long newSize) {
    int end = (int) Math.min(size, newSize);
    Arrays.fill(content, end, size, (byte) 0);
    size = end;
  }
}
