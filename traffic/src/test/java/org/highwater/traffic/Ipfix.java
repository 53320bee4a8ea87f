package org.highwater.traffic;

import static org.highwater.traffic.Octets.big;
import static org.highwater.traffic.Octets.join;

/** IPFIX and NetFlow v9, written by hand. */
final class Ipfix {
  /** Template 256, with a time, IPv4 addresses, the protocol, counts and an ingress interface. */
  static final byte[] PLAIN = template(256, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 10, 2);

  private Ipfix() {}

  static byte[] message(int domain, long sequence, byte[]... sets) {
    byte[] body = join(sets);
    return big().ints(2, 10, 16 + body.length).ints(4, 0, sequence, domain).add(body).bytes();
  }

  static byte[] netflow(long uptimeMs, long seconds, long sequence, byte[]... sets) {
    return big().ints(2, 9, sets.length).ints(4, uptimeMs, seconds, sequence, 0).add(sets).bytes();
  }

  static byte[] set(int id, byte[]... records) {
    byte[] body = join(records);
    return big().ints(2, id, 4 + body.length).add(body).bytes();
  }

  static byte[] shorts(long... values) {
    return big().ints(2, values).bytes();
  }

  /** Of pairs of an element and its length. */
  static byte[] template(int id, long... fields) {
    return set(2, shorts(id, fields.length / 2), shorts(fields));
  }

  static byte[] optionsTemplate(int id, long... fields) {
    return set(3, shorts(id, fields.length / 2, 1), shorts(fields));
  }

  static byte[] plain(long timeMs, int ingress) {
    return big()
        .ints(8, timeMs)
        .address("10.0.0.1")
        .address("200.0.0.2")
        .ints(1, 17)
        .ints(4, 2, 300)
        .ints(2, ingress)
        .bytes();
  }

  static Row plainRow(long timeMs) {
    return new Row(timeMs, "10.0.0.1", "200.0.0.2", 0, 0, 17, 0, 2, 300);
  }
}
