package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Frames.TCP;
import static org.highwater.traffic.Frames.TCP_V4;
import static org.highwater.traffic.Frames.pcapHeader;
import static org.highwater.traffic.Frames.pcapPacket;
import static org.highwater.traffic.Frames.v4;
import static org.highwater.traffic.Frames.v6;
import static org.highwater.traffic.Ipfix.shorts;
import static org.highwater.traffic.Octets.big;
import static org.highwater.traffic.Octets.join;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.highwater.traffic.export.Protocol;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames from Linux's "any" device. */
class CookedFramesTest extends DrivenCollector {
  private static final int IPV4 = 0x0800;
  private static final int IPV6 = 0x86dd;
  private static final int VLAN = 0x8100;
  private static final int MPLS = 0x8847;
  private static final int EPOCH = 2;

  private static List<Row> read(int link, byte[]... frame) {
    return Row.read(pcapHeader(true, false, link), pcapPacket(true, 0, 0, join(frame)));
  }

  /** The words are those between the cooked header and the packet. */
  private static void assertFound(byte[] packet, int type, long... words) {
    List<Row> truth = read(101, packet);
    assertThat(truth).hasSize(1);
    assertThat(read(276, shorts(type), new byte[18], shorts(words), packet)).isEqualTo(truth);
    assertThat(read(113, new byte[14], shorts(type), shorts(words), packet)).isEqualTo(truth);
    assertThat(read(113, new byte[14], shorts(VLAN, 5, type), shorts(words), packet))
        .isEqualTo(truth);
  }

  /** With some priorities, a tag begins as an IP header does. */
  @ParameterizedTest
  @ValueSource(ints = {6, 0x4500, 0x6006})
  void tagsThatWereLeftInThePayloadAreSkipped(int tag) {
    assertFound(TCP_V4, IPV4, tag, IPV4);
    assertFound(v6(6, TCP), IPV6, tag, IPV6);
    assertFound(TCP_V4, IPV4, tag, VLAN, tag, IPV4);
    assertFound(TCP_V4, MPLS, tag, VLAN, tag, MPLS, 1, 0x0140);
  }

  @Test
  void aLengthThatLooksLikeATagIsNotOne() {
    ByteBuffer packet = ByteBuffer.wrap(v4(6, 0, Arrays.copyOf(TCP, IPV4 - 20)));
    assertFound(packet.array(), IPV4);
    packet.putShort(4, (short) 0x4500);
    int sum = 0;
    for (int at = 0; at < 20; at += 2) {
      sum += packet.getChar(at);
    }
    assertFound(packet.putShort(10, (short) ~(sum % 0xffff)).array(), IPV4);
  }

  @Test
  void aFlowLabelIsNotTakenForATag() {
    assertFound(ByteBuffer.wrap(v6(6, TCP)).putShort(2, (short) IPV6).array(), IPV6);
    ByteBuffer huge = ByteBuffer.wrap(v6(6, Arrays.copyOf(TCP, 0x6000)));
    assertFound(huge.putShort(2, (short) IPV6).putInt(8, 0).array(), IPV6);
  }

  @Test
  void theFlowLabelOfAHugePacketFromAnOrdinarySourceIsNotTakenForATag() {
    ByteBuffer huge = ByteBuffer.wrap(v6(6, Arrays.copyOf(TCP, 0x6000)));
    assertFound(huge.putShort(2, (short) IPV6).putInt(8, 0x2001_0db8).array(), IPV6);
  }

  @Test
  void aTagIsSkippedWhateverTheDestination() {
    ByteBuffer packet = ByteBuffer.wrap(TCP_V4.clone()).putInt(16, 0x0a09_430b);
    packet.putShort(10, (short) 0);
    int sum = 0;
    for (int at = 0; at < 20; at += 2) {
      sum += packet.getChar(at);
    }
    assertFound(packet.putShort(10, (short) ~(sum % 0xffff)).array(), IPV4, 0x4514, IPV4);
  }

  @Test
  void aTagIsSkippedInAFrameThatAMirrorPortTruncated() {
    byte[] truncated = Arrays.copyOf(v6(6, Arrays.copyOf(TCP, 1_400)), 114);
    assertFound(truncated, IPV6, 0x6005, IPV6);
  }

  @Test
  void aTruncatedPacketThatLooksLikeATagHasNone() {
    ByteBuffer huge = ByteBuffer.wrap(v6(6, Arrays.copyOf(TCP, 0x6000)));
    huge.putShort(2, (short) IPV6).putInt(8, 0x2001_0db8);
    assertFound(Arrays.copyOf(huge.array(), 114), IPV6);
  }

  @Test
  void aTruncatedFrameThatFitsBothReadingsSpoilsItsEpochInAFile() {
    ByteBuffer huge = ByteBuffer.wrap(v6(6, Arrays.copyOf(TCP, 0x6000)));
    huge.putShort(2, (short) IPV6).putInt(12, 0x2001_0db8).putInt(28, 0x2001_0db8);
    byte[] frame = join(shorts(IPV6), new byte[18], Arrays.copyOf(huge.array(), 114));
    RecordSource file =
        Row.trace(join(pcapHeader(true, false, 276), pcapPacket(true, 6, 0, frame)));
    assertThat(Row.drain(file)).isEmpty();
    assertThat(file.quality(1).complete()).isFalse();
    assertThat(file.problem()).startsWith("frames_ambiguous");
    assertThat(file.quality(2).complete()).isTrue();
  }

  @Test
  void aFrameThatEndsInItsTagsHasNoRecord() {
    byte[] frame = join(shorts(IPV4), new byte[18], shorts(0x4500, VLAN, 6, IPV4), TCP_V4);
    for (int length = 0; length < 40; length++) {
      assertThat(read(276, Arrays.copyOf(frame, length))).isEmpty();
    }
  }

  /** An sFlow agent calls this frame Ethernet, ten times a second. */
  private void sample(byte[]... parts) {
    byte[] frame = join(parts);
    byte[] header = Sflow.tagged(1, big().ints(4, 1, 64, 4, frame.length).add(frame));
    protocol = Protocol.SFLOW;
    delayMs = 0;
    start();
    for (int i = 1; i <= 300; i++) {
      send(i * 100L, Sflow.datagram(i, Sflow.sample(1, 1, 1, 0, header)));
    }
  }

  @Test
  void samplesWithACookedHeaderAreLostAndNotTakenToLackIp() {
    sample(shorts(3, 1, 6, 0x0200, 0, 1, 0, IPV4), TCP_V4);
    assertThat(given).isEmpty();
    assertThat(collector.isComplete(EPOCH)).isFalse();
    assertThat(collector.problem(EPOCH)).startsWith("frames_unknown_type");
  }

  @Test
  void ethernetToAnAddressOfThatShapeIsReadAsBefore() {
    byte[] addresses = shorts(3, 1, 6, 0x0200, 0, 1);
    sample(addresses, shorts(0x0806, 1, IPV4), new byte[24]);
    assertThat(collector.isComplete(EPOCH)).isTrue();
    assertThat(given).isEmpty();
    sample(addresses, shorts(IPV4), TCP_V4);
    assertThat(collector.isComplete(EPOCH)).isTrue();
    assertThat(given).isNotEmpty();
  }
}
