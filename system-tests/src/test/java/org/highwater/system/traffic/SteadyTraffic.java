package org.highwater.system.traffic;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.highwater.traffic.capture.Frame;
import org.highwater.traffic.capture.PcapngWriter;

/** One UDP packet every 10 ms exactly, from 192.0.2.{host}, each of a flow of its own. */
final class SteadyTraffic {
  static final int PACKETS_PER_EPOCH = 500;

  private static final int GAP_MS = 10;
  private static final int FRAME_BYTES = 42;

  private SteadyTraffic() {}

  /** As {@code tcpdump -U -w -} would write it, until it is interrupted or the pipe closes. */
  static void writePcap(int host, OutputStream pipe) throws IOException, InterruptedException {
    ByteBuffer header = ByteBuffer.allocate(24).putInt(0xa1b2c3d4).putInt(0x0002_0004);
    pipe.write(header.putLong(0).putInt(65_535).putInt(1).array());
    for (long ms = System.currentTimeMillis() / GAP_MS * GAP_MS; ; ms += GAP_MS) {
      LiveLab.sleepUntil(ms);
      ByteBuffer packet = ByteBuffer.allocate(16 + FRAME_BYTES);
      packet.putInt((int) (ms / 1000)).putInt((int) (ms % 1000) * 1000 + 500);
      packet.putInt(FRAME_BYTES).putInt(FRAME_BYTES).put(frame(host, (int) (ms / GAP_MS)));
      pipe.write(packet.array());
      pipe.flush();
    }
  }

  /** The same as {@code highwater capture} would write it. */
  static void writeOwnCapture(int host, OutputStream pipe)
      throws IOException, InterruptedException {
    PcapngWriter writer = new PcapngWriter(pipe, List.of("eth1"), System::currentTimeMillis);
    Frame frame = new Frame();
    frame.capturedBytes = FRAME_BYTES;
    frame.wireBytes = FRAME_BYTES;
    for (long ms = System.currentTimeMillis() / GAP_MS * GAP_MS; ; ms += GAP_MS) {
      LiveLab.sleepUntil(ms);
      frame.timeMs = ms;
      ByteBuffer.wrap(frame.bytes).put(frame(host, (int) (ms / GAP_MS)));
      writer.packets(frame, 1);
      try {
        writer.accounted(ms);
      } catch (UncheckedIOException closed) {
        throw closed.getCause();
      }
    }
  }

  private static byte[] frame(int host, int port) {
    ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES).position(12).putShort((short) 0x0800);
    frame.putInt(0x4500_001c).putInt(0).putInt(0x4011_0000);
    frame.putInt(0xc000_0200 | host).putInt(0xc633_6401);
    return frame.putShort((short) port).putShort((short) 53).putInt(0x0008_0000).array();
  }
}
