package org.highwater.cli.traffic;

import java.io.IOException;
import java.io.OutputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;

/** One UDP packet every 10 ms exactly, from 192.0.2.{host}, each of a flow of its own. */
final class SteadyTraffic {
  static final int PACKETS_PER_EPOCH = 500;

  private static final int GAP_MS = 10;
  private static final int FRAME_BYTES = 42;

  private interface Output {
    void packet(long timeMs, byte[] frame) throws IOException;
  }

  private SteadyTraffic() {}

  /** As {@code tcpdump -U -w -} would write it. */
  static Thread capture(int host, OutputStream pipe) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(24).putInt(0xa1b2c3d4).putInt(0x0002_0004);
    pipe.write(header.putLong(0).putInt(65_535).putInt(1).array());
    return start(
        host,
        (timeMs, frame) -> {
          ByteBuffer packet = ByteBuffer.allocate(16 + FRAME_BYTES);
          packet.putInt((int) (timeMs / 1000)).putInt((int) (timeMs % 1000) * 1000 + 500);
          pipe.write(packet.putInt(FRAME_BYTES).putInt(FRAME_BYTES).put(frame).array());
          pipe.flush();
        });
  }

  /** As an sFlow agent would, for whom these are the packets that it picked. */
  static Thread sample(int host, int rate, DatagramSocket socket, int port) {
    return start(
        host,
        (timeMs, frame) -> {
          int sequence = (int) (timeMs / GAP_MS);
          int[] words = {
            5,
            1,
            host,
            0,
            sequence,
            0,
            1, // datagram
            1,
            100,
            sequence,
            1,
            rate,
            0,
            0,
            1,
            2,
            1, // flow sample
            1,
            60,
            1,
            64,
            4,
            FRAME_BYTES // raw header
          };
          ByteBuffer datagram = ByteBuffer.allocate(4 * words.length + FRAME_BYTES + 2);
          for (int word : words) {
            datagram.putInt(word);
          }
          byte[] bytes = datagram.put(frame).array();
          socket.send(
              new DatagramPacket(bytes, bytes.length, InetAddress.getLoopbackAddress(), port));
        });
  }

  /** Runs until it is interrupted or its output closes. */
  private static Thread start(int host, Output output) {
    Thread thread =
        new Thread(
            () -> {
              try {
                for (long ms = System.currentTimeMillis() / GAP_MS * GAP_MS; ; ms += GAP_MS) {
                  Thread.sleep(Math.max(0, ms - System.currentTimeMillis()));
                  output.packet(ms, frame(host, (int) (ms / GAP_MS)));
                }
              } catch (IOException | InterruptedException e) {
                // The test is over.
              }
            });
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  private static byte[] frame(int host, int port) {
    ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES).position(12).putShort((short) 0x0800);
    frame.putInt(0x4500_001c).putInt(0).putInt(0x4011_0000);
    frame.putInt(0xc000_0200 | host).putInt(0xc633_6401);
    return frame.putShort((short) port).putShort((short) 53).putInt(0x0008_0000).array();
  }
}
