package org.highwater.lab.sites;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PacketLossTest {
  /** Ten bytes of data in packets of three, from sequence number 256, with PSH and ACK. */
  private static final byte[] BURST =
      HexFormat.of()
          .parseHex(
              "01012800030014001000"
                  + "4500003200004000400600007f0000017f000002"
                  + "0001000200000100000000005018ffff00000000"
                  + "00010203040506070809");

  private static final int DATA_AT = 50;

  @Test
  void aBurstThatLosesNothingPassesAsItIs() {
    assertThat(losing()).singleElement().isSameAs(BURST);
  }

  @Test
  void aLostPacketCutsItsBurstInTwo() {
    List<byte[]> parts = losing(1);

    assertThat(parts).map(PacketLossTest::data).containsExactly("000102", "06070809");
    assertThat(parts).map(part -> ByteBuffer.wrap(part).getInt(34)).containsExactly(256, 262);
    assertThat(parts)
        .map(part -> ByteBuffer.wrap(part).getShort(12))
        .containsExactly((short) 43, (short) 44);
    assertThat(parts).map(part -> part[43]).containsExactly((byte) 0x10, (byte) 0x18);
    // The header's words add up to 0xc335, without its checksum.
    assertThat(ByteBuffer.wrap(parts.getFirst()).getChar(20)).isEqualTo((char) 0x3cca);
  }

  @Test
  void lossesAtBothEndsLeaveTheMiddle() {
    assertThat(losing(0, 3)).map(PacketLossTest::data).containsExactly("030405060708");
    assertThat(losing(0, 1, 2, 3)).isEmpty();
  }

  private static List<byte[]> losing(Integer... packets) {
    AtomicInteger next = new AtomicInteger();
    return PacketLoss.survivors(BURST, () -> Set.of(packets).contains(next.getAndIncrement()));
  }

  private static String data(byte[] part) {
    return HexFormat.of().formatHex(Arrays.copyOfRange(part, DATA_AT, part.length));
  }
}
