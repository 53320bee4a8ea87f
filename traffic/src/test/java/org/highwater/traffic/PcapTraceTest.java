package org.highwater.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.traffic.Frames.TCP;
import static org.highwater.traffic.Frames.TCP_V4;
import static org.highwater.traffic.Frames.block;
import static org.highwater.traffic.Frames.enhanced;
import static org.highwater.traffic.Frames.ethernet;
import static org.highwater.traffic.Frames.option;
import static org.highwater.traffic.Frames.pcapHeader;
import static org.highwater.traffic.Frames.pcapPacket;
import static org.highwater.traffic.Frames.rawInterface;
import static org.highwater.traffic.Frames.section;
import static org.highwater.traffic.Frames.tcpV4Row;
import static org.highwater.traffic.Frames.v4;
import static org.highwater.traffic.Frames.v6;
import static org.highwater.traffic.Ipfix.shorts;
import static org.highwater.traffic.Octets.join;
import static org.highwater.traffic.Octets.ordered;

import java.util.Arrays;
import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PcapTraceTest {
  private static List<Row> read(int link, byte[]... frame) {
    return Row.read(pcapHeader(true, false, link), pcapPacket(true, 0, 0, join(frame)));
  }

  /** As "proto srcPort dstPort flags bytes". */
  private static String summary(byte[]... packet) {
    Row row = read(101, packet).get(0);
    return "%d %d %d %d %d"
        .formatted(row.proto(), row.srcPort(), row.dstPort(), row.flags(), row.bytes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cutsTimesToMilliseconds(boolean little) {
    long seconds = 0xf0000000L;
    assertThat(Row.read(pcapHeader(little, false, 101), pcapPacket(little, seconds, 7_999, TCP_V4)))
        .containsExactly(tcpV4Row(seconds * 1000 + 7));
    assertThat(Row.read(pcapHeader(little, true, 101), pcapPacket(little, 1, 999_999_999, TCP_V4)))
        .containsExactly(tcpV4Row(1_999));
  }

  @Test
  void findsIpUnderTagsAndOnEveryLink() {
    assertThat(
            List.of(
                read(1, ethernet(TCP_V4, 0x0800)),
                read(1, ethernet(TCP_V4, 0x88a8, 1, 0x9100, 2, 0x8100, 3, 0x0800)),
                read(1, ethernet(TCP_V4, 0x8100, 1, 0x8847, 1, 0x0040, 2, 0x0140)),
                read(0x1400_0001, ethernet(TCP_V4, 0x0800), new byte[4]),
                read(0, shorts(0x0200, 0), TCP_V4),
                read(108, shorts(0, 2), TCP_V4),
                read(228, TCP_V4),
                read(113, new byte[14], shorts(0x0800), TCP_V4),
                read(276, shorts(0x0800), new byte[18], TCP_V4),
                read(9, shorts(0xff03, 0x21), TCP_V4),
                read(104, shorts(0x0f00, 0x0800), TCP_V4),
                read(219, shorts(1, 0x0140), TCP_V4)))
        .containsOnly(List.of(tcpV4Row(0)));
  }

  @Test
  void skipsOtherFrames() {
    assertThat(read(1, ethernet(new byte[28], 0x0806))).isEmpty();
    assertThat(read(1, ethernet(ethernet(TCP_V4, 0x0800), 0x8847, 1, 0x0140, 0, 0))).isEmpty();
    assertThat(read(1, ethernet(Arrays.copyOf(TCP_V4, 19), 0x0800))).isEmpty();
    assertThat(read(1, ethernet(v6(6, TCP), 0x0800))).isEmpty();
  }

  @Test
  void portsNeedATransportHeader() {
    assertThat(summary(v4(17, 0, TCP))).isEqualTo("17 1000 443 0 40");
    assertThat(summary(v4(132, 0, TCP))).isEqualTo("132 1000 443 0 40");
    assertThat(summary(v4(1, 0, TCP))).isEqualTo("1 0 0 0 40");
    assertThat(summary(v4(4, 0, TCP_V4))).as("a tunnel").isEqualTo("4 0 0 0 60");
    assertThat(summary(v4(6, 0x2000, TCP))).as("first fragment").isEqualTo("6 1000 443 18 40");
    assertThat(summary(v4(6, 0x0001, TCP))).as("later fragment").isEqualTo("6 0 0 0 40");
    assertThat(summary(v4(6, 0, new byte[0]), TCP)).as("link padding").isEqualTo("6 0 0 0 20");
    assertThat(summary(Arrays.copyOf(TCP_V4, 24))).as("snapped").isEqualTo("6 1000 443 0 40");
    byte[] withOptions = v4(6, 0, join(new byte[8], TCP));
    withOptions[0] = 0x47;
    assertThat(summary(withOptions)).isEqualTo("6 1000 443 18 48");
  }

  @Test
  void followsExtensionHeaders() {
    byte[] hopByHop = shorts(43 << 8, 0, 0, 0);
    byte[] routing = join(shorts(51 << 8 | 2), new byte[22]);
    byte[] authentication = join(shorts(60 << 8 | 4), new byte[22]);
    byte[] options = shorts(44 << 8, 0, 0, 0);
    byte[] firstFragment = shorts(6 << 8, 1, 0, 0);
    assertThat(summary(v6(0, hopByHop, routing, authentication, options, firstFragment, TCP)))
        .isEqualTo("6 1000 443 18 132");
    assertThat(summary(v6(44, shorts(6 << 8, 8, 0, 0), TCP))).isEqualTo("6 0 0 0 68");
    assertThat(summary(v6(50, TCP))).isEqualTo("50 0 0 0 60");
    assertThat(read(229, v6(59)))
        .containsExactly(new Row(0, "2001:db8::1", "fe80::8000:0:0:2", 0, 0, 59, 0, 1, 40));
  }

  @Test
  void readsPacketsLongerThanItsBuffer() {
    byte[] huge = Arrays.copyOf(TCP_V4, 200_000);
    byte[] packet = pcapPacket(true, 0, 0, huge);
    assertThat(Row.read(pcapHeader(true, false, 101), packet, packet)).hasSize(2);
    byte[] block = enhanced(true, 0, 0, huge);
    assertThat(Row.read(section(true), rawInterface(true), block, block)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachSectionAndInterfaceHasItsOwnClock(boolean little) {
    byte[] offset = option(little, 14, ordered(little).ints(8, 100).bytes());
    assertThat(
            Row.read(
                section(little),
                rawInterface(little),
                rawInterface(little, option(little, 9, new byte[] {9}), offset),
                rawInterface(little, option(little, 9, new byte[] {(byte) 0x8a})),
                rawInterface(little, option(little, 9, new byte[] {(byte) 0xbc})),
                block(little, 0xbad, ordered(little).ints(4, 1)),
                enhanced(little, 0, 1_800_000_000_001_999L, TCP_V4),
                enhanced(little, 1, 2_999_999_999L, TCP_V4),
                enhanced(little, 2, 2047, TCP_V4),
                enhanced(little, 3, -1, TCP_V4),
                section(!little),
                rawInterface(!little, option(!little, 9, new byte[] {0})),
                enhanced(!little, 0, 5, TCP_V4)))
        .extracting(Row::timeMs)
        .containsExactly(1_800_000_000_001L, 102_999L, 1_999L, 15_999L, 5_000L);
  }

  @Test
  void edgesAreChosenByNumberOrNameAndOnlyInbound() {
    byte[] outbound = option(true, 2, ordered(true).ints(4, 2).bytes());
    byte[] trace =
        join(
            section(true),
            rawInterface(true),
            rawInterface(true, option(true, 2, "core".getBytes(UTF_8))),
            rawInterface(true, option(true, 2, "peer1".getBytes(UTF_8))),
            enhanced(true, 0, 1000, TCP_V4),
            enhanced(true, 1, 2000, TCP_V4),
            enhanced(true, 2, 3000, TCP_V4),
            enhanced(true, 2, 4000, TCP_V4, outbound));
    assertThat(Row.drain(Row.trace(trace, "0", "peer1"))).containsExactly(tcpV4Row(1), tcpV4Row(3));
    assertThatThrownBy(() -> Row.drain(Row.trace(pcapHeader(true, false, 1), "0")))
        .hasMessageContaining("edge interfaces are set");
  }

  @Test
  void aPacketThatIsCutShortIsDamageAndNoRecord() {
    byte[] packet = pcapPacket(true, 0, 0, Arrays.copyOf(TCP_V4, 100));
    RecordSource source =
        Row.trace(join(pcapHeader(true, false, 101), packet, Arrays.copyOf(packet, 90)));
    RecordBatch batch = new RecordBatch();
    source.read(batch);
    assertThat(batch.size).isEqualTo(1);
    assertThatThrownBy(() -> source.read(batch))
        .hasMessage("trace: byte 140: a packet of 100 bytes is cut short");
  }

  @Test
  void saysWhatItCannotRead() {
    assertThatThrownBy(() -> read(127, TCP_V4))
        .hasMessage("trace: byte 20: link type 127 is not supported");
    assertThatThrownBy(() -> Row.read("hello".getBytes(UTF_8)))
        .hasMessage("trace: byte 0: not an IPFIX, pcap or pcapng trace");
    assertThatThrownBy(() -> Row.read(section(true), enhanced(true, 0, 0, TCP_V4)))
        .hasMessage("trace: byte 28: a packet names interface 0, which was not described");
  }
}
