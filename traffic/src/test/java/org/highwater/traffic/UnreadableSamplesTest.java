package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Octets.big;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An sFlow sample is skipped only if it is known to hold no IP packet. */
class UnreadableSamplesTest extends DrivenCollector {
  private static final byte[] SOUND = Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4);

  private void receive(byte[] second) {
    expectSflow();
    start();
    send(100, Sflow.datagram(0, SOUND));
    send(5_000, Sflow.datagram(1));
    send(6_000, second);
    send(10_000, Sflow.datagram(3));
  }

  private long lostOf(byte[] datagram) {
    receive(datagram);
    assertThat(collector.isComplete(1)).isTrue();
    assertThat(given).hasSize(1);
    return collector.sampling(1).lostPackets() / 100;
  }

  /** The protocols are Ethernet (1), PPP (7), IPv4 (11) and MPLS (13). */
  @ParameterizedTest
  @CsvSource({
    "ARP, 1, 0806 0001, 0",
    "LLDP under a tag, 1, 8100 0005 88cc, 0",
    "PPPoE, 1, 8864 1100, 0",
    "spanning tree, 1, 0026 424203, 0",
    "CDP, 1, 0100 aaaa03 00000c 2000, 0",
    "IP in SNAP, 1, 0100 aaaa03 000000 0800, 1",
    "a vendor's tag, 1, 8926 00000000 0800, 1",
    "MACsec, 1, 88e5, 1",
    "zeros, 1, 0000, 1",
    "Linux's cooked header, 1, 0000 0800, 1",
    "LCP, 7, ff03 c021, 0",
    "a multilink fragment, 7, ff03 003d, 1",
    "Ethernet that is called IP, 11, 00005e005302, 1",
    "a control word, 13, 00011140 00000000, 0",
    "a pseudowire of IP without a checksum, 13, 00011140 46005e005303 00005e005301 0800 450003e8, 0",
    "neither IP nor Ethernet, 13, 00011140 45000014 00000000 4006ffff, 1"
  })
  void aHeaderOfNoKnownTypeIsALostSample(String name, int protocol, String start, int lost) {
    byte[] header =
        ByteBuffer.allocate(64)
            .position(protocol == 1 ? 12 : 0)
            .put(HexFormat.of().parseHex(start.replace(" ", "")))
            .array();
    byte[] record = Sflow.tagged(1, big().ints(4, protocol, 1_000, 4, header.length).add(header));

    assertThat(lostOf(Sflow.datagram(2, Sflow.sample(7, 7, 100, 0, record))))
        .as(name)
        .isEqualTo(lost);
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "17613802, 0", "6, 1", "8155137, 1"})
  void aSampleOfNoKnownFormatIsALostSample(int format, int lost) {
    assertThat(lostOf(Sflow.datagram(2, Sflow.tagged(format, big().add(SOUND))))).isEqualTo(lost);
  }

  @ParameterizedTest
  @CsvSource({"0, 6, 80", "100, 262, 80", "100, 6, 65616"})
  void fieldsThatNoPacketCanHaveAreALostSample(int length, int proto, int port) {
    byte[] record = Sflow.tagged(3, big().ints(4, length, proto, 1, 2, 3, port, 0, 0));

    assertThat(lostOf(Sflow.datagram(2, Sflow.sample(7, 7, 100, 0, record)))).isEqualTo(1);
  }

  @Test
  void aSampleBeyondItsDatagramsCountIsLost() {
    assertThat(lostOf(Octets.join(Sflow.datagram(2), SOUND))).isEqualTo(1);
  }

  @Test
  void aCountOfDropsThatIsStuckAtItsMaximumKeepsTheSwitchOut() {
    expectSflow();
    start();
    for (int second = 0; second <= 20; second++) {
      send(
          1_000L * second + 100,
          Sflow.datagram(second, Sflow.sample(7, 7, 100, -1, Sflow.RAW_TCP_V4)));
    }

    assertThat(collector.problem(2)).startsWith("exporter_drops");
  }
}
