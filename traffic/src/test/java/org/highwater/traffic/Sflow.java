package org.highwater.traffic;

import static org.highwater.traffic.Octets.big;

/** sFlow v5, written by hand. */
final class Sflow {
  static final byte[] RAW_TCP_V4 = tagged(1, big().ints(4, 11, 64, 4, 40).add(Frames.TCP_V4));

  private Sflow() {}

  static byte[] datagram(long sequence, byte[]... samples) {
    return big().ints(4, 5, 1, 0x0a000001, 0, sequence, 0, samples.length).add(samples).bytes();
  }

  static byte[] sample(int sampler, int input, int rate, int drops, byte[]... records) {
    return tagged(
        1, big().ints(4, 0, sampler, rate, 0, drops, input, 9, records.length).add(records));
  }

  static byte[] expandedSample(int port, int rate, byte[]... records) {
    Octets fields = big().ints(4, 0, 0, port, rate, 0, 0, 0, port, 0, 9, records.length);
    return tagged(3, fields.add(records));
  }

  static byte[] tagged(int type, Octets body) {
    byte[] bytes = body.pad().bytes();
    return big().ints(4, type, bytes.length).add(bytes).bytes();
  }
}
