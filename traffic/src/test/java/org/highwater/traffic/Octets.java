package org.highwater.traffic;

import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.UnknownHostException;

/** Builds test input by hand, sharing nothing with the readers. */
final class Octets {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final boolean littleEndian;

  private Octets(boolean littleEndian) {
    this.littleEndian = littleEndian;
  }

  static Octets big() {
    return new Octets(false);
  }

  static Octets ordered(boolean littleEndian) {
    return new Octets(littleEndian);
  }

  static byte[] join(byte[]... parts) {
    return big().add(parts).bytes();
  }

  /** Each value as an integer of this many bytes. */
  Octets ints(int size, long... values) {
    for (long value : values) {
      for (int i = 0; i < size; i++) {
        out.write((int) (value >>> (8 * (littleEndian ? i : size - 1 - i))));
      }
    }
    return this;
  }

  Octets add(byte[]... parts) {
    for (byte[] part : parts) {
      out.writeBytes(part);
    }
    return this;
  }

  Octets address(String text) {
    try {
      return add(InetAddress.getByName(text).getAddress());
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException(e);
    }
  }

  Octets pad() {
    return add(new byte[-out.size() & 3]);
  }

  byte[] bytes() {
    return out.toByteArray();
  }
}
