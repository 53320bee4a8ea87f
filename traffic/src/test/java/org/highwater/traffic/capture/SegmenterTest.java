package org.highwater.traffic.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.capture.Frame.Merging;
import org.highwater.traffic.packet.FrameParser;
import org.highwater.traffic.packet.LinkType;
import org.junit.jupiter.api.Test;

/** Merged frames as only some kernels and drivers make them. */
class SegmenterTest {
  /** To port 443, with ACK and PSH. */
  private static final String TCP = "03e701bb" + "00".repeat(8) + "5018" + "00".repeat(6);

  private static final String BIG_V4 = "0800" + "450000000000400040060000c0000201c6336402";

  /** The trains of 50 segments and 100 bytes, each as "packets bytes port flags". */
  private static List<String> split(String headers, Merging merging, int transportAt) {
    byte[] bytes = HexFormat.of().parseHex("00".repeat(12) + headers);
    Frame frame = new Frame();
    System.arraycopy(bytes, 0, frame.bytes, 0, bytes.length);
    frame.capturedBytes = Frame.SNAPSHOT_BYTES;
    frame.wireBytes = bytes.length + 50 * 1_400 + 100;
    frame.merging = merging;
    frame.segmentBytes = 1_400;
    frame.transportAt = transportAt;
    List<String> trains = new ArrayList<>();
    boolean done =
        new Segmenter()
            .split(
                frame,
                (each, count) -> {
                  RecordBatch one = new RecordBatch();
                  FrameParser.parse(
                      LinkType.ETHERNET, each.bytes, 0, each.capturedBytes, each.wireBytes, 0, one);
                  trains.add(
                      "%d %d %d %x"
                          .formatted(
                              count,
                              one.bytes[0],
                              Header.dstPort(one.header[0]),
                              Header.tcpFlags(one.header[0])));
                });
    assertThat(done).isEqualTo(!trains.isEmpty());
    return trains;
  }

  @Test
  void theJumboHeaderOfBigTcpWasNotOnTheWire() {
    String v6 = "86dd" + "6000000000000040" + "00".repeat(32) + "0600c204000111f0";
    assertThat(split(v6 + TCP, Merging.TCP, 62)).containsExactly("50 1460 443 10", "1 160 443 18");
  }

  @Test
  void theTransportHeaderIsFoundIfTheDriverDoesNotStateIt() {
    assertThat(split(BIG_V4 + TCP, Merging.TCP, 0))
        .containsExactly("50 1440 443 10", "1 140 443 18");
  }

  @Test
  void whatCannotBeUndoneIsNotGuessed() {
    assertThat(split(BIG_V4 + TCP, Merging.OTHER, 34)).isEmpty();
    assertThat(split(BIG_V4 + TCP, Merging.UDP, 0)).as("in a tunnel").isEmpty();
    assertThat(split(BIG_V4 + TCP, Merging.TCP, 250)).as("beyond the snapshot").isEmpty();
  }
}
