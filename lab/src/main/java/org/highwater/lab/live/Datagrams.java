package org.highwater.lab.live;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;

/** Where an exporter's messages go. */
public interface Datagrams {
  /** Sends the buffer's bytes up to its position. */
  void send(ByteBuffer message) throws IOException;

  /** From this socket to a port on loopback. */
  static Datagrams over(DatagramSocket socket, int port) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    return message ->
        socket.send(
            new DatagramPacket(
                message.array(), message.arrayOffset(), message.position(), loopback, port));
  }

  /** On loopback. */
  static int freePort() throws IOException {
    try (DatagramSocket probe = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      return probe.getLocalPort();
    }
  }
}
