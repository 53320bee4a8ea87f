package org.highwater.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.highwater.traffic.Octets.big;
import static org.highwater.traffic.Octets.join;
import static org.highwater.traffic.Octets.ordered;

/** Packets and the capture files around them, written by hand. */
final class Frames {
  /** From port 1000 to 443, with SYN and ACK. */
  static final byte[] TCP = big().ints(2, 1000, 443, 0, 0, 0, 0, 0x5012, 0, 0, 0).bytes();

  static final byte[] TCP_V4 = v4(6, 0, TCP);

  private Frames() {}

  static Row tcpV4Row(long timeMs) {
    return new Row(timeMs, "192.0.2.1", "198.51.100.2", 1000, 443, 6, 0x12, 1, 40);
  }

  static byte[] v4(int proto, int fragment, byte[] payload) {
    return big()
        .ints(2, 0x4500, 20 + payload.length, 0, fragment, 0x4000 | proto, 0)
        .address("192.0.2.1")
        .address("198.51.100.2")
        .add(payload)
        .bytes();
  }

  static byte[] v6(int next, byte[]... payload) {
    return big()
        .ints(2, 0x6000, 0, join(payload).length, next << 8 | 64)
        .address("2001:db8::1")
        .address("fe80::8000:0:0:2")
        .add(payload)
        .bytes();
  }

  /** The words are those between the MAC addresses and the packet. */
  static byte[] ethernet(byte[] packet, long... words) {
    return big().add(new byte[12]).ints(2, words).add(packet).bytes();
  }

  static byte[] pcapHeader(boolean little, boolean nanos, int link) {
    return ordered(little)
        .ints(4, nanos ? 0xa1b23c4dL : 0xa1b2c3d4L)
        .ints(2, 2, 4)
        .ints(4, 0, 0, 262_144, link)
        .bytes();
  }

  static byte[] pcapPacket(boolean little, long seconds, long fraction, byte[] frame) {
    return ordered(little)
        .ints(4, seconds, fraction, frame.length, frame.length)
        .add(frame)
        .bytes();
  }

  static byte[] block(boolean little, int type, Octets body) {
    byte[] bytes = body.pad().bytes();
    int length = bytes.length + 12;
    return ordered(little).ints(4, type, length).add(bytes).ints(4, length).bytes();
  }

  static byte[] section(boolean little) {
    return block(little, 0x0a0d0d0a, ordered(little).ints(4, 0x1a2b3c4d).ints(2, 1, 0).ints(8, -1));
  }

  static byte[] rawInterface(boolean little, byte[]... options) {
    return block(little, 1, ordered(little).ints(2, 101, 0).ints(4, 0).add(options));
  }

  static byte[] option(boolean little, int code, byte[] value) {
    return ordered(little).ints(2, code, value.length).add(value).pad().bytes();
  }

  static byte[] enhanced(boolean little, int id, long ticks, byte[] frame, byte[]... options) {
    Octets body = ordered(little).ints(4, id, ticks >>> 32, ticks, frame.length, frame.length);
    return block(little, 6, body.add(frame).pad().add(options));
  }

  /** How {@code highwater capture} begins a section. */
  static byte[] ownSection() {
    byte[] application = option(false, 4, "highwater capture".getBytes(UTF_8));
    return block(
        false, 0x0a0d0d0a, big().ints(4, 0x1a2b3c4d).ints(2, 1, 0).ints(8, -1).add(application));
  }

  static byte[] statistics(int id, long timeMs, long atCard, long inKernel) {
    Octets body = big().ints(4, id).ints(8, timeMs * 1_000);
    body.add(option(false, 5, big().ints(8, atCard).bytes()));
    return block(false, 5, body.add(option(false, 7, big().ints(8, inKernel).bytes())));
  }

  /** A block with this frame, which enters by the first interface. */
  static byte[] packetAt(long timeMs, byte[] frame) {
    return enhanced(false, 0, timeMs * 1_000, frame, option(false, 2, big().ints(4, 1).bytes()));
  }
}
