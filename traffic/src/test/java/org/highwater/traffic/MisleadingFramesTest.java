package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Frames.TCP;
import static org.highwater.traffic.Frames.ethernet;
import static org.highwater.traffic.Frames.pcapHeader;
import static org.highwater.traffic.Frames.v4;
import static org.highwater.traffic.Frames.v6;
import static org.highwater.traffic.Ipfix.shorts;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.packet.FrameParser;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.packet.LinkType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pseudowires that begin as IP does, and IP headers in which an offload left no length. */
class MisleadingFramesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** Reads a file that has the first 160 bytes of a frame of this length. */
  private static List<Row> read(byte[] frame, int wireBytes) {
    byte[] kept = Arrays.copyOf(frame, Math.min(160, frame.length));
    return Row.read(
        pcapHeader(true, false, 1),
        Octets.ordered(true).ints(4, 0, 0, kept.length, wireBytes).add(kept).bytes());
  }

  private static Outcome withoutLength(byte[] frame) {
    return FrameParser.parse(LinkType.ETHERNET, frame, 0, frame.length, 0, new RecordBatch());
  }

  private static byte[] labelled(byte[] payload) {
    return ethernet(payload, 0x8847, 1, 0x0040, 1, 0x1140);
  }

  private static byte[] summed(byte[] packet) {
    ByteBuffer header = ByteBuffer.wrap(packet);
    int sum = 0;
    for (int at = 0; at < 20; at += 2) {
      sum += header.getChar(at);
    }
    return header.putShort(10, (short) ~(sum % 0xffff)).array();
  }

  private byte[] anyV4() {
    byte[] packet = v4(6, 0, Arrays.copyOf(TCP, random.nextInt(26, 1_480)));
    return summed(ByteBuffer.wrap(packet).putLong(12, random.nextLong()).array());
  }

  private byte[] anyV6() {
    byte[] packet = v6(6, Arrays.copyOf(TCP, random.nextInt(20, 1_460)));
    return ByteBuffer.wrap(packet).putLong(12, random.nextLong()).array();
  }

  /** The second and third addresses state just the length that fills the frame. */
  @ParameterizedTest
  @ValueSource(strings = {"46005e005303", "450003f65303", "6600000003ce", "02005e005303"})
  void aPseudowireWithoutAControlWordIsSkipped(String address) {
    byte[] inner = ethernet(summed(v4(6, 0, Arrays.copyOf(TCP, 980))), 0x0800);
    byte[] frame = labelled(ByteBuffer.wrap(inner).put(HexFormat.of().parseHex(address)).array());
    assertThat(read(frame, frame.length)).isEmpty();
    assertThat(withoutLength(frame)).isEqualTo(Outcome.NOT_IP);
  }

  /** Read as IPv6, the session's number or the second label would begin a routable address. */
  @Test
  void aPseudowireThatCarriesPppoeOrLabelsIsSkipped() {
    byte[] packet = anyV4();
    for (byte[] inner :
        List.of(
            ethernet(packet, 0x8100, 5, 0x8100, 6, 0x8864, 0x1100, 0x2345, packet.length + 2, 0x21),
            ethernet(packet, 0x8100, 5, 0x8847, 1, 0x0040, 1, 0x2140))) {
      byte[] frame =
          labelled(ByteBuffer.wrap(inner).put(HexFormat.of().parseHex("6c9ced001f40")).array());

      assertThat(read(frame, frame.length)).isEmpty();
      assertThat(withoutLength(frame).hasRecord()).isFalse();
    }
  }

  @Test
  void aPseudowireBetweenAnyAddressesIsSkipped() {
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] inner =
          switch (trial % 4) {
            case 0 -> ethernet(anyV4(), 0x0800);
            case 1 -> ethernet(anyV4(), 0x8100, 5, 0x0800);
            case 2 -> ethernet(anyV6(), 0x86dd);
            default -> ethernet(Arrays.copyOf(shorts(1, 0x0800, 0x0604, 1), 46), 0x0806);
          };
      ByteBuffer.wrap(inner).putLong(random.nextLong()).putInt(random.nextInt());
      inner[0] = (byte) ((random.nextBoolean() ? 0x40 : 0x60) | (inner[0] & 0xe));
      byte[] frame = labelled(inner);
      assertThat(read(frame, frame.length)).isEmpty();
    }
  }

  @Test
  void ipUnderLabelsCountsWholeTruncatedOrWithATrailer() {
    for (int trial = 0; trial < 10_000; trial++) {
      byte[] packet = trial % 2 == 0 ? anyV4() : anyV6();
      byte[] frame = labelled(packet);
      for (int wireBytes : List.of(frame.length, frame.length + 20, Math.min(160, frame.length))) {
        assertThat(read(frame, wireBytes).getFirst().bytes()).isEqualTo(packet.length);
      }
      assertThat(withoutLength(frame)).isEqualTo(Outcome.RECORD);
    }
  }

  @Test
  void aLengthThatAnOffloadLeftAtZeroIsTheFrames() {
    byte[] v4 = ByteBuffer.wrap(v4(6, 0, TCP)).putShort(2, (short) 0).array();
    byte[] v6 = ByteBuffer.wrap(v6(6, TCP)).putShort(4, (short) 0).array();
    byte[] jumbo = v6(0, shorts(6 << 8, 0xc204, 1, 0x3880), TCP);
    ByteBuffer.wrap(jumbo).putShort(4, (short) 0);
    for (byte[] frame :
        List.of(ethernet(v4, 0x0800), ethernet(v6, 0x86dd), ethernet(jumbo, 0x86dd))) {
      Row row = read(frame, 14 + 80_040).getFirst();
      assertThat(row.bytes()).isEqualTo(80_040);
      assertThat(row.dstPort()).isEqualTo(443);
      assertThat(withoutLength(frame)).as("a sample is lost").isEqualTo(Outcome.CUT_SHORT);
    }
    assertThat(read(ethernet(v4, 0x8100, 5, 0x0800), 3_018).getFirst().bytes()).isEqualTo(3_000);
    assertThat(read(labelled(v4), 3_022).getFirst().bytes()).isEqualTo(3_000);
    assertThat(read(labelled(v6), 3_022).getFirst().bytes()).isEqualTo(3_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {59, 17})
  void anEmptyIpv6PacketDoesNotCountItsPadding(int next) {
    assertThat(read(Arrays.copyOf(ethernet(v6(next), 0x86dd), 60), 60).getFirst().bytes())
        .isEqualTo(40);
  }
}
